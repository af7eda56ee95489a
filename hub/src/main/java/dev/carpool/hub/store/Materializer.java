package dev.carpool.hub.store;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.engine.table.DateHistogram;
import dev.carpool.hub.store.StoreSettings.Materialization;
import dev.carpool.hub.store.policy.ColumnPartition;
import dev.carpool.hub.store.policy.ColumnRange;
import dev.carpool.hub.store.policy.LinkAccount;
import dev.carpool.hub.store.policy.MaterializationPolicy;
import dev.carpool.hub.store.policy.MissHistory;
import dev.carpool.hub.store.policy.PolicySite;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reports one site's misses to its shard's {@link MaterializationPolicy}, and transfers the columns that it selects. */
public final class Materializer implements PolicySite {
    /** The request and the framing of one transfer. */
    public static final int REQUEST_BYTES = 40;

    private static final Logger LOG = LoggerFactory.getLogger(Materializer.class);

    /** After a failed transfer of columns, aggregates serve the site for this long. */
    private static final Duration FAILURE_BACKOFF = Duration.ofSeconds(30);

    /** The other sites of a shard wait this long for a site's selected columns, so that all hold the same. */
    private static final Duration MAX_SELECTION_WAIT = Duration.ofMinutes(3);

    private final Catalog catalog;
    private final StoreSettings settings;
    private final StoreClock clock;
    private final ColumnEstimator estimator;
    private final DiskBudget diskBudget;
    private final ShardPolicies policies;
    private final AwaitedColumns awaitedColumns;
    private final SiteStore site;
    private final ColumnFetcher fetcher;
    private final AtomicBoolean hasActivity = new AtomicBoolean();
    private final Queue<ColumnPartition> pendingPartitions = new ConcurrentLinkedQueue<>();
    private volatile Map<String, TableSizes> sizesByTable = Map.of();
    private volatile long selectedNanos;
    private volatile OptionalLong failureNanos = OptionalLong.empty();
    private volatile boolean isReadByOtherHub;
    private volatile CompletableFuture<Boolean> backgroundAbandoned = new CompletableFuture<>();

    Materializer(
            Catalog catalog,
            StoreSettings settings,
            StoreClock clock,
            ColumnEstimator estimator,
            ColumnFetcher fetcher,
            DiskBudget diskBudget,
            ShardPolicies policies,
            AwaitedColumns awaitedColumns,
            SiteStore site) {
        this.catalog = catalog;
        this.settings = settings;
        this.clock = clock;
        this.estimator = estimator;
        this.diskBudget = diskBudget;
        this.policies = policies;
        this.awaitedColumns = awaitedColumns;
        this.site = site;
        this.fetcher = fetcher;
    }

    /** Describes an aggregate transfer that the given columns would avoid. */
    public Miss createMiss(Collection<ColumnRange> columns, ReadContext context) {
        return createMiss(columns, context, new CompletableFuture<>());
    }

    /** {@code joinedQueryIds} completes when queries start to wait for a transfer that may have begun without any. */
    public Miss createMiss(
            Collection<ColumnRange> columns, ReadContext context, CompletableFuture<List<Long>> joinedQueryIds) {
        return new Miss(
                settings.materialization() == Materialization.NEVER ? List.of() : columns, context, joinedQueryIds);
    }

    /** One aggregate transfer. Its methods may wait for the site. */
    public final class Miss {
        private final Collection<ColumnRange> columns;
        private final ReadContext context;
        private final CompletableFuture<List<Long>> joinedQueryIds;

        private Miss(
                Collection<ColumnRange> columns, ReadContext context, CompletableFuture<List<Long>> joinedQueryIds) {
            this.joinedQueryIds = joinedQueryIds;
            this.columns = columns;
            this.context = context;
        }

        /** Transfers the columns if every miss is to be replaced, and returns whether it did. */
        public boolean materializeBeforeScan(CompletableFuture<?> abandoned) {
            boolean isReplaced =
                    settings.materialization() == Materialization.ALWAYS && decide(Long.MAX_VALUE, _ -> true);
            if (isReplaced) {
                materializeColumns(abandoned);
            }
            return isReplaced;
        }

        /** Returns false if the columns are to replace an aggregate of the size that the site has announced. */
        public boolean shouldDownload(long byteCount) {
            return !decide(byteCount, partitions -> {
                AwaitedColumns.Wait wait = describeWait(partitions);
                return MaterializationPolicy.isCheaper(byteCount, partitions, wait.rowCount())
                        || (awaitedColumns.admitsWait(wait)
                                && policies.shouldReplace(site.siteId, byteCount, partitions, wait.rowCount()));
            });
        }

        /** Records the finished transfer. */
        public void recordTransfer(long byteCount, boolean isDiff) {
            if (!columns.isEmpty()) {
                site.updateAccount(account -> account.addMiss(byteCount + REQUEST_BYTES, isDiff, context.version()));
                site.misses.recordMiss(columns, byteCount + REQUEST_BYTES);
                hasActivity.set(true);
            }
        }

        /** Blocks until the columns are readable, are cancelled, or have failed in a way that an aggregate may not. */
        public void materializeColumns(CompletableFuture<?> abandoned) {
            runWithBackoff(() -> {
                List<ColumnPartition> partitions = findMissingPartitions(columns);
                awaitedColumns.runTransfer(
                        describeWait(partitions),
                        () -> fetcher.fetchPartitions(partitions, context, abandoned, joinedQueryIds));
            });
        }

        /**
         * A background transfer can have many other dates and columns. So a query waits for one only if its aggregate
         * is larger than the columns.
         */
        private boolean decide(long aggregateBytes, Predicate<List<ColumnPartition>> shouldReplace) {
            if (columns.isEmpty() || isSuspended()) {
                return false;
            }
            List<ColumnPartition> partitions = new ArrayList<>();
            runWithBackoff(() -> partitions.addAll(findMissingPartitions(columns)));
            long columnBytes = ColumnPartition.sumBytes(partitions);
            return !partitions.isEmpty()
                    && diskBudget.hasSpaceForColumns(columnBytes)
                    && (aggregateBytes >= columnBytes || !fetcher.overlapsBackgroundTransfer(partitions))
                    && shouldReplace.test(partitions);
        }
    }

    @Override
    public LinkAccount getAccount() {
        return site.getAccount();
    }

    @Override
    public MissHistory getMisses() {
        return site.misses;
    }

    @Override
    public long getPendingBytes() {
        return ColumnPartition.sumBytes(pendingPartitions) + awaitedColumns.sumBytes(site.siteId);
    }

    @Override
    public DateHistogram getHistogram(String table) {
        return getSizes(table).getHistogram();
    }

    @Override
    public IntRanges getHeldDates(String table, Set<String> columnNames) {
        return site.getState().getTable(table).getHeldDates(columnNames);
    }

    @Override
    public double estimateRowBits(String table, Set<String> columnNames) {
        return getSizes(table).estimateRowBits(columnNames);
    }

    @Override
    public List<List<ColumnPartition>> findMissingPartitions(
            String table, Set<String> columnNames, List<IntRanges> ranges) {
        return getSizes(table).findMissingPartitions(site.getState().getTable(table), columnNames, ranges);
    }

    @Override
    public void schedulePartitions(List<ColumnPartition> partitions) {
        selectedNanos = clock.getNanos();
        pendingPartitions.addAll(partitions);
    }

    /**
     * Prepares the estimates of the missed tables, and returns those tables. It returns none if the site cannot start a
     * transfer of columns now.
     */
    Set<String> prepareEstimates() {
        SiteState state = site.getState();
        if (isSuspended()
                || isReadByOtherHub
                || !site.isConnected()
                || state.headVersion() == 0
                || !pendingPartitions.isEmpty()) {
            return Set.of();
        }
        site.misses.retainColumns(catalog::isCurrent);
        site.misses.removeRanges(
                range -> getHeldDates(range.table(), range.columnNames()).containsAll(range.dates()));
        Map<String, TableSizes> sizes = new HashMap<>();
        runWithBackoff(() -> site.misses
                .getOpenRanges()
                .forEach(range -> sizes.put(
                        range.table(), estimator.getSizes(site.siteId, state, range.table(), range.columnNames()))));
        sizesByTable = sizes;
        return sizes.keySet();
    }

    void addReads(long count, long savedBytes) {
        site.updateAccount(account -> account.addReads(count, savedBytes));
        hasActivity.set(true);
    }

    /** Returns whether there was a read or a miss since the last call. */
    boolean pollActivity() {
        return hasActivity.getAndSet(false);
    }

    /** Returns whether the shard's next selection should wait for this site's transfers. */
    boolean delaysSelection() {
        return !pendingPartitions.isEmpty() && !clock.hasElapsed(selectedNanos, MAX_SELECTION_WAIT);
    }

    /** Every heartbeat calls it, so the next call cancels a transfer that starts during this one. */
    void setReadByOtherHub(boolean isRead) {
        isReadByOtherHub = isRead;
        if (isRead) {
            backgroundAbandoned.complete(true);
        }
    }

    /** Blocks while it transfers the selected columns. The policy selects again those that do not arrive. */
    void materializeDueColumns() {
        policies.selectColumnsIfDue(site.siteId);
        List<ColumnPartition> partitions = List.copyOf(pendingPartitions);
        if (partitions.isEmpty()) {
            return;
        }
        try {
            backgroundAbandoned = new CompletableFuture<>();
            long version = site.getState().headVersion();
            if (!isReadByOtherHub && version != 0) {
                runWithBackoff(() ->
                        fetcher.fetchPartitions(partitions, new ReadContext(version, List.of()), backgroundAbandoned));
            }
        } finally {
            partitions.forEach(_ -> pendingPartitions.remove());
        }
    }

    private TableSizes getSizes(String table) {
        return Objects.requireNonNull(sizesByTable.get(table), table);
    }

    /** Columns that different fragments miss cost more together than apart, since their rows must be paired. */
    private List<ColumnPartition> findMissingPartitions(Collection<ColumnRange> columns) {
        SiteState state = site.getState();
        List<ColumnPartition> partitions = estimatePartitions(state, columns.stream());
        if (columns.size() == 1) {
            return partitions;
        }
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
                                .getSizes(site.siteId, state, range.table(), range.columnNames())
                                .findMissingPartitions(
                                        state.getTable(range.table()), range.columnNames(), range.dates())
                                .stream())
                        .distinct()
                        .toList();
    }

    private AwaitedColumns.Wait describeWait(List<ColumnPartition> partitions) {
        SiteState state = site.getState();
        long rowCount = partitions.stream()
                .collect(Collectors.toMap(ColumnPartition::table, ColumnPartition::dates, IntRanges::union))
                .entrySet()
                .stream()
                .mapToLong(entry -> estimator
                        .getHistogram(site.siteId, state, entry.getKey())
                        .countRows(entry.getValue()))
                .sum();
        return new AwaitedColumns.Wait(site.siteId, partitions, rowCount);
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
