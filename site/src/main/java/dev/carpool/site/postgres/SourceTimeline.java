package dev.carpool.site.postgres;

import dev.carpool.storage.Database;
import java.sql.Connection;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/**
 * One linear history of a PostgreSQL server's WAL. LSNs, transaction ids and oids are comparable only within it.
 *
 * @param systemId changed by initdb, and so by pg_upgrade
 * @param timelineId changed by a promotion or a point-in-time recovery
 */
record SourceTimeline(String systemId, long timelineId) {
    private static final long FIRST_TIMELINE_ID = 1;

    static SourceTimeline read(Connection replicationConnection) throws SQLException {
        return Database.query(
                        replicationConnection,
                        "IDENTIFY_SYSTEM",
                        row -> new SourceTimeline(row.getString(1), row.getLong(2)))
                .getFirst();
    }

    /**
     * Throws unless this timeline continues the site's rows. A slot proves nothing: it may have been copied from another
     * server, or be left from this server's earlier time as the primary.
     *
     * @param stored null if an earlier release wrote the position, which may then have missed any failover
     */
    void requireContinuation(@Nullable SourceTimeline stored) {
        if (stored == null ? timelineId != FIRST_TIMELINE_ID : !equals(stored)) {
            throw new CopyRequiredException(
                    "PostgreSQL has failed over, or was restored or upgraded: it has %s, and the site's rows have %s."
                            .formatted(this, stored == null ? "no recorded timeline" : stored));
        }
    }

    @Override
    public String toString() {
        return "system_id=%s, timeline=%d".formatted(systemId, timelineId);
    }
}
