package dev.carpool.hub.aggregate;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.ColumnDemand;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.query.FragmentUse;
import dev.carpool.core.query.WindowPlan.FragmentPlan;
import dev.carpool.core.query.WindowPlan.SharedAggregate;
import dev.carpool.engine.compute.FragmentEvaluator;
import dev.carpool.engine.compute.FragmentEvaluator.AggregateRowInput;
import dev.carpool.engine.compute.FragmentEvaluator.RowInput;
import dev.carpool.hub.aggregate.ReadGroups.SharedAggregateReads;
import dev.carpool.hub.aggregate.ShardReader.FragmentAggregateRows;
import dev.carpool.hub.aggregate.ShardReader.SharedAggregateDemand;
import dev.carpool.hub.aggregate.SiteReader.SiteInput;
import dev.carpool.hub.link.Freshness;
import dev.carpool.hub.link.ReferenceStore;
import dev.carpool.hub.link.ReferenceStore.ReferenceSnapshot;
import dev.carpool.hub.link.SiteGateway;
import dev.carpool.hub.link.SitesUnavailableException;
import dev.carpool.hub.standby.ColumnRead;
import dev.carpool.hub.standby.ReadHedger;
import dev.carpool.hub.store.BlockingTasks;
import dev.carpool.hub.store.Materializer;
import dev.carpool.hub.store.ReadContext;
import dev.carpool.hub.store.SiteRegistry;
import dev.carpool.hub.store.SiteStore;
import dev.carpool.storage.EvaluationErrors;
import dev.carpool.transport.codec.ChunkCodec;
import io.micrometer.core.instrument.Metrics;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the fragments of one shared aggregate at one version. Each read waits only for its own sites and dates. */
final class SharedAggregateReader implements ShardReader.SharedAggregateLease {
    private static final Logger LOG = LoggerFactory.getLogger(SharedAggregateReader.class);

    /** The most retries after DATA_CORRUPTED. Each attempt drops only the damaged segments that it has read. */
    private static final int MAX_CORRUPTION_RETRIES = 3;

    /** The columns of a derived source have no statistics, so its estimates are about this many times too high. */
    private static final int DERIVED_OVERESTIMATE_FACTOR = 5;

    private final ReaderFactory readerFactory;
    private final Catalog catalog;
    private final SiteGateway gateway;
    private final ReferenceStore referenceStore;
    private final FragmentEvaluator evaluator;
    private final SiteRegistry sites;
    private final AggregateDefinition sharedAggregate;
    private final Slice sharedAggregateSlice;
    private final boolean isPast;
    private final ReadContext context;
    private final SiteInputReader siteReader;
    private final SharedAggregateReads sharedAggregateReads;

    /** The sites that count as unavailable whether or not they are connected. */
    private final IntRanges deferredSites;

    SharedAggregateReader(
            ReaderFactory readerFactory,
            Catalog catalog,
            SiteGateway gateway,
            ReferenceStore referenceStore,
            FragmentEvaluator evaluator,
            SiteRegistry sites,
            SharedAggregateDemand demand,
            long version,
            SharedAggregateReads sharedAggregateReads,
            IntRanges deferredSites) {
        this.sharedAggregateReads = sharedAggregateReads;
        this.deferredSites = deferredSites;
        this.readerFactory = readerFactory;
        this.catalog = catalog;
        this.gateway = gateway;
        this.referenceStore = referenceStore;
        this.evaluator = evaluator;
        this.sites = sites;
        this.sharedAggregateSlice = demand.sharedAggregate().slice();
        this.sharedAggregate = sharedAggregateSlice.definition();
        this.isPast = demand.isPast();
        this.context = new ReadContext(version, demand.queryIdsBySite());
        this.siteReader = readerFactory.createSiteReader(demand, context, sharedAggregateReads, true);
    }

    @Override
    public CompletableFuture<FragmentAggregateRows> read(FragmentPlan fragment) {
        if (fragment.slice().sites().intersects(deferredSites)) {
            return CompletableFuture.failedFuture(
                    new SitesUnavailableException(fragment.slice().sites().intersect(deferredSites), 0));
        }
        return BlockingTasks.startTask(() -> {
            for (int attempt = 0; ; attempt++) {
                try {
                    return readWithFallback(fragment);
                } catch (CancellationException e) {
                    throw context.createClosedException();
                } catch (CarpoolException e) {
                    if (e.getCode() != ErrorCode.DATA_CORRUPTED || attempt == MAX_CORRUPTION_RETRIES) {
                        throw e;
                    }
                    fragment.slice().sites().stream()
                            .forEach(siteId ->
                                    sites.getSite(siteId).maintenance().dropDamagedData());
                }
            }
        });
    }

    @Override
    public long getTransferredBytes() {
        return context.getTransferredBytes();
    }

    @Override
    public long getChargedBytes(IntRanges siteIds) {
        return context.getChargedBytes(siteIds);
    }

    @Override
    public void close() {
        context.close();
    }

    /**
     * A shared aggregate may fail because of what only its other fragments need. The fragment is then its own shared
     * aggregate.
     */
    private FragmentAggregateRows readWithFallback(FragmentPlan fragment) {
        try {
            return readAggregateRows(fragment, sharedAggregate, siteReader);
        } catch (CarpoolException e) {
            Slice slice = fragment.slice();
            boolean isIsolated = EvaluationErrors.dependsOnInput(e);
            // A diff can overflow where the aggregate rows do not, but a size limit would only be reached again.
            if (isIsolated
                    ? e.getCode() == ErrorCode.PROGRAM_LIMIT_EXCEEDED && slice.equals(sharedAggregateSlice)
                    : !mayLackOtherColumn(slice, e)) {
                throw e;
            }
            LOG.debug("A fragment is read without its cover: {}", e.getMessage());
            SharedAggregate ownSharedAggregate = new SharedAggregate(
                    slice,
                    List.of(),
                    fragment.unsharedBytesPerSite() * slice.sites().getSize());
            return readAggregateRows(
                    fragment,
                    slice.definition(),
                    readerFactory.createSiteReader(
                            new SharedAggregateDemand(ownSharedAggregate, List.of(slice), context::getQueryIds, isPast),
                            context,
                            sharedAggregateReads,
                            !isIsolated));
        }
    }

    /** A site may lack a column, or still be reading it. */
    private boolean mayLackOtherColumn(Slice slice, CarpoolException error) {
        return error.getCode() == ErrorCode.UNDEFINED_COLUMN
                ? readsOtherColumn(slice, _ -> true)
                : error instanceof SitesUnavailableException unavailable
                        && gateway.getConnectedSites().containsAll(unavailable.getSites())
                        && readsOtherColumn(slice, column -> column.addedVersion() > 0);
    }

    /** Returns whether the shared aggregate reads a matching column that the slice does not. */
    private boolean readsOtherColumn(Slice slice, Predicate<ColumnSchema> filter) {
        Map<String, Set<String>> ownColumns = slice.definition().getReadColumns();
        return sharedAggregate.getReadColumns().entrySet().stream()
                .anyMatch(entry -> entry.getValue().stream()
                        .filter(name -> !ownColumns
                                .getOrDefault(entry.getKey(), Set.of())
                                .contains(name))
                        .map(catalog.getTable(entry.getKey())::getColumn)
                        .anyMatch(filter));
    }

    private FragmentAggregateRows readAggregateRows(
            FragmentPlan fragment, AggregateDefinition readSharedAggregate, SiteInputReader reader) {
        Slice slice = fragment.slice();
        CompletableFuture<ReferenceSnapshot> referenceRequest = slice.definition().getReadColumns().keySet().stream()
                        .anyMatch(table -> catalog.getTable(table).isReference())
                ? referenceStore.open(context.version())
                : null;
        IntRanges connectedSites = gateway.getConnectedSites();
        LongAccumulator siteWaitNanos = new LongAccumulator(Math::max, 0);
        List<SiteInput> inputs = readSites(reader, slice, connectedSites, siteWaitNanos);
        ReferenceSnapshot references = referenceRequest == null ? null : context.await(referenceRequest);
        if (references != null) {
            references.checkReadable(slice.definition().getReadColumns());
        }
        List<RowInput> rows =
                inputs.stream().flatMap(input -> input.rows().stream()).toList();
        List<AggregateRowInput> aggregateRows =
                inputs.stream().flatMap(input -> input.aggregateRows().stream()).toList();
        ReadHedger.LocalEvaluator localEvaluator = (read, isCancelled) -> evaluator.evaluate(
                new FragmentEvaluator.Request(
                        slice.definition(),
                        read.rows(),
                        readSharedAggregate,
                        aggregateRows,
                        references,
                        isPast ? null : sites.getReplicas()),
                read.use(),
                () -> context.isClosed() || isCancelled.getAsBoolean());
        ColumnRead columnRead = new ColumnRead(slice, fragment.use(), context.version(), rows);
        List<byte[]> chunks = isPast || rows.isEmpty() || !aggregateRows.isEmpty()
                ? localEvaluator.evaluateRead(columnRead, () -> false)
                : readerFactory.hedger().evaluateRead(columnRead, localEvaluator);
        if (!isPast && !aggregateRows.isEmpty() && readSharedAggregate.equals(sharedAggregate)) {
            readerFactory.prefetcher().recordRead(sharedAggregate, slice, context.version());
        }
        String source = inputs.stream().anyMatch(SiteInput::neededSite)
                ? "site"
                : aggregateRows.isEmpty() ? "columns" : "aggregate";
        Metrics.counter("carpool.store.reads", "source", source).increment(fragment.queryCount());
        if (!isPast) {
            recordSavings(fragment, ChunkCodec.getByteCount(chunks), !rows.isEmpty());
        }
        Freshness freshness = Stream.concat(
                        inputs.stream().map(SiteInput::freshness),
                        Stream.ofNullable(references).map(ReferenceSnapshot::getFreshness))
                .reduce(Freshness::merge)
                .orElseThrow();
        return new FragmentAggregateRows(
                chunks,
                ChunkCodec.getRowCount(chunks),
                freshness.addUnreachableSites(slice.sites().subtract(connectedSites)),
                siteWaitNanos.get());
    }

    private List<SiteInput> readSites(
            SiteInputReader reader, Slice slice, IntRanges connectedSites, LongAccumulator siteWaitNanos) {
        ColumnDemand demand = ColumnDemand.of(slice.definition(), catalog);
        Map<Integer, CompletableFuture<SiteInput>> requests = new LinkedHashMap<>();
        slice.sites().stream()
                .forEach(siteId -> requests.put(
                        siteId,
                        measureSiteWait(
                                siteId,
                                () -> reader.readSite(
                                        sites.getSite(siteId), demand, slice.dates(), connectedSites.contains(siteId)),
                                siteWaitNanos)));
        List<SiteInput> inputs = new ArrayList<>();
        List<SiteStore> unreachableSites = new ArrayList<>();
        requests.forEach((siteId, request) -> {
            try {
                inputs.add(context.await(request));
            } catch (CarpoolException e) {
                if (e.getCode() != ErrorCode.CONNECTION_FAILURE || e instanceof SitesUnavailableException) {
                    throw e;
                }
                unreachableSites.add(sites.getSite(siteId).store());
            }
        });
        if (!unreachableSites.isEmpty()) {
            throw new SitesUnavailableException(
                    IntRanges.from(unreachableSites.stream().mapToInt(site -> site.siteId)),
                    findReadableVersion(reader, unreachableSites, demand, slice.dates()));
        }
        return inputs;
    }

    /** A site's input also waits for this hub's workers and memory, so only the time with an unanswered request counts. */
    private CompletableFuture<SiteInput> measureSiteWait(
            int siteId, Supplier<CompletableFuture<SiteInput>> read, LongAccumulator siteWaitNanos) {
        long startNanos = gateway.getBusyNanos(siteId);
        CompletableFuture<SiteInput> input = read.get();
        return input.isDone()
                ? input
                : input.whenComplete((_, _) -> siteWaitNanos.accumulate(gateway.getBusyNanos(siteId) - startNanos));
    }

    /** An unreachable site cannot replace a damaged segment, so only verified segments make a version readable. */
    private long findReadableVersion(
            SiteInputReader reader, List<SiteStore> unreachableSites, ColumnDemand demand, IntRanges dates) {
        LongSupplier findVersion = () -> reader.findReadableVersion(
                unreachableSites.stream().map(SiteStore::getState).toList(), demand, dates);
        if (findVersion.getAsLong() == 0) {
            return 0;
        }
        unreachableSites.forEach(
                site -> sites.getSite(site.siteId).maintenance().verifyChecksums());
        return findVersion.getAsLong();
    }

    /** No site's part of a fragment is larger than the whole, which bounds the error of the planner's estimate. */
    private void recordSavings(FragmentPlan fragment, long resultBytes, boolean readsColumns) {
        long estimatedBytes = fragment.unsharedBytesPerSite()
                / (fragment.slice().definition().source() instanceof Source.Derived ? DERIVED_OVERESTIMATE_FACTOR : 1);
        long siteBytes = fragment.use().equals(FragmentUse.ALL_ROWS)
                ? Math.min(estimatedBytes, resultBytes + Materializer.REQUEST_BYTES)
                : estimatedBytes;
        IntRanges siteIds = fragment.slice().sites();
        sites.getPolicies()
                .recordReads(
                        siteIds,
                        fragment.queryCount(),
                        context.computeSavings(siteBytes, siteIds.getSize() * fragment.queryCount(), readsColumns));
    }
}
