package dev.carpool.site.transfer;

import dev.carpool.transport.protocol.SiteRequest.Fetch;
import dev.carpool.transport.protocol.TransferKey;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The threads on which a site runs DuckDB. Change logs, cell diffs and full scans have separate pools, so that a long
 * scan never delays a delta. The sessions bound the queues by limiting their pending requests.
 */
final class ScanPools implements AutoCloseable {
    private static final long DELAY_PER_DATE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long MAX_DATE_COUNT = 1000;

    private final ThreadPoolExecutor closePool = createPool("close", 1);
    private final ThreadPoolExecutor changePool = createPool("changes", 1);
    private final ThreadPoolExecutor diffPool = createPool("diff", 1);
    private final ThreadPoolExecutor scanPool;
    private final AtomicLong taskCount = new AtomicLong();

    /** A task whose rank is its submission time plus a delay for its cost: cheap tasks overtake, but none starves. */
    private record RankedTask(long rankNanos, long sequenceNumber, Runnable body) implements Runnable {
        @Override
        public void run() {
            body.run();
        }
    }

    ScanPools(int scanThreadCount) {
        scanPool = createPool("scan", scanThreadCount);
    }

    /** Returns the executor that closes versions, which may wait for the source. */
    Executor getCloseExecutor() {
        return createExecutor(closePool, 0);
    }

    /** Returns the executor of change logs and replica updates. */
    Executor getChangeExecutor() {
        return createExecutor(changePool, 0);
    }

    /** Returns the executor of whole-table reads other than aggregates. */
    Executor getScanExecutor() {
        return createExecutor(scanPool, 0);
    }

    Executor getExecutor(Fetch fetch) {
        TransferKey key = fetch.key();
        long delayNanos = Math.min(key.dates().getSize(), MAX_DATE_COUNT) * DELAY_PER_DATE_NANOS;
        if (key.isDiff()) {
            return createExecutor(diffPool, key.definition().isAdditive() ? 0 : delayNanos);
        }
        return createExecutor(
                scanPool, delayNanos / Math.max(1, fetch.queryIds().size()));
    }

    @Override
    public void close() {
        List.of(closePool, changePool, diffPool, scanPool).forEach(ThreadPoolExecutor::shutdownNow);
    }

    private Executor createExecutor(ThreadPoolExecutor pool, long delayNanos) {
        return body -> pool.execute(new RankedTask(System.nanoTime() + delayNanos, taskCount.incrementAndGet(), body));
    }

    private static ThreadPoolExecutor createPool(String name, int threadCount) {
        Comparator<RankedTask> order =
                Comparator.comparingLong(RankedTask::rankNanos).thenComparingLong(RankedTask::sequenceNumber);
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                1,
                TimeUnit.MINUTES,
                new PriorityBlockingQueue<>(16, Comparator.comparing(RankedTask.class::cast, order)),
                Thread.ofPlatform().name("site-" + name + "-", 0).daemon().factory());
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }
}
