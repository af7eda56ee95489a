package dev.carpool.gateway.copy;

import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.core.ErrorCode;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The bytes of COPY FROM, as its messages arrive. It holds one message, and the bytes since the start of the current row. */
final class CopyInputBuffer {
    static final int END = -1;
    private static final int MAX_ROW_BYTES = 16 << 20;

    private final Supplier<@Nullable ByteBuffer> source;
    private byte[] bytes = new byte[0];
    private int rowStart;
    private int position;
    private int limit;
    private boolean isComplete;

    /** {@code source} returns each message's data, and then null. */
    CopyInputBuffer(Supplier<@Nullable ByteBuffer> source) {
        this.source = source;
    }

    /** Drops the consumed bytes. */
    void startRow() {
        rowStart = position;
    }

    /** Returns the number of bytes consumed since {@link #startRow}. */
    int getOffset() {
        return position - rowStart;
    }

    /** Returns the byte that is {@code offset} after the next one, or END. */
    int peekByte(int offset) {
        return position + offset < limit || receiveBytes(offset + 1) ? bytes[position + offset] & 0xFF : END;
    }

    /** Consumes bytes that {@link #peekByte} has shown to exist. */
    void skipBytes(int count) {
        position += count;
    }

    /** Consumes a text of one character for each byte, if it comes next. */
    boolean accept(String text) {
        for (int index = 0; index < text.length(); index++) {
            if (peekByte(index) != text.charAt(index)) {
                return false;
            }
        }
        position += text.length();
        return true;
    }

    /** Returns the bytes from an earlier {@link #getOffset} up to the next one. They are valid until the next read. */
    ByteBuffer getBytesFrom(int offset) {
        return ByteBuffer.wrap(bytes, rowStart + offset, getOffset() - offset).slice();
    }

    /** Like {@link #getBytesFrom}, with one character for each byte. */
    String getTextFrom(int offset) {
        return new String(bytes, rowStart + offset, getOffset() - offset, StandardCharsets.ISO_8859_1);
    }

    /** Discards the remaining messages. */
    void skipRest() {
        while (!isComplete) {
            isComplete = source.get() == null;
        }
        position = limit;
    }

    private boolean receiveBytes(int count) {
        while (!isComplete && limit - position < count) {
            if ((long) getOffset() + count > MAX_ROW_BYTES) {
                throw fail(
                        ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                        "the row exceeds %d bytes; a closing quote may be missing",
                        MAX_ROW_BYTES);
            }
            ByteBuffer data = source.get();
            isComplete = data == null;
            if (data != null) {
                appendData(data);
            }
        }
        return limit - position >= count;
    }

    private void appendData(ByteBuffer data) {
        int length = data.remaining();
        if (limit + length > bytes.length) {
            bytes = Arrays.copyOfRange(bytes, rowStart, rowStart + Math.max(1 << 16, 2 * (limit - rowStart) + length));
            position -= rowStart;
            limit -= rowStart;
            rowStart = 0;
        }
        data.get(bytes, limit, length);
        limit += length;
    }
}
