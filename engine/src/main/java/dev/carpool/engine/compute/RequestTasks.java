package dev.carpool.engine.compute;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.engine.memory.ChunkBudget;
import dev.carpool.storage.CancellationScope;
import dev.carpool.storage.columnar.UnsupportedAggregationException;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.Compression;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs the stages of one request on the workers, and collects its chunks. It is thread-safe. */
public final class RequestTasks {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    /** Tasks cannot be preempted, so a cheap read that arrives later can wait this long for a worker. */
    private static final Duration MAX_TASK_DURATION = Duration.ofMillis(100);

    private final WorkerPool workers;
    private final BooleanSupplier isCancelled;
    private final ResultMemory resultMemory;
    private final long maxResultMib;
    private final long maxPartialRowCount;
    private final AtomicLong workerNanos = new AtomicLong();
    private final AtomicLong partialRowCount = new AtomicLong();
    private final AtomicLong resultBytes = new AtomicLong();
    private final AtomicLong resultHeapBytes = new AtomicLong();
    private final AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();

    private volatile CostHistory.@Nullable Prediction prediction;

    RequestTasks(WorkerPool workers, BooleanSupplier isCancelled, ResultMemory resultMemory, long maxResultMib) {
        this(workers, isCancelled, resultMemory, maxResultMib, Long.MAX_VALUE);
    }

    private RequestTasks(
            WorkerPool workers,
            BooleanSupplier isCancelled,
            ResultMemory resultMemory,
            long maxResultMib,
            long maxPartialRowCount) {
        this.resultMemory = resultMemory;
        this.maxPartialRowCount = maxPartialRowCount;
        this.workers = workers;
        this.isCancelled = isCancelled;
        this.maxResultMib = maxResultMib;
    }

    /**
     * Computes an intermediate result, whose chunks do not count towards the limit of the request's. Throws {@link
     * UnsupportedAggregationException} once its scans have yielded more than maxPartialRowCount aggregate rows.
     */
    List<byte[]> computeIntermediate(long maxPartialRowCount, Function<RequestTasks, List<byte[]>> evaluation) {
        RequestTasks tasks =
                new RequestTasks(workers, isCancelled, resultMemory, Integer.MAX_VALUE, maxPartialRowCount);
        tasks.prediction = prediction;
        try {
            return evaluation.apply(tasks);
        } catch (UnsupportedAggregationException e) {
            tasks.restart();
            throw e;
        } finally {
            workerNanos.addAndGet(tasks.getWorkerNanos());
        }
    }

    /** Runs the whole request, whose tasks a prediction orders, and records its CPU time. */
    <T> T callWithPrediction(CostHistory.Prediction newPrediction, Supplier<T> evaluation) {
        prediction = newPrediction;
        T result = evaluation.get();
        newPrediction.recordNanos(getWorkerNanos());
        return result;
    }

    /** Counts aggregate rows that a scan has yielded. */
    void addPartialRows(int rowCount) {
        if (partialRowCount.addAndGet(rowCount) > maxPartialRowCount) {
            throw new UnsupportedAggregationException(
                    "An intermediate result exceeds maxPartialRowCount=" + maxPartialRowCount);
        }
    }

    /**
     * Runs a task for each input, and blocks until all have ended. The first failure stops the others.
     *
     * @param inputRowCount the cost by which {@link WorkerPool#submit} orders the tasks, unless there is a prediction
     */
    <T, R> List<R> runStage(List<T> inputs, long inputRowCount, Function<T, R> work) {
        CostHistory.Prediction current = prediction;
        OptionalLong cpuNanos =
                (current == null || inputs.isEmpty()) ? OptionalLong.empty() : current.predictNanos(inputRowCount);
        List<CompletableFuture<R>> results = inputs.stream()
                .<Supplier<R>>map(input -> () -> runTask(input, work))
                .map(task -> cpuNanos.isPresent()
                        ? workers.submitPredicted(cpuNanos.getAsLong(), task)
                        : workers.submit(inputRowCount, task))
                .toList();
        WorkerPool.await(CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new)));
        return results.stream().map(CompletableFuture::join).toList();
    }

    /** Like {@link #runStage}, but ahead of all queued work, for a stage that releases memory. */
    <T, R> List<R> runStageFirst(List<T> inputs, Function<T, R> work) {
        return workers.callEach(inputs, workers.getWorkerCount(), input -> runTask(input, work));
    }

    /** Returns the CPU time of the tasks that have ended. */
    long getWorkerNanos() {
        return workerNanos.get();
    }

    /** Forgets the failure and the chunks of an attempt whose tasks have all ended. */
    void restart() {
        failure.set(null);
        resultBytes.set(0);
        resultMemory.subtractBytes(resultHeapBytes.getAndSet(0));
    }

    /** Returns the number of tasks among which the request's predicted CPU time must be divided, at least 1. */
    long getMinTaskCount() {
        CostHistory.Prediction current = prediction;
        return current == null ? 1 : 1 + current.getNanos().orElse(0) / MAX_TASK_DURATION.toNanos();
    }

    int getIdleWorkerCount() {
        return workers.getIdleCount();
    }

    public void throwIfStopped() {
        RuntimeException firstFailure = failure.get();
        if (firstFailure != null) {
            throw firstFailure;
        }
        if (isCancelled.getAsBoolean()) {
            throw new CancellationException("The fragment was cancelled");
        }
    }

    /** Returns a chunk of the result. */
    byte[] encodeChunk(ColumnBatch aggregateRows) {
        return accountChunk(ChunkCodec.encode(aggregateRows, Compression.FAST));
    }

    /** Returns its argument. Throws PROGRAM_LIMIT_EXCEEDED once the chunks of the result exceed their limit. */
    public byte[] accountChunk(byte[] chunk) {
        throwIfStopped();
        if (resultBytes.addAndGet(chunk.length) > maxResultMib << 20) {
            throw new CarpoolException(
                    ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                    "A fragment exceeds hub.max_fragment_mib=%d; add a filter or an aggregate".formatted(maxResultMib));
        }
        long heapBytes = ChunkBudget.measureChunk(chunk);
        resultHeapBytes.addAndGet(heapBytes);
        resultMemory.addBytes(heapBytes);
        return chunk;
    }

    private <T, R> R runTask(T input, Function<T, R> work) {
        long startNanos = THREADS.getCurrentThreadCpuTime();
        try {
            throwIfStopped();
            return CancellationScope.call(
                    () -> failure.get() != null || isCancelled.getAsBoolean(), () -> work.apply(input));
        } catch (RuntimeException e) {
            // DuckDB passes on only the message of the exception that stopped its statement.
            throwIfStopped();
            failure.compareAndSet(null, e);
            throw e;
        } finally {
            workerNanos.addAndGet(THREADS.getCurrentThreadCpuTime() - startNanos);
        }
    }
}
