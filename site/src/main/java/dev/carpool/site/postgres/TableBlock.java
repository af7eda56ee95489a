package dev.carpool.site.postgres;

import dev.carpool.storage.Database;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * The open transactions because of which the site cannot read a table.
 *
 * @param mode that of their locks on {@code oids}, as {@code pg_locks} names it
 * @param holders their virtual transaction ids
 * @param minEndNanos the System.nanoTime until which the table is left out in any case
 */
record TableBlock(String reason, Collection<Long> oids, String mode, Set<String> holders, long minEndNanos) {
    private static final String WRITE_MODE = "RowExclusiveLock";
    private static final String EXCLUSIVE_MODE = "AccessExclusiveLock";
    private static final int POLL_COUNT = 10;
    private static final int POLL_INTERVAL_MS = 100;

    private record Lock(String holder, String description) {}

    TableBlock(String reason, Collection<Long> oids, String mode, Set<String> holders) {
        this(reason, oids, mode, holders, System.nanoTime());
    }

    /** Returns a pause before the next attempt to read a table. */
    static TableBlock createDelay(String reason, Duration delay) {
        return new TableBlock(reason, List.of(), "", Set.of(), System.nanoTime() + delay.toNanos());
    }

    /** Returns the tables of which a transaction holds or awaits an exclusive lock, also on a partition, by name. */
    static Map<String, TableBlock> findLockedTables(Connection source, SourceCatalog catalog) throws SQLException {
        Map<String, TableBlock> blocks = new HashMap<>();
        for (SourceTable table : catalog.tables()) {
            List<Long> oids = new ArrayList<>(List.of(table.relation().oid()));
            table.relation().leaves().forEach((oid, leaf) -> {
                oids.add(oid);
                oids.addAll(leaf.ancestorOids());
            });
            List<Lock> locks = readLocks(source, oids, EXCLUSIVE_MODE);
            if (!locks.isEmpty()) {
                String reason = "%s waits for an exclusive lock on %s"
                        .formatted(table.getSqlName(), locks.getFirst().description);
                blocks.put(table.schema().name(), new TableBlock(reason, oids, EXCLUSIVE_MODE, getHolders(locks)));
            }
        }
        return blocks;
    }

    /** Returns the open transactions that have written some relations. */
    static TableBlock findWriters(Connection source, Collection<Long> oids, String reason) throws SQLException {
        return new TableBlock(reason, oids, WRITE_MODE, getHolders(readLocks(source, oids, WRITE_MODE)));
    }

    boolean hasEnded(Connection source) throws SQLException {
        return System.nanoTime() - minEndNanos >= 0
                && (holders.isEmpty() || Collections.disjoint(holders, getHolders(readLocks(source, oids, mode))));
    }

    /** Returns whether the transactions have ended within about a second. */
    boolean awaitEnd(Connection source) throws SQLException, InterruptedException {
        for (int index = 0; index < POLL_COUNT; index++) {
            if (hasEnded(source)) {
                return true;
            }
            Thread.sleep(POLL_INTERVAL_MS);
        }
        return false;
    }

    private static List<Lock> readLocks(Connection source, Collection<Long> oids, String mode) throws SQLException {
        return Database.query(
                source, """
                SELECT virtualtransaction, format('%s by pid %s', relation::regclass, pid)
                FROM pg_locks JOIN pg_database d ON d.oid = database
                WHERE datname = current_database() AND relation::bigint = ANY (?::bigint[]) AND mode = ?
                ORDER BY granted DESC, 2""", row -> new Lock(row.getString(1), row.getString(2)), oids.toArray(Long[]::new), mode);
    }

    private static Set<String> getHolders(List<Lock> locks) {
        return new TreeSet<>(locks.stream().map(Lock::holder).toList());
    }
}
