package dev.carpool.engine.selection;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.engine.aggregate.Inputs;
import dev.carpool.engine.aggregate.MaterializedAggregate;
import dev.carpool.engine.aggregate.ReadPlan;
import dev.carpool.engine.compute.WorkerPool;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.engine.scan.Shape;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The aggregates of all tables and the results of fragments, within a share of the memory pool. It is thread-safe. */
public final class MaterializedAggregates {
    private static final Logger LOG = LoggerFactory.getLogger(MaterializedAggregates.class);

    /** An aggregate that has not been read for longer is moved to a new version only when it is read again. */
    public static final Duration MAINTENANCE_TIMEOUT = Duration.ofMinutes(20);

    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(70);
    private static final Duration SAMPLE_INTERVAL = Duration.ofMinutes(1);
    private static final int MAX_AGGREGATE_COUNT = 256;
    private static final double POOL_SHARE = 0.35;
    private static final double BYTES_PER_COLUMN = 2;

    private final Catalog catalog;
    private final long maxBytes;
    private final MemoryPool.Reservation reservation;
    private final Cache<ResultKey, MaterializedAggregate> results;
    private final AtomicLong generation = new AtomicLong();

    private volatile Map<String, List<MaterializedAggregate>> aggregatesByTable = Map.of();
    private volatile long catalogVersion;
    private volatile long announcedVersion;

    /** The first announced version of each recent interval. */
    private final Cache<Long, Long> recentVersions = Caffeine.newBuilder()
            .expireAfterWrite(MAINTENANCE_TIMEOUT)
            .executor(Runnable::run)
            .build();

    /** Identifies the result of a fragment at any version. */
    public record ResultKey(AggregateDefinition fragment, ReadPlan.Region region) {}

    public MaterializedAggregates(Catalog catalog, MemoryPool memory) {
        this.catalog = catalog;
        maxBytes = (long) (POOL_SHARE * (double) memory.getCapacityBytes());
        reservation = memory.account(0);
        // A result grows by its signed rows and its earlier revisions.
        results = memory.createCache(
                3,
                Caffeine.newBuilder().expireAfterAccess(IDLE_TIMEOUT).executor(Runnable::run),
                (_, result) -> 4096 + 2 * result.getByteCount());
    }

    public List<MaterializedAggregate> getAggregates(String table) {
        if (catalogVersion != catalog.getSnapshot().version()) {
            removeUnusable();
        }
        return aggregatesByTable.getOrDefault(table, List.of());
    }

    /** Returns a number that changes whenever an aggregate gains dates. */
    public long getGeneration() {
        return generation.get();
    }

    /** Returns the version at which to build, given that of a read. */
    long getLatestVersion(long readVersion) {
        return Math.max(readVersion, announcedVersion);
    }

    /** Returns the first version that was announced within {@link #MAINTENANCE_TIMEOUT}, or Long.MAX_VALUE. */
    long getRecentVersion() {
        return recentVersions.asMap().values().stream().reduce(Long.MAX_VALUE, Math::min);
    }

    @Nullable
    public MaterializedAggregate findResult(ResultKey key) {
        return results.getIfPresent(key);
    }

    /** It does not count as an access. */
    Stream<MaterializedAggregate> streamResults() {
        return results.asMap().values().stream();
    }

    public void putResult(ResultKey key, MaterializedAggregate result) {
        results.put(key, result);
    }

    /** Registers an aggregate that has gained dates. It may be registered already. */
    synchronized void addAggregate(MaterializedAggregate aggregate) {
        setAggregates(Stream.concat(streamAggregates(), Stream.of(aggregate)).distinct());
        removeUnusable();
        if (!aggregate.getDates().isEmpty()) {
            generation.incrementAndGet();
        }
    }

    /** Makes room for a proposal by dropping the aggregates that save less for each byte. Returns false if that is not enough. */
    synchronized boolean reserveSpace(CandidateSearch.Proposal proposal, double sourceRowCount) {
        double byteCount = sourceRowCount
                * proposal.candidate().rowsPerSourceRow()
                * estimateRowBytes(proposal.candidate().shape());
        List<MaterializedAggregate> kept = new ArrayList<>(listByValue());
        while ((double) sumBytes(kept) + byteCount > (double) maxBytes || kept.size() >= MAX_AGGREGATE_COUNT) {
            if (kept.isEmpty()
                    || kept.getLast().equals(proposal.existing())
                    || getSavingsPerByte(kept.getLast()) > proposal.savings() / byteCount / 2) {
                return false;
            }
            kept.removeLast();
        }
        setAggregates(kept.stream());
        return true;
    }

    /**
     * Moves the recently read aggregates to a version. It blocks, and leaves a quarter of the workers to the queries.
     *
     * @param awaitTurn blocks before each aggregate's move
     */
    public void advance(long version, Function<String, Inputs> getInputs, WorkerPool workers, Runnable awaitTurn) {
        announcedVersion = version;
        var _ = recentVersions.get(System.nanoTime() / SAMPLE_INTERVAL.toNanos(), _ -> version);
        removeUnusable();
        List<MaterializedAggregate> active = listMaintained();
        Queue<MaterializedAggregate> remaining = new ConcurrentLinkedQueue<>(active);
        int workerCount = workers.getWorkerCount() - workers.getWorkerCount() / 4;
        long movedCount = Stream.generate(() -> remaining)
                .limit(workerCount)
                .gather(Gatherers.mapConcurrent(workerCount, queue -> moveAll(queue, getInputs, workers, awaitTurn)))
                .reduce(0L, Long::sum);
        LOG.debug("Advanced the aggregates: version={}, aggregateCount={}", version, movedCount);
    }

    /** Returns the aggregates that have lately been read. */
    public List<MaterializedAggregate> listMaintained() {
        return streamAggregates()
                .filter(aggregate -> aggregate.getIdleTime().compareTo(MAINTENANCE_TIMEOUT) < 0)
                .toList();
    }

    public long getByteCount() {
        return sumBytes(streamAggregates().toList());
    }

    public synchronized void clear() {
        setAggregates(Stream.empty());
        results.invalidateAll();
    }

    /** Moves the aggregates of a shared queue one at a time, and returns how many have reached the version. */
    private static long moveAll(
            Queue<MaterializedAggregate> queue,
            Function<String, Inputs> getInputs,
            WorkerPool workers,
            Runnable awaitTurn) {
        long movedCount = 0;
        for (MaterializedAggregate next; (next = queue.poll()) != null; ) {
            awaitTurn.run();
            movedCount += workers.callEach(
                            List.of(next),
                            1,
                            aggregate -> aggregate.moveTo(getInputs.apply(aggregate.getTable())) == null ? 0 : 1)
                    .getFirst();
        }
        return movedCount;
    }

    /** Removes the aggregates that are empty, idle or outdated by a schema change, and the least valuable beyond the limit. */
    private synchronized void removeUnusable() {
        catalogVersion = catalog.getSnapshot().version();
        List<MaterializedAggregate> kept = new ArrayList<>(listByValue());
        kept.removeIf(aggregate -> aggregate.getDates().isEmpty()
                || aggregate.getIdleTime().compareTo(IDLE_TIMEOUT) > 0
                || !aggregate.getFormat().getDefinition().isCurrent(catalog));
        for (long byteCount = sumBytes(kept); byteCount > maxBytes && !kept.isEmpty(); ) {
            byteCount -= kept.removeLast().getByteCount();
        }
        setAggregates(kept.stream());
    }

    /** Returns the aggregates, starting with the one that saves most for each byte. */
    List<MaterializedAggregate> listByValue() {
        Map<MaterializedAggregate, Double> values = streamAggregates()
                .collect(Collectors.toMap(aggregate -> aggregate, MaterializedAggregates::getSavingsPerByte));
        return streamAggregates()
                .sorted(Comparator.comparingDouble(aggregate -> -values.getOrDefault(aggregate, 0.0)))
                .toList();
    }

    private void setAggregates(Stream<MaterializedAggregate> aggregates) {
        aggregatesByTable = aggregates.collect(Collectors.groupingBy(MaterializedAggregate::getTable));
        reservation.resize(getByteCount());
    }

    private Stream<MaterializedAggregate> streamAggregates() {
        return aggregatesByTable.values().stream().flatMap(List::stream);
    }

    static double estimateRowBytes(Shape shape) {
        return BYTES_PER_COLUMN
                * (2 + shape.dimensions().size() + 1.5 * shape.measures().size());
    }

    private static double getSavingsPerByte(MaterializedAggregate aggregate) {
        return aggregate.getSavedRows().get() / (double) aggregate.getByteCount();
    }

    private static long sumBytes(List<MaterializedAggregate> aggregates) {
        return aggregates.stream()
                .mapToLong(MaterializedAggregate::getByteCount)
                .sum();
    }
}
