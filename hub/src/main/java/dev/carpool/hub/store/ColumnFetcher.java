package dev.carpool.hub.store;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.engine.compute.WorkerPool;
import dev.carpool.engine.table.ColumnSegment;
import dev.carpool.engine.table.TableReplica;
import dev.carpool.hub.link.SiteGateway;
import dev.carpool.hub.link.SiteGateway.Transfer;
import dev.carpool.hub.store.policy.ColumnPartition;
import dev.carpool.storage.Database;
import dev.carpool.storage.segment.Segment;
import dev.carpool.storage.transfer.ColumnTransferDecoder;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.protocol.ColumnRequest;
import io.micrometer.core.instrument.Metrics;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Transfers columns from one site. A range of dates is in at most one transfer at a time. It is thread-safe. */
final class ColumnFetcher {
    private static final Logger LOG = LoggerFactory.getLogger(ColumnFetcher.class);

    /** A longer transfer compresses better, and a shorter one is usable sooner and takes less spool and memory. */
    private static final long MAX_TRANSFER_BYTES = 16 << 20;

    /**
     * A payload has no standby copy until it is decoded, which can take a whole burst. So only this many background
     * transfers run at once, which bounds the bytes that a hub's failure repeats. One is decoded while the next arrives.
     */
    private static final int MAX_BACKGROUND_TRANSFERS = 2;

    private final Catalog catalog;
    private final Database database;
    private final SiteGateway gateway;
    private final WorkerPool workers;
    private final BackgroundGate backgroundGate;
    private final StoreClock clock;
    private final ColumnEstimator estimator;
    private final SiteStore site;

    @GuardedBy("this")
    private final Map<ColumnRequest, RunningTransfer> transfers = new HashMap<>();

    /** The results of the latest background transfers, oldest first. */
    @GuardedBy("this")
    private final Deque<CompletableFuture<Long>> backgroundResults = new ArrayDeque<>();

    /** The request is sent once {@code start} has completed. */
    private record RunningTransfer(
            CompletableFuture<Boolean> start,
            CompletableFuture<Long> result,
            TransferConsumers consumers,
            boolean isBackground,
            AtomicBoolean isAwaited) {}

    private record ColumnStep(List<String> givenColumns, List<String> addedColumns) {}

    /** A range of dates, with the segment that it extends, if the hub has one. */
    private record RequestedDates(IntRanges dates, Optional<ColumnSegment> given, long estimatedBytes) {}

    ColumnFetcher(
            Catalog catalog,
            Database database,
            SiteGateway gateway,
            WorkerPool workers,
            BackgroundGate backgroundGate,
            StoreClock clock,
            ColumnEstimator estimator,
            SiteStore site) {
        this.catalog = catalog;
        this.database = database;
        this.gateway = gateway;
        this.workers = workers;
        this.backgroundGate = backgroundGate;
        this.clock = clock;
        this.estimator = estimator;
        this.site = site;
    }

    /**
     * Transfers parts at the context's version, and blocks until they are readable. For a range that another transfer
     * has, it waits for that one instead, so the caller must check again what it lacks.
     *
     * @param abandoned completes when the caller no longer needs the parts. A transfer without a consumer is cancelled.
     */
    void fetchPartitions(List<ColumnPartition> partitions, ReadContext context, CompletableFuture<?> abandoned) {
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
        Map<ColumnStep, List<RequestedDates>> rangesByStep = new HashMap<>();
        Map<IntRanges, List<ColumnPartition>> partitionsByDates = partitions.stream()
                .sorted(Comparator.comparingInt(partition -> partition.dates().getStart(0)))
                .collect(Collectors.groupingBy(ColumnPartition::dates, LinkedHashMap::new, Collectors.toList()));
        for (Map.Entry<IntRanges, List<ColumnPartition>> entry : partitionsByDates.entrySet()) {
            List<RunningTransfer> overlapping =
                    streamTransfers(table, entry.getKey()).toList();
            for (RunningTransfer transfer : overlapping) {
                transfer.consumers().addConsumer();
                transfer.isAwaited().set(true);
                transfer.start().complete(true);
            }
            awaited.addAll(overlapping);
            if (overlapping.isEmpty() && context.version() <= state.headVersion()) {
                addRanges(state.getTable(table), entry.getKey(), entry.getValue(), context.version(), rangesByStep);
            }
        }
        for (Map.Entry<ColumnStep, List<RequestedDates>> entry : rangesByStep.entrySet()) {
            for (List<RequestedDates> ranges : splitBySize(entry.getValue())) {
                ColumnRequest request = new ColumnRequest(
                        table,
                        context.version(),
                        entry.getKey().givenColumns(),
                        entry.getKey().addedColumns(),
                        ranges.stream().map(RequestedDates::dates).toList());
                TransferConsumers consumers = new TransferConsumers();
                consumers.addConsumer();
                CompletableFuture<Boolean> start = new CompletableFuture<>();
                boolean isBackground = context.getQueryIds(site.siteId).isEmpty();
                AtomicBoolean isAwaited = new AtomicBoolean(!isBackground);
                RunningTransfer transfer = new RunningTransfer(
                        start,
                        BlockingTasks.startTask(() -> {
                            CompletableFuture.anyOf(start, consumers.abandoned).join();
                            return consumers.abandoned.isDone()
                                    ? 0
                                    : runTransfer(state, request, ranges, context, consumers, isAwaited::get);
                        }),
                        consumers,
                        isBackground,
                        isAwaited);
                scheduleStart(transfer);
                awaited.add(transfer);
                transfers.put(request, transfer);
            }
        }
        return awaited;
    }

    @GuardedBy("this")
    private void scheduleStart(RunningTransfer transfer) {
        if (transfer.isBackground()) {
            backgroundResults.addLast(transfer.result());
        }
        if (backgroundResults.size() > MAX_BACKGROUND_TRANSFERS) {
            var _ = backgroundResults
                    .removeFirst()
                    .whenComplete((_, _) -> transfer.start().complete(true));
        } else {
            transfer.start().complete(true);
        }
    }

    /** The segments may have been divided since the parts were estimated, so the dates can span several. */
    private static void addRanges(
            TableReplica replica,
            IntRanges dates,
            List<ColumnPartition> partitions,
            long version,
            Map<ColumnStep, List<RequestedDates>> rangesByStep) {
        Map<IntRanges, Optional<ColumnSegment>> segments = new LinkedHashMap<>();
        segments.put(dates.subtract(replica.getHeldDates(Set.of())), Optional.empty());
        segments.remove(IntRanges.EMPTY);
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
                        .add(new RequestedDates(range, segment, ColumnPartition.sumBytes(added) / segments.size()));
            }
        });
    }

    private static List<List<RequestedDates>> splitBySize(List<RequestedDates> ranges) {
        long transferCount = Math.ceilDiv(
                1 + ranges.stream().mapToLong(RequestedDates::estimatedBytes).sum(), MAX_TRANSFER_BYTES);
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
            BooleanSupplier isAwaited) {
        Transfer transfer;
        try {
            transfer = consumers.awaitRequest(
                    gateway.fetchColumns(site.siteId, request, context.getQueryIds(site.siteId)));
        } catch (CancellationException e) {
            return 0;
        }
        long byteCount = ChunkCodec.getByteCount(transfer.chunks());
        long estimatedBytes =
                ranges.stream().mapToLong(RequestedDates::estimatedBytes).sum();
        context.recordTransfer(site.siteId, byteCount);
        site.updateAccount(account -> account.addCopy(request.table(), byteCount + Materializer.REQUEST_BYTES));
        estimator.recordTransfer(request.table(), estimatedBytes, byteCount);
        Metrics.counter("carpool.store.updates", "route", "Columns").increment();
        site.observeIncarnation(transfer.incarnation());
        if (transfer.incarnation() == state.incarnation()) {
            LOG.info(
                    "Materialized columns: site_id={}, table={}, columns={}, dates={}, row_count={}, bytes={}, estimated_bytes={}, query_count={}",
                    site.siteId,
                    request.table(),
                    request.addedColumns(),
                    request.ranges().stream().reduce(IntRanges.EMPTY, IntRanges::union),
                    addSegments(state, request, ranges, transfer, isAwaited),
                    byteCount,
                    estimatedBytes,
                    context.getQueryIds(site.siteId).size());
        }
        return byteCount;
    }

    /** Returns the number of rows. */
    private long addSegments(
            SiteState state,
            ColumnRequest request,
            List<RequestedDates> ranges,
            Transfer transfer,
            BooleanSupplier isAwaited) {
        TableSchema table = catalog.getTable(request.table());
        TableReplica replica = state.getTable(request.table());
        ColumnTransferDecoder decoder = new ColumnTransferDecoder(database, table, request, transfer.chunks());
        long rowCount = 0;
        for (RequestedDates range : ranges) {
            try {
                Supplier<Segment> decodeRange = () -> decoder.decodeRange(range.given()
                        .map(given -> replica.applyChanges(table, given, request.version()))
                        .orElse(null));
                Segment rows = backgroundGate.call(isAwaited, () -> workers.call(range.estimatedBytes(), decodeRange));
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
