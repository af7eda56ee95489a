package dev.carpool.coordinator;

import dev.carpool.core.config.LiveTopology;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.protocol.CommitIndexStore;
import dev.carpool.protocol.HubCaller;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Calls {@link CommitIndexStore#EXCHANGE}, which also shows whether a hub is reachable. */
public interface HubProbe {
    Duration TIMEOUT = Duration.ofSeconds(2);

    /** Sends the request to every hub, and returns the replies by hub name. */
    Map<String, CompletableFuture<CommitIndexStore.Reply>> exchangeMark(CommitIndexStore.Request request);

    static HubProbe create(HubCaller hubs, LiveTopology topology) {
        return request -> topology.get().hubs().stream()
                .collect(Collectors.toMap(
                        NodeAddress::name, hub -> hubs.call(hub.name(), CommitIndexStore.EXCHANGE, request, TIMEOUT)));
    }
}
