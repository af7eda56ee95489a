package dev.carpool.coordinator.audit;

import com.fasterxml.jackson.databind.JsonNode;
import dev.carpool.coordinator.CoordinatorPeers;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Json;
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
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A log that each coordinator writes to its own disk, and that is read as the union over the coordinators. Writing
 * never delays a query: it happens in the background, and a record that the disk does not take is counted and dropped.
 */
public final class RecordLog implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RecordLog.class);
    private static final int MAX_QUEUED_COUNT = 50_000;
    private static final int MAX_SMALL_LIMIT = 100;
    private static final long WRITE_INTERVAL_MS = 200;
    private static final Duration SEARCH_TIMEOUT = Duration.ofSeconds(30);

    /** A peer that takes this much longer than the local search is reported as unreachable. */
    private static final Duration PEER_GRACE_PERIOD = Duration.ofSeconds(2);

    private final BlockingQueue<Object> queue = new LinkedBlockingQueue<>(MAX_QUEUED_COUNT);
    private final Semaphore searchPermits = new Semaphore(2, true);
    /** A large search holds the records of every coordinator. */
    private final Semaphore mergePermits = new Semaphore(1, true);

    private final ScheduledExecutorService writer;
    private final String name;
    private final RecordFiles files;
    private final boolean isDurable;
    private final CoordinatorPeers peers;
    private final RpcMethod<RecordFilter, Page> searchMethod;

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

    /** Queues a Java record with a component timeMs. It does not block. */
    void addRecord(Object record) {
        if (!queue.offer(record)) {
            countDropped(1);
        }
    }

    /** Blocks until the records that were added before the call are durable, or have been dropped. */
    void synchronizeFiles() {
        Runnable task = () -> {
            writeQueued();
            try {
                files.synchronizeFiles();
            } catch (IOException e) {
                LOG.error("Cannot synchronize the {} log: {}", name, e.toString());
            }
        };
        try {
            CompletableFuture.runAsync(task, writer).join();
        } catch (RejectedExecutionException e) {
            LOG.debug("The {} log is closed", name, e);
        }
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

    List<JsonNode> findLocalRecords(RecordFilter filter) throws InterruptedException {
        acquirePermit(searchPermits);
        try {
            CompletableFuture.runAsync(this::writeQueued, writer).join();
            return files.findRecords(filter);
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
        List<Object> records = new ArrayList<>();
        try {
            if (queue.drainTo(records) > 0) {
                files.append(
                        records.stream().<JsonNode>map(Json.MAPPER::valueToTree).toList(), isDurable);
            }
        } catch (IOException e) {
            LOG.error("Cannot write {} records of the {} log: {}", records.size(), name, e.toString());
            countDropped(records.size());
        }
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
