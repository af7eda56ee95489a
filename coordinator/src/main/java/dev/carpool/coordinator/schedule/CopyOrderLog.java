package dev.carpool.coordinator.schedule;

import dev.carpool.core.IntRanges;
import dev.carpool.protocol.CopyOrder;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Stores the {@link CopyOrder}. A change is idempotent, and its future succeeds once {@link #getOrder} reflects it. */
public interface CopyOrderLog {
    /** Returns the committed state. */
    CopyOrder getOrder();

    CompletableFuture<?> addBarrier(Map<Integer, Long> copyIdsBySite, long version, IntRanges siteIds);

    CompletableFuture<?> addLatestCommits(List<CopyOrder.LatestCommit> commits);

    CompletableFuture<?> mergeOrder(CopyOrder other);

    /** The log of a scheduler whose hubs are simulated. Only its event loop may use it. */
    final class InMemory implements CopyOrderLog {
        private CopyOrder order = CopyOrder.INITIAL;

        @Override
        public CopyOrder getOrder() {
            return order;
        }

        @Override
        public CompletableFuture<?> addBarrier(Map<Integer, Long> copyIdsBySite, long version, IntRanges siteIds) {
            order = order.addBarrier(copyIdsBySite, version, siteIds);
            return CompletableFuture.completedFuture(order);
        }

        @Override
        public CompletableFuture<?> addLatestCommits(List<CopyOrder.LatestCommit> commits) {
            order = order.addLatestCommits(commits);
            return CompletableFuture.completedFuture(order);
        }

        @Override
        public CompletableFuture<?> mergeOrder(CopyOrder other) {
            order = order.mergeOrder(other);
            return CompletableFuture.completedFuture(order);
        }
    }
}
