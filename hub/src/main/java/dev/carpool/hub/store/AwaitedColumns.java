package dev.carpool.hub.store;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.carpool.core.IntRanges;
import dev.carpool.hub.store.policy.ColumnPartition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * The columns for which queries wait in place of their aggregates, at all sites of a hub. Coding a row takes each end about
 * 1.5 us, so it limits those rows to a few seconds of a site and of the hub. It is thread-safe.
 */
final class AwaitedColumns {
    private static final long MAX_ROWS_PER_SITE = 2_000_000;
    private static final long MAX_ROWS_PER_WORKER = 1_000_000;

    private final long maxRowCount;
    private final BooleanSupplier isHubSaturated;

    @GuardedBy("this")
    private final Map<Integer, List<Wait>> waitsBySite = new HashMap<>();

    /** Some partitions of one site, and the rows of their dates. */
    record Wait(int siteId, List<ColumnPartition> partitions, long rowCount) {}

    AwaitedColumns(int workerCount, BooleanSupplier isHubSaturated) {
        this.maxRowCount = MAX_ROWS_PER_WORKER * workerCount;
        this.isHubSaturated = isHubSaturated;
    }

    /** Returns whether the wait adds no transfer, or only one that would end soon. */
    synchronized boolean admitsWait(Wait wait) {
        List<Wait> siteWaits = waitsBySite.getOrDefault(wait.siteId(), List.of());
        return wait.partitions().stream().allMatch(partition -> isAwaited(siteWaits, partition))
                || (!isHubSaturated.getAsBoolean()
                        && wait.rowCount() + sumRows(siteWaits) <= MAX_ROWS_PER_SITE
                        && wait.rowCount()
                                        + waitsBySite.values().stream()
                                                .mapToLong(AwaitedColumns::sumRows)
                                                .sum()
                                <= maxRowCount);
    }

    /** Counts a wait while {@code transfer} runs. */
    void runTransfer(Wait wait, Runnable transfer) {
        Wait counted = addWait(wait);
        try {
            transfer.run();
        } finally {
            removeWait(counted);
        }
    }

    synchronized long sumBytes(int siteId) {
        return waitsBySite.getOrDefault(siteId, List.of()).stream()
                .mapToLong(wait -> ColumnPartition.sumBytes(wait.partitions()))
                .sum();
    }

    /** A wait for the partitions of earlier ones counts as empty. */
    private synchronized Wait addWait(Wait wait) {
        List<Wait> siteWaits = waitsBySite.computeIfAbsent(wait.siteId(), _ -> new ArrayList<>());
        List<ColumnPartition> added = wait.partitions().stream()
                .filter(partition -> !isAwaited(siteWaits, partition))
                .toList();
        Wait counted = new Wait(wait.siteId(), added, added.isEmpty() ? 0 : wait.rowCount());
        siteWaits.add(counted);
        return counted;
    }

    private synchronized void removeWait(Wait wait) {
        waitsBySite.getOrDefault(wait.siteId(), new ArrayList<>()).remove(wait);
    }

    private static boolean isAwaited(List<Wait> waits, ColumnPartition partition) {
        return waits.stream()
                .flatMap(wait -> wait.partitions().stream())
                .filter(other -> other.table().equals(partition.table())
                        && other.column().equals(partition.column()))
                .map(ColumnPartition::dates)
                .reduce(IntRanges.EMPTY, IntRanges::union)
                .containsAll(partition.dates());
    }

    private static long sumRows(List<Wait> waits) {
        return waits.stream().mapToLong(Wait::rowCount).sum();
    }
}
