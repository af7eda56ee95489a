package dev.carpool.coordinator.audit;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.databind.JsonNode;
import dev.carpool.coordinator.CoordinatorPeers;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ChecksummedJson;
import dev.carpool.core.DurableFiles;
import dev.carpool.transport.PeriodicTasks;
import dev.carpool.transport.rpc.MethodId;
import dev.carpool.transport.rpc.Priority;
import dev.carpool.transport.rpc.RpcMethod;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies the records of one log that this coordinator lacks from each of the others. A file keeps the gap across restarts. */
final class HistoryRepair implements AutoCloseable {
    /** Covers clock skew, and the writes that a power loss can undo. */
    private static final Duration OVERLAP = Duration.ofMinutes(10);

    private static final Logger LOG = LoggerFactory.getLogger(HistoryRepair.class);
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final long STEP_INTERVAL_MS = 100;

    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("history-repair").factory());
    private final RpcMethod<RecordCursor, RecordCursor.Batch> copyMethod;
    private final RecordLog records;
    private final Path file;
    private final CoordinatorPeers peers;
    private volatile @Nullable Gap gap;
    private volatile @Nullable String writeFailure;

    /** The bounds are inclusive. */
    record Period(long fromMs, long toMs) {
        @JsonIgnore
        boolean isEmpty() {
            return toMs < fromMs;
        }

        /** Returns the shortest period that contains both. */
        Period span(@Nullable Period other) {
            return other == null ? this : new Period(Math.min(fromMs, other.fromMs), Math.max(toMs, other.toMs));
        }
    }

    private record Gap(Period period, Map<String, RecordCursor> remainingByPeer) {
        RecordCursor getRemaining(String peer) {
            return remainingByPeer.getOrDefault(peer, new RecordCursor(period));
        }

        boolean isCopiedFrom(String peer) {
            return getRemaining(peer).period().isEmpty();
        }
    }

    HistoryRepair(RecordLog records, MethodId methodId, Path file, CoordinatorPeers peers) {
        copyMethod = new RpcMethod<>(methodId, RecordCursor.class, RecordCursor.Batch.class, Priority.BULK);
        this.records = records;
        this.file = file;
        this.peers = peers;
        if (Files.exists(file)) {
            gap = new Gap(readPeriod(file), new ConcurrentHashMap<>());
        }
        peers.getHandlers().register(copyMethod, (cursor, _) -> records.readBatch(cursor));
        PeriodicTasks.scheduleTask(timer, this::copyGap, STEP_INTERVAL_MS, STEP_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    /** Adds the period from the overlap before fromMs. It has no end, since another node's clock may be ahead. */
    void addGapSince(long fromMs) {
        long nowMs = System.currentTimeMillis();
        addGap(new Period(Math.max(0, Math.min(fromMs, nowMs) - OVERLAP.toMillis()), Long.MAX_VALUE));
    }

    synchronized void addGap(Period period) {
        Gap earlier = gap;
        Period merged = period.span(earlier == null ? null : earlier.period);
        gap = new Gap(merged, new ConcurrentHashMap<>());
        try {
            DurableFiles.createDirectories(Objects.requireNonNull(file.getParent()));
            DurableFiles.replaceFile(file, ChecksummedJson.encode(merged));
        } catch (IOException e) {
            writeFailure = "Cannot write %s: %s".formatted(file, e);
        }
    }

    /** Returns whether a connected coordinator may have records that this one lacks. */
    boolean isCopying() {
        Gap current = gap;
        return current != null && listConnectedPeers().stream().anyMatch(peer -> !current.isCopiedFrom(peer));
    }

    /** Returns whether the period overlaps a gap that is being copied, or that no other coordinator has filled. */
    boolean isIncomplete(Period period) {
        Gap current = gap;
        return current != null
                && current.period.fromMs <= period.toMs
                && period.fromMs <= current.period.toMs
                && (isCopying() || peers.getPeerNames().stream().noneMatch(current::isCopiedFrom));
    }

    /** Returns the error of a write of the log or of the gap's file. */
    Optional<String> findWriteFailure() {
        return records.findWriteFailure().or(() -> Optional.ofNullable(writeFailure));
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }

    private List<String> listConnectedPeers() {
        List<String> disconnectedNames = peers.getDisconnectedNames();
        return peers.getPeerNames().stream()
                .filter(peer -> !disconnectedNames.contains(peer))
                .toList();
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
        records.takeDroppedPeriod().ifPresent(this::addGap);
        Gap current = gap;
        if (current == null) {
            return;
        }
        try {
            for (String peer : listConnectedPeers()) {
                copyFromPeer(peer, current);
            }
            if (peers.getPeerNames().stream().allMatch(current::isCopiedFrom)) {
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

    private void copyFromPeer(String peer, Gap current) throws InterruptedException {
        try {
            RecordCursor cursor = current.getRemaining(peer);
            while (!cursor.period().isEmpty()) {
                RecordCursor.Batch batch = CarpoolException.joinOrThrow(peers.call(peer, copyMethod, cursor, TIMEOUT));
                addMissingRecords(cursor, batch.records());
                cursor = batch.remaining();
                current.remainingByPeer.put(peer, cursor);
            }
        } catch (RuntimeException e) {
            LOG.debug("Cannot copy the records of {} from {}; retrying", file, peer, e);
        }
    }

    /** A search returns a repeated record once, so the comparison only saves disk space. */
    private void addMissingRecords(RecordCursor cursor, List<JsonNode> copies) throws InterruptedException {
        if (copies.isEmpty()) {
            return;
        }
        Period period = new Period(RecordFiles.getTimeMs(copies.getLast()), RecordFiles.getTimeMs(copies.getFirst()));
        Set<String> ownRecords = records.readBatch(new RecordCursor(period, cursor.lastRecords())).records().stream()
                .map(JsonNode::toString)
                .collect(Collectors.toSet());
        copies.stream()
                .filter(copy -> !ownRecords.contains(copy.toString()))
                .forEach(copy -> records.addRecord(copy, RecordFiles.getTimeMs(copy), 1));
        records.synchronizeFiles();
    }
}
