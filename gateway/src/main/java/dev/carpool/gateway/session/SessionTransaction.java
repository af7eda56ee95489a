package dev.carpool.gateway.session;

import dev.carpool.coordinator.access.Requester;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The transaction state of a session. It governs settings, views, temporary tables, now() and the snapshot. */
final class SessionTransaction {
    private static final int MAX_SAVEPOINT_COUNT = 1000;

    private final SessionSettings settings;
    private final SessionRelations relations;
    private final List<Savepoint> savepoints = new ArrayList<>();
    private Session.TransactionStatus status = Session.TransactionStatus.IDLE;
    private long startMicros;
    private long firstSnapshotVersion;

    private record Savepoint(String name, SessionSettings.State settings, SessionRelations.State relations) {}

    SessionTransaction(SessionSettings settings, SessionRelations relations) {
        this.relations = relations;
        this.settings = settings;
    }

    Session.TransactionStatus getStatus() {
        return status;
    }

    void beginBlock(long nowMicros) {
        if (status == Session.TransactionStatus.IDLE) {
            status = Session.TransactionStatus.IN_TRANSACTION;
            startMicros = nowMicros;
            // Fixes the level, so that a later change of the default does not affect this transaction.
            settings.assignValue(
                    "transaction_isolation", Optional.of(settings.getValue("transaction_isolation")), true);
        }
    }

    void markFailed() {
        status = Session.TransactionStatus.FAILED;
    }

    Requester getRequester() {
        return relations.getRequester();
    }

    /** A commit can fail. The block has then ended, and the caller must roll back. */
    void endTransaction(boolean isCommit) {
        savepoints.clear();
        status = Session.TransactionStatus.IDLE;
        firstSnapshotVersion = 0;
        if (isCommit) {
            relations.commit();
        } else {
            relations.rollBack();
        }
        settings.endTransaction(isCommit);
    }

    /** Returns the value of now(): the start of the transaction block, if there is one. */
    long getNowMicros(long currentMicros) {
        return status == Session.TransactionStatus.IDLE ? currentMicros : startMicros;
    }

    /** Returns the version that the next query must read, or 0 for the newest. */
    long getPinnedVersion() {
        return settings.getValue("transaction_isolation").startsWith("read ") ? 0 : firstSnapshotVersion;
    }

    void recordSnapshotVersion(long version) {
        if (firstSnapshotVersion == 0) {
            firstSnapshotVersion = version;
        }
    }

    void checkIsolationLevelChange(String level) {
        if (firstSnapshotVersion != 0 && !level.equalsIgnoreCase(settings.getValue("transaction_isolation"))) {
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
        // Drivers that set a savepoint before each statement never release it, so the oldest is dropped.
        if (savepoints.size() == MAX_SAVEPOINT_COUNT) {
            savepoints.removeFirst();
        }
        savepoints.add(new Savepoint(name, settings.getState(), relations.getState()));
    }

    void releaseSavepoint(String name) {
        checkInBlock("RELEASE SAVEPOINT");
        savepoints.subList(getSavepointIndex(name), savepoints.size()).clear();
    }

    void rollBackToSavepoint(String name) {
        checkInBlock("ROLLBACK TO SAVEPOINT");
        savepoints.subList(getSavepointIndex(name) + 1, savepoints.size()).clear();
        settings.restoreState(savepoints.getLast().settings());
        relations.restoreState(savepoints.getLast().relations());
        status = Session.TransactionStatus.IN_TRANSACTION;
    }

    private int getSavepointIndex(String name) {
        for (int index = savepoints.size() - 1; index >= 0; index--) {
            if (savepoints.get(index).name().equals(name)) {
                return index;
            }
        }
        throw new CarpoolException(
                ErrorCode.INVALID_SAVEPOINT_SPECIFICATION, "savepoint \"%s\" does not exist".formatted(name));
    }
}
