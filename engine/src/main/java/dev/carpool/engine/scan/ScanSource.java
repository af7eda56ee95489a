package dev.carpool.engine.scan;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expressions;
import dev.carpool.engine.compute.SiteRows;
import dev.carpool.storage.columnar.AggregationPlan;
import dev.carpool.storage.columnar.BlockLayout;
import dev.carpool.storage.columnar.LookupTables;
import dev.carpool.storage.columnar.UnsupportedAggregationException;
import dev.carpool.storage.segment.Segment;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A kind of blocks from which definitions can be computed. An instance serves one request, and is thread-safe. */
public sealed interface ScanSource permits ScanSource.StoredRows, ScanSource.SharedAggregateRows, GroupedRows {
    ComputeContext context();

    /** Returns the date column under the name that definitions use, or null if the blocks have no dates. */
    @Nullable
    Column date();

    /** Throws {@link UnsupportedAggregationException} if only DuckDB can compute the definition. */
    public AggregationPlan plan(AggregateDefinition definition, @Nullable LookupTables tables);

    /** Returns a site's rows after its changes, or null if only DuckDB can compute them. */
    @Nullable
    List<Split> findPatchedSplits(SiteBlocks site);

    /** Returns the plan of an additive definition over signed changes, or null if the changes must be patched in. */
    @Nullable
    AggregationPlan findChangesPlan(AggregateDefinition definition);

    /** Throws {@link UnsupportedAggregationException} if a definition looks up a site table. */
    default void verifyLookups(AggregateDefinition definition) {
        if (!looksUpOnlyReferences(definition)) {
            throw new UnsupportedAggregationException("An expression looks up a site table");
        }
    }

    default boolean looksUpOnlyReferences(AggregateDefinition definition) {
        return definition
                .streamExpressions()
                .flatMap(Expressions::streamLookups)
                .allMatch(lookup -> context().catalog().getTable(lookup.table()).isReference());
    }

    /** Returns whether no two rows of a site have equal values of a definition's keys. */
    default boolean hasUniqueKeys(AggregateDefinition definition) {
        return false;
    }

    default SiteBlocks listBlocks(int siteId, SiteRows rows) {
        return new SiteBlocks(context().caches(), siteId, rows, date() != null);
    }

    /** The rows of a table. */
    record StoredRows(
            ComputeContext context, String table, @Nullable Column date) implements ScanSource {
        public StoredRows(ComputeContext context, Source.Table table) {
            this(context, table.name(), table.findDateColumn(context.catalog()).orElse(null));
        }

        public TableSchema getSchema() {
            return context.catalog().getTable(table);
        }

        @Override
        public boolean hasUniqueKeys(AggregateDefinition definition) {
            TableSchema schema = getSchema();
            // Where a key such as the date and the product recurs at every site, merging the sites' aggregate rows does
            // gain.
            return !schema.primaryKey().isEmpty()
                    && date != null
                    && !schema.primaryKey().contains(date.name())
                    && schema.primaryKey().stream()
                            .allMatch(name -> name.equals(schema.siteColumn())
                                    || definition
                                            .keys()
                                            .contains(new Column(
                                                    name, schema.getColumn(name).type())));
        }

        @Override
        public AggregationPlan plan(AggregateDefinition definition, @Nullable LookupTables tables) {
            verifyLookups(definition);
            return plan(Rollup.fromRows(definition, null), tables);
        }

        public AggregationPlan plan(Rollup rollup, @Nullable LookupTables tables) {
            List<Column> columns = Stream.concat(
                            rollup.streamExpressions().flatMap(Expressions::streamColumns),
                            Stream.ofNullable(rollup.weight()))
                    .filter(column -> !column.equals(AggregateRows.SITE))
                    .distinct()
                    .toList();
            return context.aggregator()
                    .plan(
                            rollup,
                            context.aggregator()
                                    .createLayout(
                                            columns,
                                            date == null ? null : date.name(),
                                            column -> column.equals(GatheredBlock.SITE) ? AggregateRows.SITE : column),
                            tables);
        }

        @Override
        public List<Split> findPatchedSplits(SiteBlocks site) {
            return site.getPatchedSplits(context.aggregator(), null);
        }

        @Override
        public AggregationPlan findChangesPlan(AggregateDefinition definition) {
            return plan(Rollup.fromRows(definition, Segment.WEIGHT), context.references());
        }
    }

    /** The rows of a shared aggregate. */
    record SharedAggregateRows(
            ComputeContext context,
            AggregateDefinition sharedAggregate,
            @Nullable Column date) implements ScanSource {
        public SharedAggregateRows(ComputeContext context, AggregateDefinition sharedAggregate) {
            this(
                    context,
                    sharedAggregate,
                    sharedAggregate
                            .source()
                            .findDateColumn(context.catalog())
                            .filter(sharedAggregate.keys()::contains)
                            .orElse(null));
        }

        @Override
        public AggregationPlan plan(AggregateDefinition definition, @Nullable LookupTables tables) {
            return plan(
                    Rollup.fromAggregateRows(sharedAggregate, definition, context.catalog())
                            .orElseThrow(() ->
                                    new UnsupportedAggregationException("The cover does not determine a definition")),
                    tables);
        }

        /** A key that is a column of the table shares that column's dictionary. */
        private AggregationPlan plan(Rollup rollup, @Nullable LookupTables tables) {
            List<Column> columns = AggregateRows.getColumns(sharedAggregate);
            String dateName = date == null
                    ? null
                    : columns.get(sharedAggregate.keys().indexOf(date)).name();
            BlockLayout layout = context.aggregator().createLayout(columns, dateName, column -> {
                int index = columns.indexOf(column);
                Expression key = (index < 0 || index >= sharedAggregate.keys().size())
                        ? column
                        : sharedAggregate.keys().get(index);
                return key instanceof Column original ? original : new Column(Expressions.toSql(key), key.type());
            });
            return context.aggregator().plan(rollup, layout, tables);
        }

        @Override
        public List<Split> findPatchedSplits(SiteBlocks site) {
            return site.getPatchedSplits(context.aggregator(), this::planMerge);
        }

        /** Returns the plan that adds up aggregate rows with equal keys. */
        public AggregationPlan planMerge() {
            return plan(Rollup.fromOwnAggregateRows(sharedAggregate), null);
        }

        @Override
        public AggregationPlan findChangesPlan(AggregateDefinition definition) {
            return plan(definition, context.references());
        }
    }
}
