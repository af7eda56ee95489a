package dev.carpool.site.scan;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.site.preaggregate.PreaggregateMaintenance;
import dev.carpool.site.preaggregate.Preaggregates;
import dev.carpool.site.preaggregate.Preaggregates.OpenAggregateRows;
import dev.carpool.site.scan.ScanRoute.Batch;
import dev.carpool.site.scan.ScanRoute.Input;
import dev.carpool.site.scan.SharedPasses.Target;
import dev.carpool.storage.ChunkIo;
import dev.carpool.storage.ChunkScan;
import dev.carpool.storage.Database;
import dev.carpool.storage.EvaluationErrors;
import dev.carpool.storage.segment.ColumnBatches;
import dev.carpool.storage.version.StoreReader;
import dev.carpool.storage.version.VersionedStore;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.Compression;
import dev.carpool.transport.protocol.TransferKey;
import io.micrometer.core.instrument.Metrics;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.duckdb.DuckDBConnection;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Computes transfers from a site's pre-aggregates, rows and changes. It is thread-safe. */
public final class SiteScanner implements TaskScanner, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SiteScanner.class);

    /** The heap that sorting aggregate rows in Java takes. DuckDB sorts those that exceed the memory of a pass. */
    private static final int SORT_BYTES_PER_VALUE = 20;

    private static final int PRELOAD_STEP_COUNT = 10;

    private final Database database;
    private final Catalog catalog;
    private final VersionedStore store;
    private final Preaggregates preaggregates;
    private final Options options;
    private final ScanRouter router;
    private final BlockCache blockCache;
    private final SharedPasses passes;
    private final RowCache rowCache;
    private final RowScans rowScans;
    private final DependencyVerifier verifier;
    private final AggregateRowCache cache = new AggregateRowCache();
    private final ChangedDates changedDates = new ChangedDates();
    private final LookupVersions lookupVersions = new LookupVersions();
    private final AggregateRowScanner scanner;

    /** {@code maxPassBytes} limits the heap of the groups in one shared pass, and {@code maxCacheBytes} the block cache on disk. */
    public record Options(
            int siteId, Compression compression, long maxPassBytes, Path cacheDirectory, long maxCacheBytes) {}

    public SiteScanner(
            Database database,
            Catalog catalog,
            VersionedStore store,
            PreaggregateMaintenance maintenance,
            Options options) {
        this.database = database;
        this.catalog = catalog;
        this.store = store;
        this.preaggregates = maintenance.getPreaggregates();
        this.options = options;

        blockCache = new BlockCache(options.cacheDirectory(), options.maxCacheBytes());
        passes = new SharedPasses(database, catalog, options.siteId(), options.maxPassBytes(), blockCache);
        rowCache = new RowCache(catalog, store, preaggregates, blockCache, passes, changedDates);
        rowScans = new RowScans(passes, rowCache, maintenance, options.maxPassBytes());
        router = new ScanRouter(catalog, preaggregates, rowScans);
        verifier = new DependencyVerifier(store, maintenance.getDependencies());
        scanner = new AggregateRowScanner(options.compression(), cache, changedDates, verifier);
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

    /**
     * Makes the block cache follow the pre-aggregates and the latest rows. It starts with the recent dates that most scans
     * read, and leaves the older ones to a round in which the site is not busy. A scan may have to wait for one step.
     */
    public void updateBlockCache(BooleanSupplier isBusy) {
        List<Long> ids = preaggregates.getIds();
        blockCache.retainEntries(ids);
        ids.forEach(id -> preloadAggregateRows(id, 1));
        database.run(rowCache::update);
        for (long id : ids) {
            for (int step = 2; step <= PRELOAD_STEP_COUNT && !isBusy.getAsBoolean(); step++) {
                preloadAggregateRows(id, step);
            }
        }
    }

    @Override
    public void close() {
        rowCache.close();
        blockCache.close();
    }

    /** Returns the changed tables with their changed dates. An advance and the diffs after it share the result. */
    public Map<String, IntRanges> getChangedDates(StoreReader reader, long earlierVersion, long laterVersion) {
        return changedDates.getChangedDates(reader, earlierVersion, laterVersion);
    }

    @Override
    public void scanBatch(DuckDBConnection connection, Batch batch, List<ScanTask> tasks) {
        TransferKey first = tasks.getFirst().getKey();
        if (tasks.size() == 1
                && batch.input() instanceof Input.Rows
                && first.definition().isAdditive()
                && !rowCache.hasColumns(first.definition())) {
            // DuckDB filters and sums faster than it streams.
            return;
        }
        try (StoreReader reader =
                openReader(store, first.getEarlierVersion(), batch.scope().incarnation())) {
            Map<ScanTask, ScanInputs> inputsByTask = new LinkedHashMap<>();
            for (ScanTask task : tasks) {
                ScanInputs inputs = createInputs(connection, task, reader, null);
                if (isValid(inputs, task.getKey())) {
                    inputsByTask.put(task, inputs);
                }
            }
            if (inputsByTask.isEmpty()) {
                return;
            }
            switch (batch.input()) {
                case Input.AggregateRows(long id) -> scanPreaggregate(connection, batch, id, inputsByTask);
                case Input.Rows _ -> scanRows(batch, inputsByTask);
                case Input.Changes _ -> {
                    DiffBatch diffs = new DiffBatch(
                            new DiffBatch.Context(passes, rowScans, cache, preaggregates, lookupVersions, verifier),
                            batch,
                            getChangedDates(reader, first.getEarlierVersion(), first.getLaterVersion()),
                            (task, aggregateRows) -> completeTask(task, aggregateRows, "changes"));
                    inputsByTask.forEach(diffs::addTask);
                    diffs.run();
                }
            }
        }
    }

    /** A pre-aggregate has other measures and narrower types than a task, so the table's rows serve after its error. */
    @Override
    public void scanAlone(DuckDBConnection connection, ScanTask task) {
        TransferKey key = task.getKey();
        Optional<Preaggregates.Match> match =
                key.isDiff() ? Optional.empty() : preaggregates.findMatch(task.getIncarnation(), key.definition());
        try {
            scanInSql(connection, task, match, true);
        } catch (CarpoolException e) {
            if (!EvaluationErrors.dependsOnInput(e)
                    || e.getCode() == ErrorCode.PROGRAM_LIMIT_EXCEEDED
                    || (match.isEmpty() && key.definition().source() instanceof Source.Table)) {
                throw e;
            }
            LOG.info("Repeating a scan without pre-aggregates: {}", e.getMessage());
            scanInSql(connection, task, Optional.empty(), false);
        }
    }

    private void scanInSql(
            DuckDBConnection connection, ScanTask task, Optional<Preaggregates.Match> match, boolean usesDerivedRows) {
        TransferKey key = task.getKey();
        try (StoreReader reader = openReader(store, key.getEarlierVersion(), task.getIncarnation());
                DerivedRows derivedRows = new DerivedRows(
                        new DerivedRows.Context(
                                options.siteId(), catalog, preaggregates, passes, rowScans, lookupVersions),
                        connection,
                        task)) {
            ScanInputs inputs = createInputs(connection, task, reader, usesDerivedRows ? derivedRows : null);
            verifier.verify(inputs, key);
            countScan("sql");
            try (OpenAggregateRows aggregateRows = match.flatMap(
                            found -> preaggregates.openAggregateRows(found.id(), key.toVersion()))
                    .orElse(null)) {
                task.complete(output -> {
                    if (key.isDiff()) {
                        scanner.scanDiff(inputs, key, output);
                    } else if (aggregateRows == null) {
                        scanner.scanSnapshot(inputs, key, output);
                    } else {
                        Rollup rollup = match.orElseThrow().rollup();
                        scanner.exportAggregateRows(
                                inputs,
                                inputs.getRollupSql(rollup, aggregateRows.getSql(key.dates()), key.toVersion()),
                                output);
                    }
                });
            }
        }
    }

    private void preloadAggregateRows(long id, int step) {
        try (OpenAggregateRows aggregateRows =
                preaggregates.openAggregateRows(id).orElse(null)) {
            if (aggregateRows != null) {
                IntRanges dates = step == PRELOAD_STEP_COUNT
                        ? IntRanges.ALL
                        : aggregateRows.getRecentDates((double) step / PRELOAD_STEP_COUNT);
                database.run(connection -> passes.preload(connection, aggregateRows, dates));
            }
        }
    }

    private void scanPreaggregate(
            DuckDBConnection connection, Batch batch, long id, Map<ScanTask, ScanInputs> inputsByTask) {
        try (OpenAggregateRows aggregateRows =
                preaggregates.openAggregateRows(id, batch.toVersion()).orElse(null)) {
            if (aggregateRows != null) {
                passes.run(
                        connection,
                        batch.scope(),
                        aggregateRows,
                        createTargets(batch, inputsByTask, aggregateRows::createRollup, "preaggregate"));
            }
        }
    }

    private void scanRows(Batch batch, Map<ScanTask, ScanInputs> inputsByTask) {
        ScanInputs inputs = inputsByTask.values().iterator().next();
        rowScans.scanRows(
                batch.scope(),
                inputs,
                batch.toVersion(),
                createTargets(batch, inputsByTask, definition -> Rollup.fromRows(definition, null), "rows"));
    }

    private List<Target> createTargets(
            Batch batch,
            Map<ScanTask, ScanInputs> inputsByTask,
            Function<AggregateDefinition, Rollup> rollup,
            String source) {
        return inputsByTask.entrySet().stream()
                .map(entry -> {
                    ScanTask task = entry.getKey();
                    TransferKey key = task.getKey();
                    return new Target(
                            rollup.apply(key.definition()),
                            key.dates(),
                            lookupVersions.createTables(
                                    batch.scope(), key.getLaterVersion(), entry.getValue(), key.toVersion()),
                            task::isAbandoned,
                            task::yieldCore,
                            aggregateRows -> {
                                if (AggregateRowCache.isUseful(key.definition(), catalog)) {
                                    cache.putNewAggregateRows(
                                            task.getIncarnation(), key, ChunkCodec.encodeFast(aggregateRows));
                                }
                                completeTask(task, aggregateRows, source);
                            });
                })
                .toList();
    }

    private void completeTask(ScanTask task, List<ColumnBatch> aggregateRows, String source) {
        try {
            task.complete(output -> encodeAggregateRows(task.getKey().definition(), aggregateRows, output));
            countScan(source);
        } catch (CarpoolException e) {
            LOG.debug("Cannot write a payload, so its scan runs alone: {}", e.getMessage());
        }
    }

    private void encodeAggregateRows(
            AggregateDefinition definition, List<ColumnBatch> aggregateRows, Consumer<byte[]> output) {
        long valueCount = ColumnBatches.countRows(aggregateRows)
                * AggregateRows.getColumns(definition).size();
        if (aggregateRows.size() <= 1 || valueCount * SORT_BYTES_PER_VALUE <= options.maxPassBytes()) {
            ChunkIo.encodeAggregateRows(
                    ColumnBatches.concatenate(aggregateRows), definition, options.compression(), output);
        } else {
            try (ChunkScan scan = ChunkScan.openDecoded(AggregateRows.getColumns(definition), aggregateRows)) {
                database.run(connection -> ChunkIo.exportAggregateRows(
                        connection, "FROM " + scan.getRelationSql(), definition, options.compression(), output));
            }
        }
    }

    /** A violated dependency fails its own task later, in {@link #scanAlone}. */
    private boolean isValid(ScanInputs inputs, TransferKey key) {
        try {
            verifier.verify(inputs, key);
            return true;
        } catch (CarpoolException e) {
            if (e.getCode() != ErrorCode.CHECK_VIOLATION) {
                throw e;
            }
            return false;
        }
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

    private static void countScan(String source) {
        Metrics.counter("carpool.site.scan.inputs", "source", source).increment();
    }
}
