package dev.carpool.site.postgres;

import dev.carpool.core.SqlText;
import dev.carpool.storage.Database;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;
import org.postgresql.PGConnection;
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

    /** Fails if another process is streaming from the slot. */
    void dropIfExists(Connection connection) throws SQLException {
        Database.query(
                connection,
                "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = ? AND database = current_database()",
                _ -> true,
                name);
    }
}
