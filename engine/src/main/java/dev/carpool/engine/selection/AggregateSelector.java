package dev.carpool.engine.selection;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expressions;
import dev.carpool.engine.aggregate.GroupEstimator;
import dev.carpool.engine.aggregate.Inputs;
import dev.carpool.engine.aggregate.MaterializedAggregate;
import dev.carpool.engine.aggregate.Periods;
import dev.carpool.engine.aggregate.ShardRows;
import dev.carpool.engine.compute.AggregateDescription;
import dev.carpool.engine.scan.ScanSource;
import dev.carpool.engine.scan.Shape;
import dev.carpool.engine.table.SiteSnapshot;
import dev.carpool.storage.columnar.UnsupportedAggregationException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides in the background which aggregates to build. Between bursts, it builds those that the past reads
 * suggest, on half of the workers. Only while seconds of reads are queued does it build ahead of them, and only those that repay
 * their cost on these reads. It is thread-safe.
 */
public final class AggregateSelector {
    private static final Logger LOG = LoggerFactory.getLogger(AggregateSelector.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(40);
    private static final Duration HISTORY_INTERVAL = Duration.ofSeconds(1);

    /** A longer burst is a sustained load, which the aggregates would relieve. */
    private static final Duration MAX_HISTORY_DELAY = Duration.ofSeconds(60);

    /** A burst that has lasted this long may go on, and gets the aggregates whose absence has already cost it much. */
    private static final Duration SUSTAINED_LOAD_DELAY = Duration.ofSeconds(5);

    /** Divides the expected repeat count in such a burst. By default, reads of new fragments must then have cost 4 builds, and recurring ones 1. */
    private static final int SUSTAINED_LOAD_MARGIN = 12;

    /** A hub's workers can be idle this long within a burst, between its windows or while it awaits other nodes. */
    private static final Duration BURST_TIMEOUT = Duration.ofSeconds(4);

    /** New versions wait for maintenance, so it yields only while a burst keeps the workers busy. */
    private static final Duration BUSY_TIMEOUT = Duration.ofMillis(200);

    /** Columns arrive site by site, so an aggregate of only some sites waits this long for the others. */
    private static final Duration PARTIAL_COPY_DELAY = Duration.ofSeconds(90);

    /** An estimator keeps its segments mapped, and may have sampled few of the sites. */
    private static final Duration ESTIMATOR_LIFETIME = Duration.ofMinutes(2);

    /** Queued reads of this cost keep a worker busy for tens of milliseconds, so other work yields to them. */
    private static final int BUSY_ROWS_PER_WORKER = 10_000_000;

    private static final int MAX_UNPROCESSED_READS = 20_000;
    private static final int MAX_REQUEST_COUNT = 256;
    private static final int MAX_QUEUED_SEED_COUNT = 6;

    /** A shape is not worth a search while its reads have cost less than scanning this many of the shard's dates. */
    private static final int MIN_SEED_DATE_COUNT = 3;

    /** The hash table of a build takes about this much for each group. */
    private static final int BUILD_BYTES_PER_ROW = 200;

    public final Recurrences recurrences = new Recurrences();
    public final ResultMaintainer results;

    private final MaterializedAggregates aggregates;
    private final AggregateBuilder builder;
    private final SelectionLimits limits;
    private final BlockingQueue<ObservedRead> unprocessedReads = new LinkedBlockingQueue<>(MAX_UNPROCESSED_READS);
    private final Set<ObservedRead> queuedReads = ConcurrentHashMap.newKeySet();
    private final BlockingQueue<Requested> requests = new LinkedBlockingQueue<>(MAX_REQUEST_COUNT);
    private final AtomicLong queuedCost = new AtomicLong();
    private final AtomicBoolean isRunning = new AtomicBoolean();
    private volatile boolean isClosed;

    /** When each partial copy was first seen. */
    private final Cache<PartialCopy, Long> partialCopies =
            Caffeine.newBuilder().maximumSize(MAX_UNPROCESSED_READS).build();

    // Only the running thread uses these.
    private final Map<ShardTable, Demand> histories = new HashMap<>();
    private final Cache<ShardTable, GroupEstimator> estimators = Caffeine.newBuilder()
            .expireAfterWrite(ESTIMATOR_LIFETIME)
            .scheduler(Scheduler.systemScheduler())
            .build();
    private final Map<ShardTable, Inputs> unexaminedInputs = new HashMap<>();

    private record ShardTable(IntRanges shard, String table) {}

    /** The sites of a shard that lack some columns in a week. */
    private record PartialCopy(ShardTable key, IntRanges siteIds, IntRanges week) {}

    private record Requested(AggregateDescription description, Inputs inputs) {}

    /** {@code widestPart} has only the proposal's two dimensions with the most values, or is null for an extension. */
    private record Choice(
            ShardRows shard,
            CandidateSearch.Proposal proposal,
            MaterializedAggregate aggregate,
            Demand.@Nullable Candidate widestPart) {}

    public AggregateSelector(MaterializedAggregates aggregates, AggregateBuilder builder, SelectionLimits limits) {
        this.aggregates = aggregates;
        this.builder = builder;
        this.limits = limits;
        results = new ResultMaintainer(aggregates, builder.workers());
    }

    /** Records a read that waits until {@link #finishWaiting}. */
    public void startWaiting(ObservedRead read) {
        queuedReads.add(read);
        queuedCost.addAndGet(read.cost);
        startThread();
    }

    public void addPastRead(ObservedRead read) {
        var _ = unprocessedReads.offer(read);
        startThread();
    }

    /** Queues the build of an aggregate that another replica uses. */
    public void requestAggregate(AggregateDescription description, Inputs inputs) {
        var _ = requests.offer(new Requested(description, inputs));
        startThread();
    }

    public void finishWaiting(ObservedRead read) {
        if (queuedReads.remove(read)) {
            queuedCost.addAndGet(-read.cost);
        }
    }

    /** Builds what the reads so far suggest, unless it is stopped. It blocks. */
    public void buildForHistory(BooleanSupplier isStopped) {
        int workerCount = getBuildWorkerCount();
        while (!requests.isEmpty() && !isStopped.getAsBoolean()) {
            buildRequested(requests.remove(), workerCount, isStopped);
        }
        updateHistories();
        for (ShardTable key : List.copyOf(unexaminedInputs.keySet())) {
            Inputs inputs = Objects.requireNonNull(unexaminedInputs.remove(key));
            Demand demand = Objects.requireNonNull(histories.get(key));

            boolean hasBuilt = true;
            while (hasBuilt) {
                hasBuilt = buildNext(
                        key,
                        inputs,
                        demand,
                        CostModel.forIdleWorkers(limits.expectedRepeatCount()),
                        Integer.MAX_VALUE,
                        workerCount,
                        isStopped);
                if (isStopped.getAsBoolean()) {
                    unexaminedInputs.put(key, inputs);
                    return;
                }
            }
        }
    }

    /** Builds, for each table, one aggregate without which the reads so far have cost a multiple of its build. It blocks. */
    public void buildForSustainedLoad() {
        updateHistories();
        unexaminedInputs.forEach((key, inputs) -> buildNext(
                key,
                inputs,
                Objects.requireNonNull(histories.get(key)),
                CostModel.forBurst(limits.expectedRepeatCount() / SUSTAINED_LOAD_MARGIN),
                MAX_QUEUED_SEED_COUNT,
                getBuildWorkerCount(),
                () -> isClosed));
    }

    /** Moves the kept results to a version between bursts. It blocks only if selection is not automatic. */
    public void moveResults(Function<String, Inputs> getInputs) {
        if (!limits.isAutomatic()) {
            results.moveResults(getInputs, () -> false);
        } else if (!mustYield()) {
            results.startMoving(
                    getInputs, () -> mustYield() || builder.workers().isSaturated());
        }
    }

    /** Returns whether reads remain to be examined, an aggregate is being built, or results are being moved. */
    public boolean isRunning() {
        return isRunning.get() || results.isRunning();
    }

    /** Blocks while the workers are busy with reads, until a value of {@link System#nanoTime} at the latest. */
    public void awaitIdleWorkers(long deadlineNanos) {
        while ((isBusy() || builder.workers().hasBurstTaskWithin(BUSY_TIMEOUT))
                && System.nanoTime() - deadlineNanos < 0) {
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
    }

    public void close() {
        isClosed = true;
    }

    private int getBuildWorkerCount() {
        return Math.ceilDiv(builder.workers().getWorkerCount(), 2);
    }

    private void updateHistories() {
        List<ObservedRead> reads = new ArrayList<>();
        unprocessedReads.drainTo(reads);
        histories.values().forEach(Demand::decayCosts);
        callOnWorker(() -> addReads(reads, histories, unexaminedInputs));
    }

    private boolean isBusy() {
        return queuedCost.get() / builder.workers().getWorkerCount() > BUSY_ROWS_PER_WORKER;
    }

    private boolean mustYield() {
        return isClosed || isBusy() || builder.workers().hasBurstTaskWithin(BURST_TIMEOUT);
    }

    private void startThread() {
        if (limits.isAutomatic() && !isRunning.get() && !isClosed && isRunning.compareAndSet(false, true)) {
            Thread.ofVirtual()
                    .name("aggregate-selector")
                    .inheritInheritableThreadLocals(false)
                    .start(() -> {
                        try {
                            selectUntilIdle();
                        } catch (RuntimeException e) {
                            if (!isClosed) {
                                LOG.warn("The selection of aggregates has failed, and will run again", e);
                            }
                            unprocessedReads.clear();
                            requests.clear();
                            unexaminedInputs.clear();
                        } finally {
                            isRunning.set(false);
                        }
                    });
        }
    }

    private void selectUntilIdle() {
        long historyNanos = System.nanoTime();
        long sustainedNanos = historyNanos;
        long examinedCost = 0;
        while (!isClosed
                && !(queuedReads.isEmpty()
                        && unprocessedReads.isEmpty()
                        && unexaminedInputs.isEmpty()
                        && requests.isEmpty())) {
            long cost = queuedCost.get();
            Duration elapsed = Duration.ofNanos(System.nanoTime() - historyNanos);
            if (cost / builder.workers().getWorkerCount() > limits.minQueuedRows()
                    && cost > examinedCost + examinedCost / 4) {
                examinedCost = buildForQueuedReads() ? 0 : cost;
            } else if (elapsed.compareTo(MAX_HISTORY_DELAY) > 0) {
                long deadlineNanos = System.nanoTime() + MAX_HISTORY_DELAY.toNanos();
                buildForHistory(() -> isClosed || System.nanoTime() - deadlineNanos > 0);
                historyNanos = System.nanoTime();
            } else if (elapsed.compareTo(HISTORY_INTERVAL) > 0 && !mustYield()) {
                buildForHistory(this::mustYield);
                historyNanos = System.nanoTime();
                examinedCost = 0;
            } else if (elapsed.compareTo(SUSTAINED_LOAD_DELAY) > 0
                    && System.nanoTime() - sustainedNanos > HISTORY_INTERVAL.toNanos()
                    && builder.workers().hasBurstTaskWithin(BUSY_TIMEOUT)) {
                buildForSustainedLoad();
                sustainedNanos = System.nanoTime();
            } else {
                LockSupport.parkNanos(POLL_INTERVAL.toNanos());
            }
        }
    }

    private void buildRequested(Requested request, int workerCount, BooleanSupplier isStopped) {
        AggregateDescription description = request.description();
        Inputs inputs = request.inputs().moveTo(aggregates.getLatestVersion(0));
        ScanSource.StoredRows table = inputs.table();
        List<MaterializedAggregate> held = aggregates.getAggregates(table.table());
        MaterializedAggregate existing = held.stream()
                .filter(aggregate -> aggregate.getFormat().getDefinition().equals(description.definition())
                        && aggregate.getFormat().getPeriodLength() == description.periodLength()
                        && aggregate.getSiteIds().equals(description.siteIds()))
                .findFirst()
                .orElse(null);
        Demand.Candidate candidate = new Demand.Candidate(
                description.getShape(table.date()),
                description.definition().keys().contains(AggregateRows.SITE),
                description.periodLength(),
                description.rowsPerSourceRow());
        if (inputs.version() == 0 || !candidate.shape().canLookUp(table.context())) {
            return;
        }
        try {
            ShardRows shard = inputs.openSites(description.siteIds());
            MaterializedAggregate aggregate =
                    existing != null ? existing : builder.createAggregate(table, shard, candidate);
            IntRanges dates = Periods.widenDates(shard.getDates(), description.periodLength())
                    .intersect(description.dates())
                    .intersect(shard.getReadableDates(aggregate.getFormat().getColumnNames()))
                    .subtract(aggregate.getDates());
            aggregate.recordRemoteUse(description);
            CandidateSearch.Proposal proposal = new CandidateSearch.Proposal(
                    candidate, existing, dates, aggregate.getSavedRows().get(), 0);
            if (!dates.isEmpty()
                    && aggregates.reserveSpace(proposal, (double)
                            dates.stream().mapToLong(shard::countRows).sum())) {
                var _ = builder.buildDates(
                        aggregate,
                        dates,
                        inputs.version(),
                        inputs::moveTo,
                        held,
                        workerCount,
                        isStopped,
                        new AtomicBoolean());
                aggregates.addAggregate(aggregate);
            }
        } catch (UnsupportedAggregationException | CarpoolException e) {
            LOG.debug("Another replica's aggregate cannot be built: {}", e.getMessage());
        }
    }

    /** Returns whether it has built an aggregate. */
    private boolean buildForQueuedReads() {
        Map<ShardTable, Demand> demands = new HashMap<>();
        Map<ShardTable, Inputs> inputs = new HashMap<>();
        callOnWorker(() -> addReads(List.copyOf(queuedReads), demands, inputs));
        long generation = aggregates.getGeneration();
        demands.forEach((key, demand) -> buildNext(
                key,
                Objects.requireNonNull(inputs.get(key)),
                demand,
                CostModel.QUEUED_READS,
                MAX_QUEUED_SEED_COUNT,
                builder.workers().getWorkerCount(),
                () -> isClosed));
        return aggregates.getGeneration() != generation;
    }

    private boolean addReads(
            List<ObservedRead> reads, Map<ShardTable, Demand> demands, Map<ShardTable, Inputs> latestInputs) {
        Map<ShardTable, ShardRows> shards = new HashMap<>();
        for (ObservedRead read : reads.stream()
                .sorted(Comparator.comparingLong(read -> -read.inputs.version()))
                .toList()) {
            String table = read.inputs.table().table();
            for (IntRanges shard : read.inputs.replicas().getShards()) {
                if (read.regions.stream().anyMatch(region -> region.siteIds().intersects(shard))) {
                    ShardTable key = new ShardTable(shard, table);
                    try {
                        ShardRows rows = shards.computeIfAbsent(key, _ -> {
                            Inputs inputs = read.inputs.moveTo(read.inputs.version());
                            latestInputs.put(key, inputs);
                            demands.computeIfAbsent(key, _ -> new Demand(limits));
                            return inputs.openSitesWith(shard, site -> hasRows(site, key));
                        });
                        Objects.requireNonNull(demands.get(key)).addRead(read, rows, aggregates.getAggregates(table));
                    } catch (UnsupportedAggregationException | CarpoolException e) {
                        LOG.debug("A read is not counted as demand: {}", e.getMessage());
                    }
                }
            }
        }
        return true;
    }

    /** Tries the most expensive shapes, and builds the first aggregate that gains. Returns whether there was one. */
    private boolean buildNext(
            ShardTable key,
            Inputs seen,
            Demand demand,
            CostModel costs,
            int maxSeedCount,
            int workerCount,
            BooleanSupplier isStopped) {
        Inputs inputs = seen.moveTo(aggregates.getLatestVersion(seen.version()));
        Choice choice = chooseAggregate(key, inputs, demand, costs, maxSeedCount, isStopped)
                .orElse(null);
        if (choice == null) {
            return false;
        }
        CandidateSearch.Proposal proposal = choice.proposal();
        long startNanos = System.nanoTime();
        IntRanges triedDates = proposal.dates();
        AtomicBoolean isOversized = new AtomicBoolean();
        try {
            triedDates = builder.buildDates(
                    choice.aggregate(),
                    proposal.dates(),
                    inputs.version(),
                    inputs::moveTo,
                    aggregates.getAggregates(key.table()),
                    workerCount,
                    isStopped,
                    isOversized);
            if (choice.widestPart() != null && isOversized.get()) {
                demand.recordFailure(choice.widestPart());
            }
            choice.aggregate().recordRead(proposal.savings());
            aggregates.addAggregate(choice.aggregate());
        } catch (UnsupportedAggregationException | CarpoolException e) {
            LOG.debug("An aggregate cannot be built: {}", e.getMessage());
        } finally {
            demand.applyCandidate(
                    proposal.candidate(), triedDates, proposal.dates().subtract(triedDates));
        }
        LOG.debug(
                "Built an aggregate: table={}, isNew={}, repeatCount={}, millis={}, dateCount={}, periodLength={}, siteCount={}, estimatedRatio={}, ratio={}, byteCount={}, keys={}, measureCount={}",
                key.table(),
                proposal.existing() == null,
                costs.repeatCount(),
                (System.nanoTime() - startNanos) / 1_000_000,
                triedDates.getSize(),
                proposal.candidate().periodLength(),
                choice.shard().getSites().size(),
                (float) proposal.candidate().rowsPerSourceRow(),
                (float) choice.aggregate().getRowsPerSourceRow(),
                choice.aggregate().getByteCount(),
                choice.aggregate().getFormat().getDefinition().keys().stream()
                        .map(Expressions::toSql)
                        .toList(),
                choice.aggregate().getShape().measures().size());
        return true;
    }

    private Optional<Choice> chooseAggregate(
            ShardTable key,
            Inputs inputs,
            Demand demand,
            CostModel costs,
            int maxSeedCount,
            BooleanSupplier isStopped) {
        List<Shape> shapes = demand.listShapes();
        for (Shape seed : shapes.stream()
                .filter(shape -> demand.isDue(shape, costs.repeatCount()))
                .limit(maxSeedCount)
                .toList()) {
            if (isStopped.getAsBoolean()) {
                break;
            }
            try {
                if (awaitsColumns(key, inputs, demand, seed)) {
                    continue;
                }
                Optional<Choice> choice = callOnWorker(() -> chooseForSeed(key, inputs, demand, shapes, seed, costs));
                if (choice.isPresent()) {
                    return choice;
                }
            } catch (UnsupportedAggregationException | CarpoolException e) {
                LOG.debug("A shape gets no aggregate: {}", e.getMessage());
            }
            demand.reject(seed, costs.repeatCount());
        }
        return Optional.empty();
    }

    private Optional<Choice> chooseForSeed(
            ShardTable key, Inputs inputs, Demand demand, List<Shape> shapes, Shape seed, CostModel costs) {
        ScanSource.StoredRows table = inputs.table();
        Set<String> columnNames = CandidateSearch.getColumnNames(seed);
        IntRanges week = demand.findCostliestWeek(seed);
        ShardRows shard =
                inputs.openSitesWith(key.shard(), site -> holdsColumns(site, key, seed, week) && hasRows(site, key));
        IntRanges seedDates = week.intersect(shard.getDates());
        double minCost =
                (double) seedDates.stream().mapToLong(shard::countRows).max().orElse(0)
                        * (table.date() == null ? 1 : MIN_SEED_DATE_COUNT);
        if (seedDates.isEmpty()
                || costs.repeatCount() * demand.getCost(seed) < minCost
                || !columnNames.stream()
                        .allMatch(name -> table.context().catalog().isCurrent(key.table(), name))) {
            return Optional.empty();
        }
        GroupEstimator estimator = estimators.getIfPresent(key);
        if (estimator == null
                || !estimator.getColumns().stream().map(Column::name).toList().containsAll(columnNames)) {
            estimator = shard.createEstimator(columnNames);
            estimators.put(key, estimator);
        }
        CandidateSearch search = new CandidateSearch(
                table,
                shard,
                demand,
                shapes,
                estimator,
                aggregates.getAggregates(key.table()),
                costs,
                (double) builder.maxAggregationBytes() / BUILD_BYTES_PER_ROW,
                seedDates,
                aggregates.getRecentVersion());
        return search.findProposal(seed)
                .filter(proposal -> aggregates.reserveSpace(proposal, (double)
                        proposal.dates().stream().mapToLong(shard::countRows).sum()))
                .map(proposal -> new Choice(
                        shard,
                        proposal,
                        proposal.existing() != null
                                ? proposal.existing()
                                : builder.createAggregate(table, shard, proposal.candidate()),
                        proposal.existing() != null ? null : search.selectWidestPart(proposal.candidate())));
    }

    /** Returns whether some sites with rows lack a shape's columns, and may be about to get them. */
    private boolean awaitsColumns(ShardTable key, Inputs inputs, Demand demand, Shape seed) {
        IntRanges week = demand.findCostliestWeek(seed);
        IntRanges lackingSites = inputs.openSitesWith(
                        key.shard(), site -> !holdsColumns(site, key, seed, week) && hasRows(site, key))
                .getSiteIds();
        return !lackingSites.isEmpty()
                && System.nanoTime()
                                - partialCopies.get(new PartialCopy(key, lackingSites, week), _ -> System.nanoTime())
                        < PARTIAL_COPY_DELAY.toNanos();
    }

    private static boolean holdsColumns(SiteSnapshot site, ShardTable key, Shape shape, IntRanges dates) {
        return site.getTable(key.table())
                .getReadableDates(CandidateSearch.getColumnNames(shape), site.version())
                .intersects(dates);
    }

    private static boolean hasRows(SiteSnapshot site, ShardTable key) {
        return site.getTable(key.table()).streamStoredSegments().anyMatch(segment -> segment.getRowCount() > 0);
    }

    private <T> T callOnWorker(Supplier<T> work) {
        return builder.workers().callEach(List.of(work), 1, Supplier::get).getFirst();
    }
}
