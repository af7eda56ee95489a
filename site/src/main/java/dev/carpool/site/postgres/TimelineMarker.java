package dev.carpool.site.postgres;

import dev.carpool.storage.Database;
import java.security.SecureRandom;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.LongStream;

/**
 * A random number that a PostgreSQL server stores as the outcomes of empty transactions, which needs no privilege and no
 * table. Two standbys that were promoted to the same timeline id do not share it.
 *
 * @param bits bit {@code i} is set if the transaction {@code xids.get(i)} committed
 */
record TimelineMarker(List<Long> xids, long bits) {
    private static final int BIT_COUNT = 48;

    /** Writes a new marker. It is durable once the server has flushed any later WAL, as it does to create a slot. */
    static TimelineMarker write(Connection connection) throws SQLException {
        long bits = new SecureRandom().nextLong(1L << BIT_COUNT);
        long[] xids = new long[BIT_COUNT];
        connection.setAutoCommit(false);
        for (int index = 0; index < BIT_COUNT; index++) {
            xids[index] = Database.query(connection, "SELECT pg_current_xact_id()::text", row -> row.getLong(1))
                    .getFirst();
            if (isCommitted(bits, index)) {
                connection.commit();
            } else {
                connection.rollback();
            }
        }
        connection.setAutoCommit(true);
        return new TimelineMarker(LongStream.of(xids).boxed().toList(), bits);
    }

    /** Returns whether a server contradicts this marker. An outcome that VACUUM has discarded contradicts nothing. */
    boolean isContradictedBy(Connection connection) throws SQLException {
        String sql = """
                SELECT CASE WHEN id < pg_snapshot_xmax(pg_current_snapshot()) THEN pg_xact_status(id) <> ? ELSE true END
                FROM (SELECT ?::text::xid8 AS id) AS marker""";
        for (int index = 0; index < xids.size(); index++) {
            String expectedStatus = isCommitted(bits, index) ? "committed" : "aborted";
            if (Database.query(connection, sql, row -> row.getBoolean(1), expectedStatus, xids.get(index))
                    .getFirst()) {
                return true;
            }
        }
        return false;
    }

    private static boolean isCommitted(long bits, int index) {
        return (bits >>> index & 1) == 1;
    }
}
