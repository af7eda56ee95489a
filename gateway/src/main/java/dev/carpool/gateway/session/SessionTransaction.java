package dev.carpool.gateway.session;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.query.Namespace;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The transaction state of a session. It governs settings, views, temporary tables, portals, now() and the snapshot. */
final class SessionTransaction {
    private final SessionSettings settings;
    private final SessionRelations relations;
    private final NamedObjects<Portal> portals;
    private final Savepoints savepoints;
    private LongConsumer cancellationCheck = _ -> {};
    private long startPortalSequence;
    private Session.TransactionStatus status = Session.TransactionStatus.IDLE;
    private long startMicros;
    private long firstSnapshotVersion;
    private long firstSnapshotAtNanos;
    private IntRanges firstExcludedSites = IntRanges.EMPTY;
    private boolean isFirstExclusionRequested;

    SessionTransaction(SessionSettings settings, SessionRelations relations, NamedObjects<Portal> portals) {
        this.portals = portals;
        this.relations = relations;
        this.settings = settings;
        savepoints = new Savepoints(relations);
    }

    /** {@code check} gets the System.nanoTime at which a commit started, and throws after a cancel request or the timeout. */
    void setCancellationCheck(LongConsumer check) {
        cancellationCheck = check;
    }

    Session.TransactionStatus getStatus() {
        return status;
    }

    void beginBlock(long nowMicros) {
        if (status == Session.TransactionStatus.IDLE) {
            status = Session.TransactionStatus.IN_TRANSACTION;
            getNowMicros(nowMicros);
            // Fixes the modes, so that a later change of the defaults does not affect this transaction.
            getModes().forEach((name, value) -> settings.assignValue(name, value, true));
        }
    }

    Map<String, Optional<String>> getModes() {
        return Stream.of("transaction_isolation", "transaction_read_only")
                .collect(Collectors.toMap(name -> name, name -> Optional.of(settings.getValue(name))));
    }

    /** Throws unless a read-only transaction may still become read-write. */
    void checkReadWriteChange() {
        if (!savepoints.isEmpty() || firstSnapshotVersion != 0 || relations.hasStarted()) {
            throw new CarpoolException(
                    ErrorCode.ACTIVE_SQL_TRANSACTION,
                    "transaction read-write mode must be set before any query or savepoint");
        }
    }

    void markFailed() {
        status = Session.TransactionStatus.FAILED;
    }

    SessionRelations getRelations() {
        return relations;
    }

    /** A commit can fail. The block has then ended, and the caller must roll back. */
    void endTransaction(boolean isCommit) {
        boolean isOpaque = status == Session.TransactionStatus.IDLE && firstSnapshotVersion == 0;
        savepoints.clear();
        status = Session.TransactionStatus.IDLE;
        firstSnapshotVersion = 0;
        startMicros = 0;
        if (isCommit) {
            long startNanos = System.nanoTime();
            relations.commit(isOpaque, () -> cancellationCheck.accept(startNanos));
        } else {
            relations.rollBack();
            closePortalsAfter(startPortalSequence);
        }
        portals.removeIf(portal -> !portal.isHoldable());
        startPortalSequence = Portal.getLatestSequence();
        settings.endTransaction(isCommit);
    }

    /** Returns the value of now(): the time of the first call in the transaction, explicit or implicit. */
    long getNowMicros(long currentMicros) {
        startMicros = startMicros == 0 ? currentMicros : startMicros;
        return startMicros;
    }

    /** Returns the version that the next query must read, or 0 for the newest. */
    long getPinnedVersion() {
        return relations.isRepeatableRead() ? firstSnapshotVersion : 0;
    }

    /** Returns the sites that the snapshot of {@link #getPinnedVersion} leaves out. */
    IntRanges getPinnedExcludedSites() {
        return getPinnedVersion() == 0 ? IntRanges.EMPTY : firstExcludedSites;
    }

    /** Returns whether that snapshot leaves out unavailable sites, and not only sites that have been removed since its version. */
    boolean isPinnedSnapshotPartial() {
        return isFirstExclusionRequested && !getPinnedExcludedSites().isEmpty();
    }

    /** Returns the age of the snapshot of {@link #getPinnedVersion}. */
    OptionalLong findPinnedAgeMs() {
        return getPinnedVersion() == 0
                ? OptionalLong.empty()
                : OptionalLong.of(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - firstSnapshotAtNanos));
    }

    void recordSnapshot(
            long version, IntRanges excludedSites, boolean isExclusionRequested, long ageMs, Namespace namespace) {
        if (firstSnapshotVersion == 0) {
            firstSnapshotAtNanos = System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(ageMs);
            firstSnapshotVersion = version;
            firstExcludedSites = excludedSites;
            isFirstExclusionRequested = isExclusionRequested;
            if (relations.isRepeatableRead()) {
                relations.setSnapshotVersion(version, namespace);
            }
        }
    }

    void checkIsolationLevelChange(String level) {
        if (!savepoints.isEmpty() && !level.equalsIgnoreCase(settings.getValue("transaction_isolation"))) {
            throw new CarpoolException(
                    ErrorCode.ACTIVE_SQL_TRANSACTION,
                    "SET TRANSACTION ISOLATION LEVEL must not be called in a subtransaction");
        }
        if ((firstSnapshotVersion != 0 || relations.hasStarted())
                && !level.equalsIgnoreCase(settings.getValue("transaction_isolation"))) {
            throw new CarpoolException(
                    ErrorCode.ACTIVE_SQL_TRANSACTION,
                    "SET TRANSACTION ISOLATION LEVEL must be called before any query");
        }
    }

    void checkInBlock(String command) {
        if (status == Session.TransactionStatus.IDLE) {
            throw new CarpoolException(
                    ErrorCode.NO_ACTIVE_SQL_TRANSACTION, command + " can only be used in transaction blocks");
        }
    }

    void addSavepoint(String name) {
        checkInBlock("SAVEPOINT");
        savepoints.add(
                new Savepoints.Savepoint(name, settings.getState(), relations.getState(), Portal.getLatestSequence()));
    }

    void releaseSavepoint(String name) {
        checkInBlock("RELEASE SAVEPOINT");
        savepoints.release(name);
    }

    void rollBackToSavepoint(String name) {
        checkInBlock("ROLLBACK TO SAVEPOINT");
        Savepoints.Savepoint savepoint = savepoints.rollBackTo(name);
        settings.restoreState(savepoint.settings());
        relations.restoreState(savepoint.relations());
        closePortalsAfter(savepoint.portalSequence());
        status = Session.TransactionStatus.IN_TRANSACTION;
    }

    private void closePortalsAfter(long sequence) {
        portals.removeIf(portal -> portal.getSequence() > sequence);
    }
}
