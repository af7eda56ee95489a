package dev.carpool.hub.execute;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.carpool.protocol.FetchParts;
import dev.carpool.protocol.HubCaller;
import dev.carpool.protocol.HubMethods;
import dev.carpool.protocol.OpenWindow;
import dev.carpool.protocol.Part;
import dev.carpool.protocol.PartReply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The receiving end of the stream of one window's parts from one hub. It is thread-safe.
 *
 * <p>At most two calls are outstanding. The sender answers the earlier one when the later arrives, so new requests wait
 * for at most one round trip, and travel together. A failed call may have carried any of the awaited parts, so it fails
 * them all, and later requests start a new stream.
 */
final class PartStream {
    /** A call waits for the sites. The end of the window or of the connection ends it long before this. */
    static final Duration TIMEOUT = Duration.ofDays(1);

    private final OpenWindow window;
    private final String hub;
    private final HubCaller peers;
    private final LongSupplier nanoClock;
    private final long streamId = ThreadLocalRandom.current().nextLong();

    /** The queries of a burst start within a few milliseconds, and their requests should share a call. */
    private final Executor executor;

    @GuardedBy("this")
    private final Map<Part, CompletableFuture<PartCells>> results = new HashMap<>();

    @GuardedBy("this")
    private final Map<Integer, Part> awaitedParts = new HashMap<>();

    @GuardedBy("this")
    private Map<Integer, Part> unsentParts = new LinkedHashMap<>();

    @GuardedBy("this")
    private int nextRequestId;

    @GuardedBy("this")
    private int callCount;

    @GuardedBy("this")
    private boolean isCallScheduled;

    @GuardedBy("this")
    private @Nullable Throwable failure;

    PartStream(OpenWindow window, String hub, HubCaller peers, LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        this.window = window;
        this.hub = hub;
        this.peers = peers;
        executor = window.isBurst()
                ? CompletableFuture.delayedExecutor(5, TimeUnit.MILLISECONDS, Thread::startVirtualThread)
                : Thread::startVirtualThread;
    }

    /** Returns a small part, or the announcement of a large one. Callers must not cancel the future. */
    synchronized CompletableFuture<PartCells> requestPart(Part part) {
        if (failure != null) {
            return CompletableFuture.failedFuture(failure);
        }
        CompletableFuture<PartCells> result = results.get(part);
        if (result == null) {
            result = new CompletableFuture<>();
            results.put(part, result);
            awaitedParts.put(nextRequestId, part);
            unsentParts.put(nextRequestId++, part);
            scheduleCallIfNeeded();
        }
        return result;
    }

    synchronized boolean hasFailed() {
        return failure != null;
    }

    private void failStream(Throwable error) {
        List<CompletableFuture<PartCells>> abandoned;
        synchronized (this) {
            failure = error;
            abandoned = List.copyOf(results.values());
            results.clear();
        }
        abandoned.forEach(result -> result.completeExceptionally(error));
    }

    @GuardedBy("this")
    private void scheduleCallIfNeeded() {
        if (!isCallScheduled && !results.isEmpty() && callCount < (unsentParts.isEmpty() ? 1 : 2)) {
            isCallScheduled = true;
            executor.execute(this::sendCall);
        }
    }

    private void sendCall() {
        FetchParts request;
        synchronized (this) {
            request = new FetchParts(window.term(), window.windowId(), streamId, unsentParts);
            unsentParts = new LinkedHashMap<>();
            isCallScheduled = false;
            callCount++;
        }
        long sentAtNanos = nanoClock.getAsLong();
        var _ = peers.call(hub, HubMethods.FETCH_PARTS, request, TIMEOUT)
                .thenAccept(reply -> acceptReply(reply, sentAtNanos))
                .whenComplete((_, error) -> {
                    if (error != null) {
                        failStream(error);
                    }
                });
    }

    private void acceptReply(FetchParts.Reply reply, long sentAtNanos) {
        List<Runnable> completions = new ArrayList<>();
        synchronized (this) {
            for (Map.Entry<Integer, PartReply> entry : reply.parts().entrySet()) {
                Part part = Objects.requireNonNull(awaitedParts.remove(entry.getKey()));
                CompletableFuture<PartCells> result = results.remove(part);
                if (result != null) {
                    completions.add(() -> {
                        var _ = result.completeAsync(
                                () -> PartCells.fromReply(part, entry.getValue(), sentAtNanos), Runnable::run);
                    });
                }
            }
            callCount--;
            scheduleCallIfNeeded();
        }
        completions.forEach(Runnable::run);
    }
}
