package dev.carpool.hub.link;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.fairness.WorkOwner;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.transport.protocol.SiteReply;
import dev.carpool.transport.protocol.SiteRequest;
import dev.carpool.transport.protocol.SiteRequest.Advance;
import dev.carpool.transport.protocol.SiteRequest.Fetch;
import dev.carpool.transport.protocol.WireReader;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** A request to a site, with the part of its payload that has arrived. It outlives connections. Its channel guards it. */
final class PendingRequest {
    private static final int MAX_UNRESERVED_DIFF_BYTES = 1 << 20;

    private final SiteRequest request;
    private final WorkOwner owner = WorkOwner.getCurrent();
    private final LongPredicate shouldDownload;
    private final CompletableFuture<Response> response = new CompletableFuture<>();
    private final long createdAtNanos = System.nanoTime();
    private long requestId = -1;
    private long sentAtNanos;
    private int recomputationCount;
    private boolean isMemoryReserved;
    private @Nullable Download download;
    private @Nullable ChangeStreamReader changeStream;
    private @Nullable CompletableFuture<?> approval;

    /**
     * A complete payload.
     *
     * @param sentAtNanos an instant before the site started to compute it
     * @param changeStream the stream to which it belongs, if any
     */
    record Response(
            long incarnation,
            long sentAtNanos,
            MemorySegment bytes,
            @Nullable ChangeStreamReader changeStream) {
        /** Copies a spilled payload to the heap. */
        byte[] payload() {
            return bytes.heapBase().orElse(null) instanceof byte[] array ? array : bytes.toArray(ValueLayout.JAVA_BYTE);
        }

        /** Returns the chunks of a transfer. Those of a spilled payload are copied to the heap at each access. */
        List<byte[]> readChunks() {
            return bytes.isMapped()
                    ? new SpilledChunks(bytes)
                    : new WireReader(payload()).readRemaining(WireReader::readBytes);
        }
    }

    PendingRequest(SiteRequest request, LongPredicate shouldDownload) {
        this.shouldDownload = shouldDownload;
        this.request = request;
    }

    SiteRequest getRequest() {
        return request;
    }

    WorkOwner getOwner() {
        return owner;
    }

    /** Returns whether the site orders the request by its user. */
    boolean isScheduledByUser() {
        return request instanceof Fetch || request instanceof SiteRequest.FetchColumns;
    }

    CompletableFuture<Response> getResponse() {
        return response;
    }

    /** Returns the id on the connection that last carried the request. */
    long getRequestId() {
        return requestId;
    }

    void markSent(long newRequestId) {
        requestId = newRequestId;
        sentAtNanos = System.nanoTime();
    }

    void setChangeStream(ChangeStreamReader stream) {
        changeStream = stream;
    }

    boolean isDelta() {
        return request instanceof Advance
                || (request instanceof Fetch fetch && fetch.key().isDiff());
    }

    boolean isBackground() {
        return request instanceof SiteRequest.FetchColumns && request.queryIds().isEmpty();
    }

    /** Asks the requester, once, whether to download a spooled payload. The future fails if it declines. */
    CompletableFuture<?> requestApproval(long byteCount) {
        if (approval == null) {
            approval = CompletableFuture.runAsync(
                    () -> {
                        if (!shouldDownload.test(byteCount)) {
                            throw new TransferDeclinedException(byteCount);
                        }
                    },
                    Thread::startVirtualThread);
        }
        return approval;
    }

    /** Returns the number of waiting queries, increased by the seconds waited, so that no transfer starves. */
    double getUrgency(long nowNanos) {
        return Math.max(1, request.queryIds().size()) * (1 + (nowNanos - createdAtNanos) / 1e9);
    }

    /** Resumes the download of the same attempt, and otherwise discards what has arrived. */
    Download startDownload(SiteReply.Spooled reply) {
        if (download == null || download.getAttemptId() != reply.attemptId()) {
            download = new Download(reply.attemptId(), reply.byteCount());
        }
        download.rewindCursor();
        return download;
    }

    /**
     * Reserves heap for a download until the response completes. Small ones never wait, and nor does an advance, whose
     * requester has approved its size.
     */
    boolean tryReserveMemory(MemoryPool memory, long byteCount) {
        if (!isMemoryReserved
                && !(request instanceof Advance)
                && byteCount > (isDelta() ? MAX_UNRESERVED_DIFF_BYTES : SiteReply.SEGMENT_BYTES)) {
            MemoryPool.Reservation reservation =
                    memory.tryReserve(MemoryPool.Purpose.DOWNLOAD, byteCount).orElse(null);
            if (reservation == null) {
                return false;
            }
            var _ = response.whenComplete((_, _) -> reservation.close());
        }
        isMemoryReserved = true;
        return true;
    }

    int incrementRecomputationCount() {
        return ++recomputationCount;
    }

    /** Completes on another thread, so that no callback runs under the channel's lock. */
    void complete(long incarnation, MemorySegment payload) {
        Response result = new Response(incarnation, sentAtNanos, payload, changeStream);
        Thread.startVirtualThread(() -> response.complete(result));
    }

    void fail(CarpoolException error) {
        Thread.startVirtualThread(() -> response.completeExceptionally(error));
    }
}
