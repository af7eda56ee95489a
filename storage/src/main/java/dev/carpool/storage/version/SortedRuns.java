package dev.carpool.storage.version;

import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.storage.ChunkIo;
import dev.carpool.storage.ChunkScan;
import dev.carpool.storage.DuckDbErrors;
import dev.carpool.transport.codec.ColumnBatch;
import java.sql.SQLException;
import java.util.List;
import org.duckdb.DuckDBConnection;
import org.jspecify.annotations.Nullable;

/**
 * Loads a stream of rows into an empty table, within a connection's transaction. Staged rows take ten times their final size,
 * and DuckDB frees a dropped table only when its transaction ends. So a second connection stages and sorts one bounded run at a
 * time. It is not thread-safe.
 */
public final class SortedRuns implements AutoCloseable {
    private static final int ROW_GROUP_ROW_COUNT = 122_880;

    /** Even if the source has its rows in no order, a date is in about one of 32 row groups. */
    public static final int MAX_ROW_COUNT = 32 * ROW_GROUP_ROW_COUNT;

    private static final long MAX_TEXT_LENGTH = 512 << 20;

    private final DuckDBConnection connection;
    private final DuckDBConnection stagingConnection;
    private final VersionedTable table;
    private final List<ColumnSchema> columns;
    private final int maxRowCount;
    private @Nullable StagingTable staging;
    private int rowCount;
    private long textLength;

    public SortedRuns(DuckDBConnection connection, VersionedTable table, int maxRowCount) throws SQLException {
        this.stagingConnection = connection.duplicate();
        stagingConnection.setAutoCommit(true);
        this.connection = connection;
        this.table = table;
        this.columns = table.getSchema().columns();
        this.maxRowCount = maxRowCount;
    }

    /** Adds a row in canonical text. */
    public void addRow(List<@Nullable String> row) throws SQLException {
        List<@Nullable String> storedRow = table.storeLargeValues(columns, row);
        if (staging == null) {
            staging = new StagingTable(stagingConnection, columns);
        }
        staging.append(storedRow);
        for (String value : storedRow) {
            textLength += value == null ? 0 : value.length();
        }
        if (++rowCount == maxRowCount || textLength >= MAX_TEXT_LENGTH) {
            insertRun();
        }
    }

    /** Inserts the staged rows. Call it after the last row. */
    public void insertRun() throws SQLException {
        if (staging != null) {
            String stagedSql = staging.finish();
            ChunkIo.exportBatches(
                    stagingConnection,
                    "FROM " + stagedSql + table.getInitialOrderSql(stagingConnection, stagedSql),
                    columns.stream().map(ColumnSchema::type).toList(),
                    ROW_GROUP_ROW_COUNT,
                    this::insertBatch);
            staging.drop();
            staging = null;
            rowCount = 0;
            textLength = 0;
        }
    }

    @Override
    public void close() throws SQLException {
        stagingConnection.close();
    }

    private void insertBatch(ColumnBatch batch) {
        List<Column> scanColumns = columns.stream()
                .map(column -> new Column(column.name(), column.type()))
                .toList();
        try (ChunkScan scan = ChunkScan.openDecoded(scanColumns, List.of(batch))) {
            table.insertInitialRows(connection, scan.getRelationSql());
        } catch (SQLException e) {
            throw DuckDbErrors.translate(e);
        }
    }
}
