package dev.carpool.transport.protocol;

import dev.carpool.core.ErrorCode;
import java.util.ArrayList;
import java.util.List;

/** A site's answer to a {@link SiteRequest}. The encoding is stateless, so packets may overtake each other. */
public sealed interface SiteReply {
    /** The length of each segment of a spooled payload except the last. */
    int SEGMENT_BYTES = 64 * 1024;

    long requestId();

    /** A complete payload. */
    @SuppressWarnings("ArrayRecordComponent") // Never modified, and never compared by content.
    record Inline(long requestId, byte[] payload) implements SiteReply {}

    /**
     * A payload that the hub pulls from the site's spool.
     *
     * @param attemptId identifies one computation of the payload; segments of different attempts must not be combined
     */
    record Spooled(long requestId, long attemptId, long byteCount) implements SiteReply {}

    /** The failure of this request alone. */
    record Failed(long requestId, ErrorCode code, String message) implements SiteReply {}

    /** More CPU time that the site has spent on a request. Any number of these precede the final reply. */
    record CpuTime(long requestId, long cpuMs) implements SiteReply {}

    /** Appends this reply to a packet. Its id is relative to the previous reply's, or to 0 for the first. */
    default void write(WireWriter output, long previousRequestId) {
        output.writeSigned(requestId() - previousRequestId);
        switch (this) {
            case Failed failed -> {
                output.writeUnsigned(0);
                output.writeString(failed.code().name());
                output.writeString(failed.message());
            }
            case Spooled spooled -> {
                output.writeUnsigned(1);
                output.writeUnsigned(spooled.attemptId());
                output.writeUnsigned(spooled.byteCount());
            }
            case CpuTime time -> {
                output.writeUnsigned(2);
                output.writeUnsigned(time.cpuMs());
            }
            case Inline inline -> {
                output.writeUnsigned(3L + inline.payload().length);
                output.writeRawBytes(inline.payload());
            }
        }
    }

    static List<SiteReply> decode(byte[] packet) {
        WireReader input = new WireReader(packet);
        List<SiteReply> replies = new ArrayList<>();
        long requestId = 0;
        while (input.hasRemaining()) {
            requestId += input.readSigned();
            int tag = input.readIndex(Integer.MAX_VALUE);
            replies.add(
                    switch (tag) {
                        case 0 -> new Failed(requestId, ErrorCode.valueOf(input.readString()), input.readString());
                        case 1 -> new Spooled(requestId, input.readUnsigned(), input.readUnsigned());
                        case 2 -> new CpuTime(requestId, input.readUnsigned());
                        default -> new Inline(requestId, input.readRawBytes(tag - 3));
                    });
        }
        return replies;
    }
}
