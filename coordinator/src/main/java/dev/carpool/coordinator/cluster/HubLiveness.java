package dev.carpool.coordinator.cluster;

import dev.carpool.coordinator.loop.EventLoop;
import dev.carpool.coordinator.loop.HubCalls;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.protocol.Failure;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides which hubs are live, and notifies the scheduler when one stops being live. */
final class HubLiveness {
    private static final Logger LOG = LoggerFactory.getLogger(HubLiveness.class);

    private final EventLoop loop;
    private final HubCalls calls;
    private final HubRegistry hubs;
    private final HubSelector selector;
    private final SiteOutages outages;
    private final RetainedSlices retained;
    private final StatusPublisher statusPublisher;
    private final ClusterListener listener;

    HubLiveness(
            EventLoop loop,
            HubCalls calls,
            HubRegistry hubs,
            HubSelector selector,
            SiteOutages outages,
            RetainedSlices retained,
            StatusPublisher statusPublisher,
            ClusterListener listener) {
        this.loop = loop;
        this.calls = calls;
        this.hubs = hubs;
        this.selector = selector;
        this.outages = outages;
        this.retained = retained;
        this.statusPublisher = statusPublisher;
        this.listener = listener;
    }

    /** Selects the live hubs: a fully connected subset of the responsive ones, since a query's hubs call each other. */
    void updateLiveHubs() {
        List<HubState> responsive =
                hubs.getHubs().stream().filter(hub -> hub.isResponsive).toList();

        List<HubState> connected = new ArrayList<>();
        for (HubState hub : HubSelector.sortByPreference(responsive)) {
            if (connected.stream().noneMatch(hub::isCutOffFrom)) {
                connected.add(hub);
            } else if (hub.isLive) {
                markFailed(hub, ErrorCode.CANNOT_CONNECT_NOW, "disconnected from other hubs");
            }
        }
        List<HubState> stalled = HubSelector.removeStalledHubs(connected);
        List<HubState> excluded = selector.removeAvoidedHubs(connected, hubs.getTopology());
        hubs.getHubs().forEach(hub -> hub.isExcluded = excluded.contains(hub) || stalled.contains(hub));
        for (HubState hub : connected) {
            if (!hub.isLive) {
                LOG.info("Hub is live: hub={}", hub.name);
                hub.isLive = true;
                outages.recordHubReturn(loop.getNanos());
                retained.handleLivenessChange();
                hub.connectedSites = hub.reportedSites.subtract(hub.probedSites);
            }
        }
        stalled.stream()
                .filter(hub -> hub.isLive)
                .forEach(hub -> markFailed(hub, ErrorCode.CANNOT_CONNECT_NOW, "its disk has stalled"));
        excluded.stream()
                .filter(hub -> hub.isLive)
                .forEach(hub -> markFailed(hub, ErrorCode.CANNOT_CONNECT_NOW, "slower than the other hubs"));
    }

    /** Marks a hub as not live, and fails its calls. {@code code} is CONNECTION_FAILURE if the hub may have crashed. */
    void markFailed(HubState hub, ErrorCode code, String reason) {
        LOG.warn("Hub is not live: hub={}, reason={}", hub.name, reason);
        hub.isLive = false;
        hub.hasFailed = true;
        hub.connectedSites = IntRanges.EMPTY;
        retained.handleLivenessChange();
        statusPublisher.publishStatus();
        Failure failure = Failure.of(code, "Hub is unreachable: hub=%s, reason=%s".formatted(hub.name, reason));
        listener.onHubFailure(hub.name, failure);
        calls.failCalls(hub.name, failure);
    }
}
