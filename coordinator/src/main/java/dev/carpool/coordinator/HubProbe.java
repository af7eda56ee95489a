package dev.carpool.coordinator;

import dev.carpool.core.config.LiveTopology;
import dev.carpool.protocol.CommitMark;
import dev.carpool.protocol.HubCaller;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Calls {@link CommitMark#EXCHANGE}, which also shows whether a hub is reachable. */
public interface HubProbe {
    Duration TIMEOUT = Duration.ofSeconds(2);

    /** Sends the mark to the first maxHubCount hubs, and returns one future for each. */
    List<CompletableFuture<CommitMark>> exchangeMark(CommitMark mark, int maxHubCount);

    static HubProbe create(HubCaller hubs, LiveTopology topology) {
        return (mark, maxHubCount) -> topology.get().hubs().stream()
                .limit(maxHubCount)
                .map(hub -> hubs.call(hub.name(), CommitMark.EXCHANGE, mark, TIMEOUT))
                .toList();
    }
}
