package dev.carpool.storage.transfer;

import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.storage.ChunkIo;
import dev.carpool.storage.ChunkScan;
import dev.carpool.storage.Database;
import dev.carpool.storage.segment.PatchedRows;
import dev.carpool.storage.segment.Segment;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.multiset.MultisetCodec;
import dev.carpool.transport.codec.multiset.TablePlan;
import dev.carpool.transport.protocol.ColumnRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the ranges of one column transfer from a site's table, and encodes them. It holds one chunk at a time. */
public final class ColumnTransferEncoder {
    private static final int CHUNK_ROWS = 1 << 19;
    static final int CHUNK_VALUES = 6 << 20;
    static final int CHUNK_TEXT_LENGTH = 8 << 20;
    private static final int BATCH_ROWS = 1 << 14;

    private final Database database;
    private final TableSchema table;
    private final TransferColumns columns;
    private final TransferModels models;
    private final boolean continuesModels;
    private final MultisetCodec codec;
    private final Consumer<byte[]> output;
    private final int chunkRowCount;
    private final List<ColumnBatch> batches = new ArrayList<>();
    private int bufferedRowCount;
    private long bufferedTextLength;

    public ColumnTransferEncoder(Database database, TableSchema table, ColumnRequest request, Consumer<byte[]> output) {
        this(database, table, request, TablePlan.EMPTY, new TransferModels(), output);
    }

    /**
     * Uses the plan of {@link ColumnCostSampler} or of an earlier transfer, where it applies.
     *
     * @param models new ones, or those that the request names. They learn from each range.
     */
    public ColumnTransferEncoder(
            Database database,
            TableSchema table,
            ColumnRequest request,
            TablePlan plan,
            TransferModels models,
            Consumer<byte[]> output) {
        this(
                database,
                table,
                request,
                plan,
                models,
                output,
                Math.min(CHUNK_ROWS, CHUNK_VALUES / request.getColumns().size()));
    }

    ColumnTransferEncoder(
            Database database,
            TableSchema table,
            ColumnRequest request,
            TablePlan plan,
            TransferModels models,
            Consumer<byte[]> output,
            int chunkRowCount) {
        this.database = database;
        this.table = table;
        this.columns = TransferColumns.of(table, request);
        this.models = models;
        this.continuesModels = models.getId() != 0;
        this.codec = models.startEncoding(columns.getSchema(), plan);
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

    /**
     * Encodes the request's next range from segments, unless it needs several chunks. It encodes nothing if it returns false.
     *
     * @param changes brings the segments to the request's version
     */
    public boolean tryEncodeRange(List<Segment> segments, @Nullable Segment changes, IntRanges dates) {
        String dateName = table.findDateColumn().map(ColumnSchema::name).orElse(null);
        if (dateName != null && columns.dateIndex() < 0) {
            return false;
        }
        try {
            for (ChunkScan.LazyBatch batch :
                    PatchedRows.getBatches(segments, changes, columns.columns(), dateName, dates)) {
                if (isBufferFull()) {
                    return false;
                }
                bufferBatch(batch.supplier().get());
            }
            if (bufferedRowCount > chunkRowCount) {
                return false;
            }
            writeChunk(true);
            return true;
        } finally {
            clearBuffer();
        }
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
        TransferChunk chunk = new TransferChunk(rowCount, endsRange, continuesModels, body);
        models.addChunk(chunk);
        output.accept(chunk.encode());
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
