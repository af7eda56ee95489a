package dev.carpool.hub.execute;

import java.time.Duration;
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

    private final ThreadPoolExecutor executor;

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
        executor = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                0,
                TimeUnit.SECONDS,
                new PriorityBlockingQueue<>(),
                Thread.ofPlatform().daemon().name(name + "-", 1).factory());
    }

    Executor getExecutor(Duration estimatedCost) {
        return body -> executor.execute(new Task(System.nanoTime() + DELAY_PER_COST * estimatedCost.toNanos(), body));
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }
}
