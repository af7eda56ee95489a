package dev.carpool.storage;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds the texts of one thread's current output of a scan, outside DuckDB's allocator. The driver's setString ends the
 * process if that allocator is at its limit.
 *
 * <p>Like those of DuckDB's own table scans, which point into pinned blocks, the texts are valid until the thread's next
 * output. An operator that keeps a text copies it.
 */
final class TextBuffer {
    /** A duckdb_string_t has a length, and then either the padded text, or its prefix and its address. */
    private static final int MAX_INLINE_BYTES = 12;

    private static final int PREFIX_BYTES = 4;
    private static final long MIN_BLOCK_BYTES = 4 << 10;
    private static final long MAX_BLOCK_BYTES = 1 << 20;

    private final List<MemorySegment> blocks = new ArrayList<>();
    private int blockIndex;
    private long blockOffset;

    /** Lets later texts overwrite all earlier ones. */
    void resetPosition() {
        blockIndex = 0;
        blockOffset = 0;
    }

    /** Writes the duckdb_string_t of {@code row} to a vector's {@code data}. */
    void writeText(ByteBuffer data, int row, String text) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        int offset = row * VectorLayout.WIDE;
        boolean isInline = bytes.length <= MAX_INLINE_BYTES;
        data.putLong(offset, 0)
                .putLong(offset + Long.BYTES, isInline ? 0 : storeBytes(bytes))
                .putInt(offset, bytes.length)
                .put(offset + Integer.BYTES, bytes, 0, isInline ? bytes.length : PREFIX_BYTES);
    }

    /** Returns the address of the copy. */
    private long storeBytes(byte[] bytes) {
        while (blockIndex < blocks.size()
                && blockOffset + bytes.length > blocks.get(blockIndex).byteSize()) {
            blockIndex++;
            blockOffset = 0;
        }
        if (blockIndex == blocks.size()) {
            long blockBytes = blocks.isEmpty()
                    ? MIN_BLOCK_BYTES
                    : Math.min(MAX_BLOCK_BYTES, 2 * blocks.getLast().byteSize());
            // The margin bounds the number of blocks when each text is a little longer than the last.
            blocks.add(Arena.ofAuto().allocate(Math.max(blockBytes, bytes.length * 3L / 2)));
        }
        MemorySegment block = blocks.get(blockIndex);
        MemorySegment.copy(bytes, 0, block, ValueLayout.JAVA_BYTE, blockOffset, bytes.length);
        blockOffset += bytes.length;
        return block.address() + blockOffset - bytes.length;
    }
}
