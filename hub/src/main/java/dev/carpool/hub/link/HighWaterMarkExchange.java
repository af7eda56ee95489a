package dev.carpool.hub.link;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.IntRanges;
import dev.carpool.core.config.LiveTopology;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.Shard;
import dev.carpool.core.config.Topology;
import dev.carpool.transport.protocol.LinkProtocol.HighWaterMark;
import dev.carpool.transport.rpc.MethodId;
import dev.carpool.transport.rpc.Priority;
import dev.carpool.transport.rpc.RpcCaller;
import dev.carpool.transport.rpc.RpcMethod;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.Stream;

/**
 * Shares {@link HighWaterMarks} among hubs, so that a site with an old disk is detected by whichever hub it reaches
 * first, and so that a hub with an empty disk gets its marks back.
 */
final class HighWaterMarkExchange {
    static final RpcMethod<MarkRequest, MarkList> GET_MARKS =
            new RpcMethod<>(MethodId.LINK_GET_HIGH_WATER_MARKS, MarkRequest.class, MarkList.class, Priority.CONTROL);

    private static final Duration TIMEOUT = Duration.ofSeconds(1);
    /** The transport requires a timeout. The call is cancelled long before, after {@link #TIMEOUT}. */
    private static final Duration CALL_TIMEOUT = Duration.ofMinutes(1);
    /** A site dials its further hubs only after failures, so those rarely have a mark. */
    private static final int MAX_ASKED_HUB_COUNT = 4;

    private final String hubName;
    private final LiveTopology topology;
    private final HighWaterMarks marks;
    private final TimeoutClock clock;
    private final Function<String, ? extends RpcCaller> hubByName;

    /** By hub, the sites whose marks this hub has copied from it. An earlier replica of a site may be any hub. */
    private final Map<String, IntRanges> copiedSitesByHub = new ConcurrentHashMap<>();

    record MarkRequest(IntRanges sites) {}

    record MarkList(Map<String, Map<Integer, HighWaterMark>> marksByHub) {}

    /** {@code hasAllReplies} tells whether it includes what the site's primary and standby know. */
    record Evidence(List<HighWaterMark> marks, boolean hasAllReplies) {}

    HighWaterMarkExchange(
            String hubName,
            LiveTopology topology,
            HighWaterMarks marks,
            Function<String, ? extends RpcCaller> hubByName,
            TimeoutClock clock) {
        this.clock = clock;
        this.hubName = hubName;
        this.topology = topology;
        this.marks = marks;
        this.hubByName = hubByName;
    }

    MarkList getMarks(MarkRequest request) {
        return new MarkList(marks.selectMarks(request.sites()));
    }

    /** Blocks until the site's other hubs have replied or failed, and returns what they and this hub know of it. */
    Evidence collectEvidence(int siteId) {
        MarkRequest request = new MarkRequest(IntRanges.of(siteId));
        MarkList own = getMarks(request);
        List<String> hubs = topology.get().getHubsOfSite(siteId).stream()
                .map(NodeAddress::name)
                .toList();
        Stream<String> uncopiedHubs = hubs.stream()
                .skip(MAX_ASKED_HUB_COUNT)
                .filter(hub -> !getCopiedSites(hub).contains(siteId));
        List<CompletableFuture<Optional<MarkList>>> calls = Stream.concat(
                        hubs.stream().limit(MAX_ASKED_HUB_COUNT), uncopiedHubs)
                .map(hub -> hub.equals(hubName) ? CompletableFuture.completedFuture(own) : requestMarks(hub, request))
                .map(call -> call.handle((list, _) -> Optional.ofNullable(list)))
                .toList();
        List<MarkList> lists = Stream.concat(Stream.of(own), calls.stream().flatMap(call -> call.join().stream()))
                .toList();
        return new Evidence(
                lists.stream()
                        .flatMap(list -> list.marksByHub().values().stream())
                        .flatMap(marksBySite -> marksBySite.values().stream())
                        .distinct()
                        .toList(),
                calls.stream().limit(2).allMatch(call -> call.join().isPresent()));
    }

    /**
     * Copies the marks of this hub's shards: each time from their other replicas, and once from every other hub. It
     * passes onResponsible each site whose mark this hub must keep current: as its primary, or because the primary does
     * not reply.
     */
    void copyPeerMarks(IntConsumer onResponsible) {
        Topology current = topology.get();
        List<Shard> shards = current.shards().stream()
                .filter(shard -> shard.replicas().contains(hubName))
                .toList();
        Shard.getSites(shards.stream().filter(shard -> shard.hasPrimary(hubName))).stream()
                .forEach(onResponsible);
        IntRanges ownSites = Shard.getSites(shards.stream());
        copiedSitesByHub.replaceAll((_, sites) -> sites.intersect(ownSites));
        for (String peer : Topology.getNames(current.hubs())) {
            IntRanges sharedSites = Shard.getSites(
                    shards.stream().filter(shard -> shard.replicas().contains(peer)));
            IntRanges sites = ownSites.subtract(getCopiedSites(peer)).union(sharedSites);
            if (!peer.equals(hubName) && !sites.isEmpty()) {
                var _ = requestMarks(peer, new MarkRequest(sites)).whenComplete((list, error) -> {
                    if (error == null) {
                        marks.mergeMarks(list.marksByHub());
                        copiedSitesByHub.merge(peer, sites, IntRanges::union);
                    } else {
                        sharedSites.stream().forEach(onResponsible);
                    }
                });
            }
        }
    }

    private IntRanges getCopiedSites(String hub) {
        return copiedSitesByHub.getOrDefault(hub, IntRanges.EMPTY);
    }

    private CompletableFuture<MarkList> requestMarks(String hub, MarkRequest request) {
        try {
            CompletableFuture<MarkList> call = hubByName.apply(hub).call(GET_MARKS, request, CALL_TIMEOUT);
            return clock.addTimeout(call.copy(), TIMEOUT).whenComplete((_, _) -> call.cancel(false));
        } catch (CarpoolException e) {
            return CompletableFuture.failedFuture(e);
        }
    }
}
