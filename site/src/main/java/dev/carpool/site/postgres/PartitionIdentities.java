package dev.carpool.site.postgres;

import dev.carpool.storage.Database;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the new partitions of a table without a key the replica identity that they do not inherit. While they are published
 * without one, PostgreSQL refuses the store's own updates and deletes. It is not thread-safe.
 */
final class PartitionIdentities {
    private static final Logger LOGGER = LoggerFactory.getLogger(PartitionIdentities.class);

    /** The store's statements on that partition queue behind the attempt. */
    private static final int LOCK_TIMEOUT_MS = 100;

    private final Publication publication;
    private final SourceState state;
    private final List<Map.Entry<Long, SourceTable.Leaf>> leaves = new ArrayList<>();
    private long nextAttemptNanos = System.nanoTime();

    PartitionIdentities(SourceCatalog catalog, Publication publication, SourceState state) {
        this.publication = publication;
        this.state = state;
        for (SourceTable table : catalog.tables()) {
            if (table.schema().primaryKey().isEmpty()) {
                leaves.addAll(table.relation().leaves().entrySet());
            }
        }
        leaves.removeIf(leaf -> leaf.getValue().replicaIdentity() != 'n');
        updateWarnings();
    }

    /** Alters the partitions if the publication is the site's own. After a failure, a later call tries again. */
    void setIdentities(Connection connection) throws SQLException {
        if (leaves.isEmpty() || System.nanoTime() - nextAttemptNanos < 0) {
            return;
        }
        boolean isOwn = publication.isOwn(connection);
        for (Map.Entry<Long, SourceTable.Leaf> leaf : List.copyOf(leaves)) {
            String name = leaf.getValue().sqlName();
            if (!lacksIdentity(connection, leaf.getKey(), name) || (isOwn && trySetIdentity(connection, name))) {
                leaves.remove(leaf);
            }
        }
        nextAttemptNanos = System.nanoTime() + Heartbeats.IDLE_INTERVAL_NANOS;
        updateWarnings();
    }

    private static boolean lacksIdentity(Connection connection, long oid, String sqlName) throws SQLException {
        String sql =
                "SELECT FROM pg_class WHERE oid = ?::bigint::oid AND oid::regclass::text = ? AND relreplident <> 'f'";
        return !Database.query(connection, sql, _ -> true, oid, sqlName).isEmpty();
    }

    private static boolean trySetIdentity(Connection connection, String sqlName) throws SQLException {
        try {
            // The statements form one implicit transaction, with which the setting ends.
            Database.execute(
                    connection,
                    "SELECT set_config('lock_timeout', '%d', true); %s".formatted(LOCK_TIMEOUT_MS, getSql(sqlName)));
            LOGGER.info("Ran {}", getSql(sqlName));
            return true;
        } catch (SQLException e) {
            if (connection.isClosed()) {
                throw e;
            }
            LOGGER.debug("Cannot run {}: {}", getSql(sqlName), e.getMessage());
            return false;
        }
    }

    private void updateWarnings() {
        state.identityWarnings = leaves.stream()
                .map(leaf -> "PostgreSQL refuses the updates and deletes of a published partition until "
                        + getSql(leaf.getValue().sqlName()))
                .toList();
    }

    private static String getSql(String sqlName) {
        return "ALTER TABLE %s REPLICA IDENTITY FULL".formatted(sqlName);
    }
}
