package dev.carpool.site.postgres;

import dev.carpool.storage.version.VersionedStore;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.postgresql.replication.LogSequenceNumber;

/**
 * Applies the replication stream to the store, exactly once. The slot is confirmed only up to the position that the store
 * has persisted with its rows. The stream starts at the slot's position, which is earlier unless the
 * {@link TimelineMarker} is recent, and must then repeat the
 * store's last commit: that proves that the source was not restored to another history.
 */
final class StreamReader {
    private static final long CONFIRM_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long STANDBY_CANDIDATE_CONFIRM_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final VersionedStore store;
    private final ReplicationStream stream;
    private final TransactionAssembler assembler;
    private final CommitGate gate;

    StreamReader(VersionedStore store, ReplicationStream stream, TransactionAssembler assembler, CommitGate gate) {
        this.store = store;
        this.stream = stream;
        this.assembler = assembler;
        this.gate = gate;
    }

    /** Skips the transactions that the store has already, apart from their changes of the tables of {@code resumedLsns}. */
    void skipThrough(SourcePosition position, Map<Long, Long> resumedLsns)
            throws SQLException, IOException, InterruptedException {
        while (true) {
            PgOutput message = readRepeatedMessage();
            if (message instanceof PgOutput.Commit commit && commit.endLsn() >= position.lsn()) {
                if (commit.endLsn() != position.lsn() || commit.commitMicros() != position.commitMicros()) {
                    throw new CopyRequiredException(
                            "PostgreSQL no longer has the commit at %s; it may have been restored from a backup."
                                    .formatted(LogSequenceNumber.valueOf(position.lsn())
                                            .asString()));
                }
                return;
            }
            assembler.addRepeatedMessage(message, resumedLsns);
        }
    }

    /**
     * Reads a message before the store's position. The server has decoded that WAL before, so a missing file (58P01) or an
     * internal error (class XX) means that the slot is left from another history with the same timeline id.
     */
    private PgOutput readRepeatedMessage() throws SQLException, IOException {
        try {
            return stream.readMessage();
        } catch (SQLException e) {
            if (String.valueOf(e.getSQLState()).matches("58P01|XX...")) {
                throw new CopyRequiredException(
                        "PostgreSQL cannot decode the WAL before the site's position: %s.".formatted(e.getMessage()));
            }
            throw e;
        }
    }

    /**
     * Returns only by throwing. A standby candidate never confirms a position in the stream, since PostgreSQL would then
     * count it as a synchronous standby. Its session ends at intervals instead, and advances the slot with SQL. It does not end
     * while {@code isBackfilling}, since the backfill would start again.
     */
    void readMessages(boolean isStandbyCandidate, BooleanSupplier isBackfilling)
            throws SQLException, IOException, InterruptedException {
        long intervalNanos = isStandbyCandidate ? STANDBY_CANDIDATE_CONFIRM_INTERVAL_NANOS : CONFIRM_INTERVAL_NANOS;
        long lastConfirmNanos = System.nanoTime();
        long confirmedLsn = 0;
        while (true) {
            PgOutput message = stream.readMessage();
            assembler.addMessage(message);
            if (message instanceof PgOutput.Commit
                    && gate.getConfirmableLsn() > confirmedLsn
                    && System.nanoTime() - lastConfirmNanos >= intervalNanos
                    && !(isStandbyCandidate && isBackfilling.getAsBoolean())) {
                if (isStandbyCandidate) {
                    throw new SessionRestartException("The slot is due to advance");
                }
                confirmedLsn = gate.getConfirmableLsn();
                store.flush();
                stream.confirmLsn(confirmedLsn);
                lastConfirmNanos = System.nanoTime();
            }
        }
    }
}
