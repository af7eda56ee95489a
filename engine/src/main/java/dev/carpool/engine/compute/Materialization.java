package dev.carpool.engine.compute;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.engine.aggregate.AggregateFormat;
import dev.carpool.engine.aggregate.Inputs;
import dev.carpool.engine.aggregate.MaterializedAggregate;
import dev.carpool.engine.aggregate.Periods;
import dev.carpool.engine.aggregate.ReadPlan;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.engine.scan.ComputeContext;
import dev.carpool.engine.scan.ScanSource;
import dev.carpool.engine.scan.Shape;
import dev.carpool.engine.selection.AggregateBuilder;
import dev.carpool.engine.selection.AggregateCheckpoints;
import dev.carpool.engine.selection.AggregateSelector;
import dev.carpool.engine.selection.DeferredReads;
import dev.carpool.engine.selection.MaterializedAggregates;
import dev.carpool.engine.table.SiteSnapshot;
import dev.carpool.engine.table.TableReplica;
import dev.carpool.storage.Database;
import dev.carpool.storage.segment.Segment;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Connects the evaluator to the materialized aggregates. docs/internals/materialized-aggregates.md describes them. It is thread-safe. */
final class Materialization {
    /** A version's maintenance waits this long for a burst, whose queries read the previous version. */
    private static final Duration MAX_MAINTENANCE_DELAY = Duration.ofSeconds(2);

    final MaterializedAggregates aggregates;
    final AggregateSelector selector;

    private final DeferredReads deferredReads = new DeferredReads();
    private final Database database;
    private final AggregateBuilder builder;

    private volatile @Nullable AggregateCheckpoints checkpoints;

    Materialization(Catalog catalog, Database database, MemoryPool memory, AggregateBuilder builder) {
        this.database = database;
        this.builder = builder;
        aggregates = new MaterializedAggregates(catalog, memory);
        selector = new AggregateSelector(aggregates, builder, builder.limits());
    }

    AggregateCheckpoints openCheckpoints(ComputeContext context, ReplicaSource replicas, Path directory) {
        AggregateCheckpoints opened =
                new AggregateCheckpoints(context.catalog(), aggregates, builder.workers(), directory);
        checkpoints = opened;
        opened.startLoading(table -> new Inputs(
                new ScanSource.StoredRows(context, new Source.Table(table)), database, 0, Map.of(), replicas));
        return opened;
    }

    /**
     * Returns null if no aggregate can serve the request's rows of a table. After a restart, it blocks until the saved aggregates
     * that may serve them are loaded, unless the rows are few.
     */
    @Nullable
    TablePlanner findPlanner(ScanSource.StoredRows table, FragmentEvaluator.Request request, RequestTasks tasks) {
        AggregateDefinition fragment = request.fragment();
        ReplicaSource replicas = request.replicas();
        if (replicas == null
                || table.hasUniqueKeys(fragment)
                || !AggregateFormat.isMaintainable(table, fragment.measures())) {
            return null;
        }
        Map<Integer, SiteSnapshot> snapshots = new HashMap<>();
        Map<Integer, SiteRows> rowsBySite = new LinkedHashMap<>();
        long version = 0;
        for (FragmentEvaluator.RowInput input : request.rows()) {
            SiteSnapshot snapshot = input.snapshot();
            if (snapshot == null) {
                return null;
            }
            version = snapshot.version();
            snapshots.put(input.siteId(), snapshot);
            rowsBySite.put(input.siteId(), input.getRows(table.table()));
        }
        AggregateCheckpoints opened = checkpoints;
        if (opened != null && opened.isLoading()) {
            if (rowsBySite.values().stream().mapToLong(SiteRows::countRows).sum()
                    < builder.sizes().minTaskRows()) {
                return null;
            }
            opened.awaitAggregates(createSavedFilter(table, fragment, rowsBySite.keySet()), tasks::throwIfStopped);
        }
        // An aggregate may look up more than the fragment does.
        ScanSource.StoredRows withReferences = request.references() != null
                ? table
                : createInputs(table, replicas, version).table();
        return new TablePlanner(
                aggregates,
                selector,
                builder.limits(),
                builder.sizes(),
                new Inputs(withReferences, database, version, snapshots, replicas),
                fragment,
                rowsBySite,
                tasks);
    }

    /** Records the dates on which a request has read aggregate rows, because some columns are not held. */
    void deferRead(ComputeContext context, FragmentEvaluator.Request request) {
        ReplicaSource replicas = request.replicas();
        AggregateDefinition fragment = request.fragment();
        if (replicas == null || replicas.getShards().isEmpty() || !(fragment.source() instanceof Source.Table source)) {
            return;
        }
        ScanSource.StoredRows table = new ScanSource.StoredRows(context, source);
        if (AggregateFormat.isMaintainable(table, fragment.measures())
                && !table.hasUniqueKeys(fragment)
                && table.looksUpOnlyReferences(fragment)) {
            IntRanges siteIds = IntRanges.from(IntStream.concat(
                    request.rows().stream().mapToInt(FragmentEvaluator.RowInput::siteId),
                    request.aggregateRows().stream().mapToInt(FragmentEvaluator.AggregateRowInput::siteId)));
            IntRanges dates = IntRanges.unionAll(request.aggregateRows().stream()
                    .map(input -> input.aggregateRows().dates())
                    .toList());
            deferredReads.addRead(
                    new Inputs(table, database, 0, Map.of(), replicas),
                    fragment,
                    new ReadPlan.Region(siteIds, table.date() == null ? Periods.UNDATED : dates),
                    selector.recurrences.weighRead(fragment));
        }
    }

    void advance(ComputeContext context, ReplicaSource replicas, long version) {
        selector.recurrences.countVersion();
        long deadlineNanos = System.nanoTime() + MAX_MAINTENANCE_DELAY.toNanos();
        Function<String, Inputs> getInputs =
                table -> createInputs(new ScanSource.StoredRows(context, new Source.Table(table)), replicas, version);
        aggregates.advance(version, getInputs, builder.workers(), () -> selector.awaitIdleWorkers(deadlineNanos));
        selector.moveResults(getInputs);
        getCheckpoints().ifPresent(opened -> requestAggregates(context, replicas, opened.takeSavedDescriptions()));
        deferredReads.takeReadable(version).forEach(selector::addPastRead);
        context.caches()
                .setHeldSegments(IntRanges.unionAll(replicas.getShards()).stream()
                        .boxed()
                        .flatMap(siteId -> Stream.ofNullable(replicas.findSite(siteId, version)))
                        .flatMap(site -> site.tables().values().stream())
                        .flatMap(TableReplica::streamStoredSegments)
                        .map(Segment::getId)
                        .collect(Collectors.toSet()));
    }

    List<AggregateDescription> describeAggregates(IntRanges siteIds) {
        return aggregates.listMaintained().stream()
                .filter(aggregate -> siteIds.containsAll(aggregate.getSiteIds()))
                .map(MaterializedAggregate::describe)
                .toList();
    }

    /** The largest aggregates are built first, since they may be the ancestors of the others. */
    void requestAggregates(ComputeContext context, ReplicaSource replicas, List<AggregateDescription> descriptions) {
        if (getCheckpoints().filter(AggregateCheckpoints::isLoading).isPresent()) {
            return;
        }
        descriptions.stream()
                .filter(description -> description.definition().isCurrent(context.catalog()))
                .sorted(Comparator.comparingDouble(description -> -description.rowsPerSourceRow()))
                .forEach(description -> selector.requestAggregate(
                        description,
                        new Inputs(
                                new ScanSource.StoredRows(context, (Source.Table)
                                        description.definition().source()),
                                database,
                                0,
                                Map.of(),
                                replicas)));
    }

    void close() {
        getCheckpoints().ifPresent(AggregateCheckpoints::close);
        selector.close();
        aggregates.clear();
    }

    private static Predicate<AggregateDescription> createSavedFilter(
            ScanSource.StoredRows table, AggregateDefinition fragment, Set<Integer> siteIds) {
        Shape shape = Shape.of(fragment, table.date());
        return saved -> saved.definition().source().equals(fragment.source())
                && siteIds.stream().anyMatch(saved.siteIds()::contains)
                && saved.getShape(table.date()).covers(shape);
    }

    private Optional<AggregateCheckpoints> getCheckpoints() {
        return Optional.ofNullable(checkpoints);
    }

    private Inputs createInputs(ScanSource.StoredRows table, ReplicaSource replicas, long version) {
        return new Inputs(table, database, version, Map.of(), replicas).moveTo(version);
    }
}
