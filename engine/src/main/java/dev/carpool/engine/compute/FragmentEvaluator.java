package dev.carpool.engine.compute;

import dev.carpool.core.IntRanges;
import dev.carpool.core.Json;
import dev.carpool.core.SharingMode;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.config.HubComputeSettings;
import dev.carpool.core.config.PlannerSettings;
import dev.carpool.core.config.Settings;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.query.FragmentUse;
import dev.carpool.engine.aggregate.CoveringRows;
import dev.carpool.engine.aggregate.DifferenceScan;
import dev.carpool.engine.aggregate.Inputs;
import dev.carpool.engine.memory.DatabaseMemory;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.engine.scan.ChangedRowsPermit;
import dev.carpool.engine.scan.ComputeCaches;
import dev.carpool.engine.scan.ComputeContext;
import dev.carpool.engine.scan.GroupedRows;
import dev.carpool.engine.scan.ScanSource;
import dev.carpool.engine.scan.Shape;
import dev.carpool.engine.selection.AggregateBuilder;
import dev.carpool.engine.selection.AggregateCheckpoints;
import dev.carpool.engine.selection.SelectionLimits;
import dev.carpool.engine.sql.Preaggregation;
import dev.carpool.engine.sql.SqlEvaluator;
import dev.carpool.engine.table.SiteSnapshot;
import dev.carpool.storage.Database;
import dev.carpool.storage.NativeMemoryGuard;
import dev.carpool.storage.columnar.Aggregation;
import dev.carpool.storage.columnar.AggregationPlan;
import dev.carpool.storage.columnar.ColumnAggregator;
import dev.carpool.storage.columnar.GroupedValues;
import dev.carpool.storage.columnar.LookupTables;
import dev.carpool.storage.columnar.UnsupportedAggregationException;
import dev.carpool.storage.columnar.ValueDictionary;
import dev.carpool.storage.segment.ColumnBatches;
import dev.carpool.storage.segment.PatchedRows;
import dev.carpool.storage.segment.RowIndex;
import dev.carpool.storage.segment.Segment;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Computes the aggregate rows of fragments from column segments and from retained aggregate rows. It is thread-safe. */
public final class FragmentEvaluator implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FragmentEvaluator.class);

    private final Catalog catalog;
    private final Database database;
    private final WorkerPool workers;
    private final TaskSizes sizes;
    private final MemoryPool memory;
    final ComputeCaches caches;
    private final ColumnAggregator aggregator;
    private final long maxAggregationBytes;
    private final long maxResultMib;
    private final NativeMemoryGuard memoryGuard;

    private final CostHistory costHistory = new CostHistory();

    final Materialization materialization;

    /**
     * One site's rows.
     *
     * @param tables every site table that the fragment reads. A looked-up table needs its primary key columns.
     * @param snapshot the source of the tables, at the same version for all inputs of a request; null to use no
     *     materialized aggregate
     */
    public record RowInput(
            int siteId,
            Map<String, SiteRows> tables,
            @Nullable SiteSnapshot snapshot) {
        public RowInput(int siteId, Map<String, SiteRows> tables) {
            this(siteId, tables, null);
        }

        public SiteRows getRows(String table) {
            return Objects.requireNonNull(tables.get(table), () -> "The input lacks table=" + table);
        }
    }

    /** A DuckDB statement over one site, which holds changedRowCount rows decoded while it runs. */
    private record SiteStatement(long changedRowCount, Consumer<Consumer<ColumnBatch>> body) {}

    /** One site's rows of the request's shared aggregate. */
    public record AggregateRowInput(int siteId, SiteRows aggregateRows) {}

    /**
     * A site may occur in both lists, with disjoint dates, only if the fragment's aggregate rows of disjoint dates add up.
     *
     * @param references null only if no reference table is looked up
     * @param replicas null to use no materialized aggregate
     */
    public record Request(
            AggregateDefinition fragment,
            List<RowInput> rows,
            AggregateDefinition sharedAggregate,
            List<AggregateRowInput> aggregateRows,

            @Nullable LookupTables references,
            @Nullable ReplicaSource replicas) {
        public Request(
                AggregateDefinition fragment,
                List<RowInput> rows,
                AggregateDefinition sharedAggregate,
                List<AggregateRowInput> aggregateRows,
                @Nullable LookupTables references) {
            this(fragment, rows, sharedAggregate, aggregateRows, references, null);
        }
    }

    /**
     * The limits of an evaluator.
     *
     * @param isRetaining whether results outlive their request
     * @param maxResultMib the greatest size of a request's chunks
     * @param repeatCount how often past reads are expected to recur
     */
    public record Options(boolean isRetaining, long maxResultMib, NativeMemoryGuard memoryGuard, long repeatCount) {
        public Options(boolean isRetaining, long maxResultMib, NativeMemoryGuard memoryGuard) {
            this(
                    isRetaining,
                    maxResultMib,
                    memoryGuard,
                    Settings.EMPTY.get(HubComputeSettings.HUB_AGGREGATE_REPEAT_COUNT));
        }

        /** Returns a hub's options, and sets the memory limit of its database. */
        static Options from(Settings settings, Database database) {
            return new Options(
                    settings.get(PlannerSettings.SHARING) == SharingMode.FULL,
                    settings.get(HubComputeSettings.HUB_MAX_FRAGMENT_MIB),
                    DatabaseMemory.from(settings).createGuard(database),
                    settings.get(HubComputeSettings.HUB_AGGREGATE_REPEAT_COUNT));
        }
    }

    public FragmentEvaluator(
            Catalog catalog, Database database, WorkerPool workers, MemoryPool memory, Settings settings) {
        this(catalog, database, workers, memory, Options.from(settings, database));
    }

    public FragmentEvaluator(
            Catalog catalog, Database database, WorkerPool workers, MemoryPool memory, Options options) {
        this(
                catalog,
                database,
                workers,
                memory,
                options,
                TaskSizes.DEFAULT,
                SelectionLimits.forRepeatCount(options.repeatCount()));
    }

    FragmentEvaluator(
            Catalog catalog,
            Database database,
            WorkerPool workers,
            MemoryPool memory,
            Options options,
            TaskSizes sizes,
            SelectionLimits limits) {
        this.sizes = sizes;
        this.catalog = catalog;
        this.database = database;
        this.workers = workers;
        this.memory = memory;
        caches = new ComputeCaches(memory, options.isRetaining());
        maxAggregationBytes = memory.getCapacityBytes() / 4 / workers.getWorkerCount();
        maxResultMib = options.maxResultMib();
        memoryGuard = options.memoryGuard();
        aggregator = new ColumnAggregator(database, catalog, caches, maxAggregationBytes);
        materialization = new Materialization(
                catalog, database, memory, new AggregateBuilder(workers, sizes, limits, maxAggregationBytes));
    }

    /**
     * Returns FAST chunks with the columns of {@link AggregateRows}. Keys may repeat, and row counts are positive. It blocks, so
     * call it on a virtual thread. It throws CancellationException once isCancelled is true.
     */
    public List<byte[]> evaluate(Request request, BooleanSupplier isCancelled) {
        return evaluate(request, FragmentUse.ALL_ROWS, isCancelled);
    }

    List<byte[]> evaluate(Request request, FragmentUse use, RequestTasks tasks) {
        return tasks.callWithPrediction(costHistory.createPrediction(request, use.countedKey()), () -> {
            List<byte[]> chunks = use.countedKey() < 0 ? null : findDistinctValues(request, use, tasks);
            return chunks != null ? chunks : evaluateRows(request, tasks);
        });
    }

    private List<byte[]> evaluateRows(Request request, RequestTasks tasks) {
        List<byte[]> chunks;
        try {
            chunks = evaluateInJava(request, tasks);
        } catch (UnsupportedAggregationException e) {
            LOG.debug("A fragment runs in DuckDB: {}", e.getMessage());
            tasks.restart();
            chunks = evaluateUnsupported(request, e.isOverflow(), tasks);
        }
        if (LOG.isDebugEnabled()) {
            LOG.debug(
                    "Evaluated a fragment: workerMicros={}, cellCount={}, fragment={}",
                    tasks.getWorkerNanos() / 1000,
                    ChunkCodec.getRowCount(chunks),
                    Json.toText(request.fragment()));
        }
        return chunks;
    }

    private List<byte[]> evaluateUnsupported(Request request, boolean isOverflow, RequestTasks tasks) {
        if (request.rows().isEmpty()) {
            return evaluateInSql(request, List.of(), request.aggregateRows(), tasks);
        }
        List<byte[]> chunks = new PreaggregatedEvaluation(
                        database,
                        new ComputeContext(catalog, aggregator, caches, request.references()),
                        request,
                        tasks,
                        memoryGuard,
                        this::evaluateInJava)
                .findChunks(isOverflow);
        if (chunks == null) {
            chunks = evaluateInSql(request, request.rows(), List.of(), tasks);
        }
        // What only DuckDB can compute from rows, the engine can often compute from a site's aggregate rows.
        return request.aggregateRows().isEmpty()
                ? chunks
                : AggregateRowMerge.concatenateLists(
                        chunks,
                        evaluateRows(
                                new Request(
                                        request.fragment(),
                                        List.of(),
                                        request.sharedAggregate(),
                                        request.aggregateRows(),
                                        request.references()),
                                tasks));
    }

    /**
     * Like {@link #evaluate(Request, BooleanSupplier)}, for readers that may need less. With a counted key, some chunks may
     * hold {@link GroupedValues} instead of aggregate rows.
     */
    public List<byte[]> evaluate(Request request, FragmentUse use, BooleanSupplier isCancelled) {
        return ResultMemory.runEvaluation(
                memory,
                maxResultMib << 20,
                resultMemory ->
                        evaluate(request, use, new RequestTasks(workers, isCancelled, resultMemory, maxResultMib)));
    }

    private @Nullable List<byte[]> findDistinctValues(Request request, FragmentUse use, RequestTasks tasks) {
        ComputeContext context = new ComputeContext(catalog, aggregator, caches, request.references());
        try (TablePlanner planner = caches.isRetaining() && request.fragment().source() instanceof Source.Table table
                ? materialization.findPlanner(new ScanSource.StoredRows(context, table), request, tasks)
                : null) {
            if (caches.isRetaining() && !request.aggregateRows().isEmpty()) {
                materialization.deferRead(context, request);
            }
            return new GroupedValueScan(context, request, use.countedKey(), tasks, sizes, maxAggregationBytes)
                    .findChunks(use.isSoleInput(), planner);
        } catch (UnsupportedAggregationException e) {
            LOG.debug("A distinct count reads aggregate rows: {}", e.getMessage());
            tasks.restart();
            return null;
        }
    }

    /**
     * Returns the signed aggregate rows of an additive definition over a table, from signed rows on some dates. It runs
     * on the calling thread.
     */
    public List<ColumnBatch> aggregateChanges(
            AggregateDefinition definition,
            int siteId,
            Segment changes,
            IntRanges dates,
            @Nullable LookupTables references) {
        ComputeContext context = new ComputeContext(catalog, aggregator, caches, references);
        return aggregateSegments(
                context,
                () -> new ScanSource.StoredRows(context, (Source.Table) definition.source())
                        .findChangesPlan(definition),
                Rollup.fromRows(definition, Segment.WEIGHT),
                siteId,
                new SiteRows(List.of(changes), null, dates));
    }

    /**
     * Returns the signed aggregate rows, with repeated keys, that lead an additive definition over a table from another
     * version to a snapshot. It returns nothing if only a scan of both can find them. It runs on the calling thread.
     *
     * @param site its table has the dates, and every change since the earlier version
     * @param references returns the looked-up tables at each of the two versions
     * @param covering is at the snapshot's version
     */
    public Optional<List<ColumnBatch>> findDifference(
            AggregateDefinition definition,
            IntRanges dates,
            long fromVersion,
            SiteSnapshot site,
            LongFunction<LookupTables> references,
            @Nullable CoveringRows covering) {
        ComputeContext context = new ComputeContext(catalog, aggregator, caches, references.apply(site.version()));
        Inputs inputs = new Inputs(
                new ScanSource.StoredRows(context, (Source.Table) definition.source()),
                database,
                site.version(),
                Map.of(site.siteId(), site),
                ReplicaSource.NONE);
        try {
            return Optional.of(new DifferenceScan(inputs, site, definition, dates)
                    .computeRows(fromVersion, references.apply(fromVersion), covering));
        } catch (UnsupportedAggregationException e) {
            LOG.debug("A difference needs a scan of both versions: {}", e.getMessage());
            return Optional.empty();
        }
    }

    /**
     * Returns one aggregate row for each key. For an additive definition that is the sum, unless it is all 0. Otherwise later
     * segments replace aggregate rows, and a row count of 0 removes one. It runs on the calling thread.
     */
    public List<ColumnBatch> mergeAggregateRows(AggregateDefinition definition, List<Segment> segments) {
        List<Column> columns = AggregateRows.getColumns(definition);
        if (definition.isAdditive()) {
            ComputeContext context = new ComputeContext(catalog, aggregator, caches, null);
            return aggregateSegments(
                    context,
                    new ScanSource.SharedAggregateRows(context, definition, null)::planMerge,
                    Rollup.fromOwnAggregateRows(definition),
                    0,
                    new SiteRows(segments, null, IntRanges.ALL));
        }
        List<String> names = columns.stream().map(Column::name).toList();
        ColumnBatch newestFirst = ColumnBatches.concatenate(segments.reversed().stream()
                .flatMap(segment -> PatchedRows.readRows(segment, names, IntRanges.ALL).stream())
                .toList());
        int keyCount = definition.keys().size();
        int[] firstRows = new RowIndex(AggregateRows.getTypes(definition).subList(0, keyCount), newestFirst)
                .findRows(newestFirst);
        int[] currentRows = IntStream.range(0, firstRows.length)
                .filter(row -> firstRows[row] == row
                        && ((ColumnVector.Longs) newestFirst.columns().get(keyCount)).get(row) != 0)
                .toArray();
        return currentRows.length == 0 ? List.of() : List.of(newestFirst.selectRows(currentRows));
    }

    /**
     * Passes on all rows of base, in its columns, after those of the changes that are on some dates. Throws DATA_CORRUPTED
     * if a removed row is not there.
     *
     * @param dates includes every date of base
     */
    public static void applyChanges(Segment base, Segment changes, IntRanges dates, Consumer<ColumnBatch> output) {
        PatchedRows.getBatches(List.of(base), changes, base.getColumns(), base.getDateName(), dates)
                .forEach(batch -> output.accept(batch.supplier().get()));
    }

    /**
     * Moves the materialized aggregates to a version, so that its reads need not. A site that has not reached the version
     * stays at its own. It blocks, so call it on a virtual thread.
     */
    public void advance(ReplicaSource replicas, long version) {
        materialization.advance(new ComputeContext(catalog, aggregator, caches, null), replicas, version);
    }

    /** Describes the materialized aggregates that are in use, and have no other sites than some. */
    public List<AggregateDescription> describeAggregates(IntRanges siteIds) {
        return materialization.describeAggregates(siteIds);
    }

    /** Builds another replica's aggregates in the background, at the version of the last {@link #advance}, as far as memory allows. */
    public void requestAggregates(ReplicaSource replicas, List<AggregateDescription> descriptions) {
        materialization.requestAggregates(
                new ComputeContext(catalog, aggregator, caches, null), replicas, descriptions);
    }

    /** Starts to load the materialized aggregates that an earlier process has saved in a directory. Call it before any read. */
    public AggregateCheckpoints openCheckpoints(ReplicaSource replicas, Path directory) {
        return materialization.openCheckpoints(
                new ComputeContext(catalog, aggregator, caches, null), replicas, directory);
    }

    /** Returns the heap that the materialized aggregates occupy, without the results of fragments. */
    public long getAggregateBytes() {
        return materialization.aggregates.getByteCount();
    }

    public MemoryPool getMemory() {
        return memory;
    }

    public ColumnAggregator getAggregator() {
        return aggregator;
    }

    @Override
    public void close() {
        materialization.close();
        caches.clear();
    }

    private List<byte[]> evaluateInJava(Request request, RequestTasks tasks) {
        ComputeContext context = new ComputeContext(catalog, aggregator, caches, request.references());
        AggregateDefinition fragment = request.fragment();
        List<byte[]> chunks = new ArrayList<>();
        if (!request.aggregateRows().isEmpty()) {
            if (caches.isRetaining()) {
                materialization.deferRead(context, request);
            }
            ScanSource source = new ScanSource.SharedAggregateRows(context, request.sharedAggregate());
            chunks.addAll(createEvaluation(context, tasks, tasks::encodeChunk)
                    .run(() -> ScanPlan.ofSites(
                            source,
                            fragment,
                            request.aggregateRows().stream()
                                    .map(input -> source.listBlocks(input.siteId(), input.aggregateRows()))
                                    .toList())));
        }
        if (!request.rows().isEmpty()) {
            chunks.addAll(
                    switch (fragment.source()) {
                        case Source.Table table ->
                            evaluateTable(request, new ScanSource.StoredRows(context, table), tasks);
                        case Source.Derived derived -> evaluateDerived(request, derived, context, tasks);
                    });
        }
        return chunks;
    }

    private List<byte[]> evaluateTable(Request request, ScanSource.StoredRows table, RequestTasks tasks) {
        AggregateDefinition fragment = request.fragment();
        if (caches.isRetaining()
                && request.replicas() != null
                && fragment.measures().stream().anyMatch(measure -> ValueDictionary.isTextType(measure.getType()))) {
            throw new UnsupportedAggregationException("Aggregates can have a text as a key, but not as an extreme");
        }
        ColumnarEvaluation evaluation = createEvaluation(table.context(), tasks, tasks::encodeChunk);
        try (TablePlanner planner = caches.isRetaining() ? materialization.findPlanner(table, request, tasks) : null) {
            return evaluation.run(planner != null ? planner : () -> planRows(table, fragment, request));
        } catch (UnsupportedAggregationException e) {
            if (!evaluation.hasExceededMemory()
                    || table.date() == null
                    || !fragment.keys().contains(table.date())
                    || fragment.measures().stream().anyMatch(Shape::isDistinct)) {
                throw e;
            }
            tasks.restart();
            return evaluation.runWithoutMerge(planRows(table, fragment, request));
        }
    }

    private List<byte[]> evaluateDerived(
            Request request, Source.Derived derived, ComputeContext context, RequestTasks tasks) {
        Source.Grouping grouping = derived.structure().grouping();
        if (grouping == null) {
            return evaluateInSql(request, request.rows(), List.of(), tasks);
        }
        GroupedRows source = new GroupedRows(context, grouping.definition());
        GroupedRows.RewrittenFragment rewritten =
                source.rewriteFragment(request.fragment(), derived.columns(), grouping);
        ColumnarEvaluation evaluation = createEvaluation(
                context, tasks, aggregateRows -> tasks.encodeChunk(rewritten.restoreColumnOrder(aggregateRows)));
        List<byte[]> chunks = new ArrayList<>(evaluation.run(() -> planRows(source, rewritten.definition(), request)));
        List<RowInput> skipped = request.rows().stream()
                .filter(input -> evaluation.getSkippedSiteIds().contains(input.siteId()))
                .toList();
        chunks.addAll(evaluateInSql(request, skipped, List.of(), tasks));
        return chunks;
    }

    private ColumnarEvaluation createEvaluation(
            ComputeContext context, RequestTasks tasks, Function<ColumnBatch, byte[]> encoder) {
        return new ColumnarEvaluation(context, tasks, sizes, memory, maxAggregationBytes, encoder);
    }

    private static ScanPlan planRows(ScanSource source, AggregateDefinition fragment, Request request) {
        String table = ((Source.Table) fragment.source()).name();
        return ScanPlan.ofSites(
                source,
                fragment,
                request.rows().stream()
                        .map(input -> source.listBlocks(input.siteId(), input.getRows(table)))
                        .toList());
    }

    private List<byte[]> evaluateInSql(
            Request request, List<RowInput> rows, List<AggregateRowInput> aggregateRows, RequestTasks tasks) {
        SqlEvaluator sql = new SqlEvaluator(
                database, new ComputeContext(catalog, aggregator, caches, request.references()), tasks::throwIfStopped);
        List<SiteStatement> statements = new ArrayList<>();
        Preaggregation preaggregation = rows.isEmpty() ? null : Preaggregation.find(sql.context(), request.fragment());
        rows.forEach(input -> statements.add(new SiteStatement(
                input.tables().values().stream()
                        .flatMap(table -> Stream.ofNullable(table.changes()))
                        .mapToLong(Segment::getRowCount)
                        .sum(),
                output -> sql.aggregateRows(request.fragment(), input, preaggregation, output))));
        if (!aggregateRows.isEmpty()) {
            Rollup rollup = Rollup.fromAggregateRows(request.sharedAggregate(), request.fragment(), catalog)
                    .orElseThrow();
            aggregateRows.forEach(input -> statements.add(new SiteStatement(
                    0, output -> sql.computeAggregateRows(request.sharedAggregate(), rollup, input, output))));
        }
        long rowCount = Stream.concat(
                        rows.stream().flatMap(input -> input.tables().values().stream()),
                        aggregateRows.stream().map(AggregateRowInput::aggregateRows))
                .mapToLong(SiteRows::countRows)
                .sum();
        return tasks
                .runStage(statements, rowCount, statement -> {
                    try (ChangedRowsPermit permit = caches.createChangedRowsPermit()) {
                        permit.addRows(statement.changedRowCount());
                        return memoryGuard.call(() -> {
                            List<byte[]> chunks = new ArrayList<>();
                            statement.body().accept(batch -> chunks.add(tasks.encodeChunk(batch)));
                            return chunks;
                        });
                    }
                })
                .stream()
                .flatMap(List::stream)
                .toList();
    }

    /** Aggregates segments that are read once, so it caches nothing. */
    private List<ColumnBatch> aggregateSegments(
            ComputeContext context, Supplier<AggregationPlan> planner, Rollup rollup, int siteId, SiteRows input) {
        try {
            AggregationPlan plan = planner.get();
            Aggregation aggregation = plan.start();
            for (Segment segment : input.segments()) {
                for (ColumnBatch batch :
                        PatchedRows.readRows(segment, plan.getLayout().getNames(), input.dates())) {
                    aggregation.add(plan.getLayout().createBlock(siteId, batch), IntRanges.ALL);
                }
            }
            return aggregation.finish();
        } catch (UnsupportedAggregationException e) {
            List<ColumnBatch> aggregateRows = new ArrayList<>();
            new SqlEvaluator(database, context, () -> {})
                    .aggregateSegments(
                            rollup,
                            siteId,
                            input.segments(),
                            input.segments().getFirst().getColumns(),
                            input.dates(),
                            aggregateRows::add);
            return aggregateRows;
        }
    }
}
