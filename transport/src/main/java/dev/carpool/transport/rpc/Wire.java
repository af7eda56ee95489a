package dev.carpool.transport.rpc;

import dev.carpool.core.CpuStarvation;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.CorruptedFrameException;

/**
 * The wire format inside TLS. All integers are unsigned varints.
 *
 * <pre>
 * stream = (PING | PONG | batch)*
 * batch  = compressedLength, rawLength, compressed frames, raw attachment bytes of those frames
 * frame  = callId * 8 + kind, flags, headLength, rawLength, head bytes
 * head   = methodId, priority, attachmentCount, attachmentLength*, CBOR
 * </pre>
 *
 * A message is a head and its attachments, split over frames. The frames of all batches form one zstd stream.
 */
final class Wire {
    /** A flushed zstd block is longer than one byte, so these values are never a compressedLength. */
    static final int PING = 0;

    static final int PONG = 1;

    static final int REQUEST = 0;
    static final int RESPONSE = 1;
    static final int ERROR = 2;
    static final int CANCEL = 3;
    /** A request without a response. */
    static final int ONE_WAY = 4;

    /** The sender's {@link CpuStarvation#getFactor} has changed to the value in the position of the call id. */
    static final int STARVATION = 5;

    static final int FLAG_MORE = 0;
    static final int FLAG_LAST = 1;
    /** The sender has cancelled a partly sent message. */
    static final int FLAG_ABORT = 2;

    /** The uncompressed content of a batch; with headers it fits one TLS record. */
    static final int MAX_BATCH_BYTES = 16_000;

    static final int BUFFER_BYTES = 16_384;
    static final int WINDOW_LOG = 16;
    static final long MAX_MESSAGE_BYTES = 1L << 30;
    static final long MAX_QUEUED_BYTES = 2L << 30;
    static final int MAX_CALL_COUNT = 65_536;

    private Wire() {}

    static long createKey(long callId, int kind) {
        return callId << 3 | kind;
    }

    static long getCallId(long key) {
        return key >>> 3;
    }

    static int getKind(long key) {
        return (int) (key & 7);
    }

    static void writeVarint(ByteBuf output, long value) {
        long remaining = value;
        for (; remaining >= 0x80; remaining >>>= 7) {
            output.writeByte((int) remaining | 0x80);
        }
        output.writeByte((int) remaining);
    }

    /** Returns -1 if input ends inside the varint. */
    static long readVarint(ByteBuf input) {
        long value = 0;
        for (int shift = 0; shift < 63; shift += 7) {
            if (!input.isReadable()) {
                return -1;
            }
            byte next = input.readByte();
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return value;
            }
        }
        throw new CorruptedFrameException("Varint exceeds 63 bits");
    }

    static int readBoundedInt(ByteBuf input, long maximum) {
        long value = readVarint(input);
        if (value < 0 || value > maximum) {
            throw new CorruptedFrameException("Varint %d is outside 0 to %d".formatted(value, maximum));
        }
        return (int) value;
    }
}
