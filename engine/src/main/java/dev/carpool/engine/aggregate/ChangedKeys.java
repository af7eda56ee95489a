package dev.carpool.engine.aggregate;

import dev.carpool.core.IntRanges;
import dev.carpool.core.SqlText;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.HeapSize;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Lookup;
import dev.carpool.core.expression.Expressions;
import dev.carpool.engine.scan.ComputeCaches;
import dev.carpool.engine.scan.ComputeContext;
import dev.carpool.engine.scan.ReferenceVersions;
import dev.carpool.engine.scan.ScanSource;
import dev.carpool.storage.CancellationScope;
import dev.carpool.storage.ChunkIo;
import dev.carpool.storage.columnar.AggregationPlan;
import dev.carpool.storage.columnar.BlockLayout;
import dev.carpool.storage.columnar.ColumnAggregator;
import dev.carpool.storage.columnar.ColumnBlock;
import dev.carpool.storage.columnar.LookupTables;
import dev.carpool.storage.columnar.Sized;
import dev.carpool.storage.columnar.UnsupportedAggregationException;
import dev.carpool.storage.columnar.ValueDictionary;
import dev.carpool.storage.columnar.ValueSet;
import dev.carpool.storage.segment.ColumnBatches;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The values of a table's column for which some lookup differs between two snapshots of the reference tables.
 *
 * @param values the texts of the values, or the digits of their integers
 */
record ChangedKeys(Column column, Set<String> values) implements Sized {
    /** With a greater share of changed keys, computing an aggregate again is about as cheap as correcting it. */
    private static final int KEYS_PER_CHANGED_KEY = 48;

    private static final int MIN_CHANGED_KEY_LIMIT = 16;

    private record LookupKey(Lookup lookup, ReferenceVersions earlier, ReferenceVersions later) {}

    private record DomainKey(Column column, Lookup primaryKey, ReferenceVersions versions) {}

    /**
     * Returns the keys for which the lookups of a definition differ between an earlier snapshot and that of the inputs, with one element for each column that has some.
     *
     * @throws UnsupportedAggregationException if too many differ, or a changed lookup starts from something other than one
     *     column that varies within a site and a date
     */
    static List<ChangedKeys> find(Inputs inputs, AggregateDefinition definition, LookupTables earlier) {
        ScanSource.StoredRows table = inputs.table();
        LookupTables later = Objects.requireNonNull(inputs.getReferences());
        Map<Column, Set<String>> valuesByColumn = new TreeMap<>(Comparator.comparing(Column::name));
        for (Lookup lookup : definition
                .streamExpressions()
                .flatMap(ChangedKeys::streamOutermostLookups)
                .distinct()
                .toList()) {
            LookupKey key = new LookupKey(
                    lookup,
                    ReferenceVersions.of(Stream.of(lookup), earlier),
                    ReferenceVersions.of(Stream.of(lookup), later));
            if (!key.earlier().equals(key.later())) {
                Lookup innermost = findInnermostLookup(lookup, table.date());
                ChangedKeys keys = ComputeCaches.getOrCompute(
                        table.context().caches().getSmallResults(),
                        key,
                        ChangedKeys.class,
                        () -> compareLookup(inputs, lookup, innermost, earlier, later));
                if (!keys.values.isEmpty()) {
                    valuesByColumn
                            .computeIfAbsent(keys.column, _ -> new HashSet<>())
                            .addAll(keys.values);
                }
            }
        }
        return valuesByColumn.entrySet().stream()
                .map(entry -> new ChangedKeys(entry.getKey(), entry.getValue())
                        .retainAccepted(table, definition, earlier, later))
                .filter(keys -> !keys.values.isEmpty())
                .toList();
    }

    ValueSet toValueSet() {
        return ValueSet.of(toVector());
    }

    @Override
    public long getByteCount() {
        return HeapSize.estimateBytes(values);
    }

    private ColumnVector toVector() {
        return ValueDictionary.isTextType(column.type())
                ? new ColumnVector.Texts(new ArrayList<>(values))
                : ColumnVector.Longs.of(
                        values.stream().mapToLong(Long::parseLong).toArray());
    }

    /** Leaves out the keys whose rows a definition rejects in both snapshots. */
    private ChangedKeys retainAccepted(
            ScanSource.StoredRows table, AggregateDefinition definition, LookupTables earlier, LookupTables later) {
        List<Expression> conjuncts = definition.predicate().stream()
                .filter(conjunct -> Expressions.streamColumns(conjunct).allMatch(column::equals))
                .toList();
        if (conjuncts.isEmpty()) {
            return this;
        }
        ColumnAggregator aggregator = table.context().aggregator();
        Rollup rollup = Rollup.fromRows(
                new AggregateDefinition(definition.source(), conjuncts, List.of(column), List.of()), null);
        Set<String> accepted = new HashSet<>();
        for (LookupTables tables : List.of(earlier, later)) {
            AggregationPlan plan =
                    aggregator.plan(rollup, aggregator.createLayout(List.of(column), null, key -> key), tables);
            ColumnVector keys = plan.projectRows(
                            plan.getLayout().createBlock(0, new ColumnBatch(values.size(), List.of(toVector()))),
                            IntRanges.ALL)
                    .columns()
                    .getFirst();
            IntStream.range(0, keys.size())
                    .forEach(row -> accepted.add(Objects.requireNonNull(ColumnBatches.getText(keys, row))));
        }
        return new ChangedKeys(column, accepted);
    }

    /** Only a value that is a primary key of the innermost table, in either snapshot, can have another result than NULL. */
    private static ChangedKeys compareLookup(
            Inputs inputs, Lookup lookup, Lookup innermost, LookupTables earlier, LookupTables later) {
        ComputeContext context = inputs.table().context();
        Column column = (Column) innermost.key().getFirst();
        BlockLayout layout = context.aggregator().createLayout(List.of(column), null, key -> key);
        Rollup rollup = Rollup.fromRows(
                new AggregateDefinition(new Source.Table(lookup.table()), List.of(), List.of(lookup), List.of()), null);
        Set<String> values = new HashSet<>();
        for (ColumnBlock domain : Stream.of(earlier, later)
                .map(tables -> getDomain(inputs, layout, innermost, tables))
                .distinct()
                .toList()) {
            List<ColumnVector> results = Stream.of(earlier, later)
                    .map(tables -> context.aggregator()
                            .plan(rollup, layout, tables)
                            .projectRows(domain, IntRanges.ALL)
                            .columns()
                            .getFirst())
                    .toList();
            int[] rows = IntStream.range(0, domain.getRowCount())
                    .filter(row -> !areIdentical(results.getFirst(), results.getLast(), row))
                    .toArray();
            if (rows.length > MIN_CHANGED_KEY_LIMIT + domain.getRowCount() / KEYS_PER_CHANGED_KEY) {
                throw new UnsupportedAggregationException("Too many keys have changed: keyCount=" + rows.length);
            }
            ColumnVector keys = domain.toBatch().columns().getFirst();
            Arrays.stream(rows).forEach(row -> values.add(Objects.requireNonNull(ColumnBatches.getText(keys, row))));
        }
        return new ChangedKeys(column, values);
    }

    /** Returns the primary keys of a lookup's table that are values of its key column's type. */
    private static ColumnBlock getDomain(Inputs inputs, BlockLayout layout, Lookup lookup, LookupTables tables) {
        ComputeContext context = inputs.table().context();
        Column column = (Column) lookup.key().getFirst();
        String keyName = context.catalog().getTable(lookup.table()).primaryKey().getFirst();
        Lookup primaryKey = new Lookup(lookup.table(), keyName, lookup.key(), column.type());
        // The last change of any column is at or after that of the set of keys.
        DomainKey key = new DomainKey(
                column,
                primaryKey,
                ReferenceVersions.of(
                        Stream.of(tables.hasColumn(lookup.table(), keyName) ? primaryKey : lookup), tables));
        return ComputeCaches.getOrCompute(context.caches().getSmallResults(), key, ColumnBlock.class, () -> {
            String sql = "FROM (SELECT TRY_CAST(%s AS %s) AS k FROM %s AS r) WHERE k IS NOT NULL"
                    .formatted(
                            SqlText.quoteIdentifier(keyName),
                            column.type().getDuckDbType(),
                            tables.getRelationSql(lookup.table()));
            List<ColumnBatch> batches = new ArrayList<>();
            CancellationScope.callDatabase(
                    inputs.database(),
                    connection -> ChunkIo.exportBatches(connection, sql, List.of(column.type()), batches::add));
            return layout.createBlock(
                    0,
                    batches.isEmpty()
                            ? new ColumnBatch(0, List.of(ColumnVector.Longs.of()))
                            : ColumnBatches.concatenate(batches));
        });
    }

    private static boolean areIdentical(ColumnVector first, ColumnVector second, int row) {
        return (first instanceof ColumnVector.Longs left && second instanceof ColumnVector.Longs right)
                ? left.get(row) == right.get(row) && left.isNull(row) == right.isNull(row)
                : Objects.equals(ColumnBatches.getText(first, row), ColumnBatches.getText(second, row));
    }

    private static Lookup findInnermostLookup(Lookup lookup, @Nullable Column date) {
        Expression key = lookup.key().getFirst();
        if (lookup.key().size() == 1 && key instanceof Lookup inner) {
            return findInnermostLookup(inner, date);
        }
        boolean hasIdentity = key.type().isInteger()
                || key.type().kind() == SqlType.Kind.DATE
                || key.type().equals(SqlType.TEXT);
        if (lookup.key().size() > 1
                || !(key instanceof Column)
                || !hasIdentity
                || key.equals(AggregateRows.SITE)
                || key.equals(date)) {
            throw new UnsupportedAggregationException(
                    "Cannot find the changed keys of lookup=" + Expressions.toSql(lookup));
        }
        return lookup;
    }

    private static Stream<Lookup> streamOutermostLookups(Expression expression) {
        return expression instanceof Lookup lookup
                ? Stream.of(lookup)
                : expression.getChildren().stream().flatMap(ChangedKeys::streamOutermostLookups);
    }
}
