package dev.carpool.site.postgres;

import dev.carpool.storage.Database;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The commits that follow the slot's position. The stream omits a transaction that has only DDL, but PostgreSQL's
 * plugin test_decoding reports it.
 *
 * @param lastCommitMicros at least the time of the last commit that is no heartbeat; 0 if there is none
 * @param lsnsByXid the end of the commit record of each requested transaction that was found
 */
record RecentCommits(long lastCommitMicros, Map<Long, Long> lsnsByXid) {
    private static final Logger LOGGER = LoggerFactory.getLogger(RecentCommits.class);

    /** The server holds the plugin's whole output in a temporary file. */
    private static final long MAX_WAL_BYTES = 64 << 20;

    private static final String COMMITS_SQL = """
            WITH commits AS (
                SELECT xid::text::bigint, max(lsn - '0/0')::bigint AS lsn,
                       max(extract(epoch FROM substring(data FROM '^COMMIT .*at (.*)[)]$')::timestamptz) * 1000000)::bigint AS micros
                FROM pg_logical_slot_peek_changes(?::name, NULL, NULL, 'include-timestamp', 'on')
                GROUP BY 1 HAVING NOT bool_or(starts_with(data, 'message: transactional: 1 prefix: ' || ?)))
            SELECT 0, max(micros) FROM commits WHERE micros <= ?
            UNION ALL SELECT xid, lsn FROM commits WHERE xid = ANY (?::bigint[]) ORDER BY 1""";

    /**
     * Decodes a temporary copy of the slot. Without the plugin or a free slot, or with too much WAL, it finds no
     * transaction and assumes a commit at {@code maxMicros}.
     *
     * @param connection must not be in a transaction, and must have flushed the WAL after {@code maxMicros}
     * @param maxMicros later commits do not count for {@link #lastCommitMicros}
     */
    static RecentCommits read(Connection connection, ReplicationSlot slot, long maxMicros, Set<Long> xids)
            throws SQLException {
        RecentCommits unknown = new RecentCommits(maxMicros, Map.of());
        if (slot.getUnconfirmedBytes(connection) > MAX_WAL_BYTES) {
            return unknown;
        }
        ReplicationSlot copy =
                new ReplicationSlot("carpool_" + UUID.randomUUID().toString().replace('-', '_'));
        try {
            Database.execute(connection, "SET statement_timeout = '5s'");
            Database.query(
                    connection,
                    "SELECT pg_copy_logical_replication_slot(?::name, ?::name, true, 'test_decoding')",
                    _ -> true,
                    slot.name(),
                    copy.name());
            List<Map.Entry<Long, Long>> rows = Database.query(
                    connection,
                    COMMITS_SQL,
                    row -> Map.entry(row.getLong(1), row.getLong(2)),
                    copy.name(),
                    Heartbeats.PREFIX,
                    maxMicros,
                    xids.toArray(Long[]::new));
            return new RecentCommits(
                    rows.getFirst().getValue(),
                    rows.stream().skip(1).collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
        } catch (SQLException e) {
            LOGGER.info("Cannot read the commit times of DDL with test_decoding: SQLSTATE {}", e.getSQLState());
            return unknown;
        } finally {
            Database.execute(connection, "SET statement_timeout = 0");
            copy.dropIfExists(connection);
        }
    }
}
