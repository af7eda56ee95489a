package dev.carpool.core.fairness;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs tasks on platform threads in the order of a {@link FairQueue}, and charges their CPU time to their owners. It is thread-safe. */
public final class FairExecutor implements AutoCloseable {
    private final ExecutorService threads;
    private final FairQueue<Task<?>> queue = new FairQueue<>(System::nanoTime);
    private final int workerCount;
    private volatile int extraWorkerCount;

    /** The tasks that have yet to enter the queue. Virtual threads that block on a monitor resume singly, and out of the queue's order. */
    private final Queue<Task<?>> inbox = new ConcurrentLinkedQueue<>();

    /** Whether a submitter is about to empty the inbox, so that the others need not take the monitor. */
    private final AtomicBoolean isInboxClaimed = new AtomicBoolean();

    private record Task<T>(
            WorkOwner owner, TaskClass taskClass, long rank, Supplier<T> work, CompletableFuture<T> result) {
        void run() {
            try {
                result.complete(owner.callMeasured(work));
            } catch (RuntimeException | Error e) {
                result.completeExceptionally(e);
            }
        }
    }

    public FairExecutor(int workerCount, Thread.Builder.OfPlatform threadBuilder) {
        this.workerCount = workerCount;
        threads = Executors.newCachedThreadPool(
                threadBuilder.inheritInheritableThreadLocals(false).factory());
    }

    /** Queues a task behind the earlier ones of its user. */
    public <T> CompletableFuture<T> submit(WorkOwner owner, Supplier<T> work) {
        return submit(owner, TaskClass.INTERACTIVE, 0, work);
    }

    public <T> CompletableFuture<T> submit(WorkOwner owner, TaskClass taskClass, long rank, Supplier<T> work) {
        if (threads.isShutdown()) {
            throw new RejectedExecutionException("The executor is closed");
        }
        Task<T> task = new Task<>(owner, taskClass, rank, work, new CompletableFuture<>());
        inbox.add(task);
        if (isInboxClaimed.compareAndSet(false, true)) {
            synchronized (this) {
                isInboxClaimed.set(false);
                startThreads();
            }
        }
        return task.result;
    }

    /** Every read calls it, so it takes no lock. */
    public int getWorkerCount() {
        return workerCount + extraWorkerCount;
    }

    /** See {@link FairQueue#setExtraWorkerCount}. */
    public synchronized void setExtraWorkerCount(int count) {
        extraWorkerCount = count;
        queue.setExtraWorkerCount(count);
        startThreads();
    }

    public synchronized int getRunningCount() {
        return queue.getRunningCount();
    }

    public synchronized int getWaitingCount() {
        return queue.getWaitingCount();
    }

    /** Returns how many more tasks of a user would start at once. */
    public synchronized int countIdleWorkers(Share share, TaskClass taskClass) {
        return queue.countIdleWorkers(share, taskClass, workerCount);
    }

    /** Interrupts the running tasks, and cancels the waiting ones. */
    @Override
    public void close() {
        List<Task<?>> abandoned = new ArrayList<>();
        synchronized (this) {
            threads.shutdownNow();
            for (FairQueue<Task<?>>.Entry entry; (entry = queue.findFirst()) != null; ) {
                queue.remove(entry);
                abandoned.add(entry.getTask());
            }
        }
        abandoned.forEach(task -> task.result.cancel(false));
    }

    private void startThreads() {
        for (FairQueue<Task<?>>.Entry next; (next = startTask()) != null; ) {
            FairQueue<Task<?>>.Entry first = next;
            threads.execute(() -> {
                for (FairQueue<Task<?>>.Entry entry = first; entry != null; entry = finishTask(entry)) {
                    entry.getTask().run();
                }
            });
        }
    }

    /** Returns the next task for the same thread. */
    private synchronized FairQueue<Task<?>>.@Nullable Entry finishTask(FairQueue<Task<?>>.Entry entry) {
        queue.finish(entry);
        FairQueue<Task<?>>.Entry next = startTask();
        startThreads();
        return next;
    }

    private FairQueue<Task<?>>.@Nullable Entry startTask() {
        for (Task<?> task; (task = inbox.poll()) != null; ) {
            if (threads.isShutdown()) {
                task.result.cancel(false);
            } else {
                queue.add(task.owner.share(), task.taskClass, task.rank, task);
            }
        }
        FairQueue<Task<?>>.Entry entry = queue.findStartable(workerCount, (_, _) -> true);
        if (entry != null) {
            queue.start(entry);
        }
        return entry;
    }
}
