package dev.carpool.site.transfer;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.SharingMode;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.ColumnStates;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.config.ClusterStateSettings;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.PlannerSettings;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.config.SiteSettings;
import dev.carpool.site.reference.ReferenceReplica;
import dev.carpool.site.reference.ReferenceView;
import dev.carpool.site.scan.KeyDictionaries;
import dev.carpool.site.scan.ScanWarmUp;
import dev.carpool.site.scan.SiteScanner;
import dev.carpool.site.segment.SiteSegments;
import dev.carpool.site.transfer.ScanQueue.SpoolKey;
import dev.carpool.site.transfer.Spool.Payload;
import dev.carpool.storage.Database;
import dev.carpool.storage.EvaluationErrors;
import dev.carpool.storage.NativeMemoryGuard;
import dev.carpool.storage.replica.HistoryTable;
import dev.carpool.storage.version.ClosedVersion;
import dev.carpool.storage.version.StoreReader;
import dev.carpool.storage.version.VersionedStore;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.Compression;
import dev.carpool.transport.protocol.ChangeReport;
import dev.carpool.transport.protocol.ChangeReport.TableReport;
import dev.carpool.transport.protocol.ChangeStream;
import dev.carpool.transport.protocol.CodedKey;
import dev.carpool.transport.protocol.ColumnRequest;
import dev.carpool.transport.protocol.LinkProtocol.ProjectionChanges;
import dev.carpool.transport.protocol.LinkProtocol.ProjectionRequest;
import dev.carpool.transport.protocol.ReferenceLayout;
import dev.carpool.transport.protocol.RequestCodec;
import dev.carpool.transport.protocol.SiteRequest;
import dev.carpool.transport.protocol.SiteRequest.Advance;
import dev.carpool.transport.protocol.SiteRequest.Fetch;
import dev.carpool.transport.protocol.StatisticsCodec;
import dev.carpool.transport.protocol.TransferKey;
import dev.carpool.transport.protocol.WireReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Computes the payloads of requests. Its methods block, and are called on virtual threads. */
final class PayloadProducer {
    private static final Logger LOG = LoggerFactory.getLogger(PayloadProducer.class);

    /** The changes of one advance are on the heap in several encodings. */
    private static final long MAX_CHANGE_BYTES = Runtime.getRuntime().maxMemory() / 16;

    private static final int DECODED_WARM_UP_PAYLOAD_COUNT = 10;

    private final Catalog catalog;
    private final int siteId;
    private final boolean isReferenceSite;
    private final Database database;
    private final VersionedStore store;
    private final ScanPools pools;
    private final Spool spool;
    private final ReferenceReplica replica;
    private final VersionCloser closer;
    private final SiteScanner scanner;
    private final SiteSegments segments;
    private final long minProofRowCount;
    private final ScanWarmUp warmUp;
    private final ScanQueue diffQueue;
    private final ScanQueue scanQueue;
    private final ColumnProducer columns;
    private final KeyDictionaries dictionaries;

    /** The hubs' requests whose scans are queued or running. */
    private final AtomicInteger pendingScanCount = new AtomicInteger();

    /** Each encoder repeats its own refusal, so copies with and without history have one each. */
    private final ReferenceCopyEncoder historyEncoder;

    private final ReferenceCopyEncoder snapshotEncoder;

    /** The consumer of a payload. */
    interface Requester {
        /** Returns the incarnation that the hub expects. */
        long getIncarnation();

        /** Returns whether the request was cancelled, or its connection closed. */
        boolean isAbandoned();

        ProjectionChanges readProjection(ProjectionRequest request);
    }

    /** A payload, and the key under which it may be spooled. */
    record Result(Object key, Payload payload) {}

    PayloadProducer(
            NodeConfig config,
            Database database,
            VersionedStore store,
            SiteSegments segments,
            ScanPools pools,
            Spool spool) {
        this.catalog = config.catalog();
        this.siteId = config.siteId();
        this.isReferenceSite = config.siteId() == SiteLink.REFERENCE_SITE_ID;
        this.database = database;
        this.store = store;
        this.pools = pools;
        this.spool = spool;
        this.closer = new VersionCloser(
                store, pools.getCloseExecutor(), config.settings().get(ClusterStateSettings.SITE_MAX_CLOCK_SKEW));
        this.segments = segments;
        this.minProofRowCount = config.settings().get(SiteSettings.SITE_PREAGGREGATE_MIN_ROWS);
        NativeMemoryGuard memoryGuard =
                NativeMemoryGuard.create(config.getSiteSetting(SiteSettings.SITE_MEMORY_LIMIT_MIB));
        // A hub that retains nothing keeps no dictionary either.
        boolean isRetained = config.settings().get(PlannerSettings.SHARING) == SharingMode.FULL;
        this.dictionaries = new KeyDictionaries(
                segments::findStatistics, isRetained ? Runtime.getRuntime().maxMemory() / 16 : 0);
        this.scanner = new SiteScanner(
                database,
                catalog,
                store,
                segments,
                dictionaries,
                new SiteScanner.Options(
                        config.siteId(),
                        chooseCompression(config),
                        config.getSiteSetting(SiteSettings.SITE_THREAD_COUNT),
                        Runtime.getRuntime().maxMemory() * 3 / 8,
                        memoryGuard));
        this.replica = new ReferenceReplica(catalog, database, pools.getChangeExecutor(), store::getOldestVersion);
        ScanQueue.Context context = new ScanQueue.Context(
                database,
                new ReentrantReadWriteLock(),
                scanner,
                spool,
                new ScanJournal(config.dataDirectory().resolve("running-scans"), System::nanoTime),
                memoryGuard,
                System::nanoTime,
                Runtime.getRuntime().availableProcessors(),
                pools::isApplyingChanges);
        this.warmUp = new ScanWarmUp(catalog, segments, scanner, this::runWarmUpScans);
        this.columns = new ColumnProducer(catalog, database, store, segments, pools, spool);
        this.historyEncoder = new ReferenceCopyEncoder(database, catalog);
        this.snapshotEncoder = new ReferenceCopyEncoder(database, catalog);
        this.diffQueue = new ScanQueue(context, pools.getDiffExecutor(), ScanPools.DIFF_THREAD_COUNT);
        this.scanQueue = new ScanQueue(context, pools.getScanExecutor(), pools.getScanThreadCount());
    }

    Result produceStatistics() {
        return spoolBytes(callOn(pools.getTableExecutor(), () -> StatisticsCodec.encode(store.getStatistics())));
    }

    Result produceAdvance(Advance advance, Requester requester, ChangeStream stream) {
        ClosedVersion closed = closer.closeVersion(advance.toVersion());
        long omittedAgeMs = getOmittedAgeMs(closed);
        ReferenceLayout layout =
                isReferenceSite ? ReferenceLayout.of(store.getCatalog(), store.getColumnStates()) : null;
        List<TableReport> tables = advance.fromVersion() == advance.toVersion()
                ? List.of()
                : callOn(pools.getChangeExecutor(), () -> readChanges(advance, requester));
        SiteScanner.checkIncarnation(closed.incarnation(), requester.getIncarnation());
        ChangeReport report = new ChangeReport(
                closed.latestCommitVersion(),
                omittedAgeMs,
                0,
                layout,
                tables,
                closed.merges().selectFrom(advance.fromVersion()));
        return spoolBytes(
                advance.transfersRows()
                        ? callOn(pools.getChangeExecutor(), () -> stream.encode(report, advance, catalog))
                        : report.encode(catalog, advance.toVersion()));
    }

    Result produceReferenceCopy(SiteRequest.CopyReferenceTables copy, Requester requester) {
        ClosedVersion closed = closer.closeVersion(copy.toVersion());
        long omittedAgeMs = getOmittedAgeMs(closed);
        long lastChangeVersion = Math.min(closed.latestCommitVersion(), copy.toVersion());
        LongFunction<Result> spoolCopy = baseVersion -> {
            ReferenceCopyEncoder encoder = baseVersion < lastChangeVersion ? historyEncoder : snapshotEncoder;
            try (StoreReader reader = openReader(baseVersion, requester)) {
                Catalog stored = store.getCatalog();
                ReferenceLayout layout = ReferenceLayout.of(stored, store.getColumnStates());
                Object uniqueKey = new Object();
                return new Result(uniqueKey, spool.write(uniqueKey, output -> {
                    output.accept(new ChangeReport(
                                    closed.latestCommitVersion(),
                                    omittedAgeMs,
                                    baseVersion,
                                    layout,
                                    List.of(),
                                    closed.merges().selectFrom(baseVersion))
                            .encode(catalog, copy.toVersion()));
                    encoder.writeTables(stored, reader, baseVersion, copy, output);
                }));
            }
        };
        return callOn(pools.getTableExecutor(), () -> {
            long oldestVersion = Math.min(Math.max(1, store.getOldestVersion()), copy.toVersion());
            try {
                return spoolCopy.apply(oldestVersion);
            } catch (CarpoolException e) {
                if (oldestVersion >= lastChangeVersion || !EvaluationErrors.dependsOnInput(e)) {
                    throw e;
                }
                // The tables may fit without their history.
                return spoolCopy.apply(lastChangeVersion);
            }
        });
    }

    /** Call it before the first request of each connection to a hub. */
    void recordNewSession() {
        replica.requireVerification();
    }

    /** Returns the spooled payload, or joins its computation, or starts it. */
    Result produceAggregateRows(Fetch fetch, Requester requester) {
        SpoolKey key = new SpoolKey(requester.getIncarnation(), fetch.key());
        Optional<Payload> spooled = spool.findPayload(key.toPayloadKey());
        if (spooled.isPresent()) {
            return new Result(key.toPayloadKey(), spooled.get());
        }
        ClosedVersion closed = closer.closeVersion(fetch.key().getLaterVersion());
        closed.merges()
                .checkReadable(
                        siteId,
                        () -> fetch.key().definition().getReadColumns().keySet().stream()
                                .map(table -> catalog.getTable(table).declaredName()),
                        fetch.key().toVersion(),
                        closed.latestCommitVersion());
        ReferenceView references = replica.openView(fetch.key(), requester::readProjection);
        ScanQueue queue = fetch.key().isDiff() ? diffQueue : scanQueue;
        pendingScanCount.incrementAndGet();
        try {
            return new Result(
                    key.toPayloadKey(),
                    queue.submit(key, references, fetch.queryIds().size(), requester::isAbandoned)
                            .join());
        } finally {
            pendingScanCount.decrementAndGet();
        }
    }

    Result produceColumns(SiteRequest.FetchColumns fetch, Requester requester) {
        closer.closeVersion(fetch.request().version());
        return columns.produceColumns(fetch, requester);
    }

    Result produceDictionary(SiteRequest.ReadDictionary read) {
        Object uniqueKey = new Object();
        return new Result(
                uniqueKey,
                callOn(
                        pools.getTableExecutor(),
                        () -> spool.writeChunks(
                                uniqueKey,
                                output -> dictionaries.encodeValues(
                                        read.dictionaryId(), read.start(), read.end(), output))));
    }

    Result produceColumnCosts(String table, Requester requester) {
        return spoolBytes(callOn(pools.getTableExecutor(), () -> columns.getCosts(table, requester.getIncarnation()))
                .encode());
    }

    /** Throws if a request reads a column that is dropped, or that the site lacks at one of the request's versions. */
    void checkReadable(SiteRequest request) {
        switch (request) {
            case Advance advance
            when isReferenceSite -> {
                store.getCatalog().checkCurrent(advance.changeColumns());
                checkNoBackfill();
            }
            case SiteRequest.CopyReferenceTables _ -> checkNoBackfill();
            case Advance advance -> store.checkReadable(advance.changeColumns(), advance.fromVersion());
            case Fetch fetch ->
                store.checkReadable(
                        fetch.key().definition().getReadColumns(), fetch.key().getEarlierVersion());
            case SiteRequest.FetchColumns(ColumnRequest columns, var _) ->
                store.checkReadable(
                        Map.of(
                                columns.table(),
                                Stream.concat(columns.givenColumns().stream(), columns.addedColumns().stream())
                                        .toList()),
                        columns.version());
            case SiteRequest.GetColumnCosts _,
                    SiteRequest.ReadDictionary _,
                    SiteRequest.GetStatistics _,
                    SiteRequest.Cancel _,
                    SiteRequest.SetShare _ -> {}
        }
    }

    /** Hubs copy the reference tables whole, with their missing columns, and check each query against the layout. */
    private void checkNoBackfill() {
        store.getColumnStates()
                .getStates(ColumnStates.Status.PENDING)
                .forEach(state -> state.checkReadable(catalog, SiteLink.REFERENCE_SITE_ID, 0));
    }

    /** Runs before each round of maintenance, since a scan without a proof checks its dependency on the whole table. */
    void maintainProofs() {
        scanner.getDependencies().maintainProofs(minProofRowCount);
    }

    /** Does ahead of the first queries what they would otherwise wait for. It runs after each round of maintenance. */
    void prepareScans() {
        Map<String, Long> rowCounts = new HashMap<>();
        catalog.tables()
                .forEach(table -> segments.findStatistics(table.name())
                        .ifPresent(statistics -> rowCounts.put(table.name(), statistics.rowCount())));
        rowCounts.entrySet().stream()
                .filter(table -> table.getValue() >= ScanWarmUp.MIN_ROW_COUNT
                        && store.getHealth().findUnavailableReason().isEmpty())
                .max(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .ifPresent(table -> {
                    warmUp.runScans(store.getIncarnation(), table, () -> pendingScanCount.get() > 0);
                    rowCounts.forEach((name, rowCount) -> {
                        if (rowCount > 0 && !catalog.getTable(name).isReference()) {
                            columns.getCosts(name, store.getIncarnation());
                        }
                    });
                });
    }

    /** Takes the path of a hub's requests, from their packet to the spool. */
    private void runWarmUpScans(List<TransferKey> keys) {
        byte[] packet = new RequestCodec()
                .encode(keys.stream()
                        .<SiteRequest>map(key -> new Fetch(key, List.of()))
                        .toList());
        ReferenceView references = new ReferenceView(catalog, List.of());
        List<CompletableFuture<Payload>> payloads = new ArrayList<>();
        for (SiteRequest request : new RequestCodec().decode(packet)) {
            checkReadable(request);
            payloads.add(scanQueue.submit(
                    new SpoolKey(store.getIncarnation(), ((Fetch) request).key()), references, 1, () -> false));
        }
        try {
            CompletableFuture.allOf(payloads.toArray(CompletableFuture<?>[]::new))
                    .get();
            payloads.stream().limit(DECODED_WARM_UP_PAYLOAD_COUNT).forEach(payload -> decodePayload(payload.join()));
        } catch (ExecutionException e) {
            LOG.debug("A scan of the warm-up failed: {}", e.getMessage());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CarpoolException(ErrorCode.QUERY_CANCELED, "The warm-up was interrupted", e);
        }
    }

    /** Both directions share the codec's code, which the JVM would compile again for the first reference column. */
    private static void decodePayload(Payload payload) {
        byte[] content = payload.content();
        List<byte[]> chunks =
                content == null ? List.of() : new WireReader(content).readRemaining(WireReader::readBytes);
        if (CodedKey.findHeader(chunks).isEmpty()) {
            ChunkCodec.decodeAll(chunks);
        }
    }

    VersionCloser getVersionCloser() {
        return closer;
    }

    SiteScanner getScanner() {
        return scanner;
    }

    void interruptAbandonedScans() {
        diffQueue.interruptAbandonedRuns();
        scanQueue.interruptAbandonedRuns();
    }

    private List<TableReport> readChanges(Advance advance, Requester requester) {
        try (StoreReader reader = openReader(advance.fromVersion(), requester)) {
            List<TableReport> reports = new ArrayList<>();
            AtomicLong byteCount = new AtomicLong();
            Map<String, IntRanges> changedDates =
                    new TreeMap<>(scanner.getChangedDates(reader, advance.fromVersion(), advance.toVersion()));
            store.getColumnStates()
                    .findUnverifiedTables(advance.toVersion())
                    .forEach(table -> changedDates.put(table, IntRanges.ALL));
            changedDates.forEach((table, dates) -> {
                List<String> columns = advance.changeColumns().get(table);
                List<byte[]> chunks = new ArrayList<>();
                if (columns != null) {
                    TableSchema schema = catalog.getTable(table);
                    String sql = reader.getChangesSql(table, advance.fromVersion(), advance.toVersion());
                    List<ColumnSchema> columnSchemas =
                            columns.stream().map(schema::getColumn).toList();
                    Consumer<byte[]> addChunk = chunk -> {
                        checkChangeBytes(byteCount.addAndGet(chunk.length));
                        chunks.add(chunk);
                    };
                    if (isReferenceSite) {
                        HistoryTable.exportNetChanges(database, sql, columnSchemas, Compression.FAST, addChunk);
                    } else {
                        HistoryTable.exportLog(database, sql, schema, columnSchemas, addChunk);
                    }
                }
                reports.add(new TableReport(table, dates, chunks));
            });
            return reports;
        }
    }

    /** The hub then does without the rows, and copies the changed dates or the reference tables again. */
    private static void checkChangeBytes(long byteCount) {
        if (byteCount > MAX_CHANGE_BYTES) {
            throw new CarpoolException(
                    ErrorCode.PROGRAM_LIMIT_EXCEEDED, "The changes exceed max_bytes=" + MAX_CHANGE_BYTES);
        }
    }

    private StoreReader openReader(long oldestVersion, Requester requester) {
        return SiteScanner.openReader(store, oldestVersion, requester.getIncarnation());
    }

    private Result spoolBytes(byte[] bytes) {
        Object uniqueKey = new Object();
        return new Result(uniqueKey, spool.write(uniqueKey, output -> output.accept(bytes)));
    }

    private static Compression chooseCompression(NodeConfig config) {
        return Compression.forTransfers(
                config.settings(),
                config.topology().withLinkLimits(config.settings()).sites().stream()
                        .filter(site -> site.siteId() == config.siteId())
                        .mapToDouble(SiteLink::getUsableMbit)
                        .sum(),
                config.getSiteSetting(SiteSettings.SITE_THREAD_COUNT));
    }

    private static long getOmittedAgeMs(ClosedVersion closed) {
        return Math.ceilDiv(
                Math.max(0, System.nanoTime() - closed.completeAtNanos()), TimeUnit.MILLISECONDS.toNanos(1));
    }

    private static <T> T callOn(Executor executor, Supplier<T> function) {
        return CompletableFuture.supplyAsync(function, executor).join();
    }
}
