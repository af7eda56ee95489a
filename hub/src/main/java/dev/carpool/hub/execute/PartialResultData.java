package dev.carpool.hub.execute;

import dev.carpool.core.Checksums;
import dev.carpool.hub.link.Freshness;
import dev.carpool.protocol.PartialResult;
import dev.carpool.protocol.PartialResultReply;
import dev.carpool.protocol.RunQuery;
import dev.carpool.transport.codec.ChunkCodec;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.UUID;

/**
 * The aggregate rows of a {@link PartialResult}. Aggregate rows of different partial results may have the same keys.
 *
 * @param chunks empty for a partial result that has only been announced
 */
record PartialResultData(
        PartialResult partialResult,
        List<byte[]> chunks,
        String digest,
        long byteCount,
        Freshness freshness,
        RunQuery.InputProfile profile) {
    /** A partial result up to this size is pushed. A larger one is pulled, once its receiver has reserved the memory. */
    private static final long MAX_PUSHED_BYTES = 64 << 10;

    static PartialResultData create(
            PartialResult partialResult, List<byte[]> chunks, Freshness freshness, RunQuery.InputProfile profile) {
        return new PartialResultData(
                partialResult, chunks, computeDigest(chunks), ChunkCodec.getByteCount(chunks), freshness, profile);
    }

    /** Returns the aggregate rows of a reply, or throws its failure. Those that {@code hubName} has not computed count as backbone bytes. */
    static PartialResultData fromReply(
            PartialResult partialResult, PartialResultReply reply, String hubName, long dispatchedAtNanos) {
        PartialResultReply.Summary summary = reply.summary();
        if (summary == null) {
            throw new Replies.FailureException(Objects.requireNonNull(reply.failure()));
        }
        return new PartialResultData(
                partialResult,
                reply.chunks(),
                summary.digest(),
                summary.byteCount(),
                Replies.toFreshness(summary.confirmation(), dispatchedAtNanos),
                partialResult.hub().equals(hubName)
                        ? summary.profile()
                        : summary.profile().add(new RunQuery.InputProfile(0, summary.byteCount(), 0, 0)));
    }

    PartialResultReply toReply(long dispatchedAtNanos) {
        return new PartialResultReply(
                chunks,
                new PartialResultReply.Summary(
                        digest, byteCount, profile, Replies.toConfirmation(freshness, dispatchedAtNanos)),
                null);
    }

    boolean isAnnouncement() {
        return chunks.isEmpty() && byteCount > 0;
    }

    PartialResultData dropLargeChunks() {
        return byteCount > MAX_PUSHED_BYTES ? withChunks(List.of()) : this;
    }

    /** Returns this partial result with a digest that no cached result has, for one whose chunks are not its content. */
    PartialResultData withUniqueDigest() {
        return new PartialResultData(
                partialResult, chunks, UUID.randomUUID().toString(), byteCount, freshness, profile);
    }

    PartialResultData addProfile(RunQuery.InputProfile added) {
        return new PartialResultData(partialResult, chunks, digest, byteCount, freshness, profile.add(added));
    }

    PartialResultData withChunks(List<byte[]> newChunks) {
        return new PartialResultData(partialResult, newChunks, digest, byteCount, freshness, profile);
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
