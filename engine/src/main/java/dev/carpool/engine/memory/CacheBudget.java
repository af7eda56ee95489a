package dev.carpool.engine.memory;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Policy;
import dev.carpool.core.aggregate.HeapSize;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.ToLongBiFunction;

/** Divides a pool's unreserved memory among its caches by weighted max-min fairness, so that one cache can use what another does not. */
final class CacheBudget {
    /** The limits are recomputed whenever the reservations or the caches have changed by one step of the capacity. */
    private static final int STEP_COUNT = 64;

    private final long capacityBytes;
    private final long stepBytes;
    private final LongSupplier reservedBytes;
    private final AtomicLong insertedBytes = new AtomicLong();
    private final List<Member> members = new CopyOnWriteArrayList<>();

    /** Nobody waits for a rebalancing, because the caller may be computing an entry that it evicts. */
    private final AtomicBoolean isRebalancing = new AtomicBoolean();

    private volatile long balancedReservedBytes;

    private record Member(double share, Policy.Eviction<?, ?> eviction) {}

    private record Demand(Member member, long byteCount) {}

    CacheBudget(long capacityBytes, LongSupplier reservedBytes) {
        this.capacityBytes = capacityBytes;
        this.reservedBytes = reservedBytes;
        stepBytes = Math.max(1, capacityBytes / STEP_COUNT);
    }

    <K, V> Cache<K, V> createCache(
            double share, Caffeine<? super K, ? super V> builder, ToLongBiFunction<K, V> weigher) {
        Cache<K, V> cache = builder.maximumWeight(capacityBytes)
                .<K, V>weigher((key, value) -> {
                    int byteCount = HeapSize.weighEntry(key, weigher.applyAsLong(key, value));
                    long totalBytes = insertedBytes.addAndGet(byteCount);
                    if (totalBytes / stepBytes != (totalBytes - byteCount) / stepBytes) {
                        // The weigher runs under the cache's locks, where its limit cannot be changed.
                        Thread.startVirtualThread(this::updateLimits);
                    }
                    return byteCount;
                })
                .build();
        members.add(new Member(share, cache.policy().eviction().orElseThrow()));
        updateLimits();
        return cache;
    }

    /** Follows a change of the reserved bytes. */
    void rebalance() {
        if (Math.abs(reservedBytes.getAsLong() - balancedReservedBytes) >= stepBytes) {
            updateLimits();
        }
    }

    private void updateLimits() {
        if (!isRebalancing.compareAndSet(false, true)) {
            return;
        }
        try {
            balancedReservedBytes = reservedBytes.getAsLong();
            divideBytes(Math.max(0, capacityBytes - balancedReservedBytes));
        } finally {
            isRebalancing.set(false);
        }
        rebalance();
    }

    /** A cache may always grow to its fair share. What it will not use before the next rebalancing goes to the fuller caches. */
    private void divideBytes(long availableBytes) {
        List<Demand> demands = members.stream()
                .map(member ->
                        new Demand(member, member.eviction().weightedSize().orElseThrow() + stepBytes))
                .sorted(Comparator.comparingDouble(
                        demand -> demand.byteCount() / demand.member().share()))
                .toList();
        double remainingShare =
                demands.stream().mapToDouble(demand -> demand.member().share()).sum();
        long remainingBytes = availableBytes;
        for (Demand demand : demands) {
            long limitBytes = Math.min(
                    remainingBytes, (long) (remainingBytes * demand.member().share() / remainingShare));
            demand.member().eviction().setMaximum(limitBytes);
            remainingBytes -= Math.min(limitBytes, demand.byteCount());
            remainingShare -= demand.member().share();
        }
    }
}
