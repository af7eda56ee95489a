package dev.carpool.engine.compute;

import dev.carpool.core.IntRanges;
import dev.carpool.engine.table.SiteSnapshot;
import dev.carpool.storage.columnar.LookupTables;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The local data from which materialized aggregates are built and maintained. It is thread-safe, and never waits for
 * another node. The evaluator also calls it after the request that named it has ended.
 */
public interface ReplicaSource {
    /** Holds nothing. */
    ReplicaSource NONE = new ReplicaSource() {
        @Override
        public List<IntRanges> getShards() {
            return List.of();
        }

        @Override
        public @Nullable SiteSnapshot findSite(int siteId, long version) {
            return null;
        }

        @Override
        public @Nullable LookupTables findReferences(long version) {
            return null;
        }
    };

    /** Returns disjoint sets of sites. An aggregate holds the sites of one set. */
    List<IntRanges> getShards();

    /** Returns a site at a version, or at its head version if that is earlier; null if nothing is held of it. */
    @Nullable
    SiteSnapshot findSite(int siteId, long version);

    /** Returns the reference tables at a version, or null if they are not held at it. */
    @Nullable
    LookupTables findReferences(long version);
}
