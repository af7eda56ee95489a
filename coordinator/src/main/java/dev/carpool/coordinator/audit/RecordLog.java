package dev.carpool.coordinator.audit;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.carpool.coordinator.CoordinatorPeers;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Json;
import dev.carpool.core.Lists;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.transport.PeriodicTasks;
import dev.carpool.transport.rpc.MethodId;
import dev.carpool.transport.rpc.Priority;
import dev.carpool.transport.rpc.RpcMethod;
import io.micrometer.core.instrument.Metrics;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A log that each coordinator writes to its own disk, and that is read as the union over the coordinators. One
 * thread writes in the background. After a failed write it accepts nothing more, and the node must restart.
 */
public final class RecordLog implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RecordLog.class);
    private static final int MAX_QUEUED_WEIGHT = 50_000;
    private static final int MAX_BATCH_WEIGHT = 2000;
    private static final int MAX_SMALL_LIMIT = 100;
    private static final long WRITE_INTERVAL_MS = 200;
    private static final Duration SEARCH_TIMEOUT = Duration.ofSeconds(30);

    /** A peer that takes this much longer than the local search is reported as unreachable. */
    private static final Duration PEER_GRACE_PERIOD = Duration.ofSeconds(2);

    private final Queue<QueuedRecord> queue = new ConcurrentLinkedQueue<>();
    private final Semaphore queueCapacity = new Semaphore(MAX_QUEUED_WEIGHT);
    private final AtomicBoolean isWriteScheduled = new AtomicBoolean();
    private final AtomicReference<HistoryRepair.@Nullable Period> droppedPeriod = new AtomicReference<>();
    private final Semaphore searchPermits = new Semaphore(2, true);
    /** A large search holds the records of every coordinator. */
    private final Semaphore mergePermits = new Semaphore(1, true);

    private final ScheduledExecutorService writer;
    private final String name;
    private final RecordFiles files;
    private final boolean isDurable;
    private final CoordinatorPeers peers;
    private final RpcMethod<RecordFilter, Page> searchMethod;
    private volatile @Nullable String writeFailure;

    private record QueuedRecord(Object value, int weight, CompletableFuture<Boolean> written) {}

    /** Records, newest first, and the coordinators whose records may be missing. */
    public record Page(List<JsonNode> records, List<String> unreachableCoordinators) {}

    /** Writes at most maxMib to the directory {@code name}. */
    RecordLog(
            String name, long maxMib, MethodId methodId, boolean isDurable, NodeConfig config, CoordinatorPeers peers) {
        this.name = name;
        this.isDurable = isDurable;
        this.peers = peers;
        files = new RecordFiles(config.dataDirectory().resolve(name), maxMib << 20);
        searchMethod = new RpcMethod<>(methodId, RecordFilter.class, Page.class, Priority.BULK);
        writer = Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().daemon().name(name + "-writer").factory());
        PeriodicTasks.scheduleTask(writer, this::writeQueued, 0, WRITE_INTERVAL_MS, TimeUnit.MILLISECONDS);
        PeriodicTasks.scheduleTask(writer, this::compressAndExpire, 1, 1, TimeUnit.MINUTES);
        peers.getHandlers().register(searchMethod, (filter, _) -> new Page(findLocalRecords(filter), List.of()));
    }

    /**
     * Queues a record whose time_ms is timeMs, and does not block. {@code weight} is its size in units of 8 KiB, rounded
     * up. The result completes after the write, which a durable log synchronizes.
     */
    @CanIgnoreReturnValue
    CompletableFuture<Boolean> addRecord(Object record, long timeMs, int weight) {
        if (!queueCapacity.tryAcquire(weight)) {
            countDropped(1);
            droppedPeriod.updateAndGet(new HistoryRepair.Period(timeMs, timeMs)::span);
            return CompletableFuture.failedFuture(new CarpoolException(
                    ErrorCode.INSUFFICIENT_RESOURCES, "The queue of the " + name + " log is full"));
        }
        QueuedRecord queued = new QueuedRecord(record, weight, new CompletableFuture<>());
        queue.add(queued);
        if (isDurable && isWriteScheduled.compareAndSet(false, true)) {
            try {
                writer.execute(this::writeQueued);
            } catch (RejectedExecutionException e) {
                queued.written.completeExceptionally(e);
            }
        }
        return queued.written;
    }

    /** Returns and forgets the period of the records that a full queue has refused. */
    Optional<HistoryRepair.Period> takeDroppedPeriod() {
        return Optional.ofNullable(droppedPeriod.getAndSet(null));
    }

    /** Blocks until the queued records are durable. Throws IO_ERROR if a write has failed or the log is closed. */
    void synchronizeFiles() {
        Runnable task = () -> {
            writeQueued();
            try {
                files.synchronizeFiles();
            } catch (IOException e) {
                recordFailure(e);
            }
        };
        try {
            CompletableFuture.runAsync(task, writer).join();
        } catch (RejectedExecutionException e) {
            throw new CarpoolException(ErrorCode.IO_ERROR, "The " + name + " log is closed", e);
        }
        findWriteFailure().ifPresent(reason -> {
            throw new CarpoolException(ErrorCode.IO_ERROR, reason);
        });
    }

    Optional<String> findWriteFailure() {
        return Optional.ofNullable(writeFailure);
    }

    long getLastWriteMs() {
        return files.getLastWriteMs();
    }

    OptionalLong findLatestHourMs(long maxMs) {
        return files.findLatestHourMs(maxMs);
    }

    Page findRecords(RecordFilter filter) throws IOException, InterruptedException {
        if (filter.limit() <= MAX_SMALL_LIMIT) {
            return mergeRecords(filter);
        }
        acquirePermit(mergePermits);
        try {
            return mergeRecords(filter);
        } finally {
            mergePermits.release();
        }
    }

    private Page mergeRecords(RecordFilter filter) throws InterruptedException {
        Map<String, CompletableFuture<Page>> calls = new TreeMap<>();
        peers.getPeerNames().forEach(peer -> calls.put(peer, peers.call(peer, searchMethod, filter, SEARCH_TIMEOUT)));
        List<JsonNode> records = new ArrayList<>(findLocalRecords(filter));
        List<String> unreachable = new ArrayList<>();
        calls.replaceAll((_, call) -> call.orTimeout(PEER_GRACE_PERIOD.toMillis(), TimeUnit.MILLISECONDS));
        calls.forEach((peer, call) -> {
            try {
                records.addAll(call.join().records());
            } catch (CompletionException e) {
                CarpoolException error = CarpoolException.from(e);
                if (error.getCode() == ErrorCode.PROGRAM_LIMIT_EXCEEDED) {
                    throw error;
                }
                unreachable.add(peer);
            }
        });
        return new Page(filter.selectNewest(records.stream()), unreachable);
    }

    @Override
    public void close() {
        writer.execute(this::writeQueued);
        writer.close();
    }

    private void acquirePermit(Semaphore permits) throws InterruptedException {
        if (!permits.tryAcquire(SEARCH_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
            throw new CarpoolException(
                    ErrorCode.INSUFFICIENT_RESOURCES, "Too many searches of the " + name + " log are running");
        }
    }

    private List<JsonNode> findLocalRecords(RecordFilter filter) throws InterruptedException {
        return searchFiles(() -> files.findRecords(filter));
    }

    /** Returns only durable records. */
    RecordCursor.Batch readBatch(RecordCursor cursor) throws InterruptedException {
        synchronizeFiles();
        return searchFiles(() -> cursor.readBatch(files));
    }

    private <T> T searchFiles(Supplier<T> search) throws InterruptedException {
        acquirePermit(searchPermits);
        try {
            CompletableFuture.runAsync(this::writeQueued, writer).join();
            return search.get();
        } finally {
            searchPermits.release();
        }
    }

    /** Returns this coordinator's records, with those that were added before the call. */
    RecordScan openScan(RecordFilter filter) throws IOException {
        CompletableFuture.runAsync(this::writeQueued, writer).join();
        return files.openScan(filter);
    }

    private void writeQueued() {
        isWriteScheduled.set(false);
        for (int remainingCount = queue.size(); remainingCount > 0; ) {
            List<QueuedRecord> batch = new ArrayList<>();
            int weight = 0;
            for (; remainingCount > 0 && weight < MAX_BATCH_WEIGHT; remainingCount--) {
                batch.add(queue.remove());
                weight += batch.getLast().weight;
            }
            queueCapacity.release(weight);
            writeBatch(batch);
        }
    }

    private void writeBatch(List<QueuedRecord> batch) {
        try {
            // A later write would hide the missing records from the restart, which repeats those after the last one.
            if (writeFailure == null) {
                files.append(Lists.map(batch, queued -> Json.MAPPER.valueToTree(queued.value)), isDurable);
            }
        } catch (IOException e) {
            recordFailure(e);
        }
        String failure = writeFailure;
        if (failure == null) {
            batch.forEach(queued -> queued.written.complete(true));
        } else {
            countDropped(batch.size());
            CarpoolException error = new CarpoolException(ErrorCode.IO_ERROR, failure);
            batch.forEach(queued -> queued.written.completeExceptionally(error));
        }
    }

    private void recordFailure(IOException error) {
        LOG.error("Cannot write the {} log: {}", name, error.toString());
        writeFailure = "Cannot write the %s log: %s".formatted(name, error);
    }

    private void compressAndExpire() {
        try {
            files.compressAndExpire(System.currentTimeMillis());
        } catch (IOException e) {
            LOG.warn("Cannot compress the {} log: {}", name, e.toString());
        }
    }

    private void countDropped(int recordCount) {
        Metrics.counter("carpool.records.dropped", "log", name).increment(recordCount);
    }
}
