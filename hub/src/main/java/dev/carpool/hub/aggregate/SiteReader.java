package dev.carpool.hub.aggregate;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.ColumnDemand;
import dev.carpool.core.aggregate.ColumnDemand.TableDemand;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.engine.compute.FragmentEvaluator;
import dev.carpool.engine.compute.FragmentEvaluator.AggregateRowInput;
import dev.carpool.engine.compute.FragmentEvaluator.RowInput;
import dev.carpool.engine.compute.WorkerPool;
import dev.carpool.engine.table.TableReplica;
import dev.carpool.hub.aggregate.ReadGroups.SharedAggregateReads;
import dev.carpool.hub.aggregate.ShardReader.SharedAggregateDemand;
import dev.carpool.hub.aggregate.SiteAggregates.AggregateRowRequest;
import dev.carpool.hub.link.Freshness;
import dev.carpool.hub.link.ReferenceStore;
import dev.carpool.hub.link.ReferenceStore.ReferenceSnapshot;
import dev.carpool.hub.link.SiteGateway;
import dev.carpool.hub.store.BlockingTasks;
import dev.carpool.hub.store.Materializer;
import dev.carpool.hub.store.ReadContext;
import dev.carpool.hub.store.RetainedSite;
import dev.carpool.hub.store.SiteState;
import dev.carpool.hub.store.SiteStore;
import dev.carpool.hub.store.StoreClock;
import dev.carpool.hub.store.policy.ColumnRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Collects a site's input to the fragments of one shared aggregate: its columns on the dates where the hub holds them, and the
 * shared aggregate's rows on the others. Both come from one {@link SiteState}, and so from one incarnation. It is thread-safe.
 */
final class SiteReader implements SiteInputReader {
    /** A read plans again after each transfer of columns. Past this many attempts, it takes only aggregates. */
    private static final int MAX_MATERIALIZING_ATTEMPTS = 16;

    private final Catalog catalog;
    private final SiteGateway gateway;
    private final ReferenceStore referenceStore;
    private final WorkerPool workers;
    private final FragmentEvaluator evaluator;
    private final StoreClock clock;
    private final SharedAggregateDemand sharedAggregate;
    private final AggregateDefinition definition;
    private final ReadContext context;
    private final boolean retainsAggregateRows;
    private final SharedAggregateReads sharedAggregateReads;

    /** The aggregate rows that are not retained live only as long as this reader. */
    private final Map<List<Long>, SiteAggregates> privateAggregates = new ConcurrentHashMap<>();

    /** Created at the first miss, since a read from columns needs nothing of the shared aggregate. */
    @GuardedBy("this")
    private @Nullable CompletableFuture<SharedAggregateAccess> sharedAggregateAccess;

    /** What one site contributes to a fragment, and whether that took a scan or a diff at the site. */
    record SiteInput(
            Optional<RowInput> rows,
            Optional<AggregateRowInput> aggregateRows,
            Freshness freshness,
            boolean neededSite) {}

    /**
     * An attempt whose updates have started.
     *
     * @param isReady whether {@code input} waits for nothing, and has a value
     * @param input waits for the updates. It returns nothing if the site's state has changed so that the read must be planned again.
     */
    private record PendingRead(boolean isReady, Supplier<Optional<SiteInput>> input) {}

    private record SharedAggregateAccess(AggregateUpdater updater, List<FragmentDemand> fragments) {}

    private record FragmentDemand(ColumnDemand demand, IntRanges sites, IntRanges dates) {}

    /**
     * Unless {@code retainsAggregateRows}, it neither reads nor retains the aggregates of other readers, whose dates may
     * be wider.
     */
    SiteReader(
            Catalog catalog,
            SiteGateway gateway,
            ReferenceStore referenceStore,
            WorkerPool workers,
            FragmentEvaluator evaluator,
            StoreClock clock,
            SharedAggregateDemand sharedAggregate,
            ReadContext context,
            SharedAggregateReads sharedAggregateReads,
            boolean retainsAggregateRows) {
        this.sharedAggregateReads = sharedAggregateReads;
        this.retainsAggregateRows = retainsAggregateRows;
        this.catalog = catalog;
        this.gateway = gateway;
        this.referenceStore = referenceStore;
        this.workers = workers;
        this.evaluator = evaluator;
        this.clock = clock;
        this.sharedAggregate = sharedAggregate;
        this.definition = sharedAggregate.sharedAggregate().slice().definition();
        this.context = context;
    }

    /** A site whose columns or aggregates have reached the version is read at once, without a thread or a request. */
    @Override
    public CompletableFuture<SiteInput> readSite(
            RetainedSite site, ColumnDemand demand, IntRanges dates, boolean isConnected) {
        site.store().observeIncarnation(gateway.getIncarnation(site.store().siteId));
        site.store().recordRead(context.version());
        demand.tables().forEach(table -> site.store().getSubscriptions().recordRead(table.table()));
        SiteState state = site.store().getState();
        Optional<Freshness> freshness = state.findFreshness(context.version(), isConnected);
        if (freshness.isPresent()
                && state.findMissingDates(demand, dates, context.version()).isEmpty()) {
            try {
                state.checkReadable(catalog, site.store().siteId, demand, context.version());
            } catch (CarpoolException e) {
                return CompletableFuture.failedFuture(e);
            }
            sharedAggregateReads.addSite(site.store().siteId);
            return CompletableFuture.completedFuture(new SiteInput(
                    readRows(site.store().siteId, state, demand, dates), Optional.empty(), freshness.get(), false));
        }
        try {
            boolean isCurrent = freshness.isPresent()
                    && demand.tables().stream().noneMatch(table -> hasLaterColumns(state, table, dates));
            PendingRead first = isCurrent ? startRead(site, state, demand, dates, 0) : null;
            Supplier<SiteInput> finisher = () -> finishRead(site, demand, dates, first);
            return first != null && first.isReady()
                    ? CompletableFuture.completedFuture(finisher.get())
                    : BlockingTasks.startTask(finisher);
        } catch (CarpoolException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    @Override
    public long findReadableVersion(List<SiteState> states, ColumnDemand demand, IntRanges dates) {
        NavigableSet<Long> candidates = new TreeSet<>();
        for (SiteState state : states) {
            candidates.add(state.headVersion());
            state.findSuspensionStart(catalog, demand, Math.min(state.headVersion(), context.version()))
                    .ifPresent(candidates::add);
            candidates.addAll(state.aggregates().getVersions(definition));
        }
        return candidates.headSet(context.version(), false).reversed().stream()
                .filter(version -> states.stream().allMatch(state -> isReadableOffline(state, demand, dates, version)))
                .findFirst()
                .orElse(0L);
    }

    private boolean isReadableOffline(SiteState state, ColumnDemand demand, IntRanges dates, long version) {
        if (state.findFreshness(version, false).isEmpty()
                || state.findSuspensionStart(catalog, demand, version).isPresent()) {
            return false;
        }
        IntRanges missingDates = state.findMissingDates(demand, dates, version);
        if (missingDates.isEmpty()) {
            return true;
        }
        // The reference version is that of the later snapshot, which can only suggest more changes than there were.
        AggregateUpdater updater = context.await(openSharedAggregate()).updater();
        return state.aggregates()
                .isReadableOffline(
                        new AggregateRowRequest(definition, updater.inputs.dateKey() != null, missingDates, dates),
                        new RefreshStrategy.Finder(
                                catalog, state, updater.inputs, missingDates, version, updater.referenceVersion));
    }

    /** Blocks until an attempt has a result. {@code first} is the first attempt, if it has started. */
    private SiteInput finishRead(RetainedSite site, ColumnDemand demand, IntRanges dates, @Nullable PendingRead first) {
        for (int attempt = 0; ; attempt++) {
            PendingRead read = attempt == 0 && first != null
                    ? first
                    : startRead(
                            site,
                            extendLogs(site.store(), confirmVersion(site.store()), demand, dates),
                            demand,
                            dates,
                            attempt);
            Optional<SiteInput> input = read.input().get();
            if (input.isPresent()) {
                sharedAggregateReads.addSite(site.store().siteId);
                return input.get();
            }
        }
    }

    /** Waits for no site other than site 0, whose reference tables all reads of the shared aggregate need. */
    private PendingRead startRead(
            RetainedSite site, SiteState state, ColumnDemand demand, IntRanges dates, int attempt) {
        int siteId = site.store().siteId;
        state.checkReadable(catalog, siteId, demand, context.version());
        Optional<Freshness> freshness = state.findFreshness(context.version(), false);
        IntRanges missingDates = state.findMissingDates(demand, dates, context.version());
        if (freshness.isEmpty() || missingDates.isEmpty()) {
            return new PendingRead(
                    freshness.isPresent(),
                    () -> freshness.map(found -> new SiteInput(
                            readRows(siteId, state, demand, dates), Optional.empty(), found, attempt > 0)));
        }
        SharedAggregateAccess access = context.await(openSharedAggregate());
        DefinitionInputs inputs = access.updater().inputs;
        if (inputs.table() != null && inputs.logColumns() != null && retainsAggregateRows) {
            site.store().getSubscriptions().subscribe(inputs.table(), inputs.logColumns());
        }
        Supplier<List<FragmentDemand>> listFragments = () -> access.fragments().stream()
                .filter(fragment -> fragment.sites().contains(siteId))
                .toList();
        SiteAggregates aggregates = retainsAggregateRows
                ? state.aggregates()
                : privateAggregates.computeIfAbsent(
                        List.of((long) siteId, state.incarnation()), _ -> new SiteAggregates());
        AggregateRowRequest request =
                new AggregateRowRequest(definition, inputs.dateKey() != null, missingDates, dates);
        List<AggregateUpdate> updates = aggregates.openUpdates(
                request,
                () -> widenRequest(request, state, listFragments.get()),
                context.version(),
                new RefreshStrategy.Finder(
                        catalog, state, inputs, missingDates, context.version(), access.updater().referenceVersion),
                clock.getNanos());
        for (AggregateUpdate update : updates) {
            if (!update.result.isDone()
                    && !update.queryIds.isDone()
                    && !context.getQueryIds(siteId).isEmpty()) {
                update.queryIds.complete(context.getQueryIds(siteId));
            }
            if (update.addReader(context.version())) {
                access.updater()
                        .startUpdate(
                                site.store(),
                                state,
                                aggregates,
                                update,
                                () -> createMiss(
                                        site,
                                        update,
                                        attempt < MAX_MATERIALIZING_ATTEMPTS ? listFragments.get() : List.of()));
            }
        }
        // The changes of several partitions are merged on a worker.
        boolean isReady = updates.size() == 1 && updates.getFirst().strategy instanceof RefreshStrategy.UpToDate;
        return new PendingRead(
                isReady,
                () -> awaitRevisions(updates).map(revisions -> {
                    IntRanges aggregateRowDates = request.hasDateKey() ? missingDates : updates.getFirst().dates;
                    if (retainsAggregateRows) {
                        sharedAggregateReads.addRevisions(
                                siteId, gateway.isConnected(siteId), aggregates, revisions, aggregateRowDates);
                    }
                    return new SiteInput(
                            readRows(siteId, state, demand, dates.subtract(aggregateRowDates)),
                            Optional.of(new AggregateRowInput(
                                    siteId, access.updater().combineRevisions(revisions, aggregateRowDates))),
                            freshness.get(),
                            attempt > 0 || updates.stream().anyMatch(update -> update.strategy.isRemote()));
                }));
    }

    /** Returns a state that has reached the version. An unreachable site's last one does, if it is recent enough. */
    private SiteState confirmVersion(SiteStore site) {
        SiteState state = site.getState();
        boolean isReached = state.findFreshness(context.version(), false).isPresent();
        if (isReached && !gateway.isConnected(site.siteId)) {
            return state;
        }
        try {
            return context.await(site.confirmVersion(context.version(), context.getQueryIds(site.siteId)));
        } catch (CarpoolException e) {
            if (isReached && e.getCode() == ErrorCode.CONNECTION_FAILURE) {
                return state;
            }
            throw e;
        }
    }

    /** Reads the changes that lead back to the version, for columns that the hub holds only at later ones. */
    private SiteState extendLogs(SiteStore site, SiteState confirmed, ColumnDemand demand, IntRanges dates) {
        SiteState state = confirmed;
        for (TableDemand table : demand.tables()) {
            if (hasLaterColumns(state, table, dates) && gateway.isConnected(site.siteId)) {
                try {
                    state = site.extendLog(
                            table.table(),
                            state.getTable(table.table())
                                    .getLog()
                                    .startVersions()
                                    .keySet(),
                            context.version(),
                            context.getQueryIds(site.siteId));
                } catch (CarpoolException e) {
                    // A retained aggregate may still have the version, and the site may lack only another column of it.
                    if (e.getCode() != ErrorCode.SNAPSHOT_TOO_OLD) {
                        throw e;
                    }
                }
            }
        }
        return state;
    }

    private boolean hasLaterColumns(SiteState state, TableDemand table, IntRanges dates) {
        TableReplica replica = state.getTable(table.table());
        return replica.getHeldDates(Set.of())
                .subtract(replica.getReadableDates(Set.of(), context.version()))
                .intersects(table.selectDates(dates));
    }

    /** Adds the dates that the window's other fragments lack at the site. */
    private AggregateRowRequest widenRequest(
            AggregateRowRequest request, SiteState state, List<FragmentDemand> fragments) {
        IntRanges missingDates = request.missingDates();
        IntRanges readDates = request.readDates();
        for (FragmentDemand fragment : fragments) {
            if (request.hasDateKey() || fragment.dates().equals(request.readDates())) {
                missingDates = missingDates.union(
                        state.findMissingDates(fragment.demand(), fragment.dates(), context.version()));
                readDates = readDates.union(fragment.dates());
            }
        }
        return new AggregateRowRequest(definition, request.hasDateKey(), missingDates, readDates);
    }

    private Materializer.Miss createMiss(RetainedSite site, AggregateUpdate update, List<FragmentDemand> fragments) {
        Map<TableDemand, IntRanges> datesByTable = new HashMap<>();
        for (FragmentDemand fragment : fragments) {
            if (fragment.dates().intersects(update.dates)) {
                IntRanges dates = fragment.demand().isSeparableByDate()
                        ? fragment.dates().intersect(update.dates)
                        : fragment.dates();
                fragment.demand()
                        .tables()
                        .forEach(table -> datesByTable.merge(table, table.selectDates(dates), IntRanges::union));
            }
        }
        return site.materializer()
                .createMiss(
                        datesByTable.entrySet().stream()
                                .map(entry -> new ColumnRange(
                                        entry.getKey().table(), entry.getKey().columns(), entry.getValue()))
                                .toList(),
                        context,
                        update.queryIds);
    }

    private Optional<List<AggregateRevision>> awaitRevisions(List<AggregateUpdate> updates) {
        try {
            List<AggregateRevision> revisions = new ArrayList<>();
            for (AggregateUpdate update : updates) {
                // The outcome of an update for another version says nothing about this read.
                context.await(
                                update.version == context.version()
                                        ? update.result
                                        : update.result.handle((_, _) -> Optional.<AggregateRevision>empty()))
                        .ifPresent(revisions::add);
            }
            return Optional.of(revisions).filter(found -> found.size() == updates.size());
        } finally {
            updates.forEach(update -> update.readers.removeConsumer());
        }
    }

    private Optional<RowInput> readRows(int siteId, SiteState state, ColumnDemand demand, IntRanges dates) {
        return dates.isEmpty()
                ? Optional.empty()
                : Optional.of(state.readRows(catalog, siteId, demand, dates, context.version(), clock.getNanos()));
    }

    private synchronized CompletableFuture<SharedAggregateAccess> openSharedAggregate() {
        if (sharedAggregateAccess == null) {
            sharedAggregateAccess = BlockingTasks.startTask(this::createSharedAggregateAccess);
        }
        return sharedAggregateAccess;
    }

    private SharedAggregateAccess createSharedAggregateAccess() {
        DefinitionInputs inputs = DefinitionInputs.of(definition, catalog);
        ReferenceSnapshot references =
                inputs.referenceColumns().isEmpty() ? null : context.await(referenceStore.open(context.version()));
        return new SharedAggregateAccess(
                new AggregateUpdater(catalog, gateway, workers, evaluator, definition, inputs, context, references),
                sharedAggregate.fragments().stream()
                        .map(slice -> new FragmentDemand(
                                ColumnDemand.of(slice.definition(), catalog), slice.sites(), slice.dates()))
                        .distinct()
                        .toList());
    }
}
