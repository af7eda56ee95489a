package dev.carpool.hub.compute;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Runs a hub's CPU-bound work on a bounded pool, cheap work first. A task is ordered by its submission time plus
 * a delay that grows with its cost, so expensive work cannot starve. Each queued task has a blocked caller, so
 * admission bounds the queue.
 */
public final class WorkerPool implements AutoCloseable {
    private static final long DELAY_NANOS_PER_ROW = 500;
    private static final long MAX_DELAY_NANOS = Duration.ofSeconds(60).toNanos();

    private static final long PRIORITY_LEAD_NANOS = Duration.ofSeconds(30).toNanos();
    private static final Duration LONG_TASK_DURATION = Duration.ofSeconds(1);
    private static final int MAX_GROWTH_FACTOR = 4;

    /** It is inherited, because a read submits its work from the virtual threads that it starts. */
    private static final ThreadLocal<Boolean> HAS_PRIORITY = new InheritableThreadLocal<>();

    private final int workerCount;
    private int longTaskCount;
    private final long startNanos = System.nanoTime();
    private final ThreadPoolExecutor executor;

    public WorkerPool(int workerCount) {
        this.workerCount = workerCount;
        executor = new ThreadPoolExecutor(
                workerCount,
                MAX_GROWTH_FACTOR * workerCount,
                0,
                TimeUnit.SECONDS,
                new PriorityBlockingQueue<>(workerCount, Comparator.comparingLong(task -> ((QueuedWork<?>) task).rank)),
                Thread.ofPlatform()
                        .name("hub-worker-", 0)
                        .inheritInheritableThreadLocals(false)
                        .daemon()
                        .factory());
    }

    /** Runs {@code body}. With {@code hasPriority}, the work that it and the threads that it starts submit overtakes a burst's. */
    public static <T> T callWithPriority(boolean hasPriority, Supplier<T> body) {
        Boolean previous = HAS_PRIORITY.get();
        HAS_PRIORITY.set(hasPriority);
        try {
            return body.get();
        } finally {
            HAS_PRIORITY.set(previous);
        }
    }

    public <T> CompletableFuture<T> submit(long inputRowCount, Supplier<T> work) {
        long delayNanos = Math.min(inputRowCount * DELAY_NANOS_PER_ROW, MAX_DELAY_NANOS)
                - (Objects.equals(HAS_PRIORITY.get(), true) ? PRIORITY_LEAD_NANOS : 0);
        QueuedWork<T> task = new QueuedWork<>(System.nanoTime() - startNanos + delayNanos, work);
        executor.execute(task);
        return task.result;
    }

    /** Blocks the calling thread until the work has run. */
    public <T> T call(long inputRowCount, Supplier<T> work) {
        return await(submit(inputRowCount, work));
    }

    /** Like {@link #call}, for work whose input does not bound its duration, such as a user's SQL. The pool gains a thread while it runs long. */
    public <T> T callUnbounded(long inputRowCount, Supplier<T> work) {
        return call(inputRowCount, () -> {
            CompletableFuture<Integer> addedCount = new CompletableFuture<Integer>()
                    .completeOnTimeout(1, LONG_TASK_DURATION.toMillis(), TimeUnit.MILLISECONDS);
            CompletableFuture<Void> resized = addedCount.thenAccept(this::addLongTasks);
            try {
                return work.get();
            } finally {
                addedCount.complete(0);
                resized.join();
                addLongTasks(-addedCount.join());
            }
        });
    }

    private synchronized void addLongTasks(int count) {
        if (count != 0) {
            longTaskCount += count;
            executor.setCorePoolSize(Math.min(workerCount + longTaskCount, executor.getMaximumPoolSize()));
        }
    }

    /**
     * Runs work for each input ahead of everything that is queued, on at most maxWorkerCount workers. It blocks until
     * all calls have ended, even if one fails.
     */
    public <T, R> List<R> callEach(List<T> inputs, int maxWorkerCount, Function<T, R> work) {
        Semaphore permits = new Semaphore(Math.max(1, maxWorkerCount));
        List<CompletableFuture<R>> results = new ArrayList<>();
        for (T input : inputs) {
            permits.acquireUninterruptibly();
            QueuedWork<R> task = new QueuedWork<>(0, () -> work.apply(input));
            executor.execute(task);
            results.add(task.result.whenComplete((_, _) -> permits.release()));
        }
        await(CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new)));
        return results.stream().map(CompletableFuture::join).toList();
    }

    public int getWorkerCount() {
        return executor.getCorePoolSize();
    }

    /** Returns how many more tasks would start at once. */
    public int getIdleCount() {
        return Math.max(
                0,
                executor.getCorePoolSize()
                        - executor.getActiveCount()
                        - executor.getQueue().size());
    }

    /** Waits for a future, and rethrows its failure without the wrapper. */
    public static <T> T await(CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    @Override
    public void close() {
        executor.shutdownNow().forEach(task -> ((QueuedWork<?>) task).result.cancel(false));
    }

    private static final class QueuedWork<T> implements Runnable {
        private final long rank;
        private final Supplier<T> work;
        private final CompletableFuture<T> result = new CompletableFuture<>();

        QueuedWork(long rank, Supplier<T> work) {
            this.rank = rank;
            this.work = work;
        }

        @Override
        public void run() {
            try {
                result.complete(work.get());
            } catch (RuntimeException | Error e) {
                result.completeExceptionally(e);
            }
        }
    }
}
