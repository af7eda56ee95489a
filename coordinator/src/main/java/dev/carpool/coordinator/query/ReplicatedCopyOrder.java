package dev.carpool.coordinator.query;

import dev.carpool.coordinator.log.Command;
import dev.carpool.coordinator.log.QueryLog;
import dev.carpool.coordinator.schedule.CopyOrderLog;
import dev.carpool.core.IntRanges;
import dev.carpool.protocol.CopyOrder;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Stores the {@link CopyOrder} in the query log. */
record ReplicatedCopyOrder(QueryLog log) implements CopyOrderLog {
    @Override
    public CopyOrder getOrder() {
        return log.getTable().getCopyOrder();
    }

    @Override
    public CompletableFuture<?> addBarrier(Map<Integer, Long> copyIdsBySite, long version, IntRanges siteIds) {
        return log.append(new Command.AddCopyBarrier(copyIdsBySite, version, siteIds));
    }

    @Override
    public CompletableFuture<?> addLatestCommits(List<CopyOrder.LatestCommit> commits) {
        return log.append(new Command.AddLatestCommits(commits));
    }

    @Override
    public CompletableFuture<?> mergeOrder(CopyOrder other) {
        return log.append(new Command.MergeCopyOrder(other));
    }
}
