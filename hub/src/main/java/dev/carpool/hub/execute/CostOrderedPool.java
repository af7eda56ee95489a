package dev.carpool.hub.execute;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Platform threads that run cheap tasks first. A task's rank is its arrival time plus a multiple of its estimated
 * duration, so an expensive one is overtaken only for a bounded time. The scheduler bounds the number of tasks.
 */
final class CostOrderedPool implements AutoCloseable {
    private static final int DELAY_PER_COST = 20;

    private static final int MAX_GROWTH_FACTOR = 4;
    private static final Duration LONG_TASK_DURATION = Duration.ofSeconds(1);

    private static final Duration COST_PER_CELL = Duration.ofNanos(100);

    private final int threadCount;
    private final ThreadPoolExecutor executor;
    private final Map<Thread, Long> startedAtNanos = new ConcurrentHashMap<>();

    private record Task(long rankNanos, Runnable body) implements Runnable, Comparable<Task> {
        @Override
        public void run() {
            body.run();
        }

        @Override
        public int compareTo(Task other) {
            return Long.signum(rankNanos - other.rankNanos);
        }
    }

    CostOrderedPool(String name, int threadCount) {
        this.threadCount = threadCount;
        executor = new ThreadPoolExecutor(
                threadCount,
                MAX_GROWTH_FACTOR * threadCount,
                0,
                TimeUnit.SECONDS,
                new PriorityBlockingQueue<>(),
                Thread.ofPlatform().daemon().name(name + "-", 1).factory());
    }

    Executor getExecutorForCells(long cellCount) {
        return getExecutor(COST_PER_CELL.multipliedBy(cellCount));
    }

    Executor getExecutor(Duration estimatedCost) {
        return body -> executor.execute(
                new Task(System.nanoTime() + DELAY_PER_COST * estimatedCost.toNanos(), () -> runTracked(body)));
    }

    /** Adds a thread for each long task, since an estimate can be far too low. The owner calls it periodically. */
    void adjustThreadCount() {
        long now = System.nanoTime();
        long longTaskCount = startedAtNanos.values().stream()
                .filter(nanos -> now - nanos > LONG_TASK_DURATION.toNanos())
                .count();
        executor.setCorePoolSize((int) Math.min(threadCount + longTaskCount, executor.getMaximumPoolSize()));
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }

    private void runTracked(Runnable body) {
        startedAtNanos.put(Thread.currentThread(), System.nanoTime());
        try {
            body.run();
        } finally {
            startedAtNanos.remove(Thread.currentThread());
        }
    }
}
