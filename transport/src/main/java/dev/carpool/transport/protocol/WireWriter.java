package dev.carpool.transport.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.carpool.core.IntRanges;
import java.io.ByteArrayOutputStream;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;

/** Writes the variable-length binary encoding of site links. {@link WireReader} is its inverse. */
public final class WireWriter {
    private static final int MIN_CAPACITY = 32;

    private final ByteArrayOutputStream output;

    public WireWriter() {
        this(0);
    }

    public WireWriter(int expectedSize) {
        output = new ByteArrayOutputStream(Math.max(MIN_CAPACITY, expectedSize));
    }

    /** Writes 7 bits per byte, so that values below 128 take one byte. */
    public void writeUnsigned(long value) {
        long remainder = value;
        while ((remainder & ~0x7FL) != 0) {
            output.write((int) (remainder & 0x7F) | 0x80);
            remainder >>>= 7;
        }
        output.write((int) remainder);
    }

    /** Writes the zigzag encoding, so that values from -64 to 63 take one byte. */
    public void writeSigned(long value) {
        writeUnsigned((value << 1) ^ (value >> 63));
    }

    /** Writes the index of a value among candidates that the reader knows too. */
    public <T> void writeElement(List<T> candidates, T value) {
        writeUnsigned(candidates.indexOf(value));
    }

    public void writeBoolean(boolean value) {
        writeUnsigned(value ? 1 : 0);
    }

    public void writeBytes(byte[] bytes) {
        writeUnsigned(bytes.length);
        writeRawBytes(bytes);
    }

    /** Writes bytes without their length. */
    public void writeRawBytes(byte[] bytes) {
        output.writeBytes(bytes);
    }

    public void writeString(String text) {
        writeBytes(text.getBytes(UTF_8));
    }

    public <T> void writeList(Collection<T> values, BiConsumer<WireWriter, T> elementWriter) {
        writeUnsigned(values.size());
        values.forEach(value -> elementWriter.accept(this, value));
    }

    /** Writes each value as its difference from the previous one, and the first as its difference from {@code base}. */
    public void writeDifferences(List<? extends Number> values, long base) {
        writeUnsigned(values.size());
        long previous = base;
        for (Number value : values) {
            writeSigned(value.longValue() - previous);
            previous = value.longValue();
        }
    }

    public void writeRanges(IntRanges ranges) {
        boolean isAll = ranges.equals(IntRanges.ALL);
        writeBoolean(isAll);
        if (!isAll) {
            writeDifferences(ranges.bounds(), 0);
        }
    }

    public int getSize() {
        return output.size();
    }

    public byte[] toByteArray() {
        return output.toByteArray();
    }
}
