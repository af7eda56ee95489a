package dev.carpool.site.postgres;

import dev.carpool.core.ErrorCode;
import dev.carpool.core.SqlText;
import dev.carpool.storage.Database;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import org.postgresql.PGConnection;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.ReplicationSlotInfo;

/** The site's logical replication slot. */
record ReplicationSlot(String name) {
    /** Returns the LSN from which the slot streams; empty if the slot is missing or has lost WAL. */
    Optional<Long> findConfirmedLsn(Connection connection) throws SQLException {
        return Database.query(connection, """
                        SELECT (confirmed_flush_lsn - '0/0')::bigint FROM pg_replication_slots
                        WHERE slot_name = ? AND database = current_database() AND plugin = 'pgoutput'
                          AND wal_status <> 'lost' AND confirmed_flush_lsn IS NOT NULL""", row -> row.getLong(1), name).stream()
                .findFirst();
    }

    /** The exported snapshot lasts until the next command on {@code replicationConnection}. */
    ReplicationSlotInfo create(Connection replicationConnection) throws SQLException {
        return replicationConnection
                .unwrap(PGConnection.class)
                .getReplicationAPI()
                .createReplicationSlot()
                .logical()
                .withSlotName(SqlText.quoteIdentifier(name))
                .withOutputPlugin("pgoutput")
                .make();
    }

    /** Returns the slot's position, after checking that its stream can continue the store's history from {@code position}. */
    long requireContinuation(Connection connection, SourcePosition position) throws SQLException {
        long confirmedLsn = findConfirmedLsn(connection)
                .orElseThrow(() ->
                        new CopyRequiredException("Replication slot %s is missing or has lost WAL.".formatted(name)));
        if (confirmedLsn > position.getOldestLsn()) {
            throw new CopyRequiredException("Replication slot %s is at %s, ahead of the site's position %s."
                    .formatted(
                            name,
                            LogSequenceNumber.valueOf(confirmedLsn).asString(),
                            LogSequenceNumber.valueOf(position.getOldestLsn()).asString()));
        }
        if (Database.query(connection, "SELECT (pg_current_wal_flush_lsn() - '0/0')::bigint", row -> row.getLong(1))
                        .getFirst()
                < position.lsn()) {
            throw new CopyRequiredException(
                    "PostgreSQL's WAL ends before the site's position; it may have been restored from a backup.");
        }
        return confirmedLsn;
    }

    /** Returns the size of the WAL that the slot's consumer has not confirmed; 0 if the slot is missing. */
    long getUnconfirmedBytes(Connection connection) throws SQLException {
        return Database.query(
                        connection,
                        "SELECT max(pg_current_wal_lsn() - confirmed_flush_lsn)::bigint FROM pg_replication_slots WHERE slot_name = ?",
                        row -> row.getLong(1),
                        name)
                .getFirst();
    }

    /** Returns whether the server limits the WAL that a slot retains. */
    static boolean hasWalLimit(Connection connection) throws SQLException {
        return !Database.query(connection, "SHOW max_slot_wal_keep_size", row -> row.getString(1))
                .contains("-1");
    }

    /** Waits briefly for the process of a closed stream to exit. */
    void awaitRelease(Connection connection) throws SQLException, InterruptedException {
        String sql = "SELECT FROM pg_replication_slots WHERE slot_name = ? AND active";
        for (long delayMs = 1;
                delayMs < 2000
                        && !Database.query(connection, sql, _ -> true, name).isEmpty();
                delayMs *= 2) {
            Thread.sleep(delayMs);
        }
    }

    /** Confirms a position of a slot that no process streams from. */
    void advanceTo(Connection connection, long lsn) throws SQLException {
        Database.query(
                connection,
                "SELECT pg_replication_slot_advance(?::name, ?::pg_lsn)",
                _ -> true,
                name,
                LogSequenceNumber.valueOf(lsn).asString());
    }

    /**
     * Drops the site's own slot from another database of the server, such as one that has been renamed. Slot names are
     * unique in a server.
     *
     * @param storedLsn the site's position on this server, or 0. A slot that was created after the site's is ahead of it.
     */
    void dropFromOtherDatabase(Connection connection, long storedLsn) throws SQLException {
        Database.query(connection, """
                SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots
                WHERE slot_name = ? AND database <> current_database() AND NOT active AND confirmed_flush_lsn - '0/0' <= ?""", _ -> true, name, storedLsn);
    }

    /** Throws the error of creating the slot if another database has its name, with that database and the remedy. */
    void checkDatabase(Connection connection) throws SQLException {
        List<String> databases = Database.query(
                connection,
                "SELECT database FROM pg_replication_slots WHERE slot_name = ? AND database <> current_database()",
                row -> row.getString(1),
                name);
        if (!databases.isEmpty()) {
            throw new SQLException(
                    ("replication slot %1$s belongs to database %2$s. If another cluster uses the slot, choose another name"
                                    + " with slot= in the URL; otherwise run SELECT pg_drop_replication_slot('%1$s')")
                            .formatted(name, databases.getFirst()),
                    ErrorCode.DUPLICATE_OBJECT.getSqlState());
        }
    }

    /** Fails if another process is streaming from the slot. */
    void dropIfExists(Connection connection) throws SQLException {
        Database.query(
                connection,
                "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = ? AND database = current_database()",
                _ -> true,
                name);
    }
}
