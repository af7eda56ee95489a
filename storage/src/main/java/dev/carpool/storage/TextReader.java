package dev.carpool.storage;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.duckdb.DuckDBReadableVector;
import org.jspecify.annotations.Nullable;

/**
 * Reads a vector of text, and returns the same String for most repeated values. The driver makes a native call and two
 * copies for each long one. An entry of the vector has 16 bytes: the length, then a short text padded with zeros, or the first 4
 * bytes of a longer text and its address. ChunkIoTest holds that against a driver upgrade.
 */
final class TextReader {
    static final int MAX_INLINE_LENGTH = 12;
    private static final int SLOT_BITS = 6;

    @SuppressWarnings("restricted") // Reads stay within the lengths that the vector's entries state.
    private static final MemorySegment MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    private final DuckDBReadableVector vector;
    private final ByteBuffer data;
    private final byte[] inlineBytes = new byte[MAX_INLINE_LENGTH];
    private final long[] heads = new long[1 << SLOT_BITS];
    private final long[] tails = new long[1 << SLOT_BITS];
    private final @Nullable String[] texts = new String[1 << SLOT_BITS];

    TextReader(DuckDBReadableVector vector) {
        this.vector = vector;
        this.data = VectorLayout.getData(vector);
    }

    /** Adds the byte length of each row's text to {@code lengths}, without reading the texts. */
    static void addLengths(DuckDBReadableVector vector, long[] lengths) {
        ByteBuffer entries = VectorLayout.getData(vector);
        for (int first = 0; first < lengths.length; first += Long.SIZE) {
            long nullBits = VectorLayout.getNullBits(vector, first / Long.SIZE);
            for (int row = first; row < Math.min(lengths.length, first + Long.SIZE); row++) {
                lengths[row] += (nullBits >>> row & 1) == 0
                        ? Integer.toUnsignedLong(entries.getInt(row * VectorLayout.WIDE))
                        : 0;
            }
        }
    }

    static void copyLongText(long address, byte[] target, int length) {
        MemorySegment.copy(MEMORY, ValueLayout.JAVA_BYTE, address, target, 0, length);
    }

    /** The row must not be NULL. */
    String readText(int row) {
        int offset = row * VectorLayout.WIDE;
        int length = data.getInt(offset);
        long head = data.getLong(offset);
        long tail = data.getLong(offset + Long.BYTES);
        boolean isInline = length <= MAX_INLINE_LENGTH;
        long hash = head + (isInline ? tail : readWord(tail + length - Long.BYTES));
        int slot = (int) ((hash * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - SLOT_BITS));
        String text = texts[slot];
        if (text == null
                || heads[slot] != head
                || (tails[slot] != tail && (isInline || !haveEqualBytes(tails[slot], tail, length)))) {
            text = isInline ? readInlineText(offset, length) : vector.getString(row);
            texts[slot] = text;
            heads[slot] = head;
            tails[slot] = tail;
        }
        return text;
    }

    private String readInlineText(int offset, int length) {
        data.get(offset + Integer.BYTES, inlineBytes);
        return new String(inlineBytes, 0, length, StandardCharsets.UTF_8);
    }

    /** {@code length} is at least 8. */
    private static boolean haveEqualBytes(long firstAddress, long secondAddress, int length) {
        int lastOffset = length - Long.BYTES;
        for (int offset = 0; offset < lastOffset; offset += Long.BYTES) {
            if (readWord(firstAddress + offset) != readWord(secondAddress + offset)) {
                return false;
            }
        }
        return readWord(firstAddress + lastOffset) == readWord(secondAddress + lastOffset);
    }

    private static long readWord(long address) {
        return MEMORY.get(ValueLayout.JAVA_LONG_UNALIGNED, address);
    }
}
