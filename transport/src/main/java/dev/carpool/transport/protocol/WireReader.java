package dev.carpool.transport.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/** Reads what {@link WireWriter} wrote. Truncated or malformed input fails with PROTOCOL_VIOLATION. */
public final class WireReader {
    private final byte[] input;
    private int position;

    public WireReader(byte[] input) {
        this.input = input;
    }

    public boolean hasRemaining() {
        return position < input.length;
    }

    public long readUnsigned() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE && hasRemaining(); shift += 7) {
            byte next = input[position++];
            value |= (long) (next & 0x7F) << shift;
            if (next >= 0) {
                return value;
            }
        }
        throw createViolation("unterminated integer");
    }

    public long readSigned() {
        long zigzag = readUnsigned();
        return (zigzag >>> 1) ^ -(zigzag & 1);
    }

    /** Reads an unsigned value that must be below {@code limit}. */
    public int readIndex(int limit) {
        long value = readUnsigned();
        if (value < 0 || value >= limit) {
            throw createViolation("value=%d is not below limit=%d".formatted(value, limit));
        }
        return (int) value;
    }

    public <T> T readElement(List<T> candidates) {
        return candidates.get(readIndex(candidates.size()));
    }

    public boolean readBoolean() {
        return readIndex(2) == 1;
    }

    public byte[] readBytes() {
        return readRawBytes(readCount());
    }

    public byte[] readRawBytes(int length) {
        if (length > input.length - position) {
            throw createViolation("length=%d exceeds the input".formatted(length));
        }
        position += length;
        return Arrays.copyOfRange(input, position - length, position);
    }

    public byte[] readRemainingBytes() {
        return readRawBytes(input.length - position);
    }

    public String readString() {
        return new String(readBytes(), UTF_8);
    }

    public <T> List<T> readList(Function<WireReader, T> elementReader) {
        List<T> values = new ArrayList<>();
        for (int count = readCount(); count > 0; count--) {
            values.add(elementReader.apply(this));
        }
        return values;
    }

    /** Reads elements up to the end of the input. */
    public <T> List<T> readRemaining(Function<WireReader, T> elementReader) {
        List<T> values = new ArrayList<>();
        while (hasRemaining()) {
            values.add(elementReader.apply(this));
        }
        return values;
    }

    public List<Long> readDifferences(long base) {
        List<Long> values = new ArrayList<>();
        long previous = base;
        for (int count = readCount(); count > 0; count--) {
            previous += readSigned();
            values.add(previous);
        }
        return values;
    }

    public IntRanges readRanges() {
        return readBoolean()
                ? IntRanges.ALL
                : new IntRanges(
                        readDifferences(0).stream().map(Math::toIntExact).toList());
    }

    /** Each counted element takes at least one byte, so the input's length bounds a valid count. */
    private int readCount() {
        return readIndex(input.length - position);
    }

    private CarpoolException createViolation(String detail) {
        return new CarpoolException(
                ErrorCode.PROTOCOL_VIOLATION,
                "Malformed message at position=%d of length=%d: %s".formatted(position, input.length, detail));
    }
}
