package dev.carpool.hub.link;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.transport.codec.Varints;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.RandomAccess;

/** The chunks of a payload outside the heap, in which each follows its length. Every access copies one. It is immutable. */
final class SpilledChunks extends AbstractList<byte[]> implements RandomAccess {
    private final List<MemorySegment> slices = new ArrayList<>();

    SpilledChunks(MemorySegment payload) {
        ByteBuffer input = payload.asByteBuffer();
        try {
            while (input.hasRemaining()) {
                int length = Varints.readInt(input);
                slices.add(payload.asSlice(input.position(), length));
                input.position(input.position() + length);
            }
        } catch (ArithmeticException | BufferUnderflowException | IndexOutOfBoundsException e) {
            throw new CarpoolException(
                    ErrorCode.PROTOCOL_VIOLATION, "A payload has an invalid chunk at offset=" + input.position(), e);
        }
    }

    @Override
    public byte[] get(int index) {
        return slices.get(index).toArray(ValueLayout.JAVA_BYTE);
    }

    @Override
    public int size() {
        return slices.size();
    }
}
