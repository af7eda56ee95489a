package dev.carpool.gateway.copy;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** A growing array of bytes. The checks of a ByteBuf or a stream would take most of an export's time. It is not thread-safe. */
public final class LineBuffer {
    private byte[] bytes;
    private int length;

    public LineBuffer(int initialCapacity) {
        bytes = new byte[initialCapacity];
    }

    public int getLength() {
        return length;
    }

    /** Returns the written bytes, without copying them. */
    public ByteBuffer toByteBuffer() {
        return ByteBuffer.wrap(bytes, 0, length);
    }

    public void writeByte(int value) {
        reserveBytes(1);
        bytes[length++] = (byte) value;
    }

    public void writeBytes(byte[] source, int start, int end) {
        reserveBytes(end - start);
        System.arraycopy(source, start, bytes, length, end - start);
        length += end - start;
    }

    /** Replaces four written bytes with a big-endian value. */
    public void setInt(int offset, int value) {
        ByteBuffer.wrap(bytes).putInt(offset, value);
    }

    byte[] toByteArray() {
        return Arrays.copyOf(bytes, length);
    }

    private void reserveBytes(int byteCount) {
        if (byteCount > bytes.length - length) {
            bytes = Arrays.copyOf(bytes, Math.addExact(length + byteCount, length / 2));
        }
    }
}
