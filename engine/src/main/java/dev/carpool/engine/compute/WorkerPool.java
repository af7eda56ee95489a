package dev.carpool.engine.compute;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.carpool.core.fairness.FairExecutor;
import dev.carpool.core.fairness.Share;
import dev.carpool.core.fairness.TaskClass;
import dev.carpool.core.fairness.WorkOwner;
import dev.carpool.storage.DuckDbThreads;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a node's CPU-bound work for the calling thread's {@link WorkOwner}, fairly by user. A user's tasks are ordered by the
 * arrival of their query plus a bounded delay that grows with their cost, so cheap work goes first and expensive work cannot
 * starve. Plans and small residuals are {@link TaskClass#SHORT}, so a cheap query waits for no scan. Each queued task has a blocked caller, so admission bounds the queues.
 */
public final class WorkerPool implements AutoCloseable {
    private static final long MAX_DELAY_NANOS = Duration.ofSeconds(20).toNanos();

    /** Work on this many rows, which takes about a second, has half of the maximum delay. */
    private static final double HALF_DELAY_ROW_COUNT = 4e6;

    private static final double NANOS_PER_ROW = 250;

    /** SQL on at most this many rows counts as short. */
    private static final long MAX_SHORT_ROW_COUNT = 20_000;

    private static final Duration LONG_TASK_DURATION = Duration.ofSeconds(1);
    private static final int MAX_GROWTH_FACTOR = 4;

    /** It is inherited, because a read submits its work from the virtual threads that it starts. */
    private static final ThreadLocal<@Nullable Priority> PRIORITY = new InheritableThreadLocal<>();

    private final int workerCount;
    private final long startNanos = System.nanoTime();
    private final FairExecutor executor;

    @GuardedBy("this")
    private int longTaskCount;

    /** When a task of a burst was last submitted or started. */
    private volatile long burstTaskNanos = startNanos - Duration.ofDays(1).toNanos();

    /**
     * The order of the tasks of one query or fragment. Tasks without one are bulk work that has just arrived.
     *
     * @param arrivalNanos a value of {@link System#nanoTime}
     * @param baseRowCount a cost that is added to each task's own; Long.MAX_VALUE orders the tasks last
     * @param queryCount the waiting queries, among which the cost is divided
     */
    public record Priority(boolean isInteractive, long arrivalNanos, long baseRowCount, int queryCount) {
        public Priority(boolean isInteractive, long arrivalNanos, long baseRowCount) {
            this(isInteractive, arrivalNanos, baseRowCount, 1);
        }
    }

    public WorkerPool(int workerCount) {
        this.workerCount = workerCount;
        executor = new FairExecutor(workerCount, DuckDbThreads.createBuilder("hub-worker-"));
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
        return submitByCost((double) getPriority().baseRowCount() + (double) inputRowCount, work);
    }

    /** Like {@link #submit}, for a part of work whose CPU time is known. That replaces the priority's base cost, which is an estimate. */
    <T> CompletableFuture<T> submitPredicted(long cpuNanos, Supplier<T> work) {
        return submitByCost(
                getPriority().baseRowCount() == Long.MAX_VALUE
                        ? (double) Long.MAX_VALUE
                        : (double) cpuNanos / NANOS_PER_ROW,
                work);
    }

    private <T> CompletableFuture<T> submitByCost(double totalRowCount, Supplier<T> work) {
        Priority priority = getPriority();
        double rowCount = totalRowCount / Math.max(1, priority.queryCount());
        long delayNanos = (long) ((double) MAX_DELAY_NANOS * rowCount / (rowCount + HALF_DELAY_ROW_COUNT));
        return submitTask(WorkOwner.getCurrent(), TaskClass.BULK, getArrivalRank(priority) + delayNanos, work);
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
        Supplier<T> timedWork = () -> {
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
        };
        return inputRowCount <= MAX_SHORT_ROW_COUNT
                ? submitShort(WorkOwner.getCurrent(), timedWork)
                : submit(inputRowCount, timedWork);
    }

    /**
     * Runs work for each input ahead of its user's other tasks, on at most maxWorkerCount workers. Without a user, it counts as
     * maintenance. All calls end, even if one fails.
     */
    public <T, R> List<R> callEach(List<T> inputs, int maxWorkerCount, Function<T, R> work) {
        WorkOwner caller = WorkOwner.getCurrent();
        WorkOwner owner = caller.share().equals(Share.BACKGROUND) ? new WorkOwner(Share.MAINTENANCE) : caller;
        Semaphore permits = new Semaphore(Math.max(1, maxWorkerCount));
        List<CompletableFuture<R>> results = new ArrayList<>();
        for (T input : inputs) {
            permits.acquireUninterruptibly();
            results.add(submitShort(owner, () -> work.apply(input)).whenComplete((_, _) -> permits.release()));
        }
        await(CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new)));
        return results.stream().map(CompletableFuture::join).toList();
    }

    public int getWorkerCount() {
        return executor.getWorkerCount();
    }

    /** Returns whether a task of a user's burst was submitted or started within a duration. */
    public boolean hasBurstTaskWithin(Duration duration) {
        return System.nanoTime() - burstTaskNanos < duration.toNanos();
    }

    /** Returns how many more tasks of the calling thread would start at once. */
    public int getIdleCount() {
        return executor.countIdleWorkers(WorkOwner.getCurrent().share(), getTaskClass(TaskClass.BULK));
    }

    /** Returns the numbers of running and waiting tasks of all owners, for a log. */
    public String describeLoad() {
        return "running_task_count=%d, waiting_task_count=%d"
                .formatted(executor.getRunningCount(), executor.getWaitingCount());
    }

    /** Returns whether every worker runs a task, of any owner. */
    public boolean isSaturated() {
        return executor.getRunningCount() >= workerCount;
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
        executor.close();
    }

    private synchronized void addLongTasks(int count) {
        longTaskCount += count;
        executor.setExtraWorkerCount(Math.min(longTaskCount, (MAX_GROWTH_FACTOR - 1) * workerCount));
    }

    /** Short tasks go by the arrival of their query, so the last step of one query precedes the first step of a later one. */
    private <T> CompletableFuture<T> submitShort(WorkOwner owner, Supplier<T> work) {
        return submitTask(owner, TaskClass.SHORT, Long.MIN_VALUE / 2 + getArrivalRank(getPriority()), work);
    }

    private <T> CompletableFuture<T> submitTask(WorkOwner owner, TaskClass classInBurst, long rank, Supplier<T> work) {
        Priority priority = PRIORITY.get();
        if (priority == null || priority.isInteractive() || !owner.share().isUser()) {
            return executor.submit(owner, getTaskClass(classInBurst), rank, work);
        }
        burstTaskNanos = System.nanoTime();
        return executor.submit(owner, classInBurst, rank, () -> {
            burstTaskNanos = System.nanoTime();
            return work.get();
        });
    }

    /** The age is bounded, because a background thread can keep the priority of the query that started it. */
    private long getArrivalRank(Priority priority) {
        return Math.max(priority.arrivalNanos() - startNanos, System.nanoTime() - startNanos - MAX_DELAY_NANOS);
    }

    /** Returns the priority of the calling thread. */
    public static Priority getPriority() {
        return Objects.requireNonNullElseGet(PRIORITY.get(), () -> new Priority(false, System.nanoTime(), 0));
    }

    private static TaskClass getTaskClass(TaskClass classInBurst) {
        return getPriority().isInteractive() ? TaskClass.INTERACTIVE : classInBurst;
    }
}
