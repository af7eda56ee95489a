package dev.carpool.site.scan;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.engine.compute.FragmentEvaluator;
import dev.carpool.engine.compute.WorkerPool;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.site.scan.ScanRoute.Batch;
import dev.carpool.site.scan.SegmentEvaluator.Target;
import dev.carpool.site.segment.SiteSegments;
import dev.carpool.storage.Database;
import dev.carpool.storage.EvaluationErrors;
import dev.carpool.storage.NativeMemoryGuard;
import dev.carpool.storage.version.StoreReader;
import dev.carpool.storage.version.VersionedStore;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.Compression;
import dev.carpool.transport.protocol.TransferKey;
import io.micrometer.core.instrument.Metrics;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.function.LongFunction;
import org.duckdb.DuckDBConnection;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Computes transfers from a site's segments, and from its store where those cannot serve. It is thread-safe. */
public final class SiteScanner implements TaskScanner, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SiteScanner.class);

    private final Catalog catalog;
    private final VersionedStore store;
    private final SiteSegments segments;
    private final Options options;
    private final ScanRouter router;
    private final WorkerPool workers;
    private final MemoryPool memory;
    private final FragmentEvaluator engine;
    private final SegmentEvaluator evaluator;
    private final KeyDependencies dependencies;
    private final DependencyVerifier verifier;
    private final SegmentInputs segmentInputs;
    private final KeyDictionaries dictionaries;
    private final AggregateRowCache cache = new AggregateRowCache();
    private final ChangedDates changedDates = new ChangedDates();

    /** {@code poolBytes} limits the heap of the engine's caches and scans. The results of a pass take a quarter as much. */
    public record Options(
            int siteId, Compression compression, int workerCount, long poolBytes, NativeMemoryGuard memoryGuard) {}

    public SiteScanner(
            Database database,
            Catalog catalog,
            VersionedStore store,
            SiteSegments segments,
            KeyDictionaries dictionaries,
            Options options) {
        this.dictionaries = dictionaries;
        this.catalog = catalog;
        this.store = store;
        this.segments = segments;
        this.options = options;
        router = new ScanRouter(catalog, segments);
        workers = new WorkerPool(options.workerCount());
        memory = new MemoryPool(options.poolBytes());
        long maxResultBytes = options.poolBytes() / 4;
        engine = new FragmentEvaluator(
                catalog,
                database,
                workers,
                memory,
                new FragmentEvaluator.Options(true, Math.max(1, maxResultBytes >> 21), options.memoryGuard()));
        evaluator = new SegmentEvaluator(engine, memory, options.workerCount(), maxResultBytes);
        dependencies = new KeyDependencies(database, catalog, store);
        verifier = new DependencyVerifier(store, dependencies);
        segmentInputs = new SegmentInputs(segments, verifier, new LookupVersions());
    }

    /** Throws CANNOT_CONNECT_NOW if the store has another incarnation. */
    public static StoreReader openReader(VersionedStore store, long oldestVersion, long expectedIncarnation) {
        StoreReader reader = store.openReader(oldestVersion);
        try {
            checkIncarnation(reader.getIncarnation(), expectedIncarnation);
            return reader;
        } catch (CarpoolException e) {
            reader.close();
            throw e;
        }
    }

    public static void checkIncarnation(long incarnation, long expectedIncarnation) {
        if (incarnation != expectedIncarnation) {
            throw new CarpoolException(
                    ErrorCode.CANNOT_CONNECT_NOW,
                    "The site has incarnation=%d, expected %d".formatted(incarnation, expectedIncarnation));
        }
    }

    @Override
    public ScanRoute findRoute(long incarnation, TransferKey key) {
        return router.findRoute(incarnation, key);
    }

    public KeyDependencies getDependencies() {
        return dependencies;
    }

    @Override
    public void close() {
        workers.close();
        engine.close();
    }

    /** Returns the changed tables with their changed dates. An advance and the diffs after it share the result. */
    public Map<String, IntRanges> getChangedDates(StoreReader reader, long earlierVersion, long laterVersion) {
        return changedDates.getChangedDates(reader, earlierVersion, laterVersion);
    }

    @Override
    public void scanBatch(DuckDBConnection connection, Batch batch, List<ScanTask> tasks) {
        ScanTask first = tasks.getFirst();
        try (StoreReader reader = openReader(store, first.getKey().getEarlierVersion(), batch.incarnation())) {
            WorkerPool.callWithPriority(createPriority(first), () -> {
                List<Target> targets = new ArrayList<>();
                List<Runnable> retries = new ArrayList<>();
                for (ScanTask task : tasks) {
                    ScanInputs inputs = createInputs(connection, task, reader, null);
                    SegmentScan.Input input = null;
                    try {
                        verifier.verify(inputs, task.getKey());
                        input = segmentInputs.openInput(inputs, task).orElse(null);
                        if (input != null && task.getKey().isDiff()) {
                            task.yieldCore();
                            scanDiff(task, input);
                        } else if (input != null && input.hasDates(task.getKey().dates())) {
                            targets.add(createTarget(task, input, tasks.size() > 1 ? retries : null));
                        }
                    } catch (RuntimeException e) {
                        handleError(input, e);
                    }
                }
                evaluator.runPass(targets, first::yieldCore);
                retries.forEach(Runnable::run);
                return true;
            });
        }
    }

    /** The engine's partial sums have narrower types than a task's own, so the table's rows serve after their error. */
    @Override
    public void scanAlone(DuckDBConnection connection, ScanTask task) {
        try {
            WorkerPool.callWithPriority(createPriority(task), () -> scanInSql(connection, task, true));
        } catch (CarpoolException e) {
            if (!EvaluationErrors.dependsOnInput(e)
                    || task.getKey().definition().source() instanceof Source.Table) {
                throw e;
            }
            LOG.info("Repeating a scan without the segments: {}", e.getMessage());
            scanInSql(connection, task, false);
        }
    }

    private boolean scanInSql(DuckDBConnection connection, ScanTask task, boolean usesHeap) {
        TransferKey key = task.getKey();
        try (StoreReader reader = openReader(store, key.getEarlierVersion(), task.getIncarnation());
                DerivedRows derivedRows = new DerivedRows(segmentInputs, evaluator, task, this::handleError)) {
            ScanInputs inputs = createInputs(connection, task, reader, usesHeap ? derivedRows : null);
            verifier.verify(inputs, key);
            if (usesHeap && key.definition().source() instanceof Source.Derived) {
                ColumnBatch rows = key.isDiff()
                        ? createDiffScan(inputs, key, null).computeDiff()
                        : evaluator
                                .createResult(inputs)
                                .queryRows(inputs.getSnapshotAggregateRowsSql(key.toVersion(), key.dates()));
                completeTask(task, inputs, rows, "sql");
            } else if (!(usesHeap && tryScanBuiltDates(inputs, task))) {
                String sql = key.isDiff()
                        ? getDiffSql(inputs, key)
                        : inputs.getSnapshotAggregateRowsSql(key.toVersion(), key.dates());
                task.complete(output -> inputs.exportAggregateRows(sql, options.compression(), output));
                countScan("sql");
            }
            return true;
        }
    }

    /** Reads only the dates without a partition from the store, if the other dates merge with them. */
    private boolean tryScanBuiltDates(ScanInputs inputs, ScanTask task) {
        TransferKey key = task.getKey();
        SegmentScan.Input input = null;
        try {
            input = key.isDiff() ? null : segmentInputs.openInput(inputs, task).orElse(null);
            if (input == null || !input.mergesAcrossDates() || input.hasDates(key.dates())) {
                return false;
            }
            IntRanges builtDates = key.dates().intersect(input.table().getDates());
            if (builtDates.isEmpty() || !input.hasDates(builtDates)) {
                return false;
            }
            PartialResult result = evaluator.runScan(new SegmentScan(input, builtDates, key.toVersion()));
            result.addRows(result.queryRows(inputs.getSnapshotAggregateRowsSql(
                    key.toVersion(), key.dates().subtract(builtDates))));
            completeTask(task, inputs, result.mergeRows(), "sql");
            return true;
        } catch (RuntimeException e) {
            handleError(input, e);
            return false;
        }
    }

    private String getDiffSql(ScanInputs inputs, TransferKey key) {
        AggregateDefinition definition = key.definition();
        AffectedRows affected = findAffectedRows(inputs, key);
        LongFunction<String> aggregateRowsSql;
        if (AggregateRowCache.isUseful(definition)) {
            IntRanges affectedDates = affected.getDates();
            boolean isLocal = definition
                    .source()
                    .findDateColumn(catalog)
                    .filter(definition.keys()::contains)
                    .isPresent();
            if (affectedDates.isEmpty()) {
                return "FROM (%s) LIMIT 0".formatted(inputs.getSnapshotAggregateRowsSql(key.toVersion(), key.dates()));
            }
            aggregateRowsSql =
                    version -> inputs.getSnapshotAggregateRowsSql(version, isLocal ? affectedDates : key.dates());
        } else {
            aggregateRowsSql = version -> inputs.getAggregateRowsSql(affected.getRowsSql(version), version);
        }
        return new AggregateRowAlgebra(definition)
                .getDiffSql(aggregateRowsSql.apply(key.fromVersion()), aggregateRowsSql.apply(key.toVersion()));
    }

    private void scanDiff(ScanTask task, SegmentScan.Input input) {
        ScanInputs inputs = input.relations();
        if (!task.isAbandoned() && input.hasDates(task.getKey().dates())) {
            completeTask(
                    task, inputs, createDiffScan(inputs, task.getKey(), input).computeDiff(), "changes");
        }
    }

    private DiffScan createDiffScan(ScanInputs inputs, TransferKey key, SegmentScan.@Nullable Input input) {
        return new DiffScan(
                new DiffScan.Context(evaluator, cache, segmentInputs),
                inputs,
                key,
                findAffectedRows(inputs, key),
                input);
    }

    private AffectedRows findAffectedRows(ScanInputs inputs, TransferKey key) {
        return new AffectedRows(
                inputs, key, getChangedDates(inputs.reader(), key.getEarlierVersion(), key.getLaterVersion()));
    }

    /** {@code retries} receives a pass of this task alone, if the results of the shared pass are too large. */
    private Target createTarget(ScanTask task, SegmentScan.Input input, @Nullable List<Runnable> retries) {
        TransferKey key = task.getKey();
        String source = input.match() == null ? "rows" : "preaggregate";
        return new Target(
                new SegmentScan(input, key.dates(), key.toVersion()),
                result -> {
                    if (!result.tryMergeInJava(memory, rows -> completeTask(task, input.relations(), rows, source))) {
                        task.complete(output -> result.exportInSql(options.compression(), output));
                        countScan(source);
                    }
                },
                error -> {
                    if (retries != null && CarpoolException.from(error).getCode() == ErrorCode.PROGRAM_LIMIT_EXCEEDED) {
                        retries.add(() -> evaluator.runPass(List.of(createTarget(task, input, null)), task::yieldCore));
                    } else {
                        handleError(input, error);
                    }
                });
    }

    private void completeTask(ScanTask task, ScanInputs inputs, ColumnBatch rows, String source) {
        TransferKey key = task.getKey();
        if (!key.isDiff()) {
            cache.putNewAggregateRows(inputs, key, rows);
        }
        task.complete(
                output -> dictionaries.encodeAggregateRows(rows, key.definition(), options.compression(), output));
        countScan(source);
    }

    /** The task then reads the store, which gives it its own error, if it has one. */
    private void handleError(SegmentScan.@Nullable Input input, RuntimeException error) {
        ErrorCode code = CarpoolException.from(error).getCode();
        if (code == ErrorCode.DATA_CORRUPTED && input != null) {
            input.tables().values().forEach(segments::discardDamaged);
        }
        if (code == ErrorCode.INTERNAL_ERROR && !(error instanceof CancellationException)) {
            LOG.warn("A scan of the segments failed, so it reads the database", error);
        } else {
            LOG.debug("A scan of the segments failed, so it reads the database: {}", error.toString());
        }
        Metrics.counter("carpool.site.scan.fallbacks", "code", code.name()).increment();
    }

    private ScanInputs createInputs(
            DuckDBConnection connection, ScanTask task, StoreReader reader, @Nullable DerivedRows derivedRows) {
        return new ScanInputs(
                connection,
                options.siteId(),
                catalog,
                task.getKey().definition(),
                reader,
                task.getReferences(),
                derivedRows);
    }

    /** A light task starts on a further worker while heavy ones occupy the pool. */
    private static WorkerPool.Priority createPriority(ScanTask task) {
        return new WorkerPool.Priority(!task.isHeavy(), System.nanoTime(), 0);
    }

    private static void countScan(String source) {
        Metrics.counter("carpool.site.scan.inputs", "source", source).increment();
    }
}
