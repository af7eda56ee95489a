package dev.carpool.engine.compute;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.carpool.storage.DuckDbThreads;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a hub's CPU-bound work on a bounded number of threads, cheap work first. A task is ordered by the arrival of its
 * query plus a bounded delay that grows with its cost, so expensive work cannot starve. Each queued task has a blocked
 * caller, so admission bounds the queues.
 *
 * <p>An interactive task never waits for a bulk task: it starts on a further thread, and bulk tasks then start only as
 * the total allows. Bulk tasks keep a quarter of the workers, since interactive queries can depend on shared bulk work.
 */
public final class WorkerPool implements AutoCloseable {
    private static final long MAX_DELAY_NANOS = Duration.ofSeconds(20).toNanos();

    /** Work on this many rows, which takes about a second, has half of the maximum delay. */
    private static final double HALF_DELAY_ROW_COUNT = 4e6;

    private static final Duration LONG_TASK_DURATION = Duration.ofSeconds(1);
    private static final int MAX_GROWTH_FACTOR = 4;

    /** It is inherited, because a read submits its work from the virtual threads that it starts. */
    private static final ThreadLocal<@Nullable Priority> PRIORITY = new InheritableThreadLocal<>();

    private final int workerCount;
    private final long startNanos = System.nanoTime();
    private final ExecutorService threads = Executors.newCachedThreadPool(DuckDbThreads.createBuilder("hub-worker-")
            .inheritInheritableThreadLocals(false)
            .factory());

    @GuardedBy("this")
    private final TaskQueue interactive = new TaskQueue();

    @GuardedBy("this")
    private final TaskQueue bulk = new TaskQueue();

    @GuardedBy("this")
    private int longTaskCount;

    /**
     * The order of the tasks of one query or fragment. Tasks without one are bulk work that has just arrived.
     *
     * @param arrivalNanos a value of {@link System#nanoTime}
     * @param baseRowCount a cost that is added to each task's own
     */
    public record Priority(boolean isInteractive, long arrivalNanos, long baseRowCount) {}

    private static final class TaskQueue {
        final Queue<QueuedWork<?>> waiting = new PriorityQueue<>(Comparator.comparingLong(QueuedWork::rank));
        int runningCount;

        int countTasks() {
            return runningCount + waiting.size();
        }
    }

    private record QueuedWork<T>(TaskQueue queue, long rank, Supplier<T> work, CompletableFuture<T> result) {
        void run() {
            try {
                result.complete(work.get());
            } catch (RuntimeException | Error e) {
                result.completeExceptionally(e);
            }
        }
    }

    public WorkerPool(int workerCount) {
        this.workerCount = workerCount;
    }

    /** Runs {@code body}. The work that it and the threads that it starts submit has the given priority. */
    public static <T> T callWithPriority(Priority priority, Supplier<T> body) {
        Priority previous = PRIORITY.get();
        PRIORITY.set(priority);
        try {
            return body.get();
        } finally {
            PRIORITY.set(previous);
        }
    }

    public <T> CompletableFuture<T> submit(long inputRowCount, Supplier<T> work) {
        long nowNanos = System.nanoTime();
        Priority priority = Objects.requireNonNullElse(PRIORITY.get(), new Priority(false, nowNanos, 0));
        // The age is bounded, because a background thread can keep the priority of the query that started it.
        long ageNanos = Math.min(nowNanos - priority.arrivalNanos(), MAX_DELAY_NANOS);
        double rowCount = (double) priority.baseRowCount() + (double) inputRowCount;
        long delayNanos = (long) ((double) MAX_DELAY_NANOS * rowCount / (rowCount + HALF_DELAY_ROW_COUNT));
        return addTask(nowNanos - startNanos - ageNanos + delayNanos, work);
    }

    /** Blocks the calling thread until the work has run. */
    public <T> T call(long inputRowCount, Supplier<T> work) {
        return await(submit(inputRowCount, work));
    }

    /** Like {@link #call}, for work whose input does not bound its duration, such as a user's SQL. The pool gains a thread while it runs long. */
    public <T> T callUnbounded(long inputRowCount, Supplier<T> work) {
        return await(submitUnbounded(inputRowCount, work));
    }

    /** Like {@link #callUnbounded}, without blocking. */
    public <T> CompletableFuture<T> submitUnbounded(long inputRowCount, Supplier<T> work) {
        return submit(inputRowCount, () -> {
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

    /** Runs work for each input ahead of the other tasks in its queue, on at most maxWorkerCount workers. All calls end, even if one fails. */
    public <T, R> List<R> callEach(List<T> inputs, int maxWorkerCount, Function<T, R> work) {
        Semaphore permits = new Semaphore(Math.max(1, maxWorkerCount));
        List<CompletableFuture<R>> results = new ArrayList<>();
        for (T input : inputs) {
            permits.acquireUninterruptibly();
            long rank = Long.MIN_VALUE + (System.nanoTime() - startNanos);
            results.add(addTask(rank, () -> work.apply(input)).whenComplete((_, _) -> permits.release()));
        }
        await(CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new)));
        return results.stream().map(CompletableFuture::join).toList();
    }

    public synchronized int getWorkerCount() {
        return Math.min(workerCount + longTaskCount, MAX_GROWTH_FACTOR * workerCount);
    }

    /** Returns how many more tasks of the calling thread would start at once. */
    public synchronized int getIdleCount() {
        int bulkCount = getCallerQueue() == bulk ? bulk.countTasks() : 0;
        return Math.max(0, getWorkerCount() - interactive.countTasks() - bulkCount);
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
        List<QueuedWork<?>> abandoned = new ArrayList<>();
        synchronized (this) {
            threads.shutdownNow();
            for (TaskQueue queue : List.of(interactive, bulk)) {
                abandoned.addAll(queue.waiting);
                queue.waiting.clear();
            }
        }
        abandoned.forEach(task -> task.result().cancel(false));
    }

    private synchronized void addLongTasks(int count) {
        longTaskCount += count;
        startWorkers();
    }

    private synchronized <T> CompletableFuture<T> addTask(long rank, Supplier<T> work) {
        if (threads.isShutdown()) {
            throw new RejectedExecutionException("The worker pool is closed");
        }
        QueuedWork<T> task = new QueuedWork<>(getCallerQueue(), rank, work, new CompletableFuture<>());
        task.queue().waiting.add(task);
        startWorkers();
        return task.result();
    }

    @GuardedBy("this")
    private TaskQueue getCallerQueue() {
        Priority priority = PRIORITY.get();
        return priority != null && priority.isInteractive() ? interactive : bulk;
    }

    @GuardedBy("this")
    private void startWorkers() {
        for (QueuedWork<?> next = pollTask(); next != null; next = pollTask()) {
            QueuedWork<?> first = next;
            threads.execute(() -> {
                for (QueuedWork<?> task = first; task != null; task = finishTask(task)) {
                    task.run();
                }
            });
        }
    }

    /** Returns the next task for the same thread. */
    private synchronized @Nullable QueuedWork<?> finishTask(QueuedWork<?> task) {
        task.queue().runningCount--;
        return pollTask();
    }

    /** Removes a task that may start, and counts it as running. */
    @GuardedBy("this")
    private @Nullable QueuedWork<?> pollTask() {
        int limit = getWorkerCount();
        QueuedWork<?> task = interactive.runningCount < limit ? interactive.waiting.poll() : null;
        if (task == null && bulk.runningCount < Math.max(limit - interactive.runningCount, Math.ceilDiv(limit, 4))) {
            task = bulk.waiting.poll();
        }
        if (task != null) {
            task.queue().runningCount++;
        }
        return task;
    }
}
