package dev.carpool.hub.store;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.MergeIntervals;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.statistics.TableStatistics;
import dev.carpool.hub.link.Freshness;
import dev.carpool.hub.link.ReferenceStore;
import dev.carpool.hub.link.ReferenceStore.ReferenceSnapshot;
import dev.carpool.hub.link.SiteGateway;
import dev.carpool.hub.link.SiteGateway.SiteAdvance;
import dev.carpool.hub.link.SiteGateway.TableChanges;
import dev.carpool.hub.link.SiteGateway.Transfer;
import dev.carpool.hub.link.TransferDeclinedException;
import dev.carpool.hub.store.TestingSources.Change;
import dev.carpool.storage.ChunkScan;
import dev.carpool.storage.Database;
import dev.carpool.storage.transfer.ColumnCostSampler;
import dev.carpool.storage.transfer.ColumnTransferEncoder;
import dev.carpool.storage.transfer.TransferModelCache;
import dev.carpool.storage.transfer.TransferModels;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import dev.carpool.transport.codec.Compression;
import dev.carpool.transport.codec.multiset.TablePlan;
import dev.carpool.transport.protocol.ColumnCosts;
import dev.carpool.transport.protocol.ColumnRequest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Serves {@link TestingSources} as sites and reference tables, and records the requests. */
final class TestingGateway implements SiteGateway, ReferenceStore {
    private static final int CHUNK_ROWS = 350;
    private static final TableSchema SALES = TestingDefinitions.CATALOG.getTable("sales");

    /** A site announces the size of a larger payload before it sends it. */
    private static final int MAX_INLINE_BYTES = 200;

    final List<Fetch> fetches = new CopyOnWriteArrayList<>();
    final List<Map<String, List<String>>> advances = new CopyOnWriteArrayList<>();
    final Map<Integer, CompletableFuture<Boolean>> transferGates = new ConcurrentHashMap<>();
    final CompletableFuture<Boolean> firstFetch = new CompletableFuture<>();
    final CompletableFuture<CompletableFuture<Transfer>> firstColumnTransfer = new CompletableFuture<>();
    final BlockingQueue<Map.Entry<ColumnRequest, List<Long>>> prioritizedRequests = new LinkedBlockingQueue<>();
    final List<List<Long>> columnQueryIds = new CopyOnWriteArrayList<>();
    final List<ColumnRequest> columnRequests = new CopyOnWriteArrayList<>();

    /** The column requests that have been sent, whether or not they have passed {@link #columnGate}. */
    final BlockingQueue<ColumnRequest> sentColumnRequests = new LinkedBlockingQueue<>();

    /** The encoded bytes of all aggregates, columns and change logs. */
    final AtomicLong byteCount = new AtomicLong();

    /** The rows of all change logs. */
    final AtomicLong changedRowCount = new AtomicLong();

    /** Those that handshakes have revealed. */
    final Map<Integer, Long> knownIncarnations = new ConcurrentHashMap<>();

    volatile IntRanges connectedSites;
    volatile long oldestVersion;
    volatile MergeIntervals merges = MergeIntervals.EMPTY;

    /** The name under which the sites store their sales. */
    volatile String salesName = "sales";

    /** The error with which a site answers the transfer of a definition on some dates, or null. */
    volatile BiFunction<AggregateDefinition, IntRanges, ErrorCode> transferErrors = (_, _) -> null;

    /** The error with which a site answers a request for changed rows, or null. */
    volatile ErrorCode changeLogError;

    volatile CompletableFuture<Boolean> columnGate = CompletableFuture.completedFuture(true);
    private final TransferModelCache<Long> modelsById = new TransferModelCache<>();
    private final TestingSources sources;
    private final Database database;
    private final LongSupplier clock;

    record Fetch(int siteId, IntRanges dates, boolean isDiff, CompletableFuture<Transfer> result) {}

    TestingGateway(TestingSources sources, IntRanges sites, Database database, LongSupplier clock) {
        this.sources = sources;
        this.database = database;
        this.clock = clock;
        this.connectedSites = sites;
    }

    @Override
    public IntRanges getConnectedSites() {
        return connectedSites;
    }

    @Override
    public long getIncarnation(int siteId) {
        return knownIncarnations.getOrDefault(siteId, 0L);
    }

    @Override
    public Map<Integer, Map<String, TableStatistics>> getStatistics() {
        return Map.of();
    }

    @Override
    public CompletableFuture<SiteAdvance> advance(
            int siteId,
            long fromVersion,
            long toVersion,
            Map<String, List<String>> changeColumns,
            List<Long> queryIds,
            LongPredicate shouldDownload) {
        advances.add(changeColumns);
        return CompletableFuture.supplyAsync(() -> {
            verifyAvailable(siteId, fromVersion == toVersion ? 0 : fromVersion);
            throwIfPresent(changeColumns.isEmpty() ? null : changeLogError);
            List<Change> changes = sources.changes.stream()
                    .filter(change -> change.row().siteId() == siteId
                            && change.version() > fromVersion
                            && change.version() <= toVersion)
                    .toList();
            List<List<Long>> rows = changes.stream()
                    .filter(_ -> changeColumns.containsKey(salesName))
                    .map(change -> Stream.concat(
                                    Stream.of(change.version(), change.weight()),
                                    changeColumns.get(salesName).stream().map(change.row()::get))
                            .toList())
                    .toList();
            long size = ChunkCodec.getByteCount(encode(rows));
            if (size > MAX_INLINE_BYTES && !shouldDownload.test(size)) {
                throw new TransferDeclinedException(size);
            }
            changedRowCount.addAndGet(rows.size());
            IntRanges dates = IntRanges.from(
                    changes.stream().mapToInt(change -> change.row().get("day").intValue()));
            return new SiteAdvance(
                    sources.incarnations.get(siteId),
                    sources.getVersion(),
                    clock.getAsLong(),
                    changes.isEmpty() ? Map.of() : Map.of(salesName, new TableChanges(dates, countBytes(encode(rows)))),
                    merges.selectFrom(fromVersion));
        });
    }

    @Override
    public CompletableFuture<Transfer> fetchColumns(int siteId, ColumnRequest request, List<Long> queryIds) {
        CompletableFuture<Transfer> result = columnGate.thenApplyAsync(_ -> {
            verifyAvailable(siteId, 0);
            columnRequests.add(request);
            List<byte[]> chunks = new ArrayList<>();
            try (ChunkScan rows = openRows(siteId, request.version())) {
                TransferModels models = modelsById.takeModels(request.modelId());
                ColumnTransferEncoder encoder =
                        new ColumnTransferEncoder(database, SALES, request, TablePlan.EMPTY, models, chunks::add);
                request.ranges().forEach(dates -> encoder.encodeRange(rows.getRelationSql(), dates));
                modelsById.putModels(models.getId(), models);
            }
            return new Transfer(sources.incarnations.get(siteId), countBytes(chunks));
        });
        columnQueryIds.add(queryIds);
        firstColumnTransfer.complete(result);
        sentColumnRequests.add(request);
        return result;
    }

    @Override
    public CompletableFuture<?> prioritizeColumns(int siteId, ColumnRequest request, List<Long> queryIds) {
        prioritizedRequests.add(Map.entry(request, queryIds));
        return CompletableFuture.completedFuture(true);
    }

    @Override
    public CompletableFuture<ColumnCosts> getColumnCosts(int siteId, String table) {
        return CompletableFuture.supplyAsync(() -> {
            verifyAvailable(siteId, 0);
            try (ChunkScan rows = openRows(siteId, 1)) {
                TableStatistics statistics = new TableStatistics(
                        sources.getRows(IntRanges.of(siteId), 1).size(),
                        IntRanges.range(0, TestingSources.DAY_COUNT),
                        Map.of(),
                        List.of(),
                        List.of());
                return ColumnCostSampler.measureSample(database, SALES, rows.getRelationSql(), statistics)
                        .costs();
            }
        });
    }

    @Override
    public CompletableFuture<Transfer> fetch(
            int siteId,
            AggregateDefinition definition,
            IntRanges dates,
            long fromVersion,
            long toVersion,
            List<Long> queryIds,
            LongPredicate shouldDownload) {
        CompletableFuture<Transfer> result = transferGates
                .getOrDefault(siteId, CompletableFuture.completedFuture(true))
                .thenApplyAsync(
                        _ -> {
                            verifyAvailable(siteId, fromVersion);
                            throwIfPresent(transferErrors.apply(definition, dates));
                            Slice slice = new Slice(definition, IntRanges.of(siteId), dates);
                            List<byte[]> chunks = encode(diff(
                                    definition,
                                    fromVersion == 0 ? Map.of() : sources.aggregate(slice, fromVersion),
                                    sources.aggregate(slice, toVersion)));
                            long size = ChunkCodec.getByteCount(chunks);
                            if (size > MAX_INLINE_BYTES && !shouldDownload.test(size)) {
                                throw new TransferDeclinedException(size);
                            }
                            return new Transfer(sources.incarnations.get(siteId), countBytes(chunks));
                        },
                        Thread::startVirtualThread);
        fetches.add(new Fetch(siteId, dates, fromVersion != 0, result));
        firstFetch.complete(true);
        return result;
    }

    @Override
    public CompletableFuture<ReferenceSnapshot> open(long version) {
        Map.Entry<Long, Map<Long, Long>> products = sources.categories.floorEntry(version);
        return CompletableFuture.completedFuture(new ReferenceSnapshot() {
            @Override
            public String getRelationSql(String table) {
                return products.getValue().entrySet().stream()
                        .map(entry -> "(%d, %d)".formatted(entry.getKey(), entry.getValue()))
                        .collect(Collectors.joining(", ", "(FROM (VALUES ", ") t(product, category))"));
            }

            @Override
            public long getLastChangeVersion(String table, String column) {
                return products.getKey();
            }

            @Override
            public Freshness getFreshness() {
                return new Freshness(version, version, IntRanges.EMPTY);
            }
        });
    }

    @Override
    public Optional<ReferenceSnapshot> findHeldSnapshot(long version) {
        return Optional.of(open(version).join());
    }

    private List<byte[]> countBytes(List<byte[]> chunks) {
        byteCount.addAndGet(Materializer.REQUEST_BYTES + ChunkCodec.getByteCount(chunks));
        return chunks;
    }

    private ChunkScan openRows(int siteId, long version) {
        return ChunkScan.open(
                TestingDefinitions.SALES_COLUMNS,
                encode(sources.getRows(IntRanges.of(siteId), version).stream()
                        .map(TestingSources.Row::values)
                        .toList()));
    }

    private static void throwIfPresent(ErrorCode code) {
        if (code != null) {
            throw new CarpoolException(code, "Injected failure");
        }
    }

    private void verifyAvailable(int siteId, long fromVersion) {
        if (!connectedSites.contains(siteId)) {
            throw new CarpoolException(ErrorCode.CONNECTION_FAILURE, "Site is offline: siteId=" + siteId);
        }
        if (fromVersion != 0 && fromVersion < oldestVersion) {
            throw new CarpoolException(ErrorCode.SNAPSHOT_TOO_OLD, "Version has expired: fromVersion=" + fromVersion);
        }
    }

    private static List<List<Long>> diff(
            AggregateDefinition definition, Map<List<Long>, List<Long>> before, Map<List<Long>, List<Long>> after) {
        List<Long> zeros = Collections.nCopies(definition.measures().size() + 1, 0L);
        return Stream.concat(before.keySet().stream(), after.keySet().stream())
                .distinct()
                .filter(keys -> !Objects.equals(before.get(keys), after.get(keys)))
                .map(keys -> {
                    List<Long> values = after.getOrDefault(keys, zeros);
                    Stream<Long> changedValues = definition.isAdditive()
                            ? IntStream.range(0, zeros.size())
                                    .mapToObj(index -> values.get(index)
                                            - before.getOrDefault(keys, zeros).get(index))
                            : values.stream();
                    return Stream.concat(keys.stream(), changedValues).toList();
                })
                .toList();
    }

    private static List<byte[]> encode(List<List<Long>> rows) {
        if (rows.size() > CHUNK_ROWS) {
            return Stream.of(rows.subList(0, CHUNK_ROWS), rows.subList(CHUNK_ROWS, rows.size()))
                    .flatMap(part -> encode(part).stream())
                    .toList();
        }
        if (rows.isEmpty()) {
            return List.of();
        }
        List<ColumnVector> columns = new ArrayList<>();
        for (int column = 0; column < rows.getFirst().size(); column++) {
            long[] values = new long[rows.size()];
            BitSet nulls = new BitSet();
            for (int row = 0; row < values.length; row++) {
                nulls.set(row, rows.get(row).get(column) == null);
                values[row] = Objects.requireNonNullElse(rows.get(row).get(column), 0L);
            }
            columns.add(new ColumnVector.Longs(values, nulls));
        }
        return List.of(ChunkCodec.encode(new ColumnBatch(rows.size(), columns), Compression.COMPACT));
    }
}
