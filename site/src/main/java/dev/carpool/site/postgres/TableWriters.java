package dev.carpool.site.postgres;

import dev.carpool.storage.Database;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;

/** Finds the open transactions that have written some relations, by their virtual transaction ids. */
final class TableWriters {
    private static final int POLL_COUNT = 10;
    private static final int POLL_INTERVAL_MS = 100;

    private TableWriters() {}

    static Set<String> findWriters(Connection source, Collection<Long> oids) throws SQLException {
        return new HashSet<>(Database.query(source, """
                SELECT virtualtransaction FROM pg_locks JOIN pg_database d ON d.oid = database
                WHERE datname = current_database() AND relation::bigint = ANY (?::bigint[]) AND mode = 'RowExclusiveLock'""", row -> row.getString(1), (Object) oids.toArray(Long[]::new)));
    }

    /** Removes the transactions that end within about a second from {@code writers}, and returns whether all did. */
    static boolean awaitWriters(Connection source, Collection<Long> oids, Set<String> writers)
            throws SQLException, InterruptedException {
        for (int index = 0; index < POLL_COUNT && !writers.isEmpty(); index++) {
            Thread.sleep(POLL_INTERVAL_MS);
            writers.retainAll(findWriters(source, oids));
        }
        return writers.isEmpty();
    }
}
