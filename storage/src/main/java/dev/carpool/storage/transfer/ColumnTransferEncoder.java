package dev.carpool.storage.transfer;

import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.storage.ChunkIo;
import dev.carpool.storage.Database;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.multiset.MultisetCodec;
import dev.carpool.transport.codec.multiset.TablePlan;
import dev.carpool.transport.protocol.ColumnRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Reads the ranges of one column transfer from a site's table, and encodes them. It holds one chunk at a time. */
public final class ColumnTransferEncoder {
    private static final int CHUNK_ROWS = 1 << 18;
    static final int CHUNK_VALUES = 1 << 22;
    static final int CHUNK_TEXT_LENGTH = 8 << 20;
    private static final int BATCH_ROWS = 1 << 14;

    private final Database database;
    private final TableSchema table;
    private final TransferColumns columns;
    private final MultisetCodec codec;
    private final Consumer<byte[]> output;
    private final int chunkRowCount;
    private final List<ColumnBatch> batches = new ArrayList<>();
    private int bufferedRowCount;
    private long bufferedTextLength;

    public ColumnTransferEncoder(Database database, TableSchema table, ColumnRequest request, Consumer<byte[]> output) {
        this(database, table, request, TablePlan.EMPTY, output);
    }

    /** Uses the plan of {@link ColumnCostSampler} or of an earlier transfer, where it applies. */
    public ColumnTransferEncoder(
            Database database, TableSchema table, ColumnRequest request, TablePlan plan, Consumer<byte[]> output) {
        this(
                database,
                table,
                request,
                plan,
                output,
                Math.min(CHUNK_ROWS, CHUNK_VALUES / request.getColumns().size()));
    }

    ColumnTransferEncoder(
            Database database,
            TableSchema table,
            ColumnRequest request,
            TablePlan plan,
            Consumer<byte[]> output,
            int chunkRowCount) {
        this.database = database;
        this.table = table;
        this.columns = TransferColumns.of(table, request);
        this.codec = MultisetCodec.createEncoder(columns.getSchema(), plan);
        this.output = output;
        this.chunkRowCount = chunkRowCount;
    }

    /** Returns the plan in use, which saves a later transfer of the same columns the search. */
    public TablePlan getPlan() {
        return codec.getPlan();
    }

    /** Encodes the request's next range. {@code snapshotSql} is the table at the request's version. */
    public void encodeRange(String snapshotSql, IntRanges dates) {
        String sql = columns.getSelectSql(table, snapshotSql, dates);
        if (columns.givenCount() == 0) {
            readRows(sql, this::addBatch);
        } else if (!tryBufferRange(sql)) {
            readRows(sql + columns.getOrderSql(), this::addBatch);
        }
        writeChunk(true);
    }

    /** Buffers the rows of a range if they fit one chunk, which then needs no sort in DuckDB. */
    private boolean tryBufferRange(String sql) {
        long rowCount = readRows(sql + " LIMIT " + (chunkRowCount + 1), batch -> {
            if (!isBufferFull()) {
                bufferBatch(batch);
            }
        });
        boolean isComplete = rowCount == bufferedRowCount && rowCount <= chunkRowCount;
        if (!isComplete) {
            clearBuffer();
        }
        return isComplete;
    }

    private long readRows(String sql, Consumer<ColumnBatch> consumer) {
        return database.call(connection -> ChunkIo.exportBatches(
                connection, sql, columns.getTypes(), Math.min(BATCH_ROWS, chunkRowCount), consumer));
    }

    private void addBatch(ColumnBatch batch) {
        if (isBufferFull()) {
            writeChunk(false);
        }
        bufferBatch(batch);
    }

    private boolean isBufferFull() {
        return bufferedRowCount >= chunkRowCount || bufferedTextLength >= CHUNK_TEXT_LENGTH;
    }

    private void bufferBatch(ColumnBatch batch) {
        batches.add(batch);
        bufferedRowCount += batch.rowCount();
        bufferedTextLength += batch.getTextLength();
    }

    private void writeChunk(boolean endsRange) {
        int rowCount = bufferedRowCount;
        byte[] body = rowCount == 0 ? new byte[0] : codec.encode(takeRows());
        output.accept(new TransferChunk(rowCount, endsRange, body).encode());
    }

    private ColumnBatch takeRows() {
        ColumnBatch rows = columns.concatenate(batches);
        clearBuffer();
        return rows;
    }

    private void clearBuffer() {
        batches.clear();
        bufferedRowCount = 0;
        bufferedTextLength = 0;
    }
}
