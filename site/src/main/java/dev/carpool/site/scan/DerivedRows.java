package dev.carpool.site.scan;

import static dev.carpool.core.SqlText.quoteIdentifier;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.LookupJoins;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.site.preaggregate.Preaggregates;
import dev.carpool.site.preaggregate.Preaggregates.OpenAggregateRows;
import dev.carpool.site.scan.ScanRoute.Scope;
import dev.carpool.site.scan.SharedPasses.Target;
import dev.carpool.storage.ChunkScan;
import dev.carpool.storage.columnar.LookupTables;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.protocol.TransferKey;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets the columnar engine do the first aggregation of a derived source. A source that is one aggregate gets its output
 * rows, and one that only sums some columns gets partial sums in the shape of its table's rows. The relations stay readable until it is closed.
 */
final class DerivedRows implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DerivedRows.class);

    private final Context context;
    private final Connection connection;
    private final long incarnation;
    private final TransferKey key;
    private final BooleanSupplier isAbandoned;
    private final List<ChunkScan> scans = new ArrayList<>();

    /** What the scans of one site share. */
    record Context(
            int siteId,
            Catalog catalog,
            Preaggregates preaggregates,
            SharedPasses passes,
            RowScans rowScans,
            LookupVersions lookupVersions) {}

    DerivedRows(Context context, Connection connection, ScanTask task) {
        this.key = task.getKey();
        this.isAbandoned = task::isAbandoned;
        this.context = context;
        this.connection = connection;
        this.incarnation = task.getIncarnation();
    }

    /** Returns the aggregate whose aggregate rows can replace the rows of a source's dated table. */
    static Optional<AggregateDefinition> findDefinition(Source source, Catalog catalog) {
        if (!(source instanceof Source.Derived derived)) {
            return Optional.empty();
        }
        Source.DatedInput input = derived.datedInput();
        if (input == null || input.summedColumns().isEmpty()) {
            return Optional.empty();
        }
        TableSchema table = catalog.getTable(input.table());
        List<Expression> keys = new ArrayList<>();
        List<Measure> sums = new ArrayList<>();
        for (String name : Objects.requireNonNull(derived.inputs().get(table.name()))) {
            Column column = new Column(name, table.getColumn(name).type());
            if (input.summedColumns().contains(name)) {
                sums.add(Measure.of(Measure.Kind.SUM, column));
            } else if (!name.equals(table.siteColumn())) {
                keys.add(column);
            }
        }
        return Optional.of(new AggregateDefinition(new Source.Table(table.name()), List.of(), keys, sums));
    }

    /** Returns a relation with the columns that the source reads of its dated table, if the engine can sum them. */
    Optional<String> findRowsSql(ScanInputs inputs, long version, IntRanges dates) {
        return findDefinition(inputs.definition().source(), context.catalog())
                .filter(definition -> context.preaggregates()
                        .findMatch(incarnation, definition)
                        .isPresent())
                .flatMap(definition -> computeAggregateRows(inputs, definition, version, dates)
                        .map(aggregateRows -> openRelation(definition, aggregateRows)));
    }

    /** Returns the output of a source that is one aggregate of its dated table, if the engine can compute that. */
    Optional<String> findOutputSql(ScanInputs inputs, Source.Derived derived, long version, IntRanges dates) {
        Source.Grouping grouping = derived.structure().grouping();
        if (grouping == null
                || derived.columns().isEmpty()
                || !derived.findDatedTable()
                        .equals(grouping.definition().source().findDatedTable())) {
            return Optional.empty();
        }
        return computeAggregateRows(inputs, grouping.definition(), version, dates)
                .map(aggregateRows -> {
                    LookupJoins joins = inputs.createJoins(version);
                    String outputsSql = IntStream.range(0, derived.columns().size())
                            .mapToObj(index -> joins.toSql(grouping.outputs().get(index)) + " AS "
                                    + quoteIdentifier(
                                            derived.columns().get(index).name()))
                            .collect(Collectors.joining(", "));
                    String conditionSql = joins.toConjunctionSql(grouping.conjuncts());
                    return "(SELECT %s%s WHERE %s)"
                            .formatted(
                                    outputsSql,
                                    joins.getFromSql(openAggregateRows(grouping.definition(), aggregateRows)),
                                    conditionSql);
                });
    }

    @Override
    public void close() {
        scans.forEach(ChunkScan::close);
    }

    private Optional<List<ColumnBatch>> computeAggregateRows(
            ScanInputs inputs, AggregateDefinition definition, long version, IntRanges dates) {
        Scope scope = new Scope(incarnation, key.stamp().incarnation(), definition.source());
        LookupTables tables = context.lookupVersions().createTables(scope, key.getLaterVersion(), inputs, version);
        AtomicReference<List<ColumnBatch>> result = new AtomicReference<>();
        try (OpenAggregateRows aggregateRows = context.preaggregates()
                .findMatch(incarnation, definition)
                .flatMap(match -> context.preaggregates().openAggregateRows(match.id(), version))
                .orElse(null)) {
            if (aggregateRows != null) {
                Target target =
                        new Target(aggregateRows.createRollup(definition), dates, tables, isAbandoned, result::set);
                context.passes().run(connection, scope, aggregateRows, List.of(target));
            } else if (context.rowScans().isShortCachedScan(definition, dates)) {
                Target target = new Target(Rollup.fromRows(definition, null), dates, tables, isAbandoned, result::set);
                context.rowScans().scanRows(scope, inputs.withDefinition(definition), version, List.of(target));
            }
        } catch (CarpoolException e) {
            if (e.getCode() != ErrorCode.IO_ERROR) {
                throw e;
            }
            // The block cache's file is corrupt, or was dropped during the pass. The table's rows serve instead.
            LOG.info("Cannot aggregate source={}: {}", definition.source(), e.getMessage());
        }
        return Optional.ofNullable(result.get());
    }

    private String openAggregateRows(AggregateDefinition definition, List<ColumnBatch> aggregateRows) {
        ChunkScan scan = ChunkScan.openDecoded(AggregateRows.getColumns(definition), aggregateRows);
        scans.add(scan);
        return scan.getRelationSql();
    }

    private String openRelation(AggregateDefinition definition, List<ColumnBatch> aggregateRows) {
        TableSchema table = context.catalog().getTable(((Source.Table) definition.source()).name());
        String siteColumn = Objects.requireNonNull(table.siteColumn());
        List<String> outputs = new ArrayList<>(List.of("CAST(%d AS %s) AS %s"
                .formatted(
                        context.siteId(),
                        table.getColumn(siteColumn).type().getDuckDbType(),
                        quoteIdentifier(siteColumn))));
        for (int index = 0; index < definition.keys().size(); index++) {
            outputs.add(renameColumn(
                    AggregateRows.getKeyColumn(definition, index),
                    definition.keys().get(index)));
        }
        for (int index = 0; index < definition.measures().size(); index++) {
            outputs.add(renameColumn(
                    AggregateRows.getMeasureColumn(definition, index),
                    definition.measures().get(index).arguments().getFirst()));
        }
        return "(SELECT %s FROM %s)"
                .formatted(String.join(", ", outputs), openAggregateRows(definition, aggregateRows));
    }

    private static String renameColumn(Column aggregateRowColumn, Expression tableColumn) {
        return aggregateRowColumn.name() + " AS " + quoteIdentifier(((Column) tableColumn).name());
    }
}
