package dev.carpool.core.config;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.carpool.core.IntRanges;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A {@link SiteLink} as a file or a log entry holds it.
 *
 * @param hubs every hub in order of preference, in a topology that predates shards; otherwise empty
 */
record StoredSite(
        int siteId,
        String region,
        double bandwidthMbit,
        double roundTripMs,
        @Nullable LinkLimit limit,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> hubs) {
    SiteLink toLink() {
        return new SiteLink(
                siteId, region, bandwidthMbit, roundTripMs, Objects.requireNonNullElse(limit, LinkLimit.NONE));
    }

    /** Returns shards of {@link Shard#DERIVED_EPOCH} in which each site has the first two hubs of its list. */
    static List<Shard> deriveShards(List<StoredSite> sites) {
        List<Shard> shards = new ArrayList<>();
        Map<List<String>, IntRanges> sitesByReplicas = new LinkedHashMap<>();
        for (StoredSite site : sites) {
            List<String> replicas = site.hubs.stream().limit(2).toList();
            if (replicas.isEmpty()) {
                continue;
            }
            if (site.siteId == SiteLink.REFERENCE_SITE_ID) {
                shards.add(new Shard(Shard.REFERENCE_ID, Shard.DERIVED_EPOCH, IntRanges.of(site.siteId), replicas));
            } else {
                sitesByReplicas.merge(replicas, IntRanges.of(site.siteId), IntRanges::union);
            }
        }
        int id = Shard.REFERENCE_ID;
        for (Map.Entry<List<String>, IntRanges> entry : sitesByReplicas.entrySet()) {
            shards.add(new Shard(++id, Shard.DERIVED_EPOCH, entry.getValue(), entry.getKey()));
        }
        return shards;
    }
}
