package dev.carpool.storage.version;

import static dev.carpool.core.SqlText.quoteIdentifier;

import dev.carpool.core.SqlText;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.storage.Database;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The layout of one table in DuckDB. {@code live.<table>} holds the current rows, each with the version that added it.
 * {@code history.<table>} holds replaced and deleted rows, also with the version that removed them. Zone maps on the
 * version columns make their filters free for the bulk, and one statement sees both tables in one MVCC snapshot.
 */
public final class VersionedTable {
    static final String ADDED = quoteIdentifier(StoreReader.VERSION_COLUMN);
    static final String REMOVED_COLUMN = "$removed_version";
    static final String REMOVED = quoteIdentifier(REMOVED_COLUMN);
    static final String WEIGHT = quoteIdentifier(StoreReader.WEIGHT_COLUMN);

    /** Bounds the hash table of the duplicate check. */
    private static final long ROWS_PER_DUPLICATE_CHECK = 8_000_000;

    /** The 122,880 rows that a sort holds in memory together take 60 MiB at this width. */
    private static final int MAX_NARROW_ROW_BYTES = 512;

    private static final long MAX_SORTED_WIDE_BYTES = 64 << 20;

    private final TableSchema schema;
    private final String columnsSql;
    private final @Nullable LargeValues largeValues;
    private final String liveSql;
    private final String historySql;

    /** Its values are as they are stored, also those that {@link LargeValues} has replaced by references. */
    VersionedTable(TableSchema schema) {
        this(schema, null);
    }

    VersionedTable(TableSchema schema, @Nullable LargeValues largeValues) {
        this.schema = schema;
        this.columnsSql = joinSql(schema.columns(), column -> quoteIdentifier(column.name()));
        this.largeValues = largeValues;
        this.liveSql = "live." + quoteIdentifier(schema.name());
        this.historySql = "history." + quoteIdentifier(schema.name());
    }

    public TableSchema getSchema() {
        return schema;
    }

    /** Returns the values of some columns as they are to be stored. Call it within the transaction that stores them. */
    public List<@Nullable String> storeLargeValues(List<ColumnSchema> columns, List<@Nullable String> values) {
        return largeValues == null ? values : largeValues.storeValues(schema, columns, values);
    }

    /** Returns what is equal exactly for identical values of a column, given their stored form. */
    String getIdentitySql(ColumnSchema column, String storedSql) {
        return column.type()
                .toIdentitySql(largeValues == null ? storedSql : largeValues.getIdentitySql(schema, column, storedSql));
    }

    /** Inserts the rows of a relation with the table's columns, sorted by date, or else by key, so that zone maps prune.
     * Many wide rows keep their order. */
    public void insertInitialRows(Connection connection, String relationSql) throws SQLException {
        RowInserts.insertRows(
                connection,
                liveSql,
                "SELECT %s, %d AS %s FROM %s"
                        .formatted(getInsertedSql(), VersionedStore.IMPORT_VERSION, ADDED, relationSql),
                getInitialOrderSql(connection, relationSql));
    }

    /** Returns the ORDER BY clause for {@link #insertInitialRows}, or nothing if the rows need none. */
    String getInitialOrderSql(Connection connection, String relationSql) throws SQLException {
        List<ColumnSchema> order = Stream.concat(schema.findDateSource().stream(), getKeyColumns().stream())
                .filter(column -> !column.name().equals(schema.siteColumn()))
                .distinct()
                .toList();
        return order.isEmpty()
                        || isSorted(connection, relationSql, order.getFirst())
                        || hasManyWideRows(connection, relationSql)
                ? ""
                : " ORDER BY " + joinSql(order, column -> column.type().toSortKeySql(quoteIdentifier(column.name())));
    }

    /** Returns the values of a primary key that occurs more than once, as text. */
    public Optional<List<String>> findDuplicateKey(Connection connection) throws SQLException {
        if (schema.primaryKey().isEmpty()) {
            return Optional.empty();
        }
        String keySql = joinSql(getKeyColumns(), column -> getKeySql("t", column));
        String disorderSql =
                "SELECT 1 FROM %s t QUALIFY row(%s) <= lag(row(%2$s)) OVER () LIMIT 1".formatted(liveSql, keySql);
        if (Database.query(connection, disorderSql, _ -> true).isEmpty()) {
            // Strictly ascending keys are unique. Checking that streams, and costs a twentieth of the hash table.
            return Optional.empty();
        }
        String textSql = joinSql(getKeyColumns(), column -> "CAST(" + getKeySql("t", column) + " AS VARCHAR)");
        for (String filter : getKeyRangeFilters(connection)) {
            List<List<String>> keys = Database.query(
                    connection,
                    "SELECT %s FROM %s t WHERE %s GROUP BY %s HAVING count(*) > 1 LIMIT 1"
                            .formatted(textSql, liveSql, filter, keySql),
                    row -> Database.getTexts(row, 1));
            if (!keys.isEmpty()) {
                return Optional.of(keys.getFirst());
            }
        }
        return Optional.empty();
    }

    /** Returns a condition that selects the rows, under {@code alias}, with a key from {@link #findDuplicateKey}. */
    public String getKeyConditionSql(String alias, List<String> key) {
        return IntStream.range(0, key.size())
                .mapToObj(index -> "CAST(%s AS VARCHAR) = %s"
                        .formatted(getKeySql(alias, getKeyColumns().get(index)), SqlText.quoteLiteral(key.get(index))))
                .collect(Collectors.joining(" AND "));
    }

    /** Returns the value by which a key column compares. Numerics that are held as text lose their trailing zeros. */
    static String getKeySql(String alias, ColumnSchema column) {
        String sql = alias + "." + quoteIdentifier(column.name());
        SqlType type = column.type();
        if (type.equals(SqlType.JSONB)
                || (type.isArray() && type.toElementType().scale() == SqlType.VARIABLE_SCALE)) {
            // The first alternative keeps the strings of a jsonb value as they are.
            return "regexp_replace(%s, %s, '\\1\\2', 'g')"
                    .formatted(sql, SqlText.quoteLiteral("(\"(?:[^\"\\\\]|\\\\.)*\")|(\\.\\d*[1-9])0*|\\.0+"));
        }
        return type.scale() == SqlType.VARIABLE_SCALE
                ? "CASE WHEN contains(%1$s, '.') THEN rtrim(rtrim(%1$s, '0'), '.') ELSE %1$s END".formatted(sql)
                : sql;
    }

    /** DuckDB's run-length encoding would store a -0 that follows a 0 as 0. */
    public static String getDefinitionSql(ColumnSchema column) {
        return quoteIdentifier(column.name()) + " " + column.type().getDuckDbType()
                + (ZeroSigns.isFloat(column) ? " USING COMPRESSION alp" : "");
    }

    void createEmpty(Connection connection) throws SQLException {
        String definitions = joinSql(schema.columns(), VersionedTable::getDefinitionSql);
        Database.execute(
                connection, "CREATE OR REPLACE TABLE %s (%s, %s BIGINT)".formatted(liveSql, definitions, ADDED));
        Database.execute(
                connection,
                "CREATE OR REPLACE TABLE %s (%s, %s BIGINT, %s BIGINT)"
                        .formatted(historySql, definitions, ADDED, REMOVED));
        addSignColumns(connection);
    }

    void addSignColumns(Connection connection) throws SQLException {
        ZeroSigns.addColumns(connection, liveSql, schema.columns());
        ZeroSigns.addColumns(connection, historySql, schema.columns());
    }

    /** Alters the live table and its history. */
    void alterBoth(Connection connection, String actionSql) throws SQLException {
        for (String tableSql : List.of(liveSql, historySql)) {
            Database.execute(connection, "ALTER TABLE " + tableSql + " " + actionSql);
        }
    }

    /** Restores a replica's rows at {@code version}. A restored row is not among the {@link #getUnchangedRowsSql} again. */
    void undoChangesAfter(Connection connection, long version) throws SQLException {
        Database.execute(connection, "DELETE FROM %s WHERE %s > %d".formatted(liveSql, ADDED, version));
        RowInserts.insertRows(
                connection,
                liveSql,
                "SELECT * EXCLUDE (%1$s) REPLACE (greatest(%2$s, %3$d) AS %2$s) FROM %4$s WHERE %1$s > %5$d"
                        .formatted(REMOVED, ADDED, VersionedStore.IMPORT_VERSION + 1, historySql, version));
        Database.execute(connection, "DELETE FROM %s WHERE %s > %d".formatted(historySql, REMOVED, version));
    }

    void drop(Connection connection) throws SQLException {
        Database.execute(connection, "DROP TABLE IF EXISTS %s; DROP TABLE IF EXISTS %s".formatted(liveSql, historySql));
    }

    String getSnapshotSql(long version) {
        return unionSql(
                selectSql("", liveSql, ADDED + " <= " + version),
                selectSql("", historySql, "%s <= %d AND %s > %d".formatted(ADDED, version, REMOVED, version)));
    }

    String getUnchangedRowsSql() {
        return "(" + selectSql("", liveSql, ADDED + " <= " + VersionedStore.IMPORT_VERSION) + ")";
    }

    String getOtherRowsSql(long version) {
        return unionSql(
                selectSql("", liveSql, getRangeSql(ADDED, VersionedStore.IMPORT_VERSION, version)),
                selectSql("", historySql, "%s <= %d AND %s > %d".formatted(ADDED, version, REMOVED, version)));
    }

    String getChangesSql(long fromVersion, long toVersion) {
        String addition = ", %s, CAST(1 AS BIGINT) AS %s".formatted(ADDED, WEIGHT);
        String removal = ", %s, CAST(-1 AS BIGINT)".formatted(REMOVED);
        return unionSql(
                selectSql(addition, liveSql, getRangeSql(ADDED, fromVersion, toVersion)),
                selectSql(addition, historySql, getRangeSql(ADDED, fromVersion, toVersion)),
                selectSql(removal, historySql, getRangeSql(REMOVED, fromVersion, toVersion)));
    }

    String getDifferenceSql(long fromVersion, long toVersion) {
        long low = Math.min(fromVersion, toVersion);
        long high = Math.max(fromVersion, toVersion);
        int sign = fromVersion <= toVersion ? 1 : -1;
        String addition = ", CAST(%d AS BIGINT) AS %s".formatted(sign, WEIGHT);
        String removal = ", CAST(%d AS BIGINT)".formatted(-sign);
        return unionSql(
                selectSql(addition, liveSql, getRangeSql(ADDED, low, high)),
                selectSql(addition, historySql, getRangeSql(ADDED, low, high) + " AND " + REMOVED + " > " + high),
                selectSql(removal, historySql, getRangeSql(REMOVED, low, high) + " AND " + ADDED + " <= " + low));
    }

    String getKeyJoinSql(String leftAlias, String rightAlias) {
        return getKeyColumns().stream()
                .map(key -> getKeySql(leftAlias, key) + " = " + getKeySql(rightAlias, key))
                .collect(Collectors.joining(" AND "));
    }

    List<ColumnSchema> getKeyColumns() {
        return schema.primaryKey().stream().map(schema::getColumn).toList();
    }

    /** Returns the first key column that varies within a site, if it is an integer or a date. */
    Optional<ColumnSchema> findLeadingKey() {
        return getKeyColumns().stream()
                .filter(column -> !column.name().equals(schema.siteColumn()))
                .findFirst()
                .filter(column -> List.of(SqlType.SMALLINT, SqlType.INTEGER, SqlType.BIGINT, SqlType.DATE)
                        .contains(column.type()));
    }

    String getColumnsSql() {
        return columnsSql;
    }

    /** Returns the select items that store a row of a relation with the table's columns. */
    String getInsertedSql() {
        return joinSql(schema.columns(), ZeroSigns::getInsertedSql);
    }

    String getLiveSql() {
        return liveSql;
    }

    String getHistorySql() {
        return historySql;
    }

    static String joinSql(List<ColumnSchema> columns, Function<ColumnSchema, String> toSql) {
        return columns.stream().map(toSql).collect(Collectors.joining(", "));
    }

    /** Checks in one streaming pass, which costs far less than a sort that spills. */
    private static boolean isSorted(Connection connection, String relationSql, ColumnSchema column)
            throws SQLException {
        String sql = "SELECT 1 FROM %s QUALIFY %s < lag(%2$s) OVER () LIMIT 1"
                .formatted(relationSql, quoteIdentifier(column.name()));
        return Database.query(connection, sql, _ -> true).isEmpty();
    }

    private boolean hasManyWideRows(Connection connection, String relationSql) throws SQLException {
        List<ColumnSchema> textColumns = schema.columns().stream()
                .filter(column -> column.type().getDuckDbType().equals("VARCHAR"))
                .toList();
        int fixedByteCount = Long.BYTES * (schema.columns().size() - textColumns.size());
        String widthSql = textColumns.stream()
                .map(column -> " + coalesce(strlen(%s), 0)".formatted(quoteIdentifier(column.name())))
                .collect(Collectors.joining("", Integer.toString(fixedByteCount), ""));
        String sql = "SELECT sum(width) FROM (SELECT %s AS width FROM %s) WHERE width > %d"
                .formatted(widthSql, relationSql, MAX_NARROW_ROW_BYTES);
        return Database.query(connection, sql, row -> row.getLong(1)).getFirst() > MAX_SORTED_WIDE_BYTES;
    }

    /** Splits a large table into ranges of its leading key, so that each range is checked in memory. */
    private List<String> getKeyRangeFilters(Connection connection) throws SQLException {
        long rowCount = Database.query(connection, "SELECT count(*) FROM " + liveSql, row -> row.getLong(1))
                .getFirst();
        Optional<ColumnSchema> leadingKey = findLeadingKey();
        long rangeCount = Math.ceilDiv(rowCount, ROWS_PER_DUPLICATE_CHECK);
        if (rangeCount <= 1 || leadingKey.isEmpty()) {
            return List.of("true");
        }
        String key = quoteIdentifier(leadingKey.get().name());
        List<String> bounds = Database.query(
                connection, """
                SELECT CAST(min(k) AS VARCHAR)
                FROM (SELECT k, ntile(%d) OVER (ORDER BY k) AS tile FROM (SELECT %s AS k FROM %s WHERE rowid %% 65536 = 0))
                GROUP BY tile ORDER BY tile OFFSET 1""".formatted(rangeCount, key, liveSql), row -> SqlText.quoteLiteral(row.getString(1)));
        List<String> filters = new ArrayList<>();
        String lowerBound = "true";
        for (String bound : bounds) {
            filters.add(lowerBound + " AND " + key + " < " + bound);
            lowerBound = key + " >= " + bound;
        }
        filters.add(lowerBound);
        return filters;
    }

    private String selectSql(String extraColumnsSql, String tableSql, String conditionSql) {
        String valuesSql = joinSql(schema.columns(), column -> {
            String storedSql = ZeroSigns.getValueSql("", column);
            return (largeValues == null ? storedSql : largeValues.getValueSql(schema, column, storedSql)) + " AS "
                    + quoteIdentifier(column.name());
        });
        return "SELECT " + valuesSql + extraColumnsSql + " FROM " + tableSql + " WHERE " + conditionSql;
    }

    private static String unionSql(String... selects) {
        return "(" + String.join(" UNION ALL ", selects) + ")";
    }

    private static String getRangeSql(String columnSql, long exclusiveLow, long inclusiveHigh) {
        return "%1$s > %2$d AND %1$s <= %3$d".formatted(columnSql, exclusiveLow, inclusiveHigh);
    }
}
