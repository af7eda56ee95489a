package dev.carpool.hub.result;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.Checksums;
import dev.carpool.core.ErrorCode;
import dev.carpool.protocol.ResultPage;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The pages of a result; there is at least one.
 *
 * @param digest the first 64 bits of the SHA-256 digest of the payloads
 */
public record EncodedResult(List<byte[]> payloads, long rowCount, long digest) {
    /** Splits rows into pages, and enforces the size limit. */
    public static final class Builder {
        private static final int MAX_PAGE_ROWS = 10_000;
        private static final int MAX_PAGE_SIZE = 1 << 20;
        /** A row is never split, so this bounds what a coordinator needs to read one page. */
        private static final int MAX_ROW_SIZE = 20 << 20;

        private final long maxSize;
        private final List<byte[]> payloads = new ArrayList<>();
        private final List<List<@Nullable String>> pageRows = new ArrayList<>();
        private long pageSize;
        private long totalSize;
        private long rowCount;

        public Builder(long maxSize) {
            this.maxSize = maxSize;
        }

        /** Throws PROGRAM_LIMIT_EXCEEDED if the result grows past the limit. */
        public void addRow(List<@Nullable String> row) {
            long size = 0;
            for (String value : row) {
                size += ResultPage.VALUE_OVERHEAD_BYTES + (value == null ? 0 : value.length());
            }
            if (size > MAX_ROW_SIZE) {
                throw new CarpoolException(
                        ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                        "A row of the result has %d characters; the limit is %d".formatted(size, MAX_ROW_SIZE));
            }
            totalSize += Math.max(ResultPage.VALUE_OVERHEAD_BYTES, size);
            if (totalSize > maxSize) {
                throw new CarpoolException(
                        ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                        "Result exceeds result.max_mib=%d after row_count=%d; add a filter, an aggregate or a LIMIT"
                                .formatted(maxSize >> 20, rowCount));
            }
            if (pageRows.size() == MAX_PAGE_ROWS || pageSize >= MAX_PAGE_SIZE) {
                finishPage();
            }
            pageRows.add(row);
            pageSize += size;
            rowCount++;
        }

        public EncodedResult build() {
            finishPage();
            MessageDigest digest = Checksums.createSha256();
            payloads.forEach(digest::update);
            return new EncodedResult(
                    List.copyOf(payloads),
                    rowCount,
                    ByteBuffer.wrap(digest.digest()).getLong());
        }

        private void finishPage() {
            payloads.add(ResultPage.encodeRows(pageRows));
            pageRows.clear();
            pageSize = 0;
        }
    }

    List<ResultPage> toPages(String resultId) {
        return IntStream.range(0, payloads.size())
                .mapToObj(index -> ResultPage.create(new ResultPage.Key(resultId, index), digest, payloads.get(index)))
                .toList();
    }
}
