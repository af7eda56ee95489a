package dev.carpool.hub.store;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Slice;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the partitions of one definition by site and dates. With the date as a key, a site's partitions are disjoint and
 * serve any of their dates; otherwise each serves exactly its own. The lock of its {@link StoredAggregate} guards it.
 */
final class PartitionIndex {
    private final StoreContext store;
    private final AggregateDefinition definition;
    private final boolean hasDateKey;
    private final Map<Integer, List<Partition>> partitionsBySite = new HashMap<>();

    /** The result of {@link #getSlices}; null after a partition was added or removed. */
    private @Nullable List<Slice> slices;

    PartitionIndex(StoreContext store, AggregateDefinition definition, boolean hasDateKey) {
        this.store = store;
        this.definition = definition;
        this.hasDateKey = hasDateKey;
    }

    Set<Integer> getSiteIds() {
        return partitionsBySite.keySet();
    }

    /** Returns all partitions, including those that {@link #getPartitions} would drop. */
    Stream<Partition> streamPartitions() {
        return partitionsBySite.values().stream().flatMap(List::stream);
    }

    /** Returns the sites and dates that have partitions. */
    List<Slice> getSlices() {
        if (slices == null) {
            slices = findSlices();
        }
        return slices;
    }

    void invalidateSlices() {
        slices = null;
    }

    /** Returns the partitions that serve some dates, with a new one for the dates that none has. */
    List<Partition> openPartitions(int siteId, IntRanges dates) {
        List<Partition> partitions = new ArrayList<>(findPartitions(siteId, dates));
        IntRanges missingDates = findMissingDates(partitions, dates);
        if (!missingDates.isEmpty()) {
            partitions.add(new Partition(siteId, missingDates));
            partitionsBySite.computeIfAbsent(siteId, _ -> new ArrayList<>()).add(partitions.getLast());
            slices = null;
        }
        return partitions;
    }

    List<Partition> findPartitions(int siteId, IntRanges dates) {
        return getPartitions(siteId).stream()
                .filter(partition ->
                        hasDateKey ? !partition.dates.intersect(dates).isEmpty() : partition.dates.equals(dates))
                .toList();
    }

    /** Returns a site's partitions, after dropping the revisions of an old incarnation and the partitions left idle. */
    List<Partition> getPartitions(int siteId) {
        List<Partition> partitions = partitionsBySite.get(siteId);
        if (partitions == null) {
            return List.of();
        }
        long incarnation = store.getTimeline(siteId).getIncarnation();
        for (Partition partition : partitions) {
            if (partition.incarnation != incarnation) {
                partition.revisions.clear();
            }
        }
        if (partitions.removeIf(partition -> partition.revisions.isEmpty() && partition.updates.isEmpty())) {
            slices = null;
        }
        return partitions;
    }

    static IntRanges findMissingDates(List<Partition> partitions, IntRanges dates) {
        return partitions.stream().map(partition -> partition.dates).reduce(dates, IntRanges::subtract);
    }

    private List<Slice> findSlices() {
        Map<IntRanges, List<Integer>> sitesByDates = new HashMap<>();
        partitionsBySite.keySet().forEach(siteId -> {
            Stream<IntRanges> dates = getPartitions(siteId).stream().map(partition -> partition.dates);
            (hasDateKey ? dates.reduce(IntRanges::union).stream() : dates)
                    .forEach(heldDates -> sitesByDates
                            .computeIfAbsent(heldDates, _ -> new ArrayList<>())
                            .add(siteId));
        });
        return sitesByDates.entrySet().stream()
                .map(entry -> new Slice(
                        definition, IntRanges.from(entry.getValue().stream().mapToInt(id -> id)), entry.getKey()))
                .toList();
    }
}
