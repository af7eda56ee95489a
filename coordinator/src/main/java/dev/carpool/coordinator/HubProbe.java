package dev.carpool.coordinator;

import dev.carpool.core.config.LiveTopology;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.protocol.HubCaller;
import dev.carpool.protocol.HubWitness;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Calls {@link HubWitness#EXCHANGE}, which also shows whether a hub is reachable. */
public interface HubProbe {
    Duration TIMEOUT = Duration.ofSeconds(2);

    /** Sends the request to every hub, and returns the replies by hub name. */
    Map<String, CompletableFuture<HubWitness.Reply>> exchangeMark(HubWitness.Request request);

    static HubProbe create(HubCaller hubs, LiveTopology topology) {
        return request -> topology.get().hubs().stream()
                .collect(Collectors.toMap(
                        NodeAddress::name, hub -> hubs.call(hub.name(), HubWitness.EXCHANGE, request, TIMEOUT)));
    }
}
