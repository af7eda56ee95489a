package dev.carpool.storage;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.duckdb.DuckDBDataChunkWriter;
import org.duckdb.DuckDBLogicalType;
import org.duckdb.DuckDBTableFunction;
import org.duckdb.DuckDBTableFunctionBindInfo;
import org.duckdb.DuckDBTableFunctionCallInfo;
import org.duckdb.DuckDBTableFunctionInitInfo;
import org.duckdb.DuckDBWritableVector;
import org.jspecify.annotations.Nullable;

/** The table function behind {@link ChunkScan}. DuckDB's threads decode chunks in parallel. */
final class ChunkScanFunction
        implements DuckDBTableFunction<ChunkScan, Queue<ChunkScan.LazyBatch>, ChunkScanFunction.Cursor> {
    static final String NAME = "carpool_chunks";
    private static final int ROWS_PER_THREAD = 100_000;
    private static final int RECENT_TEXT_COUNT = 256;

    /** One thread's position. */
    static final class Cursor {
        private final TextBuffer texts = new TextBuffer();
        private List<Long> labels = List.of();
        private ColumnBatch batch = new ColumnBatch(0, List.of());
        private int row;
    }

    @Override
    public ChunkScan bind(DuckDBTableFunctionBindInfo info) throws SQLException {
        ChunkScan scan = ChunkScan.getOpenScan(info.getParameter(0).getLong());
        for (int index = 0; index < scan.getColumns().size(); index++) {
            try (DuckDBLogicalType type = getLayout(scan, index).createLogicalType()) {
                info.addResultColumn("c" + index, type);
            }
        }
        info.setCardinality(countRows(scan), true);
        return scan;
    }

    @Override
    public Queue<ChunkScan.LazyBatch> init(DuckDBTableFunctionInitInfo info) {
        ChunkScan scan = info.getBindData();
        info.setMaxThreads(1 + countRows(scan) / ROWS_PER_THREAD);
        return new ConcurrentLinkedQueue<>(scan.getBatches());
    }

    @Override
    public Cursor localInit(DuckDBTableFunctionInitInfo info) {
        return new Cursor();
    }

    @Override
    public long apply(DuckDBTableFunctionCallInfo info, DuckDBDataChunkWriter output) {
        ChunkScan scan = info.getBindData();
        Queue<ChunkScan.LazyBatch> pendingBatches = info.getInitData();
        Cursor cursor = info.getLocalInitData();
        cursor.texts.resetPosition();
        int written = 0;
        long textLength = 0;
        while (written < output.capacity()) {
            if (cursor.row == cursor.batch.rowCount()) {
                // DuckDB's memory limit does not count the output's text.
                ChunkScan.LazyBatch next = textLength < BatchCollector.BATCH_TEXT_LENGTH ? pendingBatches.poll() : null;
                if (next == null) {
                    break;
                }
                moveCursor(cursor, next, scan.getColumns().size());
                textLength += cursor.batch.getTextLength();
                continue;
            }
            int count = (int) Math.min(output.capacity() - written, cursor.batch.rowCount() - cursor.row);
            for (int index = 0; index < scan.getColumns().size(); index++) {
                writeColumn(cursor, index, count, getLayout(scan, index), output.vector(index), written);
            }
            cursor.row += count;
            written += count;
        }
        return written;
    }

    private static void moveCursor(Cursor cursor, ChunkScan.LazyBatch next, int expectedColumnCount) {
        cursor.labels = next.labels();
        try {
            cursor.batch = next.supplier().get();
        } catch (CarpoolException e) {
            // Only the message passes through DuckDB, and DuckDbErrors reads the code from it.
            throw new IllegalStateException(e.getCode().getSqlState() + ": " + e.getMessage(), e);
        }
        cursor.row = 0;
        int columnCount = cursor.labels.size() + cursor.batch.columns().size();
        if (columnCount != expectedColumnCount && cursor.batch.rowCount() > 0) {
            throw new CarpoolException(
                    ErrorCode.DATA_CORRUPTED,
                    "Chunk does not match its schema: columnCount=%d, expectedColumnCount=%d"
                            .formatted(columnCount, expectedColumnCount));
        }
    }

    private static void writeColumn(
            Cursor cursor, int index, int count, VectorLayout layout, DuckDBWritableVector vector, int offset) {
        ByteBuffer data = VectorLayout.getData(vector);
        if (offset == 0) {
            VectorLayout.markAllValid(vector);
        }
        if (index < cursor.labels.size()) {
            long[] labels = new long[count];
            Arrays.fill(labels, cursor.labels.get(index));
            layout.writeValues(labels, 0, count, data, offset);
            return;
        }
        switch (cursor.batch.columns().get(index - cursor.labels.size())) {
            case ColumnVector.Longs longs -> {
                layout.verifyRange(longs, cursor.row, count);
                layout.writeValues(longs.getValues(), cursor.row, count, data, offset);
                VectorLayout.markNulls(vector, longs.getNulls().get(cursor.row, cursor.row + count), offset);
            }
            case ColumnVector.Texts texts -> writeTexts(cursor, texts, count, layout, vector, offset);
        }
    }

    /** A text that has occurred recently copies the entry of that row. */
    private static void writeTexts(
            Cursor cursor,
            ColumnVector.Texts texts,
            int count,
            VectorLayout layout,
            DuckDBWritableVector vector,
            int offset) {
        ByteBuffer data = VectorLayout.getData(vector);
        @Nullable String[] recentTexts = new String[RECENT_TEXT_COUNT];
        int[] recentRows = new int[RECENT_TEXT_COUNT];
        for (int row = offset; row < offset + count; row++) {
            String text = texts.get(cursor.row + row - offset);
            int slot = text == null ? 0 : text.hashCode() & (RECENT_TEXT_COUNT - 1);
            if (text != null && text.equals(recentTexts[slot]) && layout.isText()) {
                VectorLayout.copyText(data, recentRows[slot], row);
            } else {
                writeText(cursor, vector, layout, row, text);
                recentTexts[slot] = text;
                recentRows[slot] = row;
            }
        }
    }

    private static void writeText(
            Cursor cursor, DuckDBWritableVector vector, VectorLayout layout, int row, @Nullable String text) {
        if (text == null) {
            vector.setNull(row);
        } else if (layout.isText()) {
            cursor.texts.writeText(VectorLayout.getData(vector), row, text);
        } else {
            BigDecimal value =
                    new BigDecimal(new BigInteger(text), layout.type().scale());
            if (value.precision() > layout.type().precision()) {
                throw layout.createOverflowException(text);
            }
            vector.setBigDecimal(row, value);
        }
    }

    private static VectorLayout getLayout(ChunkScan scan, int index) {
        return VectorLayout.of(scan.getColumns().get(index).type());
    }

    private static long countRows(ChunkScan scan) {
        return scan.getBatches().stream()
                .mapToLong(ChunkScan.LazyBatch::estimatedRowCount)
                .sum();
    }
}
