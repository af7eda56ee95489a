package dev.carpool.coordinator.access;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FifoLockTest {
    private static final Duration LONG_LEASE = Duration.ofHours(1);

    private final FifoLock lock = new FifoLock();

    @Test
    void lockPassesToTheOldestRequestThatStillWaits() {
        assertThat(lock.acquireLock(1, LONG_LEASE)).isCompletedWithValue(true);
        CompletableFuture<Boolean> withdrawn = lock.acquireLock(2, LONG_LEASE);
        CompletableFuture<Boolean> third = lock.acquireLock(3, LONG_LEASE);
        CompletableFuture<Boolean> fourth = lock.acquireLock(4, LONG_LEASE);
        lock.releaseLock(2);
        assertThat(withdrawn).isCompletedWithValue(false);
        assertThat(third).isNotDone();
        lock.releaseLock(1);
        assertThat(third).isCompletedWithValue(true);
        assertThat(fourth).isNotDone();
    }

    @Test
    void holderLosesTheLockAtTheEndOfItsLease() {
        assertThat(lock.acquireLock(1, Duration.ofMillis(1))).isCompletedWithValue(true);
        assertThat(lock.acquireLock(2, LONG_LEASE))
                .succeedsWithin(Duration.ofMinutes(1))
                .isEqualTo(true);
    }
}
