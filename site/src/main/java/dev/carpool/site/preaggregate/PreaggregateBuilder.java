package dev.carpool.site.preaggregate;

import static dev.carpool.core.SqlText.quoteIdentifier;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.DateRanges;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expressions;
import dev.carpool.storage.Database;
import dev.carpool.storage.version.StoreReader;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Estimates and builds pre-aggregates of one table at one version. */
final class PreaggregateBuilder {
    /** Bounds the hash table of one statement, unless a single date has more rows. */
    private static final long ROWS_PER_BATCH = 500_000;

    private static final long SAMPLE_ROW_COUNT = 100_000;

    private final Database database;
    private final Catalog catalog;
    private final PreaggregateTables tables;
    private final StoreReader reader;
    private final long version;
    private final String rowsSql;
    private final ColumnSchema dateColumn;
    private final List<DateSize> dateSizes;

    private record DateSize(int date, long rowCount) {}

    PreaggregateBuilder(
            Database database,
            Catalog catalog,
            PreaggregateTables tables,
            StoreReader reader,
            String table,
            long version) {
        this.database = database;
        this.catalog = catalog;
        this.tables = tables;
        this.reader = reader;
        this.version = version;
        rowsSql = reader.getSnapshotSql(table, version);
        dateColumn = catalog.getTable(table).findDateColumn().orElseThrow();
        dateSizes = database.query(
                "SELECT %s, sum(\"$count\") FROM (SELECT %s, count(*) AS \"$count\" FROM %s GROUP BY 1) GROUP BY 1 ORDER BY 1"
                        .formatted(DateRanges.toDateSql(dateColumn), quoteIdentifier(dateColumn.name()), rowsSql),
                row -> new DateSize(row.getInt(1), row.getLong(2)));
    }

    /** Returns the aggregate rows for each row, for each set of keys, on a sample of whole dates of typical size. */
    List<Double> estimateSizeRatios(List<Set<Expression>> keySets) {
        List<DateSize> bySize = dateSizes.stream()
                .sorted(Comparator.comparingLong(DateSize::rowCount))
                .toList();
        IntStream.Builder dates = IntStream.builder();
        long rowCount = 0;
        for (int index = bySize.size() / 2; index < bySize.size() && rowCount < SAMPLE_ROW_COUNT; index++) {
            dates.add(bySize.get(index).date());
            rowCount += bySize.get(index).rowCount();
        }
        List<Expression> keys = keySets.stream().flatMap(Set::stream).distinct().toList();
        String hashesSql = IntStream.range(0, keys.size())
                .mapToObj(index -> "hash(%d, %s) AS h%1$d".formatted(index, Expressions.toSql(keys.get(index))))
                .collect(Collectors.joining(", "));
        // One sketch errs by 13%, so each key set gets 16 of them, for disjoint ranges of its hash values.
        List<Double> ratios = new ArrayList<>();
        String samplesSql = "CREATE OR REPLACE TEMPORARY TABLE sampled_keys AS SELECT %s FROM %s WHERE %s"
                .formatted(hashesSql, rowsSql, DateRanges.toPredicateSql(dateColumn, IntRanges.from(dates.build())));
        double sampleRowCount = (double) Math.max(1, rowCount);
        database.run(connection -> {
            Database.execute(connection, samplesSql);
            for (Set<Expression> keySet : keySets) {
                String hashSql = keySet.stream()
                        .map(key -> "h" + keys.indexOf(key))
                        .collect(Collectors.joining(", ", "hash(", ")"));
                String sql = """
                        SELECT sum(n) FROM (SELECT approx_count_distinct(h) AS n
                            FROM (SELECT %s AS h FROM sampled_keys) GROUP BY CAST(h >> 60 AS TINYINT))""".formatted(hashSql);
                ratios.addAll(Database.query(connection, sql, row -> row.getDouble(1) / sampleRowCount));
            }
            Database.execute(connection, "DROP TABLE sampled_keys");
        });
        return ratios;
    }

    /** Returns whether every aggregate row's sum of the column fits the stored type. No aggregate row spans two dates. */
    boolean canStoreSums(Expression.Column column) {
        String sql = "SELECT 1 FROM %s GROUP BY %s HAVING sum(abs(CAST(%s AS DOUBLE))) > 0.5e%d LIMIT 1"
                .formatted(
                        rowsSql,
                        quoteIdentifier(dateColumn.name()),
                        quoteIdentifier(column.name()),
                        PreaggregateTables.SUM_PRECISION - column.type().scale());
        return database.query(sql, _ -> true).isEmpty();
    }

    /** Builds from the smallest of {@code ancestors} that covers the definition, or else from the table's rows. */
    Preaggregate build(long id, AggregateDefinition definition, Collection<Preaggregate> ancestors) {
        Function<IntRanges, String> aggregateRowsSql = ancestors.stream()
                .sorted(Comparator.comparingLong(Preaggregate::getAggregateRowCount))
                .flatMap(ancestor -> Rollup.fromAggregateRows(ancestor.definition(), definition, catalog).stream()
                        .<Function<IntRanges, String>>map(rollup ->
                                dates -> toSql(rollup, tables.getAggregateRowsSql(ancestor, reader, version, dates))))
                .findFirst()
                .orElse(dates ->
                        toSql(Rollup.fromRows(definition, null), tables.restrictRows(definition, rowsSql, dates)));
        return tables.build(
                new Preaggregate(id, reader.getIncarnation(), definition, version, 0, 0),
                splitDates(),
                aggregateRowsSql);
    }

    private String toSql(Rollup rollup, String inputSql) {
        return rollup.toSql(inputSql, catalog, UnaryOperator.identity());
    }

    /** Returns consecutive ranges that cover all dates. */
    private List<IntRanges> splitDates() {
        List<IntRanges> batches = new ArrayList<>();
        int start = Integer.MIN_VALUE;
        long rowCount = 0;
        for (DateSize size : dateSizes) {
            if (rowCount > 0 && rowCount + size.rowCount() > ROWS_PER_BATCH) {
                batches.add(IntRanges.range(start, size.date()));
                start = size.date();
                rowCount = 0;
            }
            rowCount += size.rowCount();
        }
        batches.add(IntRanges.range(start, Integer.MAX_VALUE));
        return batches;
    }
}
