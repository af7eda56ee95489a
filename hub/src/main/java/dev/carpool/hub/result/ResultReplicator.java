package dev.carpool.hub.result;

import dev.carpool.protocol.HedgedCalls;
import dev.carpool.protocol.HubCaller;
import dev.carpool.protocol.HubMethods;
import dev.carpool.protocol.ResultPage;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Makes a result durable on this hub and on one other. */
public final class ResultReplicator {
    private static final Duration HEDGE_DELAY = Duration.ofMillis(300);
    private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(60);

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
        List<ResultPage> pages = result.toPages(resultId);
        return storePages(pages, replicaHubs).thenApply(hubs -> {
            pages.forEach(page -> repairer.recordCopy(page.key(), hubs.getLast()));
            return hubs;
        });
    }

    /** Stores the second copy of a page that {@code sourceHub} holds. */
    public CompletableFuture<Void> storeCopy(ResultPage page, String sourceHub) {
        return log.appendPage(page).thenRun(() -> repairer.recordCopy(page.key(), sourceHub));
    }

    private CompletableFuture<List<String>> storePages(List<ResultPage> pages, List<String> replicaHubs) {
        CompletableFuture<Void> local =
                CompletableFuture.allOf(pages.stream().map(log::appendPage).toArray(CompletableFuture<?>[]::new));
        if (replicaHubs.isEmpty()) {
            return local.thenApply(_ -> List.of(hubName));
        }
        Duration hedgeDelay = HEDGE_DELAY.multipliedBy(pages.size());
        return HedgedCalls.callUntilSuccess(
                        sortOverdueLast(replicaHubs),
                        hedgeDelay,
                        hub -> trackOverdue(hub, sendPages(hub, pages), hedgeDelay))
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

    /** Sends one page at a time, so that a large result does not fill the connection. */
    private CompletableFuture<String> sendPages(String hub, List<ResultPage> pages) {
        CompletableFuture<String> stored = CompletableFuture.completedFuture(hub);
        for (ResultPage page : pages) {
            stored = stored.thenCompose(_ -> peers.call(hub, HubMethods.STORE_PAGE, page, PAGE_TIMEOUT))
                    .thenApply(_ -> hub);
        }
        return stored;
    }
}
