package dev.carpool.coordinator.cluster;

import dev.carpool.coordinator.loop.EventLoop;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.protocol.Failure;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides which hubs are live. */
final class HubLiveness {
    private static final Logger LOG = LoggerFactory.getLogger(HubLiveness.class);

    private final EventLoop loop;
    private final HubRegistry hubs;
    private final HubSelector selector;
    private final Runnable onReturn;
    private final BiConsumer<String, Failure> onFailure;

    HubLiveness(
            EventLoop loop,
            HubRegistry hubs,
            HubSelector selector,
            Runnable onReturn,
            BiConsumer<String, Failure> onFailure) {
        this.loop = loop;
        this.hubs = hubs;
        this.selector = selector;
        this.onReturn = onReturn;
        this.onFailure = onFailure;
    }

    /** Selects the live hubs: a fully connected subset of the responsive ones, since a query's hubs call each other. */
    void updateLiveHubs() {
        List<HubState> connected = selectConnectedHubs();
        List<HubState> stalled = HubSelector.removeStalledHubs(connected);
        List<HubState> excluded = selector.removeAvoidedHubs(connected, hubs.getTopology());
        hubs.getHubs().forEach(hub -> hub.isExcluded = excluded.contains(hub) || stalled.contains(hub));
        for (HubState hub : connected) {
            if (!hub.isLive) {
                LOG.info("Hub is live: hub={}", hub.name);
                hub.isLive = true;
                hub.liveSinceNanos = loop.getNanos();
                hub.connectedSites = hub.reportedSites.subtract(hub.probedSites);
                onReturn.run();
            }
        }
        stalled.stream()
                .filter(hub -> hub.isLive)
                .forEach(hub -> markFailed(hub, ErrorCode.CANNOT_CONNECT_NOW, "its disk has stalled"));
        excluded.stream()
                .filter(hub -> hub.isLive)
                .forEach(hub -> markFailed(hub, ErrorCode.CANNOT_CONNECT_NOW, "slower than the other hubs"));
    }

    /** Marks a hub as not live. {@code code} is CONNECTION_FAILURE if the hub may have crashed. */
    void markFailed(HubState hub, ErrorCode code, String reason) {
        LOG.warn("Hub is not live: hub={}, reason={}", hub.name, reason);
        hub.isLive = false;
        hub.hasFailed = true;
        hub.failedAtNanos = loop.getNanos();
        hub.connectedSites = IntRanges.EMPTY;
        onFailure.accept(
                hub.name, Failure.of(code, "Hub is unreachable: hub=%s, reason=%s".formatted(hub.name, reason)));
    }

    /**
     * Takes the responsive hubs in order of their number of broken links, and fails those that are cut off from an earlier
     * one. On a tie, live hubs come first, then those that all peers reach.
     */
    private List<HubState> selectConnectedHubs() {
        List<HubState> responsive =
                hubs.getHubs().stream().filter(hub -> hub.isResponsive).toList();
        Map<HubState, Set<HubState>> cutOffPeers = new HashMap<>();
        Function<HubState, Set<HubState>> getCutOffPeers =
                hub -> cutOffPeers.computeIfAbsent(hub, _ -> new HashSet<>());
        Set<HubState> unreached = new HashSet<>();
        for (HubState hub : responsive) {
            for (String name : hub.unreachableHubs) {
                hubs.findHub(name).filter(peer -> peer.isResponsive).ifPresent(peer -> {
                    getCutOffPeers.apply(hub).add(peer);
                    getCutOffPeers.apply(peer).add(hub);
                    unreached.add(peer);
                });
            }
        }
        Set<HubState> connected = new LinkedHashSet<>();
        for (HubState hub : responsive.stream()
                .sorted(Comparator.comparingInt(
                                (HubState each) -> getCutOffPeers.apply(each).size())
                        .thenComparing(each -> !each.isLive)
                        .thenComparing(unreached::contains))
                .toList()) {
            if (getCutOffPeers.apply(hub).stream().noneMatch(connected::contains)) {
                connected.add(hub);
            } else if (hub.isLive) {
                markFailed(hub, ErrorCode.CANNOT_CONNECT_NOW, "disconnected from other hubs");
            }
        }
        return new ArrayList<>(connected);
    }
}
