package dev.carpool.hub.store;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.hub.store.StoreSettings.Materialization;
import dev.carpool.hub.store.policy.ColumnPartition;
import dev.carpool.hub.store.policy.MaterializationPolicy;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reports one site's misses to its {@link MaterializationPolicy}, and transfers the columns that it selects. */
public final class Materializer {
    /** The request and the framing of one transfer. */
    public static final int REQUEST_BYTES = 40;

    private static final Logger LOG = LoggerFactory.getLogger(Materializer.class);

    /** Below this estimate a site computes the aggregate, which costs it little, and the decision uses the real size. */
    private static final long MIN_ESTIMATED_BYTES = 32 << 10;

    /** After a failed transfer of columns, aggregates serve the site for this long. */
    private static final Duration FAILURE_BACKOFF = Duration.ofSeconds(30);

    private final Catalog catalog;
    private final StoreSettings settings;
    private final StoreClock clock;
    private final ColumnEstimator estimator;
    private final DiskBudget diskBudget;
    private final SiteStore site;
    private final ColumnFetcher fetcher;
    private final Queue<Runnable> pendingMisses = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean hasNewMiss = new AtomicBoolean();
    private volatile OptionalLong failureNanos = OptionalLong.empty();
    private volatile boolean isReadByOtherHub;
    private volatile CompletableFuture<Boolean> backgroundAbandoned = new CompletableFuture<>();

    /** Columns of a table on some dates. */
    public record ColumnRange(String table, Set<String> columnNames, IntRanges dates) {}

    Materializer(
            Catalog catalog,
            StoreSettings settings,
            StoreClock clock,
            ColumnEstimator estimator,
            ColumnFetcher fetcher,
            DiskBudget diskBudget,
            SiteStore site) {
        this.catalog = catalog;
        this.settings = settings;
        this.clock = clock;
        this.estimator = estimator;
        this.diskBudget = diskBudget;
        this.site = site;
        this.fetcher = fetcher;
    }

    /** Describes an aggregate transfer that the given columns would avoid. */
    public Miss createMiss(Collection<ColumnRange> columns, long estimatedBytes, ReadContext context) {
        return new Miss(
                settings.materialization() == Materialization.NEVER ? List.of() : columns, estimatedBytes, context);
    }

    /** One aggregate transfer. Its methods may wait for the site. */
    public final class Miss {
        private final Collection<ColumnRange> columns;
        private final long estimatedBytes;
        private final ReadContext context;
        private final AtomicBoolean isRecorded = new AtomicBoolean();

        private Miss(Collection<ColumnRange> columns, long estimatedBytes, ReadContext context) {
            this.columns = columns;
            this.estimatedBytes = estimatedBytes;
            this.context = context;
        }

        /** Transfers the columns if the estimate is reason enough, and returns whether it did. */
        public boolean materializeBeforeScan(CompletableFuture<?> abandoned) {
            boolean isAlways = settings.materialization() == Materialization.ALWAYS;
            boolean isReplaced = (isAlways || estimatedBytes >= MIN_ESTIMATED_BYTES)
                    && decide(
                            isAlways ? Long.MAX_VALUE : 0,
                            partitions -> isAlways || site.policy.replaceEstimatedMiss(partitions, estimatedBytes));
            if (isReplaced) {
                materializeColumns(abandoned);
            }
            return isReplaced;
        }

        /** Returns false if the columns are to replace an aggregate of the size that the site has announced. */
        public boolean shouldDownload(long byteCount) {
            return !decide(
                    byteCount,
                    partitions -> !isRecorded.getAndSet(true)
                            && site.policy.replaceOrRecordMiss(partitions, byteCount, context.version()));
        }

        /** Records the finished transfer, without delaying its readers. */
        public void recordTransfer(long byteCount) {
            if (!columns.isEmpty() && !isRecorded.getAndSet(true)) {
                pendingMisses.add(() -> site.policy.recordMiss(
                        findMissingPartitions(columns), byteCount + REQUEST_BYTES, context.version()));
            }
            hasNewMiss.set(true);
        }

        /** Blocks until the columns are readable, are cancelled, or have failed in a way that an aggregate may not. */
        public void materializeColumns(CompletableFuture<?> abandoned) {
            runWithBackoff(() -> fetcher.fetchPartitions(findMissingPartitions(columns), context, abandoned));
        }

        /**
         * A busy site gives a background transfer a tenth of its time. So a query waits for one only if its aggregate
         * is known to be larger than the columns; {@code knownBytes} is 0 for an estimate.
         */
        private boolean decide(long knownBytes, Predicate<List<ColumnPartition>> shouldReplace) {
            if (columns.isEmpty() || isSuspended()) {
                return false;
            }
            List<ColumnPartition> partitions = new ArrayList<>();
            runWithBackoff(() -> partitions.addAll(findMissingPartitions(columns)));
            return !partitions.isEmpty()
                    && diskBudget.hasSpaceForColumns(ColumnPartition.sumBytes(partitions))
                    && (knownBytes >= ColumnPartition.sumBytes(partitions)
                            || !fetcher.overlapsBackgroundTransfer(partitions))
                    && shouldReplace.test(partitions);
        }
    }

    /** Every heartbeat calls it, so the next call cancels a transfer that starts during this one. */
    void setReadByOtherHub(boolean isRead) {
        isReadByOtherHub = isRead;
        if (isRead) {
            backgroundAbandoned.complete(true);
        }
    }

    /** Passes the recent misses to the policy, and blocks while it transfers the columns that have become due. */
    void materializeDueColumns() {
        if (!hasNewMiss.getAndSet(false)) {
            return;
        }
        for (Runnable miss = pendingMisses.poll(); miss != null; miss = pendingMisses.poll()) {
            runWithBackoff(miss);
        }
        SiteState state = site.getState();
        if (isSuspended() || isReadByOtherHub || state.headVersion() == 0) {
            return;
        }
        List<ColumnPartition> duePartitions = new ArrayList<>();
        List<ColumnPartition> missedPartitions =
                site.policy.retainPartitions(partition -> catalog.isCurrent(partition.table(), partition.column())
                        && !state.getTable(partition.table())
                                .getHeldDates(Set.of(partition.column()))
                                .containsAll(partition.dates()));
        runWithBackoff(() -> {
            duePartitions.addAll(site.policy.selectDuePartitions(estimateTogether(state, missedPartitions)));
            List<ColumnPartition> partitions = estimateTogether(state, duePartitions);
            if (diskBudget.hasSpaceForColumns(ColumnPartition.sumBytes(partitions))) {
                backgroundAbandoned = new CompletableFuture<>();
                fetcher.fetchPartitions(
                        partitions, new ReadContext(state.headVersion(), List.of()), backgroundAbandoned);
            } else {
                site.policy.forgetPartitions(duePartitions);
            }
        });
        if (isSuspended()) {
            site.policy.forgetPartitions(duePartitions);
        }
    }

    private List<ColumnPartition> findMissingPartitions(Collection<ColumnRange> columns) {
        SiteState state = site.getState();
        List<ColumnPartition> partitions = estimatePartitions(state, columns.stream());
        return columns.size() == 1 ? partitions : estimateTogether(state, partitions);
    }

    /** Columns that were missed by different queries cost more together than apart, since their rows must be paired. */
    private List<ColumnPartition> estimateTogether(SiteState state, List<ColumnPartition> partitions) {
        Map<Map.Entry<String, IntRanges>, Set<String>> namesByRange = new HashMap<>();
        for (ColumnPartition partition : partitions) {
            Set<String> names =
                    namesByRange.computeIfAbsent(Map.entry(partition.table(), partition.dates()), _ -> new HashSet<>());
            names.add(partition.column());
            // A segment always has its table's date column.
            catalog.getTable(partition.table()).findDateColumn().ifPresent(column -> names.add(column.name()));
        }
        return estimatePartitions(
                state,
                namesByRange.entrySet().stream()
                        .map(entry -> new ColumnRange(
                                entry.getKey().getKey(),
                                entry.getValue(),
                                entry.getKey().getValue())));
    }

    private List<ColumnPartition> estimatePartitions(SiteState state, Stream<ColumnRange> columns) {
        return state.headVersion() == 0
                ? List.of()
                : columns.flatMap(range -> estimator
                                .findMissingPartitions(
                                        site.siteId, state, range.table(), range.columnNames(), range.dates())
                                .stream())
                        .distinct()
                        .toList();
    }

    private boolean isSuspended() {
        OptionalLong nanos = failureNanos;
        return nanos.isPresent() && !clock.hasElapsed(nanos.getAsLong(), FAILURE_BACKOFF);
    }

    /** Columns are only an optimization, so no failure of theirs but an unreachable site reaches a query. */
    private void runWithBackoff(Runnable work) {
        try {
            work.run();
        } catch (RuntimeException e) {
            if (CarpoolException.from(e).getCode() == ErrorCode.CONNECTION_FAILURE) {
                throw e;
            }
            failureNanos = OptionalLong.of(clock.getNanos());
            Metrics.counter("carpool.store.materialization.failures").increment();
            LOG.warn(
                    "Cannot materialize columns, so aggregates serve the site for {}: site_id={}",
                    FAILURE_BACKOFF,
                    site.siteId,
                    e);
        }
    }
}
