package dev.carpool.engine.compute;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.engine.table.SiteSnapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * The reads for which a node lacked some columns. They count as demand once the columns have arrived, so that their
 * aggregates exist before the reads recur. It is thread-safe.
 */
final class DeferredReads {
    private static final int MAX_READ_COUNT = 10_000;
    private static final Duration TIMEOUT = Duration.ofMinutes(20);

    private final BlockingQueue<Deferred> reads = new LinkedBlockingQueue<>(MAX_READ_COUNT);

    /** {@code inputs} fixes no site, so it keeps no segment. */
    private record Deferred(
            Inputs inputs,
            AggregateDefinition fragment,
            ReadPlan.Region region,
            Set<String> columnNames,
            long addedNanos) {}

    /** Replaces the oldest read if there are too many. */
    void addRead(Inputs inputs, AggregateDefinition fragment, ReadPlan.Region region) {
        Set<String> columnNames =
                fragment.getReadColumns().getOrDefault(inputs.table().table(), Set.of());
        Deferred read = new Deferred(inputs, fragment, region, columnNames, System.nanoTime());
        while (!reads.offer(read)) {
            var _ = reads.poll();
        }
    }

    /** Removes and returns the reads whose columns are held at a version. It also removes the old ones. */
    List<ObservedRead> takeReadable(long version) {
        List<ObservedRead> readable = new ArrayList<>();
        for (Iterator<Deferred> iterator = reads.iterator(); iterator.hasNext(); ) {
            Deferred read = iterator.next();
            if (System.nanoTime() - read.addedNanos() > TIMEOUT.toNanos()
                    || !read.fragment()
                            .isCurrent(read.inputs().table().context().catalog())) {
                iterator.remove();
            } else if (isReadable(read, version)) {
                iterator.remove();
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
