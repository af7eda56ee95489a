package dev.carpool.site.postgres;

import dev.carpool.storage.Database;
import java.security.SecureRandom;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.LongStream;

/**
 * A random number that a PostgreSQL server stores as the outcomes of empty transactions, which needs no privilege and no
 * table. Two standbys that were promoted to the same timeline id do not share it, and neither does an older disk image.
 *
 * @param bits bit {@code i} is set if the transaction {@code xids.get(i)} committed
 */
record TimelineMarker(List<Long> xids, long bits) {
    private static final int BIT_COUNT = 48;

    /** Writes a new marker. It is durable once the server has flushed any later WAL, as it does for a new slot or a heartbeat. */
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
                SELECT FROM unnest(?::bigint[]::text[]::xid8[]) WITH ORDINALITY AS marker (id, number)
                WHERE CASE WHEN id >= pg_snapshot_xmax(pg_current_snapshot()) THEN true
                      ELSE pg_xact_status(id) <> CASE ?::bigint >> (number::int - 1) & 1 WHEN 1 THEN 'committed' ELSE 'aborted' END END""";
        return !Database.query(connection, sql, _ -> true, xids.toArray(Long[]::new), bits)
                .isEmpty();
    }

    /** Returns whether a server has every outcome, which VACUUM discards in the end. */
    boolean isStoredIn(Connection connection) throws SQLException {
        String sql = "SELECT FROM pg_xact_status(?::text::xid8) status WHERE status IS NOT NULL";
        return !isContradictedBy(connection)
                && !Database.query(connection, sql, _ -> true, xids.getFirst()).isEmpty();
    }

    private static boolean isCommitted(long bits, int index) {
        return (bits >>> index & 1) == 1;
    }
}
