package dev.carpool.hub.link;

import static dev.carpool.transport.protocol.SiteReply.SEGMENT_BYTES;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.storage.SpillBuffer;
import dev.carpool.transport.protocol.LinkProtocol;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The received segments of one attempt of a spooled payload, and the cursor of the next segment to request. */
final class Download {
    private final long attemptId;
    private final int byteCount;
    private final int segmentCount;
    private final BitSet receivedSegments = new BitSet();
    private @Nullable SpillBuffer payload;
    private int cursor;

    Download(long attemptId, long byteCount) {
        if (byteCount <= 0 || byteCount > LinkProtocol.MAX_PAYLOAD_BYTES) {
            throw new CarpoolException(ErrorCode.PROTOCOL_VIOLATION, "A payload has byte_count=" + byteCount);
        }
        this.attemptId = attemptId;
        this.byteCount = (int) byteCount;
        this.segmentCount = Math.ceilDiv(this.byteCount, SEGMENT_BYTES);
    }

    long getAttemptId() {
        return attemptId;
    }

    /** Moves the cursor back to the first segment that has not arrived. */
    void rewindCursor() {
        cursor = receivedSegments.nextClearBit(0);
    }

    long getUnrequestedBytes() {
        return Math.max(0, byteCount - (long) cursor * SEGMENT_BYTES);
    }

    /** Returns the index of the next segment to request. */
    int advanceCursor() {
        int index = cursor;
        cursor = receivedSegments.nextClearBit(index + 1);
        return index;
    }

    int getSegmentLength(int index) {
        return Math.min(SEGMENT_BYTES, byteCount - index * SEGMENT_BYTES);
    }

    /** Stores a segment, and returns the payload if it is complete now. */
    Optional<MemorySegment> addSegment(int index, byte[] segment) {
        if (segment.length != getSegmentLength(index)) {
            throw new CarpoolException(
                    ErrorCode.PROTOCOL_VIOLATION,
                    "Segment %d has length=%d, expected %d".formatted(index, segment.length, getSegmentLength(index)));
        }
        if (payload == null) {
            payload = new SpillBuffer(byteCount);
        }
        payload.writeBytes((long) index * SEGMENT_BYTES, MemorySegment.ofArray(segment));
        receivedSegments.set(index);
        return receivedSegments.nextClearBit(0) == segmentCount ? Optional.of(payload.finishBytes()) : Optional.empty();
    }
}
