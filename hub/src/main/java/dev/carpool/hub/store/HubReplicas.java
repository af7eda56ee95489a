package dev.carpool.hub.store;

import dev.carpool.core.IntRanges;
import dev.carpool.engine.compute.ReplicaSource;
import dev.carpool.engine.table.SiteSnapshot;
import dev.carpool.hub.link.ReferenceStore;
import dev.carpool.storage.columnar.LookupTables;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Gives the engine's materialized aggregates access to what a hub holds. It is thread-safe. */
final class HubReplicas implements ReplicaSource {
    private final Map<Integer, RetainedSite> sites;
    private final ReferenceStore references;

    private volatile @Nullable List<IntRanges> shards;

    HubReplicas(Map<Integer, RetainedSite> sites, ReferenceStore references) {
        this.sites = sites;
        this.references = references;
    }

    void setShards(List<IntRanges> newShards) {
        shards = newShards;
    }

    /** All sites form one shard until {@link #setShards} is called. */
    @Override
    public List<IntRanges> getShards() {
        return Objects.requireNonNullElseGet(
                shards, () -> List.of(IntRanges.from(sites.keySet().stream().mapToInt(siteId -> siteId))));
    }

    @Override
    public @Nullable SiteSnapshot findSite(int siteId, long version) {
        RetainedSite site = sites.get(siteId);
        SiteState state = site == null ? null : site.store().getState();
        return (state == null || state.headVersion() == 0)
                ? null
                : state.getSnapshot(siteId, Math.min(version, state.headVersion()));
    }

    @Override
    public @Nullable LookupTables findReferences(long version) {
        return references.findHeldSnapshot(version).orElse(null);
    }
}
