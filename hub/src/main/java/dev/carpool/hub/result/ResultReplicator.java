package dev.carpool.hub.result;

import dev.carpool.core.fairness.WorkOwner;
import dev.carpool.protocol.HedgedCalls;
import dev.carpool.protocol.HubCaller;
import dev.carpool.protocol.HubMethods;
import dev.carpool.protocol.ReserveResult;
import dev.carpool.protocol.ResultPage;
import dev.carpool.transport.rpc.Empty;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Makes a result durable on this hub and on one other. */
public final class ResultReplicator {
    private static final Duration HEDGE_DELAY = Duration.ofMillis(300);
    private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(60);
    private static final long BATCH_BYTES = 512 << 10;
    private static final int MAX_BATCH_PAGE_COUNT = 32;

    private static final CompletableFuture<Empty> RESERVED = CompletableFuture.completedFuture(Empty.INSTANCE);

    private final String hubName;
    private final ResultLog log;
    private final HubCaller peers;
    private final ResultRepairer repairer;
    /** By hub, the results whose hedge delay has passed without an acknowledgement. */
    private final Map<String, Integer> overdueCounts = new HashMap<>();

    public ResultReplicator(String hubName, ResultLog log, HubCaller peers, ResultRepairer repairer) {
        this.hubName = hubName;
        this.log = log;
        this.peers = peers;
        this.repairer = repairer;
    }

    /** Returns the hubs that hold the result: this one, and the first of {@code replicaHubs} to store it, if any. */
    public CompletableFuture<List<String>> storeResult(
            String resultId, EncodedResult result, List<String> replicaHubs) {
        return storePages(resultId, result, replicaHubs).thenApply(hubs -> {
            IntStream.range(0, result.getPayloads().size())
                    .forEach(index -> repairer.recordCopy(new ResultPage.Key(resultId, index), hubs.getLast()));
            return hubs;
        });
    }

    /** Stores the second copy of a page that {@code sourceHub} holds. */
    public CompletableFuture<Void> storeCopy(ResultPage page, String sourceHub) {
        return log.appendPage(page).thenRun(() -> repairer.recordCopy(page.key(), sourceHub));
    }

    /** Keeps space for the second copy of a large result. Throws DISK_FULL if it does not fit. */
    public Empty reserveCopy(ReserveResult request) {
        log.getSpace().reserveResult(request);
        return Empty.INSTANCE;
    }

    /** A result of several batches gets its space on both hubs before either stores a page. */
    private CompletableFuture<List<String>> storePages(
            String resultId, EncodedResult result, List<String> replicaHubs) {
        if (result.getByteCount() <= BATCH_BYTES) {
            return storeCopies(resultId, result, replicaHubs, _ -> RESERVED, RESERVED);
        }
        ReserveResult request =
                new ReserveResult(resultId, WorkOwner.getCurrent().share().id(), result.getByteCount());
        CompletableFuture<Empty> replicaReserved = replicaHubs.isEmpty() ? RESERVED : new CompletableFuture<>();
        return CompletableFuture.completedFuture(request)
                .thenApply(this::reserveCopy)
                .thenCompose(_ -> storeCopies(
                        resultId,
                        result,
                        replicaHubs,
                        hub -> peers.call(hub, ReserveResult.METHOD, request, PAGE_TIMEOUT)
                                .thenApplyAsync(replicaReserved::complete, Thread::startVirtualThread),
                        replicaReserved))
                .whenComplete((_, _) -> log.getSpace().releaseResult(resultId));
    }

    /** The local copy is stored once {@code localStart} has completed. That fails here if no replica stores its own. */
    private CompletableFuture<List<String>> storeCopies(
            String resultId,
            EncodedResult result,
            List<String> replicaHubs,
            Function<String, CompletableFuture<?>> reserveReplica,
            CompletableFuture<Empty> localStart) {
        CompletableFuture<Void> local = localStart.thenCompose(_ -> storeBatches(resultId, result, 0, log::appendPage));
        if (replicaHubs.isEmpty()) {
            return local.thenApply(_ -> List.of(hubName));
        }
        Duration hedgeDelay = HEDGE_DELAY.multipliedBy(result.getPayloads().size());
        return HedgedCalls.callUntilSuccess(
                        sortOverdueLast(replicaHubs),
                        hedgeDelay,
                        hub -> trackOverdue(
                                hub,
                                reserveReplica
                                        .apply(hub)
                                        .thenCompose(_ -> storeBatches(
                                                resultId,
                                                result,
                                                0,
                                                page -> peers.call(hub, HubMethods.STORE_PAGE, page, PAGE_TIMEOUT)))
                                        .thenApply(_ -> hub),
                                hedgeDelay))
                .whenComplete((_, error) -> {
                    if (error != null) {
                        localStart.completeExceptionally(error);
                    }
                })
                .thenCombine(local, (replicaHub, _) -> List.of(hubName, replicaHub));
    }

    /** A congested or paused hub then costs the hedge delay once, and not for every result. */
    private synchronized List<String> sortOverdueLast(List<String> hubs) {
        return hubs.stream()
                .sorted(Comparator.comparing(hub -> overdueCounts.getOrDefault(hub, 0) > 0))
                .toList();
    }

    private CompletableFuture<String> trackOverdue(String hub, CompletableFuture<String> stored, Duration hedgeDelay) {
        CompletableFuture.delayedExecutor(hedgeDelay.toNanos(), TimeUnit.NANOSECONDS)
                .execute(() -> {
                    addOverdueCount(hub, 1);
                    var _ = stored.whenComplete((_, _) -> addOverdueCount(hub, -1));
                });
        return stored;
    }

    private synchronized void addOverdueCount(String hub, int delta) {
        overdueCounts.merge(hub, delta, Integer::sum);
    }

    /** Stores the pages from startIndex on, in batches. Each takes one fsync, and is too small to fill a connection or the heap. */
    private static CompletableFuture<Void> storeBatches(
            String resultId,
            EncodedResult result,
            int startIndex,
            Function<ResultPage, CompletableFuture<?>> storePage) {
        List<CompletableFuture<?>> stores = new ArrayList<>();
        int pageCount = result.getPayloads().size();
        for (long byteCount = 0;
                byteCount < BATCH_BYTES
                        && stores.size() < MAX_BATCH_PAGE_COUNT
                        && startIndex + stores.size() < pageCount; ) {
            ResultPage page = result.createPage(resultId, startIndex + stores.size());
            byteCount += page.payload().length;
            stores.add(storePage.apply(page));
        }
        CompletableFuture<Void> stored = CompletableFuture.allOf(stores.toArray(CompletableFuture<?>[]::new));
        int endIndex = startIndex + stores.size();
        return endIndex == pageCount
                ? stored
                : stored.thenComposeAsync(
                        _ -> storeBatches(resultId, result, endIndex, storePage), Thread::startVirtualThread);
    }
}
