package dev.carpool.coordinator.cluster;

import dev.carpool.coordinator.loop.HubCalls;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.HeldColumns;
import dev.carpool.core.statistics.TableStatistics;
import dev.carpool.protocol.GetInventory;
import dev.carpool.protocol.HubMethods;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Fetches the changes to a hub's planning inputs when its heartbeat announces some, and merges those of all hubs. */
final class InventoryFetcher {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final HubCalls calls;
    private final RetainedSlices retained;
    private final Runnable onUrgentChange;
    private final Set<String> pendingHubs = new HashSet<>();
    private final Map<String, Long> tagsByHub = new HashMap<>();
    private final Map<String, List<HeldColumns>> heldColumnsByHub = new HashMap<>();
    private Map<Integer, Map<String, TableStatistics>> statistics = Map.of();
    private IntRanges describedSites = IntRanges.EMPTY;
    private List<HeldColumns> reportedColumns = List.of();
    private List<HeldColumns> heldColumns = List.of();

    /** {@code onUrgentChange} runs after a change for which windows may be waiting. */
    InventoryFetcher(HubCalls calls, RetainedSlices retained, Runnable onUrgentChange) {
        this.calls = calls;
        this.retained = retained;
        this.onUrgentChange = onUrgentChange;
    }

    /** Requests a hub's changes, unless its inventory with {@code announcedTag} is known or a request is outstanding. */
    void fetchIfChanged(String hub, long announcedTag) {
        long knownTag = tagsByHub.getOrDefault(hub, 0L);
        if (knownTag != announcedTag && pendingHubs.add(hub)) {
            calls.send(
                    hub,
                    HubMethods.GET_INVENTORY,
                    new GetInventory(knownTag),
                    TIMEOUT,
                    reply -> {
                        pendingHubs.remove(hub);
                        applyChanges(hub, reply);
                    },
                    _ -> pendingHubs.remove(hub));
        }
    }

    boolean hasInventory(String hub) {
        return tagsByHub.containsKey(hub);
    }

    void removeHub(String hub) {
        tagsByHub.remove(hub);
        heldColumnsByHub.remove(hub);
        retained.applyReport(hub, new GetInventory.Retained(true, List.of()));
    }

    /** Returns the statistics by site id and table name. The instance changes only when they do. */
    Map<Integer, Map<String, TableStatistics>> getStatistics() {
        return statistics;
    }

    IntRanges getDescribedSites() {
        return describedSites;
    }

    /** Returns the columns of some hubs, with the sites of equal columns and dates merged. The instance changes only when they do. */
    List<HeldColumns> mergeHeldColumns(Stream<String> hubs) {
        List<HeldColumns> reported = hubs.flatMap(hub -> heldColumnsByHub.getOrDefault(hub, List.of()).stream())
                .toList();
        if (!reported.equals(reportedColumns)) {
            reportedColumns = reported;
            Map<List<?>, HeldColumns> merged = new LinkedHashMap<>();
            reported.forEach(held -> merged.merge(
                    List.of(held.table(), held.columns(), held.dates()),
                    held,
                    (first, _) -> new HeldColumns(
                            held.table(), held.columns(), first.sites().union(held.sites()), held.dates())));
            heldColumns = List.copyOf(merged.values());
        }
        return heldColumns;
    }

    private void applyChanges(String hub, GetInventory.Reply reply) {
        tagsByHub.put(hub, reply.tag());
        retained.applyReport(hub, reply.retained());
        if (reply.heldColumns() != null) {
            heldColumnsByHub.put(hub, reply.heldColumns());
        }
        // An offline site keeps its last statistics.
        boolean hasNewStatistics =
                !statistics.entrySet().containsAll(reply.statistics().entrySet());
        if (hasNewStatistics) {
            Map<Integer, Map<String, TableStatistics>> merged = new HashMap<>(statistics);
            merged.putAll(reply.statistics());
            statistics = merged;
            describedSites = describedSites.union(
                    IntRanges.from(reply.statistics().keySet().stream().mapToInt(Integer::intValue)));
        }
        if (hasNewStatistics || reply.retained().isComplete()) {
            onUrgentChange.run();
        }
    }
}
