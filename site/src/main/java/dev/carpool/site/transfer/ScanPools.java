package dev.carpool.site.transfer;

import dev.carpool.core.fairness.FairExecutor;
import dev.carpool.core.fairness.FairQueue;
import dev.carpool.core.fairness.WorkOwner;
import dev.carpool.storage.DuckDbThreads;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * The threads on which a site runs DuckDB. Change logs, aggregate row diffs and full scans have separate pools, so that a long
 * scan never delays a delta. The sessions bound the queues by limiting their pending requests.
 */
final class ScanPools implements AutoCloseable {
    /** Heavy diffs take only one of them. */
    static final int DIFF_THREAD_COUNT = 2;

    private final ThreadPoolExecutor closePool = createPool("close", 1);
    private final ThreadPoolExecutor changePool = createPool("changes", 1);
    private final ThreadPoolExecutor tablePool = createPool("tables", 1);
    private final ThreadPoolExecutor diffPool = createPool("diff", FairQueue.getMaxRunningCount(DIFF_THREAD_COUNT));
    private final FairExecutor columnPool = new FairExecutor(2, DuckDbThreads.createBuilder("site-columns-"));
    private final ThreadPoolExecutor backgroundPool = createPool("background", 1);
    private final ThreadPoolExecutor scanPool;
    private final int scanThreadCount;

    ScanPools(int scanThreadCount) {
        this.scanThreadCount = scanThreadCount;
        scanPool = createPool("scan", FairQueue.getMaxRunningCount(scanThreadCount));
    }

    /** Returns the executor that closes versions, which may wait for the source. */
    Executor getCloseExecutor() {
        return closePool;
    }

    /** Returns the executor of change logs and replica updates. */
    Executor getChangeExecutor() {
        return changePool;
    }

    /** Returns the executor of whole-table reads other than aggregates. */
    Executor getTableExecutor() {
        return tablePool;
    }

    /** Returns the executor of aggregate row diffs. */
    Executor getDiffExecutor() {
        return diffPool;
    }

    Executor getScanExecutor() {
        return scanPool;
    }

    /** Returns the executor of the column transfers that queries await. A short one can overtake a long one. */
    Executor getColumnExecutor() {
        return task -> {
            var _ = columnPool.submit(WorkOwner.getCurrent(), () -> {
                task.run();
                return true;
            });
        };
    }

    /** Returns the executor of the other column transfers. */
    Executor getBackgroundExecutor() {
        return backgroundPool;
    }

    /** Returns whether any work runs for which a query may wait. */
    boolean isServingQueries() {
        return columnPool.getRunningCount() > 0
                || Stream.of(changePool, tablePool, diffPool, scanPool).anyMatch(pool -> pool.getActiveCount() > 0);
    }

    boolean isApplyingChanges() {
        return changePool.getActiveCount() > 0;
    }

    int getScanThreadCount() {
        return scanThreadCount;
    }

    @Override
    public void close() {
        columnPool.close();
        List.of(closePool, changePool, tablePool, diffPool, scanPool, backgroundPool)
                .forEach(ThreadPoolExecutor::shutdownNow);
    }

    private static ThreadPoolExecutor createPool(String name, int threadCount) {
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                1,
                TimeUnit.MINUTES,
                new LinkedBlockingQueue<>(),
                DuckDbThreads.createBuilder("site-" + name + "-")
                        .inheritInheritableThreadLocals(false)
                        .factory());
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }
}
