package dev.carpool.site.postgres;

import dev.carpool.storage.version.Change;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Metrics;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Collects the stream's messages into the store's transactions. Every version of the store must be a state that the
 * source had, so consecutive transactions are merged during a {@link Repair}, while the source has an invalid row
 * or {@link MinVersionMessages message}, while there are {@link UnverifiedRows}, and after a commit of unknown time.
 */
final class TransactionAssembler {
    /** A stream that keeps up has a heartbeat at least this often. */
    private static final long MAX_CURRENT_GAP_MICROS =
            TimeUnit.NANOSECONDS.toMicros(Heartbeats.IDLE_INTERVAL_NANOS) * 6 / 5;

    private final ChangeDecoder decoder;
    private final ControlConnection control;
    private final CommitGate gate;
    private final Heartbeats heartbeats;
    private final TransactionBuffer buffer;
    private final MinVersionMessages minVersions;
    private final Counter rowCounter = Metrics.counter("carpool.site.replicated_rows");
    private final List<Integer> xids = new ArrayList<>();
    private @Nullable OpenRepair repair;
    private int xid;
    private long repeatedCommitLsn;
    private long lastWriteMicros;
    private PgOutput.@Nullable Origin origin;
    /** The time of this session's last commit without an origin, or 0. */
    private long lastLocalCommitMicros;
    /** Whether only the next heartbeat bounds the time of a commit. */
    private boolean hasUndatedCommit;

    /** The transactions that the gate has not received, without the heartbeats. */
    private long writeCount;

    private boolean isMerged;
    private OptionalLong heartbeatNanos = OptionalLong.empty();

    /** The last commit, if there were unverified rows after it. */
    private PgOutput.@Nullable Commit unverifiedCommit;

    /** The last heartbeat among the transactions that the gate has not received. */
    private OptionalLong pendingHeartbeatNanos = OptionalLong.empty();
    /** It counts only if the catalog is unchanged after its transaction. Otherwise a new session decodes the row again. */
    private @Nullable RuntimeException contradiction;

    /**
     * A repair whose rows are already in the main buffer.
     *
     * @param earlierChanges receives the transactions that {@code snapshot} shows
     * @param endNanos the time of the heartbeat that ends the repair
     */
    record OpenRepair(TransactionSnapshot snapshot, TransactionBuffer earlierChanges, long endNanos) {}

    TransactionAssembler(
            ChangeDecoder decoder,
            ControlConnection control,
            CommitGate gate,
            Heartbeats heartbeats,
            TransactionBuffer buffer,
            @Nullable OpenRepair repair,
            long startMicros,
            LongPredicate isPlausibleVersion) {
        this.minVersions = new MinVersionMessages(isPlausibleVersion);
        this.lastWriteMicros = startMicros;
        this.decoder = decoder;
        this.control = control;
        this.gate = gate;
        this.heartbeats = heartbeats;
        this.buffer = buffer;
        this.repair = repair;
    }

    void addMessage(PgOutput message) throws SQLException, IOException, InterruptedException {
        switch (message) {
            case PgOutput.Begin begin -> {
                verifyRowsBefore(begin.commitLsn());
                xid = begin.xid();
                origin = null;
                heartbeatNanos = OptionalLong.empty();
                if (!gate.isVisible(xid)) {
                    xids.add(xid);
                }
            }
            case PgOutput.Origin found -> origin = found;
            case PgOutput.Relation relation -> decoder.addRelation(relation);
            case PgOutput.Row row -> addRow(row, _ -> true);
            case PgOutput.Truncate truncate -> getBuffer().add(decoder.decodeTruncate(truncate, _ -> true));
            case PgOutput.Message logical -> addLogicalMessage(logical);
            case PgOutput.Commit commit -> endTransaction(commit);
            case PgOutput.Other _ -> {}
        }
    }

    /**
     * Notes a message of a transaction that the store has already. The open repair gets its changes of the tables that were
     * suspended, whose positions {@code resumedLsns} has by oid.
     */
    void addRepeatedMessage(PgOutput message, Map<Long, Long> resumedLsns)
            throws SQLException, IOException, InterruptedException {
        LongPredicate lacksTransaction = oid -> repeatedCommitLsn >= resumedLsns.getOrDefault(oid, Long.MAX_VALUE);
        switch (message) {
            case PgOutput.Begin begin -> {
                xid = begin.xid();
                repeatedCommitLsn = begin.commitLsn();
            }
            case PgOutput.Relation relation -> decoder.addRelation(relation);
            case PgOutput.Row row -> addRow(row, lacksTransaction);
            case PgOutput.Truncate truncate -> getBuffer().add(decoder.decodeTruncate(truncate, lacksTransaction));
            case PgOutput.Origin _, PgOutput.Message _, PgOutput.Commit _, PgOutput.Other _ -> {}
        }
    }

    private void addRow(PgOutput.Row row, LongPredicate isSelectedOid)
            throws SQLException, IOException, InterruptedException {
        if (contradiction == null) {
            try {
                getBuffer().add(decoder.decodeRow(row, xid, isSelectedOid));
                rowCounter.increment(isSelectedOid.test(row.oid()) ? 1 : 0);
            } catch (CopyRequiredException | SessionRestartException e) {
                contradiction = e;
            }
        }
    }

    private TransactionBuffer getBuffer() {
        return repair != null && repair.snapshot.isVisible(xid) ? repair.earlierChanges : buffer;
    }

    private void addLogicalMessage(PgOutput.Message message) {
        if (message.prefix().equals(Heartbeats.PREFIX)) {
            heartbeatNanos = heartbeats.parseNanos(message.content());
            heartbeatNanos.ifPresent(nanos -> pendingHeartbeatNanos = OptionalLong.of(nanos));
        } else {
            minVersions.addMessage(message);
        }
    }

    /** The previous commit can end a version after all, if the next one shows that no transaction overwrote its rows. */
    private void verifyRowsBefore(long commitLsn) throws SQLException, IOException, InterruptedException {
        if (unverifiedCommit == null) {
            return;
        }
        try {
            decoder.observeLsn(commitLsn);
        } catch (SessionRestartException e) {
            contradiction = e;
            return;
        }
        endVersion(unverifiedCommit);
    }

    /** Returns why the transactions so far cannot become a version yet. */
    private Optional<String> findStallReason() {
        return decoder.findInvalidRowMessage().or(minVersions::findStallReason);
    }

    private void endTransaction(PgOutput.Commit commit) throws SQLException, IOException, InterruptedException {
        gate.observeCommit(xid);
        if (heartbeatNanos.isEmpty()) {
            writeCount++;
        }
        recordCommitTime(commit);
        endVersion(commit);
        if (unverifiedCommit != null && heartbeatNanos.isPresent()) {
            // An idle stream would not pass the lookups before the next periodic heartbeat.
            heartbeats.requestHeartbeat();
        }
    }

    /** A transaction with an origin counts from when it was sent, unless the stream is behind. Then it is merged. */
    private void recordCommitTime(PgOutput.Commit commit) {
        if (origin != null && origin.sendMicros() - lastLocalCommitMicros > MAX_CURRENT_GAP_MICROS) {
            hasUndatedCommit = true;
            isMerged = true;
            return;
        }
        long micros = origin == null ? commit.commitMicros() : origin.sendMicros();
        if (heartbeatNanos.isEmpty() || hasUndatedCommit) {
            lastWriteMicros = repair == null ? micros : Math.max(lastWriteMicros, micros);
        }
        if (origin == null) {
            lastLocalCommitMicros = micros;
            hasUndatedCommit = false;
        }
    }

    /** Passes the transactions so far to the gate, if they may form a version. A repair or a stall ends only at a heartbeat. */
    private void endVersion(PgOutput.Commit commit) throws SQLException, IOException, InterruptedException {
        unverifiedCommit = decoder.hasUnverifiedRows() && contradiction == null ? commit : null;
        // In the newest snapshot, a busy row may always be overwritten. The stream catches up with a retained one.
        control.setSnapshotRetained(unverifiedCommit != null);
        Optional<String> stallReason = findStallReason();
        isMerged |= repair != null || stallReason.isPresent();
        boolean canEndMerge = pendingHeartbeatNanos.isPresent()
                && !hasUndatedCommit
                && (repair == null || pendingHeartbeatNanos.getAsLong() - repair.endNanos >= 0);
        if (unverifiedCommit != null || (isMerged && !canEndMerge && contradiction == null)) {
            return;
        }
        xids.removeIf(gate::isVisible);
        CommitGate.Boundary boundary = new CommitGate.Boundary(
                List.copyOf(xids), commit, lastWriteMicros, minVersions.getMinVersion(), pendingHeartbeatNanos);
        pendingHeartbeatNanos = OptionalLong.empty();
        if (contradiction != null) {
            gate.awaitVisibility(boundary);
            throw contradiction;
        }
        if (stallReason.isPresent()) {
            if (repair != null) {
                decoder.checkRepairedTables();
            }
            gate.reportStall(boundary, stallReason.get());
            return;
        }
        isMerged |= writeCount > 1;
        if (isMerged || buffer.isSpilled()) {
            try (Stream<List<Change>> batches = Stream.concat(
                    repair == null ? Stream.empty() : repair.earlierChanges.drainBatches(), buffer.drainBatches())) {
                gate.applyBatches(boundary, isMerged, batches);
            }
            decoder.endRepair();
        } else {
            gate.addTransaction(boundary, buffer.takeLastBatch());
        }
        xids.clear();
        repair = null;
        isMerged = false;
        writeCount = 0;
        minVersions.clear();
    }
}
