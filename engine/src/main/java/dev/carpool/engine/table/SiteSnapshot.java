package dev.carpool.engine.table;

import dev.carpool.core.MergeIntervals;
import java.util.Map;

/**
 * The replicas of one site's tables at a version. The site, the incarnation and the version identify the rows, whichever
 * segments hold them.
 *
 * @param headVersion the version up to which the change logs are complete; at least version
 * @param merges the versions from which the change logs give no exact difference
 */
public record SiteSnapshot(
        int siteId,
        long incarnation,
        long version,
        long headVersion,
        MergeIntervals merges,
        Map<String, TableReplica> tables) {
    /** Creates a snapshot at the head version. */
    public SiteSnapshot(
            int siteId, long incarnation, long version, MergeIntervals merges, Map<String, TableReplica> tables) {
        this(siteId, incarnation, version, version, merges, tables);
    }

    public TableReplica getTable(String name) {
        return tables.getOrDefault(name, TableReplica.EMPTY);
    }

    /** Returns whether the site knows its rows at a version, and the logs reach it. */
    public boolean isExactAt(long otherVersion) {
        return otherVersion <= headVersion
                && merges.intervals().stream()
                        .noneMatch(interval ->
                                otherVersion > interval.startVersion() && otherVersion < interval.endVersion());
    }
}
