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
 * @param marker written before the site's copy or its latest clean stop; an earlier release wrote none on the first timeline
 */
record SourceTimeline(
        String systemId, long timelineId, @Nullable TimelineMarker marker) {
    private static final long FIRST_TIMELINE_ID = 1;

    static SourceTimeline read(Connection replicationConnection) throws SQLException {
        return Database.query(
                        replicationConnection,
                        "IDENTIFY_SYSTEM",
                        row -> new SourceTimeline(row.getString(1), row.getLong(2), null))
                .getFirst();
    }

    /** Returns the timeline of a new copy. */
    SourceTimeline writeMarker(Connection connection) throws SQLException {
        return new SourceTimeline(systemId, timelineId, TimelineMarker.write(connection));
    }

    /**
     * Returns this timeline with its stored marker, and throws unless it continues the site's rows. A slot proves nothing: it
     * may have been copied from another server, or be left from this server's earlier time as the primary.
     *
     * @param stored null if an earlier release wrote the position, which may then have missed any failover
     */
    SourceTimeline requireContinuation(@Nullable SourceTimeline stored, Connection connection) throws SQLException {
        if (stored == null ? !isFirst() : !systemId.equals(stored.systemId) || timelineId != stored.timelineId) {
            throw new CopyRequiredException(
                    "PostgreSQL has failed over, or was restored or upgraded: it has %s, and the site's rows have %s."
                            .formatted(this, stored == null ? "no recorded timeline" : stored));
        }
        if (stored == null || (isFirst() && stored.marker == null)) {
            return this;
        }
        if (stored.marker == null || stored.marker.isContradictedBy(connection)) {
            throw new CopyRequiredException(
                    "PostgreSQL has %s, but the site's rows may be from another standby that was promoted to it, or from before a restore."
                            .formatted(this));
        }
        return stored;
    }

    private boolean isFirst() {
        return timelineId == FIRST_TIMELINE_ID;
    }

    @Override
    public String toString() {
        return "system_id=%s, timeline=%d".formatted(systemId, timelineId);
    }
}
