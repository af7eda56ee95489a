package dev.carpool.hub.link;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.IntRanges;
import dev.carpool.core.config.LiveTopology;
import dev.carpool.core.config.SiteLink;
import dev.carpool.transport.protocol.LinkProtocol.HighWaterMark;
import dev.carpool.transport.rpc.MethodId;
import dev.carpool.transport.rpc.Priority;
import dev.carpool.transport.rpc.RpcCaller;
import dev.carpool.transport.rpc.RpcMethod;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Shares {@link HighWaterMarks} among hubs, so that a site with an old disk is detected by whichever hub it reaches
 * first. A copy is kept apart from this hub's own mark, since a later mark of a rolled-back site would replace the
 * evidence.
 */
final class HighWaterMarkExchange {
    static final RpcMethod<MarkRequest, MarkList> GET_MARKS =
            new RpcMethod<>(MethodId.LINK_GET_HIGH_WATER_MARKS, MarkRequest.class, MarkList.class, Priority.CONTROL);

    private static final Duration TIMEOUT = Duration.ofSeconds(1);
    /** A site dials its further hubs only after failures, so those rarely have a mark. */
    private static final int MAX_ASKED_HUB_COUNT = 4;

    private final String hubName;
    private final LiveTopology topology;
    private final HighWaterMarks marks;
    private final Function<String, ? extends RpcCaller> hubByName;
    private final Map<Integer, HighWaterMark> copiedMarks = new ConcurrentHashMap<>();

    record MarkRequest(IntRanges sites) {}

    record MarkList(Map<Integer, HighWaterMark> own, Map<Integer, HighWaterMark> copied) {}

    HighWaterMarkExchange(
            String hubName,
            LiveTopology topology,
            HighWaterMarks marks,
            Function<String, ? extends RpcCaller> hubByName) {
        this.hubName = hubName;
        this.topology = topology;
        this.marks = marks;
        this.hubByName = hubByName;
    }

    MarkList getMarks(MarkRequest request) {
        Map<Integer, HighWaterMark> own =
                request.sites().stream().boxed().collect(Collectors.toMap(siteId -> siteId, marks::getMark));
        Map<Integer, HighWaterMark> copied = new HashMap<>(copiedMarks);
        copied.keySet().retainAll(own.keySet());
        return new MarkList(own, copied);
    }

    /** Blocks until the site's other hubs have replied or failed, and returns their marks and this hub's copy. */
    List<HighWaterMark> collectPeerMarks(int siteId) {
        List<CompletableFuture<MarkList>> replies = topology.get().sites().stream()
                .filter(site -> site.siteId() == siteId)
                .flatMap(site -> site.hubs().stream().limit(MAX_ASKED_HUB_COUNT))
                .filter(hub -> !hub.equals(hubName))
                .map(hub ->
                        requestMarks(hub, IntRanges.of(siteId)).exceptionally(_ -> new MarkList(Map.of(), Map.of())))
                .toList();
        return Stream.concat(
                        Stream.ofNullable(copiedMarks.get(siteId)),
                        replies.stream()
                                .map(CompletableFuture::join)
                                .flatMap(list ->
                                        Stream.concat(list.own().values().stream(), list.copied().values().stream())))
                .filter(mark -> mark.incarnation() != 0)
                .distinct()
                .toList();
    }

    /**
     * Copies the marks of the sites that this hub shares with another as primary and standby. It passes onResponsible
     * each site whose mark this hub must keep current: as its primary, or because the primary does not reply.
     */
    void copyPeerMarks(IntConsumer onResponsible) {
        Map<String, List<Integer>> sitesByPeer = new HashMap<>();
        for (SiteLink site : topology.get().sites()) {
            int index = site.hubs().indexOf(hubName);
            if (index == 0) {
                onResponsible.accept(site.siteId());
            }
            if ((index == 0 || index == 1) && site.hubs().size() > 1) {
                sitesByPeer
                        .computeIfAbsent(site.hubs().get(1 - index), _ -> new ArrayList<>())
                        .add(site.siteId());
            }
        }
        sitesByPeer.forEach((peer, siteIds) -> {
            var _ = requestMarks(peer, IntRanges.from(siteIds.stream().mapToInt(Integer::intValue)))
                    .whenComplete((list, error) -> {
                        if (error == null) {
                            list.own()
                                    .forEach((siteId, mark) ->
                                            copiedMarks.merge(siteId, mark, HighWaterMarks::getLater));
                        } else {
                            siteIds.forEach(onResponsible::accept);
                        }
                    });
        });
    }

    private CompletableFuture<MarkList> requestMarks(String hub, IntRanges sites) {
        try {
            return hubByName.apply(hub).call(GET_MARKS, new MarkRequest(sites), TIMEOUT);
        } catch (CarpoolException e) {
            return CompletableFuture.failedFuture(e);
        }
    }
}
