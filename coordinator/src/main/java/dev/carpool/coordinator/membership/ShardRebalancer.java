package dev.carpool.coordinator.membership;

import dev.carpool.core.IntRanges;
import dev.carpool.core.config.ShardBalancer;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.config.Topology;
import dev.carpool.protocol.HubCaller;
import dev.carpool.protocol.SiteRowCounts;
import dev.carpool.transport.rpc.Empty;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides when the leader applies the {@link ShardBalancer}: once the sites' sizes are known, and then hourly. One thread calls it. */
final class ShardRebalancer {
    private static final Logger LOG = LoggerFactory.getLogger(ShardRebalancer.class);

    static final Duration POLL_INTERVAL = Duration.ofSeconds(2);
    static final Duration BALANCE_INTERVAL = Duration.ofHours(1);

    /** Some site is often offline. After waiting this long for all, {@link #MIN_KNOWN_SHARE} of them are enough. */
    static final Duration SITE_TIMEOUT = Duration.ofMinutes(10);

    private static final double MIN_KNOWN_SHARE = 0.95;

    private final HubCaller hubs;
    private final LongSupplier nanoClock;
    private List<CompletableFuture<SiteRowCounts>> replies = List.of();
    private long dueAtNanos;
    private long pollAtNanos;

    ShardRebalancer(HubCaller hubs, LongSupplier nanoClock) {
        this.hubs = hubs;
        this.nanoClock = nanoClock;
        dueAtNanos = nanoClock.getAsLong();
        pollAtNanos = dueAtNanos;
    }

    /** Returns the balanced topology if that is due and every hub has replied, and otherwise {@code current}. It does not block. */
    Topology balanceIfDue(Topology current) {
        long nowNanos = nanoClock.getAsLong();
        if (current.hubs().size() < 2 || nowNanos - pollAtNanos < 0) {
            return current;
        }
        if (replies.isEmpty()) {
            replies = current.hubs().stream()
                    .map(hub -> hubs.call(hub.name(), SiteRowCounts.METHOD, Empty.INSTANCE, POLL_INTERVAL))
                    .toList();
        }
        if (!replies.stream().allMatch(CompletableFuture::isDone)) {
            return current;
        }
        IntRanges sites = current.getSiteIds().subtract(IntRanges.of(SiteLink.REFERENCE_SITE_ID));
        Map<Integer, Long> rowCountsBySite = new HashMap<>();
        if (replies.stream().noneMatch(CompletableFuture::isCompletedExceptionally)) {
            replies.forEach(reply -> rowCountsBySite.putAll(reply.resultNow().rowCountsBySite()));
            rowCountsBySite.keySet().removeIf(siteId -> !sites.contains(siteId));
        }
        replies = List.of();
        double minKnownShare = nowNanos - dueAtNanos < SITE_TIMEOUT.toNanos() ? 1 : MIN_KNOWN_SHARE;
        if (rowCountsBySite.size() < minKnownShare * (double) sites.getSize()) {
            pollAtNanos = nowNanos + POLL_INTERVAL.toNanos();
            return current;
        }
        dueAtNanos = nowNanos + BALANCE_INTERVAL.toNanos();
        pollAtNanos = dueAtNanos;
        Topology balanced = ShardBalancer.balanceShards(current, rowCountsBySite);
        if (!balanced.equals(current)) {
            LOG.info(
                    "Balancing the shards by their rows: changed_shard_count={}",
                    balanced.shards().stream()
                            .filter(shard -> !current.shards().contains(shard))
                            .count());
        }
        return balanced;
    }
}
