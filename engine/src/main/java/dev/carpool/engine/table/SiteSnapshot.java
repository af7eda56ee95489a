package dev.carpool.engine.table;

import dev.carpool.core.MergeIntervals;
import java.util.Map;

/**
 * The replicas of one site's tables at a version. The site, the incarnation and the version identify the rows, whichever
 * segments hold them.
 *
 * @param version not after the site's head version
 * @param merges the versions from which the change logs give no exact difference
 */
public record SiteSnapshot(
        int siteId, long incarnation, long version, MergeIntervals merges, Map<String, TableReplica> tables) {
    public TableReplica getTable(String name) {
        return tables.getOrDefault(name, TableReplica.EMPTY);
    }

    /** Returns whether the site knows its rows at a version. */
    public boolean isExactAt(long otherVersion) {
        return merges.intervals().stream()
                .noneMatch(interval -> otherVersion > interval.startVersion() && otherVersion < interval.endVersion());
    }
}
