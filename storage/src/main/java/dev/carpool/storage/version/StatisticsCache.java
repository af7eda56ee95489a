package dev.carpool.storage.version;

import static dev.carpool.core.SqlText.quoteIdentifier;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.SqlText;
import dev.carpool.core.aggregate.DateRanges;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.ColumnStates;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.statistics.TableStatistics;
import dev.carpool.core.statistics.TableStatistics.ColumnStatistics;
import dev.carpool.core.statistics.TableStatistics.PairCounts;
import dev.carpool.storage.Database;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Estimates each table's statistics from a sample, and again once a tenth of its rows may have changed. */
final class StatisticsCache {
    private static final long SAMPLE_ROW_COUNT = 100_000;
    /** A larger table is first reduced to about this many rows by sampling whole vectors. */
    private static final long MAX_SCANNED_ROW_COUNT = 20_000_000;

    private static final long DEPENDENCY_ROW_COUNT = 20_000;
    private static final long PAIR_ROW_COUNT = 50_000;
    private static final int MAX_PAIR_COLUMN_COUNT = 24;
    private static final long MIN_REFRESH_NANOS = TimeUnit.MINUTES.toNanos(1);
    private static final long MAX_REFRESH_NANOS = TimeUnit.HOURS.toNanos(6);
    private static final long START_REFRESH_NANOS = TimeUnit.MINUTES.toNanos(10);
    private static final long MIN_STORED_ROW_COUNT = 1_000_000;

    /** Longer gaps, such as those between the months of yyyymmdd keys, do not count as dates in estimates. */
    private static final int MAX_DATE_GAP = 31;

    private static final int MAX_DATE_RANGE_COUNT = 512;

    private final Database database;
    private final StoreTables tables;
    private final Map<String, Entry> entries = new HashMap<>();
    private Map<String, TableStatistics> statistics = Map.of();

    private record Entry(
            TableSchema schema, TableStatistics statistics, long incarnation, long changeCount, long sampledAtNanos) {
        boolean isOutdated(long currentIncarnation, long currentChangeCount) {
            long changes = currentChangeCount - changeCount;
            long ageNanos = System.nanoTime() - sampledAtNanos;
            return currentIncarnation != incarnation
                    || (changes > 0 && (statistics.rowCount() == 0 || ageNanos > MAX_REFRESH_NANOS))
                    || (changes * 10 > statistics.rowCount() && ageNanos > MIN_REFRESH_NANOS);
        }
    }

    StatisticsCache(Database database, StoreTables tables) {
        this.database = database;
        this.tables = tables;
    }

    synchronized Map<String, TableStatistics> getStatistics(long incarnation) {
        Map<String, TableStatistics> current = new TreeMap<>();
        for (VersionedTable storedTable : tables.getTables()) {
            VersionedTable table = removeUnfilledColumns(storedTable.getSchema());
            String name = table.getSchema().name();
            long changeCount = tables.getChangeCount(name);
            Entry entry = entries.computeIfAbsent(name, _ -> loadEntry(table, incarnation));
            if (entry == null
                    || entry.isOutdated(incarnation, changeCount)
                    || !entry.schema().equals(table.getSchema())) {
                entry = new Entry(
                        table.getSchema(), computeStatistics(table), incarnation, changeCount, System.nanoTime());
                entries.put(name, entry);
                if (entry.statistics().rowCount() >= MIN_STORED_ROW_COUNT) {
                    new StoredStatistics(incarnation, entry.schema(), System.currentTimeMillis(), entry.statistics())
                            .save(database);
                    database.releaseCachedMemory();
                }
            }
            current.put(name, entry.statistics());
        }
        if (!current.equals(statistics)) {
            statistics = Collections.unmodifiableMap(current);
        }
        return statistics;
    }

    /** The changes since the stored sample are estimated from the row count. An old sample still serves for a while. */
    private @Nullable Entry loadEntry(VersionedTable table, long incarnation) {
        return StoredStatistics.load(database, incarnation, table.getSchema())
                .map(stored -> {
                    long rowCount = database.queryLong("SELECT count(*) FROM " + table.getLiveSql());
                    long changeCount = Math.abs(rowCount - stored.statistics().rowCount())
                            + (tables.getState().hasCommits(table.getSchema().name()) ? 1 : 0);
                    long ageNanos =
                            TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis() - stored.sampledAtEpochMs());
                    return new Entry(
                            stored.schema(),
                            stored.statistics(),
                            incarnation,
                            -changeCount,
                            System.nanoTime() - Math.clamp(ageNanos, 0, MAX_REFRESH_NANOS - START_REFRESH_NANOS));
                })
                .orElse(null);
    }

    /** A column without statistics gets no base aggregate, which its backfill would make wrong. */
    private VersionedTable removeUnfilledColumns(TableSchema table) {
        ColumnStates states = tables.getState().columnStates();
        return selectColumns(
                table,
                column -> states.getState(table.name(), column.name()).firstVersion() != ColumnStates.NO_VERSION);
    }

    /** One table whose values are too large to sample must not leave the others without statistics. */
    private TableStatistics computeStatistics(VersionedTable table) {
        try {
            return database.call(connection -> sampleTable(connection, table));
        } catch (CarpoolException e) {
            if (e.getCode() != ErrorCode.OUT_OF_MEMORY) {
                throw e;
            }
            TableSchema schema = table.getSchema();
            VersionedTable narrowTable = selectColumns(
                    schema,
                    column -> schema.primaryKey().contains(column.name())
                            || !column.type().getDuckDbType().equals("VARCHAR"));
            return database.call(connection -> sampleTable(connection, narrowTable));
        }
    }

    private static VersionedTable selectColumns(TableSchema table, Predicate<ColumnSchema> isSelected) {
        List<ColumnSchema> columns = table.columns().stream().filter(isSelected).toList();
        return new VersionedTable(new TableSchema(table.name(), columns, table.primaryKey(), table.siteColumn())
                .withDateKey(table.dateKey()));
    }

    private static TableStatistics sampleTable(Connection connection, VersionedTable table) throws SQLException {
        TableSchema schema = table.getSchema();
        Optional<String> daySql = schema.findDateColumn().map(column -> quoteIdentifier(column.name()));
        long rowCount = Database.query(connection, "SELECT count(*) FROM " + table.getLiveSql(), row -> row.getLong(1))
                .getFirst();
        List<String> key = schema.primaryKey().stream()
                .filter(name -> !name.equals(schema.siteColumn()))
                .toList();
        List<String> determinant = key.isEmpty() ? List.of() : key.subList(0, key.size() - 1);
        Map<String, ColumnStatistics> columns = new TreeMap<>();
        if (rowCount == 0) {
            schema.getReadableColumns().forEach(column -> columns.put(column.name(), new ColumnStatistics(0, 0, 0)));
            return new TableStatistics(
                    0, daySql.isEmpty() ? IntRanges.ALL : IntRanges.EMPTY, columns, determinant, List.of());
        }
        Database.execute(
                connection,
                "CREATE TEMP TABLE sampled_rows AS FROM "
                        + DateRanges.addHiddenDate(schema, "(" + getSampleSql(table, rowCount) + ")"));
        for (ColumnSchema column : schema.getReadableColumns()) {
            columns.put(column.name(), estimateColumn(connection, column, rowCount));
        }
        IntRanges dates = daySql.isEmpty() ? IntRanges.ALL : findDates(connection, table);
        PairCounts pairCounts = countPairs(connection, table, daySql);
        Database.execute(connection, "DROP TABLE temp.sampled_rows");
        return new TableStatistics(
                rowCount,
                dates,
                columns,
                determinant,
                findDeterminedColumns(connection, table, determinant),
                pairCounts);
    }

    /** Returns the sample's dates and the table's first and last, with the short gaps between them. */
    private static IntRanges findDates(Connection connection, VersionedTable table) throws SQLException {
        ColumnSchema column = table.getSchema().findDateColumn().orElseThrow();
        String sql = """
                SELECT DISTINCT %s FROM (
                SELECT %s FROM temp.sampled_rows UNION SELECT unnest([min(%2$s), max(%2$s)]) FROM %s) ORDER BY 1""".formatted(DateRanges.toDateSql(column), quoteIdentifier(column.name()), getRowsSql(table));
        List<Integer> dates = Database.query(connection, sql, row -> row.getInt(1));
        for (long maxGap = MAX_DATE_GAP; ; maxGap *= 2) {
            List<Integer> bounds = new ArrayList<>();
            for (int date : dates) {
                if (!bounds.isEmpty() && (long) date - bounds.getLast() <= maxGap) {
                    bounds.removeLast();
                } else {
                    bounds.add(date);
                }
                bounds.add(date + 1);
            }
            if (bounds.size() <= 2 * MAX_DATE_RANGE_COUNT) {
                return new IntRanges(bounds);
            }
        }
    }

    /** Counts on the median date of the sample. Hashes stand for the values, whatever their types. */
    private static PairCounts countPairs(Connection connection, VersionedTable table, Optional<String> daySql)
            throws SQLException {
        List<ColumnSchema> columns = table.getSchema().getReadableColumns().stream()
                .filter(column -> !column.name().equals(table.getSchema().siteColumn()))
                .limit(MAX_PAIR_COLUMN_COUNT)
                .toList();
        if (columns.isEmpty()) {
            return PairCounts.NONE;
        }
        String sql = "SELECT %s FROM %s%s LIMIT %d"
                .formatted(
                        VersionedTable.joinSql(
                                columns,
                                column -> "CAST(hash(%s) >> 1 AS BIGINT)".formatted(quoteIdentifier(column.name()))),
                        getRowsSql(table),
                        daySql.map(" WHERE %1$s = (SELECT quantile_disc(%1$s, 0.5) FROM temp.sampled_rows)"::formatted)
                                .orElse(""),
                        PAIR_ROW_COUNT);
        List<long[]> rows = Database.query(connection, sql, row -> {
            long[] hashes = new long[columns.size()];
            for (int index = 0; index < hashes.length; index++) {
                hashes[index] = row.getLong(index + 1);
            }
            return hashes;
        });
        List<Long> counts = new ArrayList<>();
        for (int first = 0; first < columns.size(); first++) {
            for (int second = 0; second <= first; second++) {
                counts.add(countDistinctPairs(rows, first, second));
            }
        }
        return new PairCounts(
                rows.size(), columns.stream().map(ColumnSchema::name).toList(), counts);
    }

    /** Linear counting: estimates the count from the share of a bitmap that the hashes leave clear. */
    private static long countDistinctPairs(List<long[]> rows, int first, int second) {
        int indexBits = 20;
        BitSet seen = new BitSet(1 << indexBits);
        for (long[] hashes : rows) {
            seen.set((int) (((hashes[first] * 31 + hashes[second]) * 0x9E3779B97F4A7C15L) >>> (64 - indexBits)));
        }
        double bitCount = 1 << indexBits;
        return Math.round(-bitCount * Math.log1p(-seen.cardinality() / bitCount));
    }

    private static String getRowsSql(VersionedTable table) {
        return DateRanges.addHiddenDate(table.getSchema(), table.getLiveSql());
    }

    private static String getSampleSql(VersionedTable table, long rowCount) {
        String sql = "SELECT %s FROM %s".formatted(table.getColumnsSql(), table.getLiveSql());
        long remainingCount = Math.min(rowCount, MAX_SCANNED_ROW_COUNT);
        if (rowCount > remainingCount) {
            sql += " USING SAMPLE " + toPercent(remainingCount, rowCount) + " (system, 1)";
        }
        return remainingCount <= SAMPLE_ROW_COUNT
                ? sql
                : "FROM (" + sql + ") USING SAMPLE " + toPercent(SAMPLE_ROW_COUNT, remainingCount) + " (bernoulli, 1)";
    }

    private static String toPercent(long part, long whole) {
        return String.format(Locale.ROOT, "%.6f PERCENT", 100.0 * part / whole);
    }

    /**
     * Estimates the distinct count with Haas and Stokes's Duj1, as PostgreSQL does, or with Chao's lower bound where skew
     * makes that higher. For the entropy, the probability of
     * the values seen once is spread evenly over them and the unseen values.
     */
    private static ColumnStatistics estimateColumn(Connection connection, ColumnSchema column, long rowCount)
            throws SQLException {
        String sql = """
                SELECT sum(n), count(*), count(*) FILTER (n = 1), sum(n * log2(n)),
                    coalesce(sum(n) FILTER (v IS NULL), 0), count(*) FILTER (n = 2), avg(log2(greatest(1, gap)))
                FROM (SELECT *, %s AS gap FROM (SELECT %s AS v, count(*) AS n FROM temp.sampled_rows GROUP BY 1))""".formatted(
                        column.type().isInteger() ? "v::DOUBLE - lag(v::DOUBLE) OVER (ORDER BY v)" : "1",
                        quoteIdentifier(column.name()));
        return Database.query(connection, sql, row -> {
                    double sampleCount = Math.max(1, row.getDouble(1));
                    double seenCount = row.getDouble(2);
                    double singletonCount = row.getDouble(3);
                    double sampledFraction = Math.min(1, sampleCount / (double) rowCount);
                    double distinctCount =
                            sampleCount * seenCount / (sampleCount - singletonCount + singletonCount * sampledFraction);
                    if (singletonCount > 0 && sampledFraction < 1) {
                        double unseenCount = singletonCount
                                * singletonCount
                                / (2 * row.getDouble(6) + singletonCount * sampledFraction / (1 - sampledFraction));
                        distinctCount = Math.max(distinctCount, seenCount + unseenCount);
                    }
                    double entropyBits = log2(sampleCount) - row.getDouble(4) / sampleCount;
                    if (singletonCount > 0) {
                        entropyBits += singletonCount
                                / sampleCount
                                * log2((distinctCount - seenCount + singletonCount) / singletonCount);
                    }
                    return new ColumnStatistics(
                            Math.round(distinctCount),
                            Math.max(0, entropyBits),
                            row.getDouble(5) / sampleCount,
                            Math.max(0, row.getDouble(7) - log2(Math.max(1, distinctCount / Math.max(1, seenCount)))));
                })
                .getFirst();
    }

    /** Checks adjacent rows, since a sample rarely holds two rows with the same determinant. */
    private static List<String> findDeterminedColumns(
            Connection connection, VersionedTable table, List<String> determinant) throws SQLException {
        List<ColumnSchema> candidates = table.getSchema().getReadableColumns().stream()
                .filter(column -> !determinant.contains(column.name())
                        && !column.name().equals(table.getSchema().siteColumn()))
                .toList();
        if (determinant.isEmpty() || candidates.isEmpty()) {
            return List.of();
        }
        String checks = VersionedTable.joinSql(
                candidates,
                column -> "count(%1$s) = 0 OR (count(%1$s) = count(*) AND min(%1$s) = max(%1$s))"
                        .formatted(quoteIdentifier(column.name())));
        String sql =
                "SELECT bool_and(COLUMNS(*)) FROM (SELECT %s FROM (FROM %s LIMIT %d) GROUP BY %s HAVING count(*) > 1)"
                        .formatted(
                                checks,
                                getRowsSql(table),
                                DEPENDENCY_ROW_COUNT,
                                determinant.stream()
                                        .map(SqlText::quoteIdentifier)
                                        .collect(Collectors.joining(", ")));
        return Database.query(connection, sql, row -> {
                    List<String> determined = new ArrayList<>();
                    for (int index = 0; index < candidates.size(); index++) {
                        if (row.getBoolean(index + 1)) {
                            determined.add(candidates.get(index).name());
                        }
                    }
                    return determined;
                })
                .getFirst();
    }

    private static double log2(double value) {
        return Math.log(value) / Math.log(2);
    }
}
