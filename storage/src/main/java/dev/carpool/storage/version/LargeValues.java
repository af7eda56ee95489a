package dev.carpool.storage.version;

import static dev.carpool.core.SqlText.quoteIdentifier;
import static dev.carpool.core.SqlText.quoteLiteral;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.storage.Database;
import dev.carpool.storage.DuckDbErrors;
import dev.carpool.storage.TextResults;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.duckdb.DuckDBDataChunkReader;
import org.duckdb.DuckDBFunctions;
import org.duckdb.DuckDBScalarFunctionBuilder;
import org.duckdb.DuckDBWritableVector;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a replica's long values outside its tables. DuckDB holds 2,048 values of a column in memory for each write and
 * checkpoint, and a replica cannot refuse a row. The table has a <i>reference</i> instead: NUL, which no text contains,
 * then the value's digest and its length in bytes. Only a read of the column loads the values.
 *
 * <p>The methods that return SQL are thread-safe, and the caller serializes the others.
 */
final class LargeValues {
    /** A vector of such values takes 32 MiB. It is part of the stored format, since equal values must have equal references. */
    static final int MAX_INLINE_BYTES = 16 << 10;

    private static final int DIGEST_LENGTH = 64;
    private static final String MEASURE_FUNCTION = "carpool_measure_large_values";
    private static final String READ_FUNCTION = "carpool_read_large_values";

    private final Database database;
    private final LargeValueFiles files;
    /** The columns that have ever had a reference, as declared table and column names, which no widening changes. */
    private final Set<List<String>> columnNames = ConcurrentHashMap.newKeySet();

    private int savedColumnCount;
    private volatile Consumer<String> damageListener = _ -> {};

    LargeValues(Database database, Path directory) {
        this.database = database;
        this.files = new LargeValueFiles(directory);
        database.run(connection -> {
            Database.execute(
                    connection,
                    "CREATE TABLE IF NOT EXISTS store.large_value_columns (table_name VARCHAR, column_name VARCHAR)");
            try (DuckDBScalarFunctionBuilder measurer = DuckDBFunctions.scalarFunction();
                    DuckDBScalarFunctionBuilder reader = DuckDBFunctions.scalarFunction()) {
                // Otherwise DuckDB may call it for all entries of a dictionary, also those that the CASE has excluded.
                measurer.withName(MEASURE_FUNCTION)
                        .withVolatile()
                        .withParameter(String.class)
                        .withReturnType(long.class)
                        .withVectorizedFunction(this::measureValues)
                        .register(connection);
                reader.withName(READ_FUNCTION)
                        .withParameters(String.class, String.class)
                        .withReturnType(String.class)
                        .withVectorizedFunction(this::readValues)
                        .register(connection);
            }
        });
        columnNames.addAll(
                database.query("FROM store.large_value_columns", row -> List.of(row.getString(1), row.getString(2))));
        savedColumnCount = columnNames.size();
    }

    /** The listener gets a public description of a missing or damaged file, on a thread of DuckDB. */
    void setDamageListener(Consumer<String> listener) {
        damageListener = listener;
    }

    /** Returns {@code row} with references for its long values, which it writes to files. */
    List<@Nullable String> storeValues(TableSchema table, List<ColumnSchema> columns, List<@Nullable String> row) {
        List<@Nullable String> stored = null;
        for (int index = 0; index < row.size(); index++) {
            String text = row.get(index);
            // A char has at most three bytes in UTF-8.
            if (text != null && text.length() > MAX_INLINE_BYTES / 3 && canHaveReferences(table, columns.get(index))) {
                byte[] value = text.getBytes(UTF_8);
                if (value.length > MAX_INLINE_BYTES) {
                    columnNames.add(getName(table, columns.get(index)));
                    stored = stored == null ? new ArrayList<>(row) : stored;
                    stored.set(index, "\0" + files.writeValue(value) + value.length);
                }
            }
        }
        return stored == null ? row : stored;
    }

    /** Call it before the commit of each transaction, and {@link #confirmCommit} after it. */
    void prepareCommit(Connection connection) throws SQLException {
        files.syncFiles();
        if (columnNames.size() > savedColumnCount) {
            Database.execute(connection, "DELETE FROM store.large_value_columns");
            for (List<String> name : columnNames) {
                Database.execute(
                        connection,
                        "INSERT INTO store.large_value_columns VALUES (%s, %s)"
                                .formatted(quoteLiteral(name.getFirst()), quoteLiteral(name.getLast())));
            }
        }
    }

    void confirmCommit() {
        savedColumnCount = columnNames.size();
    }

    /** Returns the value of a column, given what its table stores. */
    String getValueSql(TableSchema table, ColumnSchema column, String storedSql) {
        return hasReferences(table, column)
                ? "CASE WHEN starts_with(%1$s, chr(0)) THEN %2$s(%1$s, repeat(' ', %3$s(%1$s))) ELSE %1$s END"
                        .formatted(storedSql, READ_FUNCTION, MEASURE_FUNCTION)
                : storedSql;
    }

    /** Returns what is equal for equal values. A default, or a row of an earlier release, may be long without a reference. */
    String getIdentitySql(TableSchema table, ColumnSchema column, String storedSql) {
        return hasReferences(table, column)
                ? "CASE WHEN strlen(%1$s) > %2$d THEN concat(chr(0), sha256(%1$s), strlen(%1$s)) ELSE %1$s END"
                        .formatted(storedSql, MAX_INLINE_BYTES)
                : storedSql;
    }

    /** Deletes the files to which neither {@code tables} nor their histories refer. No transaction may be open. */
    void deleteUnusedFiles(Collection<VersionedTable> tables) {
        List<String> selects = new ArrayList<>();
        for (VersionedTable table : tables) {
            table.getSchema().columns().stream()
                    .filter(column -> hasReferences(table.getSchema(), column))
                    .forEach(column -> Stream.of(table.getLiveSql(), table.getHistorySql())
                            .forEach(tableSql -> selects.add(
                                    "SELECT substr(%1$s, 2, %2$d) AS digest FROM %3$s WHERE starts_with(%1$s, chr(0))"
                                            .formatted(quoteIdentifier(column.name()), DIGEST_LENGTH, tableSql))));
        }
        if (selects.isEmpty()) {
            files.retainFiles(_ -> Set.of());
            return;
        }
        database.run(connection -> {
            Database.execute(
                    connection,
                    "CREATE TEMP TABLE used_digests AS SELECT DISTINCT digest FROM (%s) ORDER BY 1"
                            .formatted(String.join(" UNION ALL ", selects)));
            files.retainFiles(prefix -> readUsedDigests(connection, prefix));
            Database.execute(connection, "DROP TABLE temp.used_digests");
        });
    }

    private static Set<String> readUsedDigests(Connection connection, String prefix) {
        try {
            return new HashSet<>(Database.query(
                    connection,
                    "FROM temp.used_digests WHERE starts_with(digest, %s)".formatted(quoteLiteral(prefix)),
                    row -> row.getString(1)));
        } catch (SQLException e) {
            throw DuckDbErrors.translate(e);
        }
    }

    /** Returns each value's length in bytes. It refuses a vector that would leave the site's writes no memory. */
    private void measureValues(DuckDBDataChunkReader input, DuckDBWritableVector output) {
        long totalBytes = 0;
        for (int row = 0; row < input.rowCount(); row++) {
            int byteCount = getByteCount(input.vector(0).getString(row));
            output.setLong(row, byteCount);
            totalBytes += byteCount;
        }
        if (totalBytes > (database.getMemoryLimitMib() << 20) / 3 * 2) {
            throw createError(
                    ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                    "%d long values that the site reads together have %d MiB, over two thirds of site.memory_limit_mib=%d; select fewer rows"
                            .formatted(input.rowCount(), totalBytes >> 20, database.getMemoryLimitMib()));
        }
    }

    private void readValues(DuckDBDataChunkReader input, DuckDBWritableVector output) {
        TextResults.writeIntoArgument(
                input.vector(1),
                output,
                Math.toIntExact(input.rowCount()),
                row -> readValue(input.vector(0).getString(row)));
    }

    private byte[] readValue(String reference) {
        return files.findValue(reference.substring(1, 1 + DIGEST_LENGTH), getByteCount(reference))
                .orElseThrow(() -> {
                    String message = "A file in the site's directory large-values is missing or damaged.";
                    damageListener.accept(message);
                    return createError(ErrorCode.CANNOT_CONNECT_NOW, message);
                });
    }

    /** Only the message passes through DuckDB, so it starts with the SQLSTATE. */
    private static CarpoolException createError(ErrorCode code, String message) {
        return new CarpoolException(code, code.getSqlState() + ": " + message);
    }

    private static int getByteCount(String reference) {
        return Integer.parseInt(reference.substring(1 + DIGEST_LENGTH));
    }

    boolean hasReferences(TableSchema table, ColumnSchema column) {
        return columnNames.contains(getName(table, column)) && canHaveReferences(table, column);
    }

    /** A key compares by other rules than its text. PostgreSQL's index limits its length. */
    private static boolean canHaveReferences(TableSchema table, ColumnSchema column) {
        return column.type().getDuckDbType().equals("VARCHAR")
                && !table.primaryKey().contains(column.name());
    }

    private static List<String> getName(TableSchema table, ColumnSchema column) {
        return List.of(table.declaredName(), column.declaredName());
    }
}
