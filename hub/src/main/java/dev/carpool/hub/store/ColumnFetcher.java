package dev.carpool.hub.store;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.fairness.WorkOwner;
import dev.carpool.engine.compute.WorkerPool;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.engine.table.ColumnSegment;
import dev.carpool.engine.table.TableReplica;
import dev.carpool.hub.link.SiteGateway;
import dev.carpool.hub.link.SiteGateway.Transfer;
import dev.carpool.hub.store.policy.ColumnPartition;
import dev.carpool.storage.Database;
import dev.carpool.storage.segment.Segment;
import dev.carpool.storage.transfer.ColumnTransferDecoder;
import dev.carpool.storage.transfer.TransferModelCache;
import dev.carpool.storage.transfer.TransferModels;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.protocol.ColumnRequest;
import io.micrometer.core.instrument.Metrics;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Transfers columns from one site. A range of dates is in at most one transfer at a time. It is thread-safe. */
final class ColumnFetcher {
    private static final Logger LOG = LoggerFactory.getLogger(ColumnFetcher.class);

    /** Transfers for a query run at once, and each starts with new models, so a longer one compresses better. */
    private static final long MAX_TRANSFER_BYTES = 16 << 20;

    /**
     * Background transfers run in turn, each with the models of the last. Their size bounds how long a site encodes
     * after a burst has started, and the bytes that a hub's failure repeats.
     */
    private static final long MAX_BACKGROUND_TRANSFER_BYTES = 2 << 20;

    /** The latest dates are read most, and the codec's models run backwards in time. */
    private static final Comparator<IntRanges> LATEST_FIRST =
            Comparator.comparing(dates -> dates.getStart(0), Comparator.reverseOrder());

    private final Catalog catalog;
    private final Database database;
    private final SiteGateway gateway;
    private final WorkerPool workers;
    private final MemoryPool memory;
    private final BackgroundGate backgroundGate;
    private final StoreClock clock;
    private final ColumnEstimator estimator;
    private final TransferModelCache<SiteTable> modelCache;
    private final SiteStore site;

    @GuardedBy("this")
    private final Map<ColumnRequest, RunningTransfer> transfers = new HashMap<>();

    @GuardedBy("this")
    private CompletableFuture<Long> lastBackgroundResult = CompletableFuture.completedFuture(0L);

    /** The key of the models that the transfers of a site's table share. */
    record SiteTable(int siteId, String table) {}

    /** The request is sent once {@code start} has completed. */
    private record RunningTransfer(
            CompletableFuture<Boolean> start,
            CompletableFuture<Long> result,
            TransferConsumers consumers,
            boolean isBackground,
            CompletableFuture<Waiter> firstWaiter) {
        /** Lets a background transfer pass the gate, with the priority of the calling thread at the site and at this hub. */
        void promote(List<Long> queryIds) {
            if (!queryIds.isEmpty()) {
                firstWaiter.complete(new Waiter(queryIds));
                start.complete(true);
            }
        }
    }

    /** The queries for which a thread works, which are none in the background, and its priority. */
    private record Waiter(List<Long> queryIds, WorkOwner owner, WorkerPool.Priority priority) {
        Waiter(List<Long> queryIds) {
            this(queryIds, WorkOwner.getCurrent(), WorkerPool.getPriority());
        }

        <T> T call(Supplier<T> work) {
            return owner.call(() -> WorkerPool.callWithPriority(priority, work));
        }
    }

    private record ColumnStep(List<String> givenColumns, List<String> addedColumns) {}

    /** A range of dates, with the segment that it extends, if the hub has one. */
    private record RequestedDates(
            IntRanges dates, Optional<ColumnSegment> given, long estimatedBytes, long modelledBytes) {}

    ColumnFetcher(
            StoreServices services,
            BackgroundGate backgroundGate,
            ColumnEstimator estimator,
            TransferModelCache<SiteTable> modelCache,
            SiteStore site) {
        this.catalog = services.catalog();
        this.database = services.database();
        this.gateway = services.gateway();
        this.workers = services.workers();
        this.memory = services.evaluator().getMemory();
        this.clock = services.clock();
        this.backgroundGate = backgroundGate;
        this.estimator = estimator;
        this.modelCache = modelCache;
        this.site = site;
    }

    /**
     * Transfers parts at the context's version, and blocks until they are readable. For a range that another transfer
     * has, it waits for that one instead, so the caller must check again what it lacks.
     *
     * @param abandoned completes when the caller no longer needs the parts. A transfer without a consumer is cancelled.
     */
    void fetchPartitions(List<ColumnPartition> partitions, ReadContext context, CompletableFuture<?> abandoned) {
        fetchPartitions(partitions, context, abandoned, new CompletableFuture<>());
    }

    /** {@code joinedQueryIds} completes when queries start to wait for the caller. */
    void fetchPartitions(
            List<ColumnPartition> partitions,
            ReadContext context,
            CompletableFuture<?> abandoned,
            CompletableFuture<List<Long>> joinedQueryIds) {
        // The site refuses a dropped column, also as a given one, and the state keeps it until its head advances.
        if (site.getState().tables().entrySet().stream()
                .anyMatch(entry -> !entry.getValue().getLog().startVersions().keySet().stream()
                        .allMatch(column -> catalog.isCurrent(entry.getKey(), column)))) {
            site.update(site.getSubscriptions()::dropUnusableTables);
        }
        List<RunningTransfer> awaited = new ArrayList<>();
        partitions.stream()
                .collect(Collectors.groupingBy(ColumnPartition::table))
                .forEach((table, tablePartitions) -> {
                    startLog(table, tablePartitions, context);
                    awaited.addAll(startTransfers(table, tablePartitions, context));
                });
        var _ = joinedQueryIds.thenAccept(queryIds -> awaited.forEach(transfer -> transfer.promote(queryIds)));
        var _ = abandoned.thenRun(
                () -> awaited.forEach(transfer -> transfer.consumers().removeConsumer()));
        site.runTransfer(
                context.version(),
                () -> WorkerPool.await(CompletableFuture.allOf(
                        awaited.stream().map(RunningTransfer::result).toArray(CompletableFuture<?>[]::new))));
    }

    /** Logs the columns before they are requested, so that the changes during their transfer cross the link once. */
    private void startLog(String table, List<ColumnPartition> partitions, ReadContext context) {
        site.extendLog(
                table,
                partitions.stream().map(ColumnPartition::column).collect(Collectors.toSet()),
                context.version(),
                context.getQueryIds(site.siteId));
    }

    /** Returns whether {@link #fetchPartitions} would wait for a transfer that the site runs at its lowest priority. */
    synchronized boolean overlapsBackgroundTransfer(List<ColumnPartition> partitions) {
        for (ColumnPartition partition : partitions) {
            if (streamTransfers(partition.table(), partition.dates())
                    .anyMatch(transfer ->
                            transfer.isBackground() && !transfer.result().isDone())) {
                return true;
            }
        }
        return false;
    }

    @GuardedBy("this")
    private Stream<RunningTransfer> streamTransfers(String table, IntRanges dates) {
        return transfers.entrySet().stream()
                .filter(transfer -> transfer.getKey().table().equals(table)
                        && transfer.getKey().ranges().stream().anyMatch(dates::intersects))
                .map(Map.Entry::getValue);
    }

    private synchronized List<RunningTransfer> startTransfers(
            String table, List<ColumnPartition> partitions, ReadContext context) {
        // A transfer ends after its segments are in the state, so the state is read after this removal.
        transfers.values().removeIf(transfer -> transfer.result().isDone());
        SiteState state = site.getState();
        List<RunningTransfer> awaited = new ArrayList<>();
        Map<ColumnStep, List<RequestedDates>> rangesByStep = new LinkedHashMap<>();
        Map<IntRanges, List<ColumnPartition>> partitionsByDates = partitions.stream()
                .sorted(Comparator.comparing(ColumnPartition::dates, LATEST_FIRST))
                .collect(Collectors.groupingBy(ColumnPartition::dates, LinkedHashMap::new, Collectors.toList()));
        for (Map.Entry<IntRanges, List<ColumnPartition>> entry : partitionsByDates.entrySet()) {
            List<RunningTransfer> overlapping =
                    streamTransfers(table, entry.getKey()).toList();
            for (RunningTransfer transfer : overlapping) {
                transfer.consumers().addConsumer();
                transfer.promote(context.getQueryIds(site.siteId));
            }
            awaited.addAll(overlapping);
            if (overlapping.isEmpty() && context.version() <= state.headVersion()) {
                addRanges(state.getTable(table), entry.getKey(), entry.getValue(), context.version(), rangesByStep);
            }
        }
        boolean isBackground = context.getQueryIds(site.siteId).isEmpty();
        for (Map.Entry<ColumnStep, List<RequestedDates>> entry : rangesByStep.entrySet()) {
            for (List<RequestedDates> ranges :
                    splitBySize(entry.getValue(), isBackground ? MAX_BACKGROUND_TRANSFER_BYTES : MAX_TRANSFER_BYTES)) {
                ColumnRequest request = new ColumnRequest(
                        table,
                        context.version(),
                        entry.getKey().givenColumns(),
                        entry.getKey().addedColumns(),
                        ranges.stream().map(RequestedDates::dates).toList());
                TransferConsumers consumers = new TransferConsumers();
                consumers.addConsumer();
                CompletableFuture<Boolean> start = new CompletableFuture<>();

                CompletableFuture<Waiter> firstWaiter = new CompletableFuture<>();
                RunningTransfer transfer = new RunningTransfer(
                        start,
                        BlockingTasks.startTask(() -> {
                            CompletableFuture.anyOf(start, consumers.abandoned).join();
                            backgroundGate.awaitOpen(() -> firstWaiter.isDone() || consumers.abandoned.isDone());
                            return consumers.abandoned.isDone()
                                    ? 0
                                    : runTransfer(state, request, ranges, context, consumers, firstWaiter);
                        }),
                        consumers,
                        isBackground,
                        firstWaiter);
                scheduleStart(transfer, context);
                awaited.add(transfer);
                transfers.put(request, transfer);
            }
        }
        return awaited;
    }

    @GuardedBy("this")
    private void scheduleStart(RunningTransfer transfer, ReadContext context) {
        if (transfer.isBackground()) {
            var _ = lastBackgroundResult.whenComplete((_, _) -> transfer.start().complete(true));
            lastBackgroundResult = transfer.result();
        } else {
            transfer.promote(context.getQueryIds(site.siteId));
        }
    }

    /** The segments may have been divided since the parts were estimated, so the dates can span several. */
    private static void addRanges(
            TableReplica replica,
            IntRanges dates,
            List<ColumnPartition> partitions,
            long version,
            Map<ColumnStep, List<RequestedDates>> rangesByStep) {
        Map<IntRanges, Optional<ColumnSegment>> segments = new TreeMap<>(LATEST_FIRST);
        IntRanges newDates = dates.subtract(replica.getHeldDates(Set.of()));
        if (!newDates.isEmpty()) {
            segments.put(newDates, Optional.empty());
        }
        replica.getSegments().stream()
                .filter(segment -> segment.getDates().intersects(dates)
                        && replica.getReadableDates(segment.getColumnNames(), version)
                                .containsAll(segment.getDates()))
                .forEach(segment -> segments.put(segment.getDates(), Optional.of(segment)));
        segments.forEach((range, segment) -> {
            Set<String> heldNames = segment.map(ColumnSegment::getColumnNames).orElse(Set.of());
            List<ColumnPartition> added = partitions.stream()
                    .filter(partition -> !heldNames.contains(partition.column()))
                    .toList();
            if (!added.isEmpty()) {
                ColumnStep step = new ColumnStep(
                        heldNames.stream().sorted().toList(),
                        added.stream()
                                .map(ColumnPartition::column)
                                .distinct()
                                .sorted()
                                .toList());
                rangesByStep
                        .computeIfAbsent(step, _ -> new ArrayList<>())
                        .add(new RequestedDates(
                                range,
                                segment,
                                ColumnPartition.sumBytes(added) / segments.size(),
                                added.stream()
                                                .mapToLong(ColumnPartition::modelledByteCount)
                                                .sum()
                                        / segments.size()));
            }
        });
    }

    private static List<List<RequestedDates>> splitBySize(List<RequestedDates> ranges, long maxBytes) {
        long transferCount = Math.ceilDiv(
                1 + ranges.stream().mapToLong(RequestedDates::estimatedBytes).sum(), maxBytes);
        return ranges.stream()
                .gather(Gatherers.windowFixed((int) Math.ceilDiv(ranges.size(), transferCount)))
                .toList();
    }

    private long runTransfer(
            SiteState state,
            ColumnRequest request,
            List<RequestedDates> ranges,
            ReadContext context,
            TransferConsumers consumers,
            CompletableFuture<Waiter> firstWaiter) {
        SiteTable key = new SiteTable(site.siteId, request.table());
        TransferModels models = modelCache.takeModels(key);
        Transfer transfer;
        try {
            transfer = consumers.awaitRequest(sendRequest(request.withModelId(models.getId()), firstWaiter));
        } catch (CancellationException e) {
            return 0;
        }
        long byteCount = ChunkCodec.getByteCount(transfer.chunks());
        long estimatedBytes =
                ranges.stream().mapToLong(RequestedDates::estimatedBytes).sum();
        context.recordTransfer(site.siteId, byteCount);
        site.updateAccount(account -> account.addCopy(request.table(), byteCount + Materializer.REQUEST_BYTES));
        estimator.recordTransfer(
                request,
                ranges.stream().mapToLong(RequestedDates::modelledBytes).sum(),
                byteCount);
        Metrics.counter("carpool.store.updates", "route", "Columns").increment();
        site.observeIncarnation(transfer.incarnation());
        if (transfer.incarnation() == state.incarnation()) {
            long rowCount = TransferDecoding.decodeColumns(
                    memory,
                    byteCount,
                    firstWaiter,
                    () -> addSegments(
                            state,
                            request,
                            ranges,
                            new ColumnTransferDecoder(
                                    database, catalog.getTable(request.table()), request, models, transfer.chunks()),
                            firstWaiter));
            TableReplica replica = site.getState().getTable(request.table());
            if (!replica.getHeldDates(replica.getLog().startVersions().keySet()).equals(IntRanges.ALL)) {
                modelCache.putModels(key, models);
            }
            LOG.info(
                    "Materialized columns: site_id={}, table={}, columns={}, dates={}, row_count={}, bytes={}, estimated_bytes={}, query_count={}",
                    site.siteId,
                    request.table(),
                    request.addedColumns(),
                    request.ranges().stream().reduce(IntRanges.EMPTY, IntRanges::union),
                    rowCount,
                    byteCount,
                    estimatedBytes,
                    getWaiter(firstWaiter).queryIds().size());
        }
        return byteCount;
    }

    /** A busy site gives a background transfer a tenth of its time, so it is told of a query that starts to wait for one. */
    private CompletableFuture<Transfer> sendRequest(ColumnRequest request, CompletableFuture<Waiter> firstWaiter) {
        Waiter sender = getWaiter(firstWaiter);
        CompletableFuture<Transfer> reply =
                sender.call(() -> gateway.fetchColumns(site.siteId, request, sender.queryIds()));
        if (sender.queryIds().isEmpty()) {
            var _ = firstWaiter.thenAccept(waiter -> {
                if (!reply.isDone()) {
                    CompletableFuture<?> prioritized =
                            waiter.call(() -> gateway.prioritizeColumns(site.siteId, request, waiter.queryIds()));
                    var _ = reply.whenComplete((_, _) -> prioritized.cancel(false));
                }
            });
        }
        return reply;
    }

    private static Waiter getWaiter(CompletableFuture<Waiter> firstWaiter) {
        return firstWaiter.getNow(new Waiter(List.of()));
    }

    /** Returns the number of rows. */
    private long addSegments(
            SiteState state,
            ColumnRequest request,
            List<RequestedDates> ranges,
            ColumnTransferDecoder decoder,
            CompletableFuture<Waiter> firstWaiter) {
        TableSchema table = catalog.getTable(request.table());
        TableReplica replica = state.getTable(request.table());

        long rowCount = 0;
        for (RequestedDates range : ranges) {
            try {
                Supplier<Segment> decodeRange = () -> decoder.decodeRange(range.given()
                        .map(given -> replica.applyChanges(table, given, request.version()))
                        .orElse(null));
                Segment rows = backgroundGate.call(
                        firstWaiter::isDone,
                        () -> TransferDecoding.decodeRows(
                                memory,
                                decoder.countNextRows(),
                                request.getColumns().size(),
                                () -> getWaiter(firstWaiter)
                                        .call(() -> workers.call(range.estimatedBytes(), decodeRange))));
                ColumnSegment segment = new ColumnSegment(range.dates(), request.version(), rows);
                segment.markRead(clock.getNanos());
                site.addSegment(state.incarnation(), request.table(), segment);
                rowCount += rows.getRowCount();
            } catch (CarpoolException e) {
                if (e.getCode() == ErrorCode.DATA_CORRUPTED
                        && !site.dropCorruptSegments()
                        && range.given().isPresent()) {
                    LOG.error(
                            "Dropping a table whose rows differ from the site's: site_id={}, table={}",
                            site.siteId,
                            table.name(),
                            e);
                    site.update(current -> current.updateTable(table.name(), _ -> TableReplica.EMPTY));
                }
                throw e;
            }
        }
        return rowCount;
    }
}
