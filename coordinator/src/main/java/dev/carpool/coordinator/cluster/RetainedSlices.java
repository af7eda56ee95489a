package dev.carpool.coordinator.cluster;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.protocol.GetInventory;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The slices that the hubs report, with the sites of all hubs merged. The planner rebuilds its index from each new
 * list, so there is at most one for each {@link GetInventory#RETAINED_INTERVAL}, however many hubs report.
 */
final class RetainedSlices {
    private final Predicate<String> isLive;
    private final Map<Key, Map<String, IntRanges>> sitesByHub = new HashMap<>();
    private final Map<String, Integer> sliceCounts = new HashMap<>();
    private final Map<Key, Slice> merged = new LinkedHashMap<>();
    private final Set<Key> changedKeys = new LinkedHashSet<>();
    private List<Slice> published = List.of();
    private OptionalLong publishedAtNanos = OptionalLong.empty();

    private record Key(AggregateDefinition definition, IntRanges dates) {}

    RetainedSlices(Predicate<String> isLive) {
        this.isLive = isLive;
    }

    void applyReport(String hub, GetInventory.Retained report) {
        if (report.isComplete()) {
            List.copyOf(sitesByHub.keySet()).forEach(key -> setSites(key, hub, IntRanges.EMPTY));
            publishedAtNanos = OptionalLong.empty();
        }
        report.slices().forEach(slice -> setSites(new Key(slice.definition(), slice.dates()), hub, slice.sites()));
    }

    /** Makes the next list reflect a change in the set of live hubs. */
    void handleLivenessChange() {
        changedKeys.addAll(sitesByHub.keySet());
        publishedAtNanos = OptionalLong.empty();
    }

    int getSliceCount(String hub) {
        return sliceCounts.getOrDefault(hub, 0);
    }

    /** Returns the slices that live hubs retain. The instance changes only after a report has changed them. */
    List<Slice> getSlices(long nowNanos) {
        boolean isDue = publishedAtNanos.isEmpty()
                || nowNanos - publishedAtNanos.getAsLong() >= GetInventory.RETAINED_INTERVAL.toNanos();
        if (isDue && !changedKeys.isEmpty()) {
            changedKeys.forEach(this::mergeSites);
            changedKeys.clear();
            published = List.copyOf(merged.values());
            publishedAtNanos = OptionalLong.of(nowNanos);
        }
        return published;
    }

    private void setSites(Key key, String hub, IntRanges sites) {
        Map<String, IntRanges> byHub = sitesByHub.computeIfAbsent(key, _ -> new HashMap<>());
        int oldSize = byHub.size();
        IntRanges oldSites = sites.isEmpty() ? byHub.remove(hub) : byHub.put(hub, sites);
        sliceCounts.merge(hub, byHub.size() - oldSize, Integer::sum);
        if (!sites.equals(Objects.requireNonNullElse(oldSites, IntRanges.EMPTY))) {
            changedKeys.add(key);
        }
        if (byHub.isEmpty()) {
            sitesByHub.remove(key);
        }
    }

    private void mergeSites(Key key) {
        IntRanges sites = sitesByHub.getOrDefault(key, Map.of()).entrySet().stream()
                .filter(entry -> isLive.test(entry.getKey()))
                .map(Map.Entry::getValue)
                .reduce(IntRanges.EMPTY, IntRanges::union);
        if (sites.isEmpty()) {
            merged.remove(key);
        } else {
            merged.put(key, new Slice(key.definition, sites, key.dates));
        }
    }
}
