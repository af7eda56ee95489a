package dev.carpool.hub.result;

import dev.carpool.protocol.HedgedCalls;
import dev.carpool.protocol.HubCaller;
import dev.carpool.protocol.HubMethods;
import dev.carpool.protocol.ResultPage;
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

    private CompletableFuture<List<String>> storePages(
            String resultId, EncodedResult result, List<String> replicaHubs) {
        CompletableFuture<Void> local = storeBatches(resultId, result, 0, log::appendPage);
        if (replicaHubs.isEmpty()) {
            return local.thenApply(_ -> List.of(hubName));
        }
        Duration hedgeDelay = HEDGE_DELAY.multipliedBy(result.getPayloads().size());
        return HedgedCalls.callUntilSuccess(
                        sortOverdueLast(replicaHubs),
                        hedgeDelay,
                        hub -> trackOverdue(
                                hub,
                                storeBatches(
                                                resultId,
                                                result,
                                                0,
                                                page -> peers.call(hub, HubMethods.STORE_PAGE, page, PAGE_TIMEOUT))
                                        .thenApply(_ -> hub),
                                hedgeDelay))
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
