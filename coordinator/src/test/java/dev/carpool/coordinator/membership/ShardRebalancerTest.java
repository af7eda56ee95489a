package dev.carpool.coordinator.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.config.Topology;
import dev.carpool.protocol.HubCaller;
import dev.carpool.protocol.SiteRowCounts;
import dev.carpool.transport.rpc.RpcMethod;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The first of two hubs has twice the rows of the second. */
class ShardRebalancerTest {
    private static final Topology TOPOLOGY = new Topology(
            List.of(),
            List.of(new NodeAddress("hub-1", "", 0, 0, "", "a"), new NodeAddress("hub-2", "", 0, 0, "", "b")),
            IntStream.rangeClosed(0, 40)
                    .mapToObj(siteId -> new SiteLink(siteId, "", 20, 10))
                    .toList(),
            1000);

    private final Map<Integer, Long> rowCounts = IntStream.rangeClosed(0, 40)
            .boxed()
            .collect(Collectors.toMap(siteId -> siteId, siteId -> siteId <= 20 ? 20_000_000L : 10_000_000L));
    private String failedHub = "";
    private long nanos;

    private final ShardRebalancer rebalancer = new ShardRebalancer(
            new HubCaller() {
                @Override
                public <Q, R> CompletableFuture<R> call(
                        String hub, RpcMethod<Q, R> method, Q request, Duration timeout) {
                    return hub.equals(failedHub)
                            ? CompletableFuture.failedFuture(new CarpoolException(ErrorCode.CONNECTION_FAILURE, hub))
                            : CompletableFuture.completedFuture(
                                    method.responseType().cast(new SiteRowCounts(rowCounts)));
                }
            },
            () -> nanos);

    @Test
    void balancesAtOnceAndThenHourly() {
        assertThat(isBalancedAfter(Duration.ZERO)).isTrue();
        assertThat(isBalancedAfter(ShardRebalancer.BALANCE_INTERVAL.minusSeconds(1)))
                .isFalse();
        assertThat(isBalancedAfter(Duration.ofSeconds(1))).isTrue();
    }

    @Test
    void waitsForEveryHub() {
        failedHub = "hub-2";
        assertThat(isBalancedAfter(ShardRebalancer.BALANCE_INTERVAL)).isFalse();
        failedHub = "";
        assertThat(isBalancedAfter(ShardRebalancer.POLL_INTERVAL)).isTrue();
    }

    @Test
    void waitsForAnOfflineSiteUntilTheTimeout() {
        rowCounts.remove(7);
        assertThat(isBalancedAfter(Duration.ZERO)).isFalse();
        assertThat(isBalancedAfter(ShardRebalancer.SITE_TIMEOUT)).isTrue();
    }

    private boolean isBalancedAfter(Duration duration) {
        nanos += duration.toNanos();
        return !rebalancer.balanceIfDue(TOPOLOGY).equals(TOPOLOGY);
    }
}
