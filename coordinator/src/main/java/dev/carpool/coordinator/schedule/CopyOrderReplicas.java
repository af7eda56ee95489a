package dev.carpool.coordinator.schedule;

import dev.carpool.coordinator.loop.EventLoop;
import dev.carpool.coordinator.loop.HubCalls;
import dev.carpool.protocol.CopyOrder;
import dev.carpool.protocol.HubMethods;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** Tracks the {@link CopyOrder} that each hub stores, and sends the logged one to the hubs that are behind. */
final class CopyOrderReplicas {
    private static final Duration STORE_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    private final EventLoop loop;
    private final HubCalls calls;
    private final CopyOrderLog log;
    private final Map<String, CopyOrder.Revision> revisionsByHub = new HashMap<>();
    private final Map<String, CopyOrder> unloggedOrdersByHub = new TreeMap<>();
    private final Set<String> updatingHubs = new HashSet<>();

    CopyOrderReplicas(EventLoop loop, HubCalls calls, CopyOrderLog log) {
        this.loop = loop;
        this.calls = calls;
        this.log = log;
    }

    /** Returns the revision that a hub is expected to have. A hub with another one replies with its order. */
    CopyOrder.Revision getExpectedRevision(String hub) {
        return revisionsByHub.computeIfAbsent(hub, _ -> log.getOrder().getRevision());
    }

    void setStoredOrder(String hub, CopyOrder order) {
        revisionsByHub.put(hub, order.getRevision());
        if (!log.getOrder().covers(order.getRevision())) {
            unloggedOrdersByHub.merge(hub, order, CopyOrder::mergeOrder);
        }
    }

    /** Returns a hub's order that has a barrier or a reply which the log has lost. */
    Optional<CopyOrder> findUnloggedOrder() {
        unloggedOrdersByHub.values().removeIf(order -> log.getOrder().covers(order.getRevision()));
        return unloggedOrdersByHub.values().stream().findFirst();
    }

    /** Sends the logged order to a hub that has an older one. */
    void updateHub(String hub) {
        CopyOrder order = log.getOrder();
        CopyOrder.Revision revision = getExpectedRevision(hub);
        if (revision.equals(order.getRevision()) || !order.covers(revision) || !updatingHubs.add(hub)) {
            return;
        }
        calls.send(
                hub,
                HubMethods.STORE_COPY_ORDER,
                order,
                STORE_TIMEOUT,
                _ -> {
                    revisionsByHub.put(hub, order.getRevision());
                    updatingHubs.remove(hub);
                },
                _ -> loop.schedule(RETRY_DELAY, () -> updatingHubs.remove(hub)));
    }
}
