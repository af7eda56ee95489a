package dev.carpool.site.postgres;

import dev.carpool.core.catalog.TableSchema;
import dev.carpool.storage.Database;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The queries that a running stream needs. They may queue behind the store's DDL, which may itself wait for a backfill's
 * lock. PostgreSQL cannot see that cycle, so each lock timeout is reported before the query is repeated.
 */
final class ControlConnection {
    private static final int POLL_INTERVAL_MS = 5;
    private static final int POLLS_PER_STALL_REPORT = 100;

    private final Connection connection;
    private final Listener listener;
    private @Nullable TransactionSnapshot snapshot;

    /** Called repeatedly while a query cannot proceed. */
    interface Listener {
        void handleLockTimeout() throws IOException;

        void handleStall(String reason) throws SQLException, IOException;
    }

    private interface Query<T> {
        T run() throws SQLException;
    }

    ControlConnection(Connection connection, Listener listener) throws SQLException {
        this.connection = connection;
        this.listener = listener;
        Database.execute(connection, "SET lock_timeout = " + Repair.LOCK_TIMEOUT_MS);
    }

    static boolean isLockTimeout(SQLException error) {
        return "55P03".equals(error.getSQLState());
    }

    boolean isClosed() throws SQLException {
        return connection.isClosed();
    }

    SourceCatalog readCatalog(List<TableSchema> schemas, String publication) throws SQLException, IOException {
        return retryLockTimeouts(() -> SourceCatalog.read(connection, schemas, publication));
    }

    /** Returns the values of the first row of each statement. A prepared statement would take the jsonb operator {@code ?} for a parameter. */
    List<@Nullable String> selectRow(String sql) throws SQLException, IOException {
        return retryLockTimeouts(() -> {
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
        });
    }

    /** Returns once PostgreSQL shows a transaction of the stream. */
    void awaitCommit(int xid) throws SQLException, IOException, InterruptedException {
        for (int pollCount = 0; snapshot == null || !snapshot.isVisible(xid); pollCount++) {
            if (pollCount % POLLS_PER_STALL_REPORT == POLLS_PER_STALL_REPORT - 1) {
                listener.handleStall(CommitGate.STANDBY_WAIT_REASON);
            }
            Thread.sleep(pollCount == 0 ? 0 : POLL_INTERVAL_MS);
            snapshot = TransactionSnapshot.read(connection);
        }
    }

    private <T> T retryLockTimeouts(Query<T> query) throws SQLException, IOException {
        while (true) {
            try {
                return query.run();
            } catch (SQLException e) {
                if (!isLockTimeout(e)) {
                    throw e;
                }
                listener.handleLockTimeout();
            }
        }
    }
}
