package dev.carpool.site.transfer;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.statistics.TableStatistics;
import dev.carpool.engine.compute.SiteRows;
import dev.carpool.site.scan.SiteScanner;
import dev.carpool.site.segment.SegmentedTable;
import dev.carpool.site.segment.SiteSegments;
import dev.carpool.storage.Database;
import dev.carpool.storage.transfer.ColumnCostSampler;
import dev.carpool.storage.transfer.ColumnTransferEncoder;
import dev.carpool.storage.transfer.TransferModelCache;
import dev.carpool.storage.transfer.TransferModels;
import dev.carpool.storage.version.StoreReader;
import dev.carpool.storage.version.VersionedStore;
import dev.carpool.transport.codec.multiset.TablePlan;
import dev.carpool.transport.protocol.ColumnCosts;
import dev.carpool.transport.protocol.ColumnRequest;
import dev.carpool.transport.protocol.SiteRequest;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Computes each column transfer once for all its requesters. A transfer for which no query waits runs on its own
 * thread, and pauses after each chunk while the site works for queries.
 */
final class ColumnProducer {
    /** An ordinary sample of such a table can take gigabytes. */
    private static final int LARGE_VALUE_SAMPLE_ROW_COUNT = 256;

    private static final Logger LOG = LoggerFactory.getLogger(ColumnProducer.class);

    /** A background transfer pauses for at most this multiple of the time that it ran, so it never starves. */
    private static final int MAX_PAUSE_FACTOR = 9;

    private static final int MAX_PLAN_COUNT = 256;
    private static final Duration PAUSE_INTERVAL = Duration.ofMillis(20);
    private static final Duration MAX_PAUSE = Duration.ofSeconds(5);

    private final Catalog catalog;
    private final Database database;
    private final VersionedStore store;
    private final SiteSegments segments;
    private final ScanPools pools;
    private final Spool spool;
    private final Map<Key, Task> tasks = new HashMap<>();
    private final Map<String, MeasuredCosts> costsByTable = new ConcurrentHashMap<>();

    private final Map<PlanKey, TablePlan> plans = new ConcurrentHashMap<>();

    private final TransferModelCache<Long> modelsById = new TransferModelCache<>();

    private record PlanKey(String table, List<String> givenColumns, List<String> addedColumns) {}

    private record Key(long incarnation, ColumnRequest request) {}

    private record MeasuredCosts(TableSchema table, long incarnation, long rowCount, ColumnCostSampler.Sample sample) {}

    ColumnProducer(
            Catalog catalog,
            Database database,
            VersionedStore store,
            SiteSegments segments,
            ScanPools pools,
            Spool spool) {
        this.catalog = catalog;
        this.database = database;
        this.store = store;
        this.segments = segments;
        this.pools = pools;
        this.spool = spool;
    }

    /** Returns the spooled payload, or joins its computation, or starts it. The request's version must be closed. */
    PayloadProducer.Result produceColumns(SiteRequest.FetchColumns fetch, PayloadProducer.Requester requester) {
        Key key = new Key(requester.getIncarnation(), fetch.request());
        Task task;
        synchronized (this) {
            Optional<Spool.Payload> spooled = spool.findPayload(key);
            if (spooled.isPresent()) {
                return new PayloadProducer.Result(key, spooled.get());
            }
            task = tasks.computeIfAbsent(key, Task::new);
            task.requesters.add(requester);
            task.isAwaited |= !fetch.queryIds().isEmpty();
        }
        (fetch.queryIds().isEmpty() ? pools.getBackgroundExecutor() : pools.getColumnExecutor()).execute(task::run);
        return new PayloadProducer.Result(key, task.payload.join());
    }

    /** Measures a table again only when its schema or the incarnation has changed, or its row count by a tenth. */
    ColumnCosts getCosts(String tableName, long incarnation) {
        TableSchema table = catalog.getTable(tableName);
        long version = Math.max(store.getOldestVersion(), store.getLatestCommitVersion());
        // The latest commit is readable only once it has been applied.
        store.flush();
        try (StoreReader reader = SiteScanner.openReader(store, version, incarnation)) {
            TableStatistics statistics = store.getStatistics().get(tableName);
            if (statistics == null) {
                throw new CarpoolException(ErrorCode.CANNOT_CONNECT_NOW, "No statistics of table=" + tableName);
            }
            MeasuredCosts measured = costsByTable.get(tableName);
            if (measured == null
                    || !measured.table().equals(table)
                    || measured.incarnation() != incarnation
                    || Math.abs(statistics.rowCount() - measured.rowCount()) > measured.rowCount() / 10) {
                measured = new MeasuredCosts(
                        table, incarnation, statistics.rowCount(), measureSample(reader, table, version, statistics));
                costsByTable.put(tableName, measured);
            }
            return measured.sample().costs();
        }
    }

    /** Values that are too long to read must not leave the table's other columns without costs. */
    private ColumnCostSampler.Sample measureSample(
            StoreReader reader, TableSchema table, long version, TableStatistics statistics) {
        String rowsSql = reader.getSnapshotSql(table.name(), version);
        if (table.columns().stream().anyMatch(column -> store.hasLargeValues(table, column))) {
            rowsSql = "(FROM %s LIMIT %d)".formatted(rowsSql, LARGE_VALUE_SAMPLE_ROW_COUNT);
        }
        try {
            return ColumnCostSampler.measureSample(database, table, rowsSql, statistics);
        } catch (CarpoolException e) {
            if (e.getCode() != ErrorCode.PROGRAM_LIMIT_EXCEEDED && e.getCode() != ErrorCode.OUT_OF_MEMORY) {
                throw e;
            }
            return ColumnCostSampler.measureSample(
                    database, table, reader.getAbridgedSnapshotSql(table.name(), version), statistics);
        }
    }

    /** One transfer. The producer's lock guards its requesters and {@code isAwaited}. */
    private final class Task {
        final Key key;
        final List<PayloadProducer.Requester> requesters = new ArrayList<>();
        final CompletableFuture<Spool.Payload> payload = new CompletableFuture<>();
        final AtomicBoolean isStarted = new AtomicBoolean();
        boolean isAwaited;
        long requiredAtNanos = System.nanoTime();
        long resumedAtNanos;

        Task(Key key) {
            this.key = key;
        }

        /** Each requester queues this method on the executor of its priority, and the first call does the work. */
        void run() {
            if (isStarted.getAndSet(true)) {
                return;
            }
            long startNanos = System.nanoTime();
            resumedAtNanos = startNanos;
            try {
                checkRequired();
                Spool.Payload written = spool.writeChunks(key, this::encodeRanges);
                long elapsedNanos = System.nanoTime() - startNanos;
                Metrics.timer("carpool.site.scan", "kind", "columns").record(elapsedNanos, TimeUnit.NANOSECONDS);
                LOG.debug(
                        "Computed byte_count={} in elapsed_ms={}: {}",
                        written.byteCount(),
                        TimeUnit.NANOSECONDS.toMillis(elapsedNanos),
                        key.request());
                unregister();
                payload.complete(written);
            } catch (RuntimeException | Error e) {
                unregister();
                payload.completeExceptionally(e);
            }
        }

        private void encodeRanges(Consumer<byte[]> output) {
            ColumnRequest request = key.request();
            MeasuredCosts measured = costsByTable.get(request.table());
            PlanKey planKey = new PlanKey(request.table(), request.givenColumns(), request.addedColumns());
            TablePlan plan = plans.getOrDefault(
                    planKey,
                    measured == null ? TablePlan.EMPTY : measured.sample().plan());
            TransferModels models = modelsById.takeModels(request.modelId());
            try (StoreReader reader = SiteScanner.openReader(store, request.version(), key.incarnation())) {
                ColumnTransferEncoder encoder = new ColumnTransferEncoder(
                        database, catalog.getTable(request.table()), request, plan, models, chunk -> {
                            output.accept(chunk);
                            yieldToQueries();
                            checkRequired();
                        });
                for (IntRanges dates : request.ranges()) {
                    if (!tryEncodeSegments(encoder, reader, dates)) {
                        encoder.encodeRange(reader.getSnapshotSql(request.table(), request.version()), dates);
                    }
                }
                if (plans.size() >= MAX_PLAN_COUNT) {
                    plans.clear();
                }
                plans.put(planKey, encoder.getPlan());
            }
            modelsById.putModels(models.getId(), models);
        }

        /** Reading segments takes a fraction of the time of a stream from DuckDB. */
        private boolean tryEncodeSegments(ColumnTransferEncoder encoder, StoreReader reader, IntRanges dates) {
            ColumnRequest request = key.request();
            SegmentedTable table = segments.openTable(
                            reader, request.table(), request.getColumns(), request.version(), request.version())
                    .orElse(null);
            if (table == null
                    || !table.getDates().containsAll(dates)
                    || request.getColumns().contains(table.getSchema().siteColumn())) {
                return false;
            }
            try {
                SiteRows rows = table.readRows(dates, request.version());
                return encoder.tryEncodeRange(rows.segments(), rows.changes(), dates);
            } catch (CarpoolException e) {
                if (e.getCode() == ErrorCode.DATA_CORRUPTED) {
                    segments.discardDamaged(table);
                }
                throw e;
            }
        }

        private void yieldToQueries() {
            long pausedAtNanos = System.nanoTime();
            long maxPauseNanos = Math.min(MAX_PAUSE.toNanos(), MAX_PAUSE_FACTOR * (pausedAtNanos - resumedAtNanos));
            while (isBackground() && pools.isServingQueries() && System.nanoTime() - pausedAtNanos < maxPauseNanos) {
                Metrics.timer("carpool.site.background_pause")
                        .record(() -> LockSupport.parkNanos(PAUSE_INTERVAL.toNanos()));
            }
            resumedAtNanos = System.nanoTime();
        }

        private boolean isBackground() {
            synchronized (ColumnProducer.this) {
                return !isAwaited;
            }
        }

        /** Unregisters the task in the same critical section that finds it abandoned, so no requester joins it later. */
        private void checkRequired() {
            synchronized (ColumnProducer.this) {
                if (!requesters.stream().allMatch(PayloadProducer.Requester::isAbandoned)) {
                    requiredAtNanos = System.nanoTime();
                }
                if (Thread.currentThread().isInterrupted()
                        || System.nanoTime() - requiredAtNanos > ScanQueue.INTERRUPT_DELAY.toNanos()) {
                    unregister();
                    throw new CarpoolException(ErrorCode.QUERY_CANCELED, "The transfer has no consumer");
                }
            }
        }

        private void unregister() {
            synchronized (ColumnProducer.this) {
                tasks.remove(key, this);
            }
        }
    }
}
