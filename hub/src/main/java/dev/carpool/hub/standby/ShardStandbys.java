package dev.carpool.hub.standby;

import dev.carpool.core.IntRanges;
import dev.carpool.core.config.LiveShards;
import dev.carpool.core.config.Shard;
import dev.carpool.transport.rpc.RpcCaller;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/** The standbys that the shards of the hub {@code hubName} list. */
public record ShardStandbys(String hubName, LiveShards shards, Function<String, RpcCaller> peerHubs)
        implements Standbys {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    @Override
    public List<IntRanges> groupByPrimary(IntRanges sites) {
        Map<String, IntRanges> sitesByPrimary = new TreeMap<>();
        IntRanges otherSites = sites;
        for (Shard shard : shards.get()) {
            sitesByPrimary.merge(shard.replicas().getFirst(), shard.sites().intersect(sites), IntRanges::union);
            otherSites = otherSites.subtract(shard.sites());
        }
        return Stream.concat(sitesByPrimary.values().stream(), Stream.of(otherSites))
                .filter(group -> !group.isEmpty())
                .toList();
    }

    /** A temporary replica is preferred, since it replaces an unreachable one. */
    @Override
    public Optional<String> findStandby(IntRanges sites) {
        List<Shard> current = shards.get();
        return current.stream()
                .filter(shard -> shard.sites().intersects(sites))
                .flatMap(shard -> shard.replicas().reversed().stream())
                .filter(hub -> !hub.equals(hubName)
                        && Shard.getSites(current.stream()
                                        .filter(shard -> shard.replicas().contains(hub)))
                                .containsAll(sites))
                .findFirst();
    }

    @Override
    public CompletableFuture<EvaluateFragment.Reply> evaluateFragment(String hub, EvaluateFragment request) {
        return peerHubs.apply(hub).call(EvaluateFragment.METHOD, request, TIMEOUT);
    }
}
