package dev.carpool.coordinator.log;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ReplicaLeaseTest {
    private long nowSeconds;
    private boolean hasLeader;
    private CompletableFuture<Boolean> barrier = CompletableFuture.completedFuture(true);
    private final ReplicaLease lease = new ReplicaLease(
            Duration.ofSeconds(30), () -> TimeUnit.SECONDS.toNanos(nowSeconds), () -> hasLeader, () -> barrier);

    @Test
    void countsFromTheStartOfTheLastBarrier() {
        nowSeconds = 10;
        barrier = new CompletableFuture<>();
        lease.renewIfDue();
        nowSeconds = 40;
        barrier.complete(true);
        assertThatCode(lease::checkValid).doesNotThrowAnyException();

        nowSeconds = 41;

        assertThatThrownBy(lease::checkValid).hasMessageContaining("no leader for 30 s");
    }

    @Test
    void resumedNodeAsksTheLeaderThatItRemembers() {
        nowSeconds = 100;
        hasLeader = true;
        barrier = CompletableFuture.failedFuture(new CarpoolException(ErrorCode.CANNOT_CONNECT_NOW, "no majority"));
        assertThatThrownBy(lease::checkValid).hasMessage("no majority");

        barrier = CompletableFuture.completedFuture(true);

        assertThatCode(lease::checkValid).doesNotThrowAnyException();
    }
}
