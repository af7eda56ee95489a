package dev.carpool.coordinator.audit;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.databind.JsonNode;
import dev.carpool.coordinator.CoordinatorPeers;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ChecksummedJson;
import dev.carpool.core.DurableFiles;
import dev.carpool.core.ErrorCode;
import dev.carpool.transport.PeriodicTasks;
import dev.carpool.transport.rpc.MethodId;
import dev.carpool.transport.rpc.Priority;
import dev.carpool.transport.rpc.RpcMethod;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies the history that this coordinator has skipped from each of the others. A file keeps the gap across restarts. */
final class HistoryRepair implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(HistoryRepair.class);
    private static final RpcMethod<Period, Batch> COPY =
            new RpcMethod<>(MethodId.COPY_HISTORY, Period.class, Batch.class, Priority.BULK);
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final int BATCH_SIZE = 4000;

    /** This many of the largest records stay within the byte limit of a search. */
    private static final int SMALL_BATCH_SIZE = 500;

    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("history-repair").factory());
    private final RecordLog records;
    private final Path file;
    private final CoordinatorPeers peers;
    private volatile @Nullable Gap gap;

    /** The bounds are inclusive. */
    record Period(long fromMs, long toMs) {
        @JsonIgnore
        boolean isEmpty() {
            return toMs < fromMs;
        }
    }

    /** The newest records of a period, and the part of the period that may have more. */
    record Batch(List<JsonNode> records, Period remaining) {}

    /** Only the timer's thread uses remainingByPeer. */
    private record Gap(Period period, Map<String, Period> remainingByPeer) {}

    HistoryRepair(RecordLog records, Path file, CoordinatorPeers peers) {
        this.records = records;
        this.file = file;
        this.peers = peers;
        if (Files.exists(file)) {
            gap = new Gap(readPeriod(file), new HashMap<>());
        }
        peers.getHandlers().register(COPY, (period, _) -> readBatch(period));
        PeriodicTasks.scheduleTask(timer, this::copyGap, 1, 1, TimeUnit.SECONDS);
    }

    synchronized void addGap(Period period) {
        Gap earlier = gap;
        Period merged = earlier == null
                ? period
                : new Period(
                        Math.min(earlier.period.fromMs, period.fromMs), Math.max(earlier.period.toMs, period.toMs));
        gap = new Gap(merged, new HashMap<>());
        try {
            DurableFiles.replaceFile(file, ChecksummedJson.encode(merged));
        } catch (IOException e) {
            LOG.warn("Cannot write {}, so a restart ends the copy of the history: {}", file, e.toString());
        }
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }

    private static Period readPeriod(Path file) {
        try {
            return ChecksummedJson.decode(Files.readAllBytes(file), Period.class);
        } catch (IOException e) {
            LOG.warn("Cannot read {}, so the whole history is compared: {}", file, e.toString());
            return new Period(0, System.currentTimeMillis());
        }
    }

    private void copyGap() {
        Gap current = gap;
        if (current == null) {
            return;
        }
        try {
            boolean isComplete = true;
            for (String peer : peers.getPeerNames()) {
                isComplete &= copyFromPeer(peer, current);
            }
            if (isComplete) {
                closeGap(current);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } catch (IOException e) {
            LOG.warn("Cannot delete {}: {}", file, e.toString());
        }
    }

    private synchronized void closeGap(Gap copied) throws IOException {
        if (copied.equals(gap)) {
            gap = null;
            Files.deleteIfExists(file);
        }
    }

    /** Returns whether the peer has nothing more. */
    private boolean copyFromPeer(String peer, Gap current) throws InterruptedException {
        try {
            Period period = current.remainingByPeer.getOrDefault(peer, current.period);
            while (!period.isEmpty()) {
                Batch batch = CarpoolException.joinOrThrow(peers.call(peer, COPY, period, TIMEOUT));
                addMissingRecords(batch.records);
                period = batch.remaining;
                current.remainingByPeer.put(peer, period);
            }
            return true;
        } catch (RuntimeException e) {
            LOG.debug("Cannot copy the history from {}; retrying", peer, e);
            return false;
        }
    }

    /** A search returns a repeated record once, so the comparison only saves disk space. */
    private void addMissingRecords(List<JsonNode> copies) throws InterruptedException {
        if (copies.isEmpty()) {
            return;
        }
        Period period = new Period(RecordFiles.getTimeMs(copies.getLast()), RecordFiles.getTimeMs(copies.getFirst()));
        Set<String> ownRecords =
                readBatch(period).records.stream().map(JsonNode::toString).collect(Collectors.toSet());
        copies.stream().filter(copy -> !ownRecords.contains(copy.toString())).forEach(records::addRecord);
        records.synchronizeFiles();
    }

    /** Reads from the latest hour of the period that has a file. */
    private Batch readBatch(Period period) throws InterruptedException {
        records.synchronizeFiles();
        long hourMs = records.findLatestHourMs(period.toMs).orElse(-RecordFiles.HOUR_MS);
        Period hour =
                new Period(Math.max(period.fromMs, hourMs), Math.min(period.toMs, hourMs + RecordFiles.HOUR_MS - 1));
        if (hour.isEmpty()) {
            return new Batch(List.of(), hour);
        }
        try {
            return readBatch(period, hour, BATCH_SIZE);
        } catch (CarpoolException e) {
            if (e.getCode() != ErrorCode.PROGRAM_LIMIT_EXCEEDED) {
                throw e;
            }
            return readBatch(period, hour, SMALL_BATCH_SIZE);
        }
    }

    private Batch readBatch(Period period, Period hour, int limit) throws InterruptedException {
        List<JsonNode> found =
                records.findLocalRecords(new RecordFilter(hour.fromMs, hour.toMs, 0, Long.MAX_VALUE, Map.of(), limit));
        // A full batch can end within a millisecond, so the next one repeats that millisecond.
        long nextToMs = found.size() < limit
                ? hour.fromMs - 1
                : Math.min(RecordFiles.getTimeMs(found.getLast()), hour.toMs - 1);
        return new Batch(found, new Period(period.fromMs, nextToMs));
    }
}
