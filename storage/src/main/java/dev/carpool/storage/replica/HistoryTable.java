package dev.carpool.storage.replica;

import static dev.carpool.core.SqlText.quoteIdentifier;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.storage.ChunkIo;
import dev.carpool.storage.ChunkScan;
import dev.carpool.storage.Database;
import dev.carpool.storage.version.RowInserts;
import dev.carpool.storage.version.VersionedTable;
import dev.carpool.storage.version.ZeroSigns;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import dev.carpool.transport.codec.Compression;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.duckdb.DuckDBConnection;

/**
 * A replica of a table in which each row carries the interval of versions in which it exists. It is written and read as
 * signed rows: the version, the weight, then the columns. It needs no key, and applying later versions does not change
 * what earlier versions read. The caller serializes writes.
 */
public final class HistoryTable {
    public static final Column VERSION = new Column("$version", SqlType.BIGINT);
    public static final Column WEIGHT = new Column("$weight", SqlType.BIGINT);

    private final long id;
    private final String nameSql;
    private final List<ColumnSchema> columns;

    /** What some signed rows do. {@code hasDuplicates} is true if a weight is not 1 or -1. */
    private record WeightSums(long insertionCount, long removalCount, boolean hasDuplicates) {
        static WeightSums sumWeights(List<byte[]> chunks, long afterVersion) {
            long insertionCount = 0;
            long removalCount = 0;
            boolean hasDuplicates = false;
            for (byte[] chunk : chunks) {
                ColumnBatch batch = ChunkCodec.decode(chunk);
                ColumnVector.Longs versions =
                        (ColumnVector.Longs) batch.columns().get(0);
                ColumnVector.Longs weights =
                        (ColumnVector.Longs) batch.columns().get(1);
                for (int row = 0; row < batch.rowCount(); row++) {
                    if (versions.get(row) > afterVersion) {
                        long weight = weights.get(row);
                        insertionCount += Math.max(0, weight);
                        removalCount += Math.max(0, -weight);
                        hasDuplicates |= Math.abs(weight) != 1;
                    }
                }
            }
            return new WeightSums(insertionCount, removalCount, hasDuplicates);
        }
    }

    /** Refers to a table that {@link HistorySchema} has created. */
    public HistoryTable(long id, List<ColumnSchema> columns) {
        this.id = id;
        this.nameSql = "reference.t" + id;
        this.columns = List.copyOf(columns);
    }

    /** Returns the chunks of {@link #getNetChangesSql}. */
    public static List<byte[]> exportNetChanges(
            Database database, String signedSql, List<ColumnSchema> columns, Compression compression) {
        List<byte[]> chunks = new ArrayList<>();
        exportNetChanges(database, signedSql, columns, compression, chunks::add);
        return chunks;
    }

    /** Passes each of those chunks to {@code consumer}. */
    public static void exportNetChanges(
            Database database,
            String signedSql,
            List<ColumnSchema> columns,
            Compression compression,
            Consumer<byte[]> consumer) {
        exportRows(database, getNetChangesSql(signedSql, columns), columns, compression, consumer);
    }

    /**
     * The same for a site table's log. A version's rows are sorted by the columns in the table's order, and the weight
     * last, so that an updated row follows its old values, from which the codec predicts it.
     */
    public static void exportLog(
            Database database,
            String signedSql,
            TableSchema table,
            List<ColumnSchema> columns,
            Consumer<byte[]> consumer) {
        String sql = getUnsortedChangesSql(signedSql, columns) + " ORDER BY 1"
                + getSortKeysSql(
                        table.columns().stream().filter(columns::contains).toList()) + ", 2";
        exportRows(database, sql, columns, Compression.FAST, consumer);
    }

    /** Passes on the chunks of a SELECT of {@link #VERSION}, {@link #WEIGHT} and the columns, in its own order. */
    public static void exportRows(
            Database database,
            String sql,
            List<ColumnSchema> columns,
            Compression compression,
            Consumer<byte[]> consumer) {
        List<SqlType> types =
                getSignedColumns(columns).stream().map(Column::type).toList();
        database.run(connection -> ChunkIo.export(connection, sql, types, compression, consumer));
    }

    /**
     * Returns a SELECT of signed rows projected on some columns, without the changes that the projection hides. The
     * order suits the chunk codec.
     *
     * @param signedSql a relation with {@link #VERSION}, {@link #WEIGHT} and the columns
     */
    public static String getNetChangesSql(String signedSql, List<ColumnSchema> columns) {
        return getUnsortedChangesSql(signedSql, columns) + " ORDER BY 1, 2" + getSortKeysSql(columns);
    }

    private static String getSortKeysSql(List<ColumnSchema> columns) {
        return columns.stream()
                .map(column -> ", " + column.type().toSortKeySql(quoteIdentifier(column.name())))
                .collect(Collectors.joining());
    }

    private static String getUnsortedChangesSql(String signedSql, List<ColumnSchema> columns) {
        String columnsSql = columns.stream()
                .map(column -> ", " + quoteIdentifier(column.name()))
                .collect(Collectors.joining());
        return """
                SELECT "$version", CAST(sum("$weight") AS BIGINT) AS "$weight"%1$s FROM %2$s AS s
                GROUP BY "$version"%3$s HAVING sum(s."$weight") <> 0""".formatted(
                columnsSql,
                signedSql,
                columns.stream().map(column -> ", " + getIdentitySql(column)).collect(Collectors.joining()));
    }

    /** Returns grouping expressions that also separate equal values with different text: 0 and -0, 1 day and 24 hours. */
    public static String getIdentitySql(ColumnSchema column) {
        return column.type().toGroupingSql(quoteIdentifier(column.name()));
    }

    /** Returns signed rows that insert a snapshot at baseVersion, followed by later changes. */
    public static String getCopySql(String snapshotSql, long baseVersion, String changesSql) {
        return """
                (SELECT CAST(%d AS BIGINT) AS "$version", 1 AS "$weight", * FROM %s AS b
                UNION ALL BY NAME SELECT * FROM %s AS c)""".formatted(baseVersion, snapshotSql, changesSql);
    }

    public long getId() {
        return id;
    }

    public String getSnapshotSql(long version) {
        return "(SELECT %s FROM %s WHERE \"$start\" <= %3$d AND \"$end\" > %3$d)"
                .formatted(ZeroSigns.getValuesSql(columns), nameSql, version);
    }

    /**
     * Returns a checksum of some columns at a version, which is never 0. It hashes their text after a seed, since DuckDB
     * hashes the integer 0 to 0, and some different values alike.
     */
    public long computeChecksum(Database database, List<String> columnNames, long version) {
        return database.queryLong("SELECT (coalesce(sum(hash(hash(1, %s))), 0) %% %d + 1)::BIGINT FROM %s"
                .formatted(
                        columnNames.stream()
                                .map(name -> "CAST(%s AS VARCHAR)".formatted(quoteIdentifier(name)))
                                .collect(Collectors.joining(", ")),
                        Long.MAX_VALUE,
                        getSnapshotSql(version)));
    }

    /** Returns the signed rows of the versions after fromVersion, up to and including toVersion. */
    public String getChangesSql(long fromVersion, long toVersion) {
        return """
                (SELECT "$start" AS "$version", 1 AS "$weight", %1$s FROM %2$s WHERE "$start" > %3$d AND "$start" <= %4$d
                UNION ALL SELECT "$end", -1, %1$s FROM %2$s WHERE "$end" > %3$d AND "$end" <= %4$d)""".formatted(ZeroSigns.getValuesSql(columns), nameSql, fromVersion, toVersion);
    }

    /** Applies the signed rows whose version is after {@code afterVersion}, in the caller's transaction. It holds one chunk at a time. */
    public void applyChanges(DuckDBConnection connection, List<byte[]> chunks, long afterVersion) throws SQLException {
        WeightSums weights = WeightSums.sumWeights(chunks, afterVersion);
        List<ChunkScan.LazyBatch> batches = chunks.stream()
                .map(chunk -> new ChunkScan.LazyBatch(
                        List.of(), ChunkCodec.getRowCount(chunk), () -> ChunkCodec.decode(chunk)))
                .toList();
        try (ChunkScan scan = ChunkScan.openBatches(getSignedColumns(columns), batches)) {
            String rowsSql = "(SELECT *%s FROM %s AS s WHERE \"$version\" > %d)"
                    .formatted(
                            weights.hasDuplicates() ? ", unnest(range(abs(\"$weight\"))) AS \"$copy\"" : "",
                            scan.getRelationSql(),
                            afterVersion);
            if (weights.insertionCount() > 0) {
                RowInserts.insertNonEmptyRows(
                        connection,
                        nameSql,
                        "SELECT \"$version\" AS \"$start\", %d AS \"$end\", %s FROM %s WHERE \"$weight\" > 0"
                                .formatted(
                                        Long.MAX_VALUE,
                                        columns.stream()
                                                .map(ZeroSigns::getInsertedSql)
                                                .collect(Collectors.joining(", ")),
                                        rowsSql));
            }
            if (weights.removalCount() == 0) {
                return;
            }
            Database.execute(connection, """
                    CREATE TEMPORARY TABLE "$removals" AS SELECT "$version", %s AS "$hash", %s
                    FROM %s WHERE "$weight" < 0""".formatted(getHashSql(), getDigestsSql(columns), rowsSql));
        }
        applyRemovals(connection, weights.removalCount());
        Database.execute(connection, "DROP TABLE \"$removals\"");
    }

    /** Returns the versions after fromVersion, up to toVersion, that changed the projection on some columns. */
    public List<Long> listChangeVersions(
            Connection connection, List<ColumnSchema> projected, long fromVersion, long toVersion) throws SQLException {
        String digestsSql = "(SELECT \"$version\", \"$weight\", %s FROM %s)"
                .formatted(getDigestsSql(projected), getChangesSql(fromVersion, toVersion));
        return Database.query(
                connection,
                "SELECT DISTINCT \"$version\" FROM (" + getUnsortedChangesSql(digestsSql, projected) + ")",
                row -> row.getLong(1));
    }

    /** Deletes the rows that no version from oldestVersion on can read. */
    public void pruneHistory(Database database, long oldestVersion) {
        database.execute("DELETE FROM %s WHERE \"$end\" <= %d".formatted(nameSql, oldestVersion));
    }

    /** Completes a new table, or one of an earlier release. */
    public void addSignColumns(Connection connection) throws SQLException {
        ZeroSigns.addColumns(connection, nameSql, columns);
    }

    String getCreateSql() {
        return columns.stream()
                .map(VersionedTable::getDefinitionSql)
                .collect(Collectors.joining(
                        ", ", "CREATE TABLE " + nameSql + " (\"$start\" BIGINT, \"$end\" BIGINT, ", ")"));
    }

    String getDropSql() {
        return "DROP TABLE " + nameSql;
    }

    /**
     * A removal ends an identical row. If a float has none, equal ones do, since a replica of an earlier release may have
     * lost the sign of a zero.
     */
    private void applyRemovals(DuckDBConnection connection, long removalCount) throws SQLException {
        String matchesSql = getMatchesSql(true);
        if (hasFloats(columns)
                && Database.query(connection, "SELECT count(*) FROM " + matchesSql, row -> row.getLong(1))
                                .getFirst()
                        < removalCount) {
            matchesSql = getMatchesSql(false);
        }
        String sql = "UPDATE %s AS u SET \"$end\" = m.\"$version\" FROM %s AS m WHERE u.rowid = m.\"$row_id\""
                .formatted(nameSql, matchesSql);
        try (Statement statement = connection.createStatement()) {
            int updateCount = statement.executeUpdate(sql);
            if (updateCount != removalCount) {
                throw new CarpoolException(
                        ErrorCode.DATA_CORRUPTED,
                        "Replica %s holds %d of removal_count=%d rows".formatted(nameSql, updateCount, removalCount));
            }
        }
    }

    /** Among matching rows, the n-th removal ends the n-th oldest open interval. */
    private String getMatchesSql(boolean separatesZeros) {
        BiFunction<String, ColumnSchema, String> getKeySql =
                (prefix, column) -> separatesZeros || !ZeroSigns.isFloat(column)
                        ? column.type().toIdentitySql(prefix + quoteIdentifier(column.name()))
                        : prefix + quoteIdentifier(column.name());
        String keysSql =
                columns.stream().map(column -> getKeySql.apply("", column)).collect(Collectors.joining(", "));
        String conditionSql = columns.stream()
                .map(column -> getKeySql.apply("t.", column) + " IS NOT DISTINCT FROM " + getKeySql.apply("r.", column))
                .collect(Collectors.joining(" AND "));
        return """
                (WITH removals AS (
                    SELECT *, row_number() OVER (PARTITION BY %2$s ORDER BY "$version") AS "$rank"
                    FROM "$removals"),
                intervals AS (
                    SELECT t.*, row_number() OVER (PARTITION BY %2$s ORDER BY "$start") AS "$rank"
                    FROM (SELECT "$row_id", "$start", %6$s
                        FROM (SELECT rowid AS "$row_id", "$start", %5$s FROM %1$s WHERE "$end" = %4$d)
                        WHERE %7$s IN (SELECT "$hash" FROM "$removals")) AS t)
                SELECT t."$row_id", r."$version" FROM intervals AS t JOIN removals AS r
                    ON %3$s AND t."$rank" = r."$rank")""".formatted(
                        nameSql,
                        keysSql,
                        conditionSql,
                        Long.MAX_VALUE,
                        ZeroSigns.getValuesSql(columns),
                        getDigestsSql(columns),
                        getHashSql());
    }

    /** Returns a hash that is equal for equal rows, and so selects the few whose digests must be computed. */
    private String getHashSql() {
        return columns.stream()
                .map(column -> quoteIdentifier(column.name()))
                .collect(Collectors.joining(", ", "hash(", ")"));
    }

    /** Returns a select list in which a long text is its digest, so that joins and sorts hold rows of a bounded size. */
    private static String getDigestsSql(List<ColumnSchema> columns) {
        return columns.stream()
                .map(column -> (column.type().getDuckDbType().equals("VARCHAR")
                                ? "CASE WHEN strlen(%1$s) < 64 THEN %1$s ELSE sha256(%1$s) END AS %1$s"
                                : "%s")
                        .formatted(quoteIdentifier(column.name())))
                .collect(Collectors.joining(", "));
    }

    public static boolean hasFloats(List<ColumnSchema> columns) {
        return columns.stream().anyMatch(ZeroSigns::isFloat);
    }

    private static List<Column> getSignedColumns(List<ColumnSchema> columns) {
        return Stream.concat(
                        Stream.of(VERSION, WEIGHT),
                        columns.stream().map(column -> new Column(column.name(), column.type())))
                .toList();
    }
}
