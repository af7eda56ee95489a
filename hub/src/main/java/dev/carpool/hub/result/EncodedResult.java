package dev.carpool.hub.result;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.Checksums;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.fairness.ResultLimit;
import dev.carpool.protocol.PageWriter;
import dev.carpool.protocol.ResultPage;
import dev.carpool.storage.TextVectors;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The pages of a result; there is at least one. Closing it has no effect if it {@linkplain #isOnHeap is on the heap}. */
public final class EncodedResult implements AutoCloseable {
    static final int MAX_PAGE_ROWS = 10_000;

    private static final int MAX_PAGE_SIZE = 1 << 20;

    /** A row is never split, so this bounds what a coordinator needs to read one page. */
    private static final int MAX_ROW_SIZE = 20 << 20;

    /** The full pages that other threads encode while the next one is filled. */
    private static final int MAX_PENDING_PAGE_COUNT = 3;

    private final PagePayloads payloads;
    private final long rowCount;
    private final int maxPageBytes;
    private final long digest;

    private EncodedResult(PagePayloads payloads, long rowCount, int maxPageBytes, long digest) {
        this.maxPageBytes = maxPageBytes;
        this.payloads = payloads;
        this.rowCount = rowCount;
        this.digest = digest;
    }

    /** Like {@link #encodeRows}, for rows in DuckDB's memory. With {@code isUnordered}, {@link RowSorter} orders them. */
    public static EncodedResult encodeVectors(
            ResultLimit limit, Path spillDirectory, boolean isUnordered, Consumer<Consumer<TextVectors>> source) {
        return encodePages(limit, spillDirectory, builder -> {
            RowSorter sorter = new RowSorter(builder::addRow);
            source.accept(vectors -> {
                if (!isUnordered || !sorter.tryAddVectors(vectors)) {
                    builder.addVectors(vectors);
                }
            });
            sorter.finish();
        });
    }

    /** Like {@link #encodeRows}, in the order of {@link RowSorter}. */
    public static EncodedResult encodeUnorderedRows(
            ResultLimit limit, Path spillDirectory, List<List<@Nullable String>> rows) {
        return encodeRows(limit, spillDirectory, output -> {
            RowSorter sorter = new RowSorter(output);
            for (List<@Nullable String> row : rows) {
                if (!sorter.tryAddRow(row)) {
                    output.accept(row);
                }
            }
            sorter.finish();
        });
    }

    /**
     * Splits the rows that {@code source} produces into pages. Its consumer throws PROGRAM_LIMIT_EXCEEDED past the limit.
     *
     * @param spillDirectory holds the pages of a large result until it is closed
     */
    public static EncodedResult encodeRows(
            ResultLimit limit, Path spillDirectory, Consumer<Consumer<List<@Nullable String>>> source) {
        return encodePages(limit, spillDirectory, builder -> source.accept(builder::addRow));
    }

    private static EncodedResult encodePages(ResultLimit limit, Path spillDirectory, Consumer<Builder> source) {
        Builder builder = new Builder(limit, new PagePayloads(spillDirectory));
        try {
            source.accept(builder);
            return builder.build();
        } catch (RuntimeException e) {
            builder.payloads.close();
            throw e;
        }
    }

    public List<byte[]> getPayloads() {
        return Collections.unmodifiableList(payloads);
    }

    long getByteCount() {
        return payloads.getByteCount();
    }

    public long getRowCount() {
        return rowCount;
    }

    /** Returns the length of the largest page's JSON. */
    public int getMaxPageBytes() {
        return maxPageBytes;
    }

    /** Returns the first 64 bits of the SHA-256 digest of the payloads. */
    public long getDigest() {
        return digest;
    }

    public boolean isOnHeap() {
        return payloads.isOnHeap();
    }

    public ResultPage createPage(String resultId, int pageIndex) {
        return ResultPage.create(new ResultPage.Key(resultId, pageIndex), digest, payloads.get(pageIndex));
    }

    @Override
    public void close() {
        payloads.close();
    }

    private static final class Builder {
        private final ResultLimit limit;
        private final PagePayloads payloads;
        private final MessageDigest digest = Checksums.createSha256();
        private final Queue<CompletableFuture<byte[]>> pendingPayloads = new ArrayDeque<>();
        private final PageWriter writer = new PageWriter();
        private byte[] valueBytes = new byte[64];
        private int pageRowCount;
        private int maxPageBytes;
        private long pageSize;
        private long totalSize;
        private long rowCount;

        Builder(ResultLimit limit, PagePayloads payloads) {
            this.limit = limit;
            this.payloads = payloads;
        }

        void addRow(List<@Nullable String> row) {
            long size = 0;
            for (String value : row) {
                size += ResultPage.VALUE_OVERHEAD_BYTES + (value == null ? 0 : value.length());
            }
            checkRowSize(size);
            startRow();
            row.forEach(writer::addValue);
            finishRow(size);
        }

        void addVectors(TextVectors vectors) {
            for (int row = 0; row < vectors.getRowCount(); row++) {
                startRow();
                long size = (long) ResultPage.VALUE_OVERHEAD_BYTES * vectors.getColumnCount();
                for (int column = 0; column < vectors.getColumnCount(); column++) {
                    int byteCount = vectors.getByteCount(row, column);
                    if (byteCount < 0) {
                        writer.addNull();
                    } else {
                        valueBytes = byteCount > valueBytes.length ? new byte[byteCount] : valueBytes;
                        vectors.copyBytes(row, column, valueBytes);
                        size += writer.addText(valueBytes, byteCount);
                    }
                }
                checkRowSize(size);
                finishRow(size);
            }
        }

        EncodedResult build() {
            pendingPayloads.add(CompletableFuture.completedFuture(ResultPage.compressJson(finishPage())));
            awaitPayloads(0);
            return new EncodedResult(
                    payloads,
                    rowCount,
                    maxPageBytes,
                    ByteBuffer.wrap(digest.digest()).getLong());
        }

        private static void checkRowSize(long size) {
            if (size > MAX_ROW_SIZE) {
                throw new CarpoolException(
                        ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                        "A row of the result has %d characters; the limit is %d".formatted(size, MAX_ROW_SIZE));
            }
        }

        private void startRow() {
            if (pageRowCount == MAX_PAGE_ROWS || pageSize >= MAX_PAGE_SIZE) {
                byte[] json = finishPage();
                pendingPayloads.add(CompletableFuture.supplyAsync(() -> ResultPage.compressJson(json)));
                // A page with a large row takes too much memory to overlap with others.
                awaitPayloads(pageSize > 2 * MAX_PAGE_SIZE ? 0 : MAX_PENDING_PAGE_COUNT);
                pageRowCount = 0;
                pageSize = 0;
            }
            writer.startRow();
        }

        private byte[] finishPage() {
            byte[] json = writer.finishPage();
            maxPageBytes = Math.max(maxPageBytes, json.length);
            return json;
        }

        private void finishRow(long size) {
            totalSize += Math.max(ResultPage.VALUE_OVERHEAD_BYTES, size);
            if (totalSize > limit.getBytes()) {
                throw new CarpoolException(
                        ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                        "Result exceeds %s after row_count=%d; %s"
                                .formatted(limit.formatSetting(), rowCount, ResultLimit.ADVICE));
            }
            writer.finishRow();
            pageRowCount++;
            pageSize += size;
            rowCount++;
        }

        private void awaitPayloads(int maxPendingCount) {
            while (pendingPayloads.size() > maxPendingCount) {
                byte[] payload = pendingPayloads.remove().join();
                digest.update(payload);
                payloads.add(payload);
            }
        }
    }
}
