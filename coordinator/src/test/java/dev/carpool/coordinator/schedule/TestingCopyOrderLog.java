package dev.carpool.coordinator.schedule;

import dev.carpool.coordinator.loop.EventLoop;
import dev.carpool.core.IntRanges;
import dev.carpool.protocol.CopyOrder;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A log whose appends commit after {@link #appendDelay} of virtual time. */
final class TestingCopyOrderLog implements CopyOrderLog {
    private final EventLoop loop;
    private final CopyOrderLog delegate = new CopyOrderLog.InMemory();
    Duration appendDelay = Duration.ZERO;

    TestingCopyOrderLog(EventLoop loop) {
        this.loop = loop;
    }

    @Override
    public CopyOrder getOrder() {
        return delegate.getOrder();
    }

    @Override
    public CompletableFuture<?> addBarrier(Map<Integer, Long> copyIdsBySite, long version, IntRanges siteIds) {
        return scheduleAppend(() -> delegate.addBarrier(copyIdsBySite, version, siteIds));
    }

    @Override
    public CompletableFuture<?> addLatestCommits(List<CopyOrder.LatestCommit> commits) {
        return scheduleAppend(() -> delegate.addLatestCommits(commits));
    }

    @Override
    public CompletableFuture<?> mergeOrder(CopyOrder other) {
        return scheduleAppend(() -> delegate.mergeOrder(other));
    }

    private CompletableFuture<?> scheduleAppend(Supplier<CompletableFuture<?>> append) {
        return CompletableFuture.supplyAsync(() -> append.get().join(), task -> loop.schedule(appendDelay, task));
    }
}
