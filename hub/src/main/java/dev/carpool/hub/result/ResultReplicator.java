package dev.carpool.hub.result;

import dev.carpool.planner.protocol.HedgedCalls;
import dev.carpool.planner.protocol.HubCaller;
import dev.carpool.planner.protocol.HubMethods;
import dev.carpool.planner.protocol.ResultPage;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Makes a result durable on this hub and on one other. */
public final class ResultReplicator {
    private static final Duration HEDGE_DELAY = Duration.ofMillis(300);
    private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(60);

    private final String hubName;
    private final ResultLog log;
    private final HubCaller peers;

    public ResultReplicator(String hubName, ResultLog log, HubCaller peers) {
        this.hubName = hubName;
        this.log = log;
        this.peers = peers;
    }

    /** Returns the hubs that hold the result: this one, and the first of {@code replicaHubs} to store it, if any. */
    public CompletableFuture<List<String>> storeResult(
            String resultId, EncodedResult result, List<String> replicaHubs) {
        List<ResultPage> pages = result.toPages(resultId);
        CompletableFuture<Void> local =
                CompletableFuture.allOf(pages.stream().map(log::appendPage).toArray(CompletableFuture<?>[]::new));
        if (replicaHubs.isEmpty()) {
            return local.thenApply(_ -> List.of(hubName));
        }
        return HedgedCalls.callUntilSuccess(
                        replicaHubs, HEDGE_DELAY.multipliedBy(pages.size()), hub -> sendPages(hub, pages))
                .thenCombine(local, (replicaHub, _) -> List.of(hubName, replicaHub));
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
