package dev.carpool.hub.execute;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.carpool.protocol.FetchPartialResults;
import dev.carpool.protocol.HubCaller;
import dev.carpool.protocol.HubMethods;
import dev.carpool.protocol.OpenWindow;
import dev.carpool.protocol.PartialResult;
import dev.carpool.protocol.PartialResultReply;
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
 * The receiving end of the stream of one window's partial results from one hub. It is thread-safe.
 *
 * <p>At most two calls are outstanding. The sender answers the earlier one when the later arrives, so new requests wait
 * for at most one round trip, and travel together. A failed call may have carried any of the awaited partial results, so it fails
 * them all, and later requests start a new stream.
 */
final class PartialResultStream {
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
    private final Map<PartialResult, CompletableFuture<PartialResultData>> results = new HashMap<>();

    @GuardedBy("this")
    private final Map<Integer, PartialResult> awaitedPartialResults = new HashMap<>();

    @GuardedBy("this")
    private Map<Integer, PartialResult> unsentPartialResults = new LinkedHashMap<>();

    @GuardedBy("this")
    private int nextRequestId;

    @GuardedBy("this")
    private int callCount;

    @GuardedBy("this")
    private boolean isCallScheduled;

    @GuardedBy("this")
    private @Nullable Throwable failure;

    PartialResultStream(OpenWindow window, String hub, HubCaller peers, LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        this.window = window;
        this.hub = hub;
        this.peers = peers;
        executor = window.isBurst()
                ? CompletableFuture.delayedExecutor(5, TimeUnit.MILLISECONDS, Thread::startVirtualThread)
                : Thread::startVirtualThread;
    }

    /** Returns a small partial result, or the announcement of a large one. Callers must not cancel the future. */
    synchronized CompletableFuture<PartialResultData> requestPartialResult(PartialResult partialResult) {
        if (failure != null) {
            return CompletableFuture.failedFuture(failure);
        }
        CompletableFuture<PartialResultData> result = results.get(partialResult);
        if (result == null) {
            result = new CompletableFuture<>();
            results.put(partialResult, result);
            awaitedPartialResults.put(nextRequestId, partialResult);
            unsentPartialResults.put(nextRequestId++, partialResult);
            scheduleCallIfNeeded();
        }
        return result;
    }

    synchronized boolean hasFailed() {
        return failure != null;
    }

    private void failStream(Throwable error) {
        List<CompletableFuture<PartialResultData>> abandoned;
        synchronized (this) {
            failure = error;
            abandoned = List.copyOf(results.values());
            results.clear();
        }
        abandoned.forEach(result -> result.completeExceptionally(error));
    }

    @GuardedBy("this")
    private void scheduleCallIfNeeded() {
        if (!isCallScheduled && !results.isEmpty() && callCount < (unsentPartialResults.isEmpty() ? 1 : 2)) {
            isCallScheduled = true;
            executor.execute(this::sendCall);
        }
    }

    private void sendCall() {
        FetchPartialResults request;
        synchronized (this) {
            request = new FetchPartialResults(window.term(), window.windowId(), streamId, unsentPartialResults);
            unsentPartialResults = new LinkedHashMap<>();
            isCallScheduled = false;
            callCount++;
        }
        long sentAtNanos = nanoClock.getAsLong();
        var _ = peers.call(hub, HubMethods.FETCH_PARTIAL_RESULTS, request, TIMEOUT)
                .thenAccept(reply -> acceptReply(reply, sentAtNanos))
                .whenComplete((_, error) -> {
                    if (error != null) {
                        failStream(error);
                    }
                });
    }

    private void acceptReply(FetchPartialResults.Reply reply, long sentAtNanos) {
        List<Runnable> completions = new ArrayList<>();
        synchronized (this) {
            for (Map.Entry<Integer, PartialResultReply> entry :
                    reply.partialResults().entrySet()) {
                PartialResult partialResult = Objects.requireNonNull(awaitedPartialResults.remove(entry.getKey()));
                CompletableFuture<PartialResultData> result = results.remove(partialResult);
                if (result != null) {
                    completions.add(() -> {
                        var _ = result.completeAsync(
                                () -> PartialResultData.fromReply(partialResult, entry.getValue(), sentAtNanos),
                                Runnable::run);
                    });
                }
            }
            callCount--;
            scheduleCallIfNeeded();
        }
        completions.forEach(Runnable::run);
    }
}
