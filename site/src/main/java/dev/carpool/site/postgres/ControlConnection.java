package dev.carpool.site.postgres;

import dev.carpool.storage.Database;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The queries that a running stream needs. They may queue behind the store's DDL, which may itself wait for a backfill's
 * lock. PostgreSQL cannot see that cycle, so a lock timeout is reported before the query is repeated. The last one is thrown.
 */
final class ControlConnection {
    private static final int POLL_INTERVAL_MS = 5;
    private static final int POLLS_PER_STALL_REPORT = 100;
    private static final int MAX_LOCK_TIMEOUT_COUNT = 4;
    private static final String LSN_SQL = "(pg_current_wal_insert_lsn() - '0/0')::bigint";

    /** The timeout keeps a paused site from delaying the store's VACUUM. */
    private static final String RETAIN_SNAPSHOT_SQL = """
            BEGIN ISOLATION LEVEL REPEATABLE READ; SET LOCAL idle_in_transaction_session_timeout = '60s';
            SELECT pg_current_snapshot()::text, %s; SAVEPOINT lookup""".formatted(LSN_SQL);

    /** Releases a query's locks and settings, and keeps the snapshot. */
    private static final String END_LOOKUP_SQL = "ROLLBACK TO lookup";

    private final Connection connection;
    private final Listener listener;
    private @Nullable TransactionSnapshot snapshot;
    private boolean isSnapshotRetained;
    /** While a transaction retains {@link #snapshot}, a position in the WAL after the commits that it shows. */
    private @Nullable String retainedLsn;

    /** Called repeatedly while a query cannot proceed. */
    interface Listener {
        void handleLockTimeout() throws IOException;

        void handleStall(String reason) throws SQLException, IOException;
    }

    private interface Query<T> {
        T run() throws SQLException;
    }

    ControlConnection(Connection connection, Listener listener) {
        this.connection = connection;
        this.listener = listener;
    }

    static void setLockTimeout(Connection connection) throws SQLException {
        Database.execute(connection, "SET lock_timeout = " + Repair.LOCK_TIMEOUT_MS);
    }

    static boolean isLockTimeout(SQLException error) {
        return "55P03".equals(error.getSQLState());
    }

    boolean isClosed() throws SQLException {
        return connection.isClosed();
    }

    /** After one lock timeout, it takes from {@code earlier} what needs a table's lock. */
    SourceCatalog readCatalog(SourceCatalog earlier, String publication) throws SQLException, IOException {
        return retryLockTimeouts(
                () -> SourceCatalog.read(connection, earlier.schemas(), publication),
                () -> earlier.readWithoutLocks(connection, publication));
    }

    /** Returns the values of the first row of each statement. A prepared statement would take the jsonb operator {@code ?} for a parameter. */
    List<@Nullable String> selectRow(String sql) throws SQLException, IOException {
        return retryLockTimeouts(() -> {
            if (retainedLsn == null) {
                return selectValues(sql);
            }
            try {
                return selectValues(sql + "; " + END_LOOKUP_SQL);
            } catch (SQLException e) {
                if (!connection.isClosed()) {
                    Database.execute(connection, END_LOOKUP_SQL);
                }
                throw e;
            }
        });
    }

    /**
     * Sets whether {@link #selectRow} keeps the snapshot of the next {@link #awaitCommit}, until a commit needs a newer
     * one. The catalog must not be read meanwhile.
     */
    void setSnapshotRetained(boolean isRetained) throws SQLException {
        isSnapshotRetained = isRetained;
        if (!isRetained && retainedLsn != null) {
            retainedLsn = null;
            Database.execute(connection, "COMMIT");
        }
    }

    /** Returns an expression for a position in the WAL after every commit that {@link #selectRow} sees. */
    String getSnapshotLsnSql() {
        return Objects.requireNonNullElse(retainedLsn, LSN_SQL);
    }

    /** Returns once PostgreSQL shows a transaction of the stream. */
    void awaitCommit(int xid) throws SQLException, IOException, InterruptedException {
        if (isSnapshotRetained && retainedLsn == null) {
            snapshot = null;
        }
        for (int pollCount = 0; snapshot == null || !snapshot.isVisible(xid); pollCount++) {
            if (pollCount % POLLS_PER_STALL_REPORT == POLLS_PER_STALL_REPORT - 1) {
                listener.handleStall(CommitGate.STANDBY_WAIT_REASON);
            }
            Thread.sleep(pollCount == 0 ? 0 : POLL_INTERVAL_MS);
            snapshot = isSnapshotRetained ? retainSnapshot() : TransactionSnapshot.read(connection);
        }
    }

    private TransactionSnapshot retainSnapshot() throws SQLException {
        List<@Nullable String> values = selectValues((retainedLsn == null ? "" : "COMMIT; ") + RETAIN_SNAPSHOT_SQL);
        retainedLsn = values.getLast();
        return TransactionSnapshot.parse(Objects.requireNonNull(values.getFirst()));
    }

    private List<@Nullable String> selectValues(String sql) throws SQLException {
        List<@Nullable String> values = new ArrayList<>();
        try (Statement statement = connection.createStatement()) {
            for (boolean hasRows = statement.execute(sql);
                    hasRows || statement.getUpdateCount() >= 0;
                    hasRows = statement.getMoreResults()) {
                if (hasRows && statement.getResultSet().next()) {
                    values.addAll(Database.getTexts(statement.getResultSet(), 1));
                }
            }
        }
        return values;
    }

    private <T> T retryLockTimeouts(Query<T> query) throws SQLException, IOException {
        return retryLockTimeouts(query, query);
    }

    private <T> T retryLockTimeouts(Query<T> firstQuery, Query<T> retryQuery) throws SQLException, IOException {
        for (int attemptCount = 1; ; attemptCount++) {
            try {
                return (attemptCount == 1 ? firstQuery : retryQuery).run();
            } catch (SQLException e) {
                if (!isLockTimeout(e) || attemptCount == MAX_LOCK_TIMEOUT_COUNT) {
                    throw e;
                }
                listener.handleLockTimeout();
            }
        }
    }
}
