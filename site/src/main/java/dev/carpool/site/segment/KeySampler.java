package dev.carpool.site.segment;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.DateRanges;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expressions;
import dev.carpool.storage.Database;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Estimates the sizes of aggregates of one table, on a sample of whole dates of typical size.
 *
 * @param rowCounts the number of rows on each date
 */
record KeySampler(Database database, String rowsSql, TableSchema table, Map<Integer, Long> rowCounts) {
    private static final long SAMPLE_ROW_COUNT = 100_000;

    /** Returns the aggregate rows for each row, for each set of keys. */
    List<Double> estimateSizeRatios(List<Set<Expression>> keySets) {
        List<Map.Entry<Integer, Long>> bySize = rowCounts.entrySet().stream()
                .sorted(Map.Entry.comparingByValue())
                .toList();
        IntStream.Builder dates = IntStream.builder();
        long rowCount = 0;
        for (int index = bySize.size() / 2; index < bySize.size() && rowCount < SAMPLE_ROW_COUNT; index++) {
            dates.add(bySize.get(index).getKey());
            rowCount += bySize.get(index).getValue();
        }
        List<Expression> keys = keySets.stream().flatMap(Set::stream).distinct().toList();
        String hashesSql = IntStream.range(0, keys.size())
                .mapToObj(index -> "hash(%d, %s) AS h%1$d".formatted(index, Expressions.toSql(keys.get(index))))
                .collect(Collectors.joining(", "));
        String samplesSql = "CREATE OR REPLACE TEMPORARY TABLE sampled_keys AS SELECT %s FROM %s WHERE %s"
                .formatted(hashesSql, rowsSql, DateRanges.toStoredPredicateSql(table, IntRanges.from(dates.build())));
        double sampleRowCount = (double) Math.max(1, rowCount);
        List<Double> ratios = new ArrayList<>();
        database.run(connection -> {
            Database.execute(connection, samplesSql);
            for (Set<Expression> keySet : keySets) {
                String hashSql = keySet.stream()
                        .map(key -> "h" + keys.indexOf(key))
                        .collect(Collectors.joining(", ", "hash(", ")"));
                // One sketch errs by 13%, so each key set gets 16 of them, for disjoint ranges of its hash values.
                String sql = """
                        SELECT sum(n) FROM (SELECT approx_count_distinct(h) AS n
                        FROM (SELECT %s AS h FROM sampled_keys) GROUP BY CAST(h >> 60 AS TINYINT))""".formatted(hashSql);
                ratios.addAll(Database.query(connection, sql, row -> row.getDouble(1) / sampleRowCount));
            }
            Database.execute(connection, "DROP TABLE sampled_keys");
        });
        return ratios;
    }
}
