package dev.carpool.storage.segment;

import dev.carpool.core.Checksums;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * Reads ranges of one page through a small buffer. Each KiB of the content is followed by its checksum, so a read verifies
 * only the bytes that it needs. It is not thread-safe.
 */
final class PageReader {
    private static final int CHUNK_BYTES = 1024;
    private static final int STORED_CHUNK_BYTES = CHUNK_BYTES + Integer.BYTES;
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private final Source source;
    private final int storedLength;
    private final int pageChecksum;
    private final CRC32C checksum = new CRC32C();
    private byte[] buffer = {};

    /** The range of the content that the buffer holds. */
    private int start;

    private int end;

    /** The stored bytes of a page. */
    interface Source {
        void copyBytes(int offset, byte[] output, int outputOffset, int length);

        /** Returns the error for a checksum mismatch. */
        RuntimeException markCorrupt();
    }

    PageReader(Source source, int storedLength, int pageChecksum) {
        this.source = source;
        this.storedLength = storedLength;
        this.pageChecksum = pageChecksum;
    }

    /** Returns the stored form of a page. Each checksum depends on pageChecksum, so that a chunk of another page fails it. */
    static byte[] addChecksums(byte[] content, int pageChecksum) {
        ByteBuffer stored =
                ByteBuffer.allocate(content.length + Integer.BYTES * Math.ceilDiv(content.length, CHUNK_BYTES));
        for (int offset = 0; offset < content.length; offset += CHUNK_BYTES) {
            ByteBuffer chunk = ByteBuffer.wrap(content, offset, Math.min(CHUNK_BYTES, content.length - offset));
            int chunkChecksum = Checksums.computeCrc32c(chunk) ^ pageChecksum ^ offset;
            stored.put(chunk).putInt(chunkChecksum);
        }
        return stored.array();
    }

    /** Returns a reader of the same page with a buffer of its own, for another region. */
    PageReader createSibling() {
        return new PageReader(source, storedLength, pageChecksum);
    }

    void verifyChunks() {
        for (int chunk = 0; chunk * STORED_CHUNK_BYTES < storedLength; chunk++) {
            loadRange(chunk * CHUNK_BYTES, 1);
        }
    }

    /** Returns the index of a range of the content in {@link #getBuffer}, which has at least 8 more bytes after it. */
    int loadRange(int offset, int length) {
        if (offset < start || offset + length > end) {
            fillBuffer(offset, length);
        }
        return offset - start;
    }

    /** The array is valid until the next read. */
    byte[] getBuffer() {
        return buffer;
    }

    int readInt(int offset) {
        int index = loadRange(offset, Integer.BYTES);
        return (int) INTS.get(buffer, index);
    }

    long readLong(int offset) {
        int index = loadRange(offset, Long.BYTES);
        return (long) LONGS.get(buffer, index);
    }

    byte[] readBytes(int offset, int length) {
        int index = loadRange(offset, length);
        return Arrays.copyOfRange(buffer, index, index + length);
    }

    /** A sequential read keeps the chunk in which the previous one ended. */
    private void fillBuffer(int offset, int length) {
        int newStart = offset - offset % CHUNK_BYTES;
        int capacity = Math.ceilDiv(offset + length - newStart, CHUNK_BYTES) * CHUNK_BYTES + Long.BYTES;
        byte[] target = capacity <= buffer.length ? buffer : new byte[capacity];
        int keptLength = (newStart >= start && newStart < end) ? end - newStart : 0;
        System.arraycopy(buffer, keptLength == 0 ? 0 : newStart - start, target, 0, keptLength);
        buffer = target;
        start = newStart;
        end = newStart + keptLength;
        while (end < offset + length) {
            appendChunk();
        }
    }

    private void appendChunk() {
        int storedOffset = end / CHUNK_BYTES * STORED_CHUNK_BYTES;
        int length = Math.min(STORED_CHUNK_BYTES, storedLength - storedOffset) - Integer.BYTES;
        source.copyBytes(storedOffset, buffer, end - start, length + Integer.BYTES);
        checksum.reset();
        checksum.update(buffer, end - start, length);
        if (((int) checksum.getValue() ^ pageChecksum ^ end) != (int) INTS.get(buffer, end - start + length)) {
            throw source.markCorrupt();
        }
        end += length;
    }
}
