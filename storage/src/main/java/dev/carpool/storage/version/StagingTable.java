package dev.carpool.storage.version;

import static dev.carpool.core.SqlText.quoteIdentifier;

import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.storage.Database;
import java.sql.SQLException;
import java.util.List;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;
import org.jspecify.annotations.Nullable;

/**
 * A temporary table that receives rows of canonical text and gives them their types. It lives inside the connection's
 * transaction, whose rollback removes it.
 */
public final class StagingTable {
    private static final String TEXT_TABLE = "staged_text";
    private static final String TYPED_TABLE = "staged_rows";
    private static final int ROWS_PER_BATCH = 122_880;

    private final DuckDBConnection connection;
    private final List<ColumnSchema> columns;
    private DuckDBAppender appender;
    private int batchRowCount;
    private boolean hasTypedTable;

    public StagingTable(DuckDBConnection connection, List<ColumnSchema> columns) throws SQLException {
        this.connection = connection;
        this.columns = columns;
        this.appender = createTextTable(connection, columns);
    }

    /** Appends a row whose columns are {@code values}, then {@code extraValues}. */
    public void append(List<@Nullable String> values, long... extraValues) throws SQLException {
        appender.beginRow();
        for (String value : values) {
            appender.append(value);
        }
        for (long value : extraValues) {
            appender.append(Long.toString(value));
        }
        appender.endRow();
        if (++batchRowCount == ROWS_PER_BATCH) {
            convertBatch();
        }
    }

    /** Ends appending, and returns a relation with the typed rows. */
    public String finish() throws SQLException {
        appender.close();
        return "(" + (hasTypedTable ? "FROM temp." + TYPED_TABLE + " UNION ALL " : "") + getCastSql() + ")";
    }

    public void drop() throws SQLException {
        Database.execute(connection, "DROP TABLE temp." + TEXT_TABLE);
        if (hasTypedTable) {
            Database.execute(connection, "DROP TABLE temp." + TYPED_TABLE);
        }
    }

    /** Typed rows are several times smaller than their text, which matters once they spill. */
    private void convertBatch() throws SQLException {
        appender.close();
        String format = hasTypedTable ? "INSERT INTO temp.%s %s" : "CREATE TEMP TABLE %s AS %s";
        Database.execute(connection, format.formatted(TYPED_TABLE, getCastSql()));
        Database.execute(connection, "DROP TABLE temp." + TEXT_TABLE);
        appender = createTextTable(connection, columns);
        hasTypedTable = true;
        batchRowCount = 0;
    }

    private String getCastSql() {
        String casts = VersionedTable.joinSql(
                columns,
                column -> "CAST(%1$s AS %2$s) AS %1$s"
                        .formatted(quoteIdentifier(column.name()), column.type().getDuckDbType()));
        return "SELECT " + casts + " FROM temp." + TEXT_TABLE;
    }

    private static DuckDBAppender createTextTable(DuckDBConnection connection, List<ColumnSchema> columns)
            throws SQLException {
        String definitions = VersionedTable.joinSql(columns, column -> quoteIdentifier(column.name()) + " VARCHAR");
        Database.execute(connection, "CREATE TEMP TABLE %s (%s)".formatted(TEXT_TABLE, definitions));
        return connection.createAppender("temp", "main", TEXT_TABLE);
    }
}
