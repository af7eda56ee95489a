package dev.carpool.hub.execute;

import dev.carpool.core.Checksums;
import dev.carpool.hub.link.Freshness;
import dev.carpool.protocol.Part;
import dev.carpool.protocol.PartReply;
import dev.carpool.protocol.RunQuery;
import dev.carpool.transport.codec.ChunkCodec;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.List;
import java.util.Objects;

/**
 * The cells of a {@link Part}. Cells of different parts may have the same keys.
 *
 * @param chunks empty for a large part that has only been announced
 */
record PartCells(
        Part part,
        List<byte[]> chunks,
        String digest,
        long byteCount,
        Freshness freshness,
        RunQuery.InputProfile profile) {
    /** A part up to this size travels in the stream, so its receiver reserves this much before it knows the size. */
    static final long MAX_INLINE_BYTES = 64 << 10;

    static PartCells create(Part part, List<byte[]> chunks, Freshness freshness, RunQuery.InputProfile profile) {
        return new PartCells(part, chunks, computeDigest(chunks), ChunkCodec.getByteCount(chunks), freshness, profile);
    }

    /** Returns the cells of a reply to a request that was sent at {@code sentAtNanos}, or throws its failure. */
    static PartCells fromReply(Part part, PartReply reply, long sentAtNanos) {
        PartReply.Summary summary = reply.summary();
        if (summary == null) {
            throw new Replies.FailureException(Objects.requireNonNull(reply.failure()));
        }
        return new PartCells(
                part,
                reply.chunks(),
                summary.digest(),
                summary.byteCount(),
                Replies.toFreshness(summary.confirmation(), sentAtNanos),
                summary.profile().add(new RunQuery.InputProfile(0, summary.byteCount(), 0, 0)));
    }

    PartReply toReply(long receivedAtNanos) {
        return new PartReply(
                chunks,
                new PartReply.Summary(digest, byteCount, profile, Replies.toConfirmation(freshness, receivedAtNanos)),
                null);
    }

    boolean isLarge() {
        return byteCount > MAX_INLINE_BYTES;
    }

    PartCells toAnnouncement() {
        return isLarge() ? withChunks(List.of()) : this;
    }

    PartCells withChunks(List<byte[]> newChunks) {
        return new PartCells(part, newChunks, digest, byteCount, freshness, profile);
    }

    private static String computeDigest(List<byte[]> chunks) {
        MessageDigest digest = Checksums.createSha256();
        for (byte[] chunk : chunks) {
            digest.update(
                    ByteBuffer.allocate(Integer.BYTES).putInt(chunk.length).array());
            digest.update(chunk);
        }
        return Base64.getEncoder().encodeToString(digest.digest());
    }
}
