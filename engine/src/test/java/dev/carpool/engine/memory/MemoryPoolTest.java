package dev.carpool.engine.memory;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.core.fairness.Share;
import dev.carpool.core.fairness.WorkOwner;
import dev.carpool.engine.memory.MemoryPool.Purpose;
import dev.carpool.engine.memory.MemoryPool.Reservation;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class MemoryPoolTest {
    @Test
    void cacheCountsItsKeys() {
        Cache<List<String>, Boolean> cache =
                new MemoryPool(1 << 20).createCache(1, Caffeine.newBuilder().executor(Runnable::run), (_, _) -> 1);

        for (int index = 0; index < 100; index++) {
            cache.put(List.of(index + "x".repeat(100_000)), true);
        }
        cache.cleanUp();

        assertThat(cache.estimatedSize()).isLessThanOrEqualTo(10);
    }

    private final MemoryPool pool = new MemoryPool(6400);

    @Test
    void grantsRequestsInOrderAsMemoryIsReleased() {
        Reservation first = pool.reserve(Purpose.SCAN, 3000);
        CompletableFuture<Reservation> large = pool.reserveAsync(Purpose.SCAN, 1000);
        CompletableFuture<Reservation> small = pool.reserveAsync(Purpose.SCAN, 10);
        assertThat(large).isNotDone();
        assertThat(small).isNotDone();
        assertThat(pool.tryReserve(Purpose.SCAN, 1)).isEmpty();

        first.resize(100);
        assertThat(large).isCompleted();
        assertThat(small).isCompleted();
        first.close();
        first.close();
        assertThat(pool.getReservedBytes()).isEqualTo(1010);
    }

    @Test
    void cancelledRequestUnblocksTheNext() {
        pool.reserve(Purpose.SCAN, 3000);
        CompletableFuture<Reservation> large = pool.reserveAsync(Purpose.SCAN, 1000);
        CompletableFuture<Reservation> small = pool.reserveAsync(Purpose.SCAN, 10);
        large.cancel(false);
        assertThat(small).isCompleted();
        assertThat(pool.getReservedBytes()).isEqualTo(3010);
    }

    @Test
    void smallWorkRunsConcurrentlyBesideAResidualThatOverdrawsThePool() {
        pool.reserve(Purpose.FRAGMENT, 10_000);

        for (int index = 0; index < 3; index++) {
            assertThat(pool.reserveAsync(Purpose.SCAN, 0)).isCompleted();
            assertThat(pool.tryReserve(Purpose.MERGE, 50)).isPresent();
            assertThat(pool.reserveAsync(pool.chooseFragmentPurpose(50), 50)).isCompleted();
        }
        assertThat(pool.tryReserve(Purpose.MERGE, 100)).isEmpty();
        assertThat(pool.reserveAsync(pool.chooseFragmentPurpose(1000), 1000)).isNotDone();
    }

    @Test
    void everyPurposeGetsOneReservationFromAnExhaustedPool() {
        for (Purpose purpose : Purpose.values()) {
            assertThat(pool.tryReserve(purpose, 10_000)).isPresent();
            assertThat(pool.tryReserve(purpose, 1)).isEmpty();
        }
    }

    @Test
    @Timeout(30)
    void cacheBorrowsUnusedMemoryAndShrinksForReservations() throws InterruptedException {
        pool.<Integer, Integer>createCache(9, Caffeine.newBuilder(), (_, _) -> 10);
        Cache<Integer, Integer> cache = pool.createCache(1, Caffeine.newBuilder(), (_, _) -> 10);
        for (int key = 0; cache.estimatedSize() < 600; key++) {
            cache.put(key, key);
            cache.cleanUp();
            Thread.sleep(1);
        }

        pool.reserve(Purpose.SCAN, 3200);
        while (cache.estimatedSize() > 320) {
            Thread.sleep(1);
        }
        assertThat(cache.estimatedSize()).isBetween(300L, 320L);
    }

    @Test
    void firstSmallReservationOfAUserDoesNotWaitBehindAnotherUsers() {
        MemoryPool memory = new MemoryPool(6400);
        MemoryPool.Purpose purpose = MemoryPool.Purpose.FRAGMENT;
        WorkOwner flood = new WorkOwner(Share.forUser("flood", Share.DEFAULT_WEIGHT));
        WorkOwner other = new WorkOwner(Share.forUser("other", Share.DEFAULT_WEIGHT));
        assertThat(flood.call(() -> memory.reserveAsync(purpose, 3200))).isCompleted();
        assertThat(flood.call(() -> memory.reserveAsync(purpose, 100))).isNotDone();
        // The usage of the first user must grow by one update of the queue.
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(5));

        assertThat(other.call(() -> memory.reserveAsync(purpose, 100))).isCompleted();
        assertThat(other.call(() -> memory.reserveAsync(purpose, 100))).isNotDone();
    }
}
