package dev.carpool.storage;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.transport.codec.ColumnBatch;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.duckdb.DuckDBDataChunkReader;

/** Turns the vectors of a result into batches with a bounded number of rows and bytes. It measures text before copying it. */
final class BatchCollector {
    static final int BATCH_TEXT_LENGTH = 4 << 20;

    /** Rows compress better together, so a vector is split only above this size. */
    private static final long MAX_UNSPLIT_BYTES =
            Math.clamp(Runtime.getRuntime().maxMemory() / 32, BATCH_TEXT_LENGTH, 4 * BATCH_TEXT_LENGTH);

    /** A row is on the heap several times while it is converted and encoded. */
    private static final long MAX_ROW_BYTES = Runtime.getRuntime().maxMemory() / 16;

    /** The size of a batch's values of fixed width, at which a batch of many columns ends early. */
    private static final long MAX_VALUE_BYTES = 16 << 20;

    private final List<VectorLayout> layouts;
    private final int batchRowCount;
    private final Consumer<ColumnBatch> consumer;
    private List<VectorBuilder> builders;
    private int rowCount;

    BatchCollector(List<VectorLayout> layouts, int batchRowCount, Consumer<ColumnBatch> consumer) {
        this.layouts = layouts;
        this.batchRowCount = (int) Math.min(batchRowCount, MAX_VALUE_BYTES / Long.BYTES / Math.max(1, layouts.size()));
        this.consumer = consumer;
        builders = createBuilders();
    }

    static void checkRowBytes(long byteCount) {
        if (byteCount > MAX_ROW_BYTES) {
            throw new CarpoolException(
                    ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                    "A row has byte_count=%d, above the limit of %d, which is a sixteenth of the node's heap"
                            .formatted(byteCount, MAX_ROW_BYTES));
        }
    }

    void addVectors(DuckDBDataChunkReader vectors) {
        long[] rowBytes = new long[(int) vectors.rowCount()];
        for (int index = 0; index < layouts.size(); index++) {
            if (layouts.get(index).isText()) {
                TextReader.addLengths(vectors.vector(index), rowBytes);
            }
        }
        if (LongStream.of(rowBytes).sum() > MAX_UNSPLIT_BYTES) {
            flushBatch();
            splitVectors(vectors, rowBytes);
            return;
        }
        for (int index = 0; index < builders.size(); index++) {
            builders.get(index).append(vectors.vector(index), rowBytes.length);
        }
        rowCount += rowBytes.length;
        if (rowCount >= batchRowCount
                || builders.stream().mapToLong(VectorBuilder::getTextLength).sum() >= BATCH_TEXT_LENGTH) {
            flushBatch();
        }
    }

    /** Passes on the collected rows, if there are any. */
    void flushBatch() {
        if (rowCount > 0) {
            ColumnBatch batch = new ColumnBatch(
                    rowCount, builders.stream().map(VectorBuilder::build).toList());
            builders = createBuilders();
            rowCount = 0;
            consumer.accept(batch);
        }
    }

    private List<VectorBuilder> createBuilders() {
        return layouts.stream()
                .map(layout -> new VectorBuilder(layout, batchRowCount))
                .toList();
    }

    private void splitVectors(DuckDBDataChunkReader vectors, long[] rowBytes) {
        int start = 0;
        long byteCount = 0;
        for (int row = 0; row < rowBytes.length; row++) {
            checkRowBytes(rowBytes[row]);
            byteCount += rowBytes[row];
            if (row + 1 == rowBytes.length || byteCount + rowBytes[row + 1] > BATCH_TEXT_LENGTH) {
                consumer.accept(readRange(vectors, start, row + 1));
                start = row + 1;
                byteCount = 0;
            }
        }
    }

    private ColumnBatch readRange(DuckDBDataChunkReader vectors, int start, int end) {
        return new ColumnBatch(
                end - start,
                IntStream.range(0, layouts.size())
                        .mapToObj(
                                index -> VectorBuilder.readRange(layouts.get(index), vectors.vector(index), start, end))
                        .toList());
    }
}
