package dev.carpool.hub.result;

import dev.carpool.core.Node;
import dev.carpool.protocol.HubCaller;
import dev.carpool.protocol.HubCopies;
import dev.carpool.transport.rpc.Empty;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** Asks the other hubs for results without a second copy. A hub that was paused or cut off cannot know that it has missed some. */
public final class SingleCopyCheck {
    /** Exceeds the backoff of a connection between hubs. */
    private static final Duration TIMEOUT = Duration.ofMillis(700);

    private static final Executor RETRY_EXECUTOR = CompletableFuture.delayedExecutor(50, TimeUnit.MILLISECONDS);

    private SingleCopyCheck() {}

    /** Blocks for at most {@link #TIMEOUT}, and ignores the peers that have not replied by then. */
    public static Optional<String> findRefillReason(Collection<String> peerNames, HubCaller peers) {
        List<CompletableFuture<Integer>> counts = peerNames.stream()
                .map(hub -> {
                    CompletableFuture<Integer> count = new CompletableFuture<>();
                    requestCount(peers, hub, count);
                    return count.completeOnTimeout(0, TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
                })
                .toList();
        long pageCount = counts.stream().mapToLong(CompletableFuture::join).sum();
        return pageCount == 0
                ? Optional.empty()
                : Optional.of(
                        "%s result pages that have one copy: page_count=%d".formatted(Node.REFILL_REASON, pageCount));
    }

    private static void requestCount(HubCaller peers, String hub, CompletableFuture<Integer> count) {
        var _ = peers.call(hub, HubCopies.METHOD, Empty.INSTANCE, TIMEOUT).whenComplete((report, error) -> {
            if (error == null) {
                count.complete(report.results().peers().stream()
                        .filter(pages -> pages.hubName().equals(hub))
                        .mapToInt(HubCopies.PeerPages::pageCount)
                        .sum());
            } else if (!count.isDone()) {
                RETRY_EXECUTOR.execute(() -> requestCount(peers, hub, count));
            }
        });
    }
}
