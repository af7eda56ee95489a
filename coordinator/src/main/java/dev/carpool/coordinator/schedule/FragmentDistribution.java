package dev.carpool.coordinator.schedule;

import dev.carpool.protocol.FragmentGroup;
import dev.carpool.protocol.FragmentGroupCodec;
import dev.carpool.protocol.RunTasks;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Tracks which hubs have each fragment group of a window. Groups that go to the same hubs are encoded together, once. */
final class FragmentDistribution {
    private final List<FragmentGroup> groups;

    /** By hub, the indexes of the groups that it has been sent. */
    private final Map<String, BitSet> sentByHub = new HashMap<>();

    /** By hub, the indexes of the groups for its next request. */
    private final Map<String, BitSet> unsentByHub = new TreeMap<>();

    FragmentDistribution(List<FragmentGroup> groups) {
        this.groups = groups;
    }

    /** Adds a group to a hub's next request, unless the hub has it. */
    void requireGroup(String hub, int sharedAggregateIndex) {
        BitSet sent = sentByHub.computeIfAbsent(hub, _ -> new BitSet());
        if (!sent.get(sharedAggregateIndex)) {
            sent.set(sharedAggregateIndex);
            unsentByHub.computeIfAbsent(hub, _ -> new BitSet()).set(sharedAggregateIndex);
        }
    }

    /** Returns the {@link RunTasks#fragmentGroups} of each hub's next request. Throws if a definition cannot be encoded. */
    Map<String, List<byte[]>> takeUnsentGroups() {
        Map<Integer, List<String>> hubsByIndex = new TreeMap<>();
        unsentByHub.forEach((hub, indexes) -> indexes.stream()
                .forEach(index -> hubsByIndex
                        .computeIfAbsent(index, _ -> new ArrayList<>())
                        .add(hub)));
        unsentByHub.clear();
        Map<List<String>, List<FragmentGroup>> groupsByHubs = new LinkedHashMap<>();
        hubsByIndex.forEach((index, hubs) ->
                groupsByHubs.computeIfAbsent(hubs, _ -> new ArrayList<>()).add(groups.get(index)));
        Map<String, List<byte[]>> encodedByHub = new HashMap<>();
        groupsByHubs.forEach((hubs, common) -> {
            byte[] encoded = FragmentGroupCodec.encode(common);
            hubs.forEach(hub ->
                    encodedByHub.computeIfAbsent(hub, _ -> new ArrayList<>()).add(encoded));
        });
        return encodedByHub;
    }
}
