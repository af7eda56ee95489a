package dev.carpool.engine.selection;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.HeapSize;
import dev.carpool.engine.aggregate.DateGroups;
import dev.carpool.engine.aggregate.Inputs;
import dev.carpool.engine.aggregate.ReadPlan;
import dev.carpool.engine.scan.Shape;
import dev.carpool.engine.table.SiteSnapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The reads for which a node lacked some columns. They count as demand once the columns have arrived, so that their
 * aggregates exist before the reads recur. It is thread-safe.
 */
public final class DeferredReads {
    private static final int MAX_READ_COUNT = 10_000;
    private static final long MAX_DEFINITION_BYTES = 32 << 20;
    private static final Duration TIMEOUT = Duration.ofMinutes(20);

    private final BlockingQueue<Deferred> reads = new LinkedBlockingQueue<>(MAX_READ_COUNT);
    private final AtomicLong definitionBytes = new AtomicLong();

    /** {@code inputs} fixes no site, so it keeps no segment. {@code chargedBytes} is 0 once the read is removed. */
    private record Deferred(
            Inputs inputs,
            AggregateDefinition fragment,
            ReadPlan.Region region,
            Set<String> columnNames,
            long addedNanos,
            AtomicLong chargedBytes) {}

    /** Removes the oldest reads beyond {@link #MAX_READ_COUNT} or {@link #MAX_DEFINITION_BYTES}. */
    public void addRead(Inputs inputs, AggregateDefinition fragment, ReadPlan.Region region) {
        Set<String> columnNames =
                fragment.getReadColumns().getOrDefault(inputs.table().table(), Set.of());
        long byteCount = HeapSize.estimateBytes(fragment);
        Deferred read =
                new Deferred(inputs, fragment, region, columnNames, System.nanoTime(), new AtomicLong(byteCount));
        definitionBytes.addAndGet(byteCount);
        while (!reads.offer(read)) {
            removeOldest();
        }
        while (definitionBytes.get() > MAX_DEFINITION_BYTES && !reads.isEmpty()) {
            removeOldest();
        }
    }

    private void removeOldest() {
        Deferred oldest = reads.poll();
        if (oldest != null) {
            releaseBytes(oldest);
        }
    }

    /** It is idempotent, since two threads can remove the same read. */
    private void releaseBytes(Deferred read) {
        definitionBytes.addAndGet(-read.chargedBytes().getAndSet(0));
    }

    /** Removes and returns the reads whose columns are held at a version. It also removes the old ones. */
    public List<ObservedRead> takeReadable(long version) {
        List<ObservedRead> readable = new ArrayList<>();
        for (Iterator<Deferred> iterator = reads.iterator(); iterator.hasNext(); ) {
            Deferred read = iterator.next();
            if (System.nanoTime() - read.addedNanos() > TIMEOUT.toNanos()
                    || !read.fragment()
                            .isCurrent(read.inputs().table().context().catalog())) {
                iterator.remove();
                releaseBytes(read);
            } else if (isReadable(read, version)) {
                iterator.remove();
                releaseBytes(read);
                Inputs inputs = read.inputs().moveTo(version);
                Shape shape = Shape.of(read.fragment(), inputs.table().date());
                if (!shape.hasTimestampBound()) {
                    readable.add(new ObservedRead(
                            inputs,
                            read.fragment(),
                            shape,
                            new DateGroups(read.inputs().table(), read.fragment()),
                            List.of(read.region()),
                            0));
                }
            }
        }
        return readable;
    }

    private static boolean isReadable(Deferred read, long version) {
        return read.region().siteIds().stream().allMatch(siteId -> {
            SiteSnapshot site = read.inputs().replicas().findSite(siteId, version);
            return site != null
                    && site.getTable(read.inputs().table().table())
                            .getReadableDates(read.columnNames(), site.version())
                            .containsAll(read.region().dates());
        });
    }
}
