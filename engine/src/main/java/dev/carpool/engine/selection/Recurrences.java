package dev.carpool.engine.selection;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.engine.compute.WorkerPool;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Tells a dashboard's fragments, which keep recurring, from those of an analyst, who has moved on by the time that an
 * aggregate is built. It is thread-safe.
 */
public final class Recurrences {
    /** A fragment recurs once it is read this many versions after its first read, which is about a minute and a half. */
    private static final int MIN_VERSION_COUNT = 9;

    private static final double NEW_WEIGHT = 0.5;
    private static final double RECURRING_WEIGHT = 2;

    /** A read in a burst delays the reads behind it, whereas builds and other reads use idle workers. */
    private static final double BURST_FACTOR = 3;

    private static final int MAX_FRAGMENT_COUNT = 50_000;

    private final AtomicLong versionCount = new AtomicLong();

    /** The version count at the first read of each fragment, by its hash. A collision only overrates a read. */
    private final Cache<Integer, Long> firstReads = Caffeine.newBuilder()
            .maximumSize(MAX_FRAGMENT_COUNT)
            .expireAfterAccess(Duration.ofHours(2))
            .executor(Runnable::run)
            .build();

    public void countVersion() {
        versionCount.incrementAndGet();
    }

    /** Records the calling thread's read, and returns its weight as evidence of future reads. */
    public double weighRead(AggregateDefinition fragment) {
        long count = versionCount.get();
        boolean isRecurring = count - firstReads.get(fragment.hashCode(), _ -> count) >= MIN_VERSION_COUNT;
        return (isRecurring ? RECURRING_WEIGHT : NEW_WEIGHT)
                * (WorkerPool.getPriority().isInteractive() ? 1 : BURST_FACTOR);
    }
}
