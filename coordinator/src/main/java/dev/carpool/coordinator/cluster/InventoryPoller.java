package dev.carpool.coordinator.cluster;

import dev.carpool.coordinator.loop.EventLoop;
import dev.carpool.coordinator.loop.HubCalls;
import dev.carpool.protocol.GetInventory;
import dev.carpool.protocol.HubMethods;
import java.time.Duration;

/** Polls the hubs for their retained slices, site statistics, link traffic and process ids. */
final class InventoryPoller {
    private static final Duration INVENTORY_INTERVAL = Duration.ofMillis(500);
    private static final Duration INVENTORY_TIMEOUT = Duration.ofSeconds(30);

    private final EventLoop loop;
    private final HubCalls calls;
    private final RetainedSlices retained;
    private final SiteStatistics statistics;
    private final TrafficMonitor traffic;

    InventoryPoller(
            EventLoop loop,
            HubCalls calls,
            RetainedSlices retained,
            SiteStatistics statistics,
            TrafficMonitor traffic) {
        this.loop = loop;
        this.calls = calls;
        this.retained = retained;
        this.statistics = statistics;
        this.traffic = traffic;
    }

    /** Requests an inventory, and schedules the next request after its outcome, until the hub is removed. */
    void requestInventory(HubState hub) {
        if (hub.isRemoved) {
            return;
        }
        long sentAtNanos = loop.getNanos();
        Runnable scheduleNext = () -> loop.schedule(INVENTORY_INTERVAL, () -> requestInventory(hub));
        calls.send(
                hub.name,
                HubMethods.GET_INVENTORY,
                new GetInventory(hub.statisticsTag, hub.retainedTag),
                INVENTORY_TIMEOUT,
                reply -> {
                    scheduleNext.run();
                    hub.observeProcess(reply.traffic().counterId(), reply.previousExit(), loop.getNanos());
                    hub.processSeenAtNanos = sentAtNanos;
                    applyInventory(hub, reply);
                },
                _ -> scheduleNext.run());
    }

    private void applyInventory(HubState hub, GetInventory.Reply reply) {
        hub.statisticsTag = reply.statisticsTag();
        hub.retainedTag = reply.retainedTag();
        hub.confirmationAgesMs = reply.confirmationAgesMs();
        hub.sourceHealth = reply.sourceHealth();
        hub.heldColumns = reply.heldColumns();
        traffic.addReport(hub.name, reply.traffic(), loop.getNanos());
        if (reply.retained() != null) {
            retained.applyReport(hub.name, reply.retained());
        }
        if (reply.statistics() != null) {
            statistics.addReport(reply.statistics());
        }
    }
}
