package dev.carpool.hub.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Measure.Kind;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.LiveCatalog;
import dev.carpool.core.config.Settings;
import dev.carpool.core.query.WindowPlan;
import dev.carpool.core.query.WindowPlan.SharedAggregate;
import dev.carpool.engine.compute.FragmentEvaluator;
import dev.carpool.engine.compute.WorkerPool;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.hub.aggregate.ShardReader;
import dev.carpool.hub.aggregate.ShardReader.FragmentAggregateRows;
import dev.carpool.hub.aggregate.ShardReader.SharedAggregateLease;
import dev.carpool.hub.execute.ObservedSiteGateway;
import dev.carpool.hub.store.StoreSettings.Materialization;
import dev.carpool.storage.Database;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import dev.carpool.transport.rpc.CallOptions;
import dev.carpool.transport.rpc.RpcCaller;
import dev.carpool.transport.rpc.RpcMethod;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A hub's store over {@link TestingSources}, with a virtual clock and without background work. */
final class TestingHub implements AutoCloseable {
    static final IntRanges SITES = IntRanges.range(1, 4);
    static final StoreSettings AGGREGATES = createSettings(Materialization.NEVER, Long.MAX_VALUE, Duration.ofHours(1));
    static final StoreSettings COLUMNS = createSettings(Materialization.ALWAYS, Long.MAX_VALUE, Duration.ofHours(1));
    static final StoreSettings ADAPTIVE = createSettings(Materialization.ADAPTIVE, Long.MAX_VALUE, Duration.ofHours(1));
    static final StoreSettings NOT_RETAINING =
            new StoreSettings(false, Materialization.NEVER, 0, Duration.ZERO, Duration.ZERO, Duration.ofHours(1), 1);

    /** Less than a segment, so that a copy takes several pages. */
    static final int PAGE_BYTES = 300;

    static final int MAX_CHANGE_BYTES = 256 << 10;

    final AtomicLong nanos = new AtomicLong();
    final AtomicLong usableDiskBytes = new AtomicLong(1L << 40);
    final LiveCatalog catalog = LiveCatalog.from(TestingDefinitions.CATALOG);
    final TestingGateway gateway;
    final TestingStandbys standbys = new TestingStandbys();
    final StoreServices services;
    final HubStore store;
    private final Map<TestingHub, StandbyCopier> copiers = new HashMap<>();
    private final TestingSources sources;
    private final Database database = Database.openInMemory();
    private final WorkerPool workers = new WorkerPool(3);
    private final FragmentEvaluator evaluator;

    TestingHub(TestingSources sources, StoreSettings settings, Path directory) {
        this(sources, settings, directory, TestingDefinitions.CATALOG);
    }

    TestingHub(TestingSources sources, StoreSettings settings, Path directory, Catalog initialCatalog) {
        this(sources, settings, directory, initialCatalog, MAX_CHANGE_BYTES);
    }

    TestingHub(
            TestingSources sources,
            StoreSettings settings,
            Path directory,
            Catalog initialCatalog,
            long maxChangeBytes) {
        this(sources, settings, directory, initialCatalog, maxChangeBytes, 256 << 20);
    }

    TestingHub(
            TestingSources sources,
            StoreSettings settings,
            Path directory,
            Catalog initialCatalog,
            long maxChangeBytes,
            long poolBytes) {
        evaluator = new FragmentEvaluator(
                catalog,
                database,
                workers,
                new MemoryPool(poolBytes),
                new Settings(Map.of("hub.aggregate_repeat_count", "2000000")));
        catalog.update(initialCatalog.getSnapshot());
        this.sources = sources;
        gateway = new TestingGateway(sources, SITES, database, nanos::get);
        services = new StoreServices(
                catalog,
                settings,
                database,
                new ObservedSiteGateway(gateway, nanos::get),
                gateway,
                workers,
                evaluator,
                new StoreClock(nanos::get, sources.hubBootId, InstantSource.fixed(Instant.EPOCH)),
                maxChangeBytes);
        store = new HubStore(services, directory, usableDiskBytes::get, standbys);
    }

    static StoreSettings createSettings(Materialization materialization, long budgetBytes, Duration timeout) {
        return new StoreSettings(true, materialization, budgetBytes, timeout, timeout, Duration.ofHours(1), 100);
    }

    SharedAggregateLease acquire(Slice sharedAggregate, List<Slice> fragments, long version) {
        return store.acquire(
                        List.of(new ShardReader.SharedAggregateDemand(
                                new SharedAggregate(sharedAggregate, List.of(1L), 0), fragments)),
                        version)
                .getFirst();
    }

    /** Runs the policy, and transfers what it selects from the connected sites. */
    void copyDueColumns() {
        SITES.stream().forEach(store.getSites().getPolicies()::selectColumns);
        store.getSites().getSites().stream()
                .filter(site -> gateway.connectedSites.contains(site.store().siteId))
                .forEach(site -> site.materializer().materializeDueColumns());
    }

    /** Runs each background task once. */
    void runMaintenance() {
        copyDueColumns();
        for (RetainedSite site : store.getSites().getSites()) {
            store.maintainSite(site);
            site.files().saveState();
        }
        store.evictSegments();
    }

    /** Copies from another hub by direct calls. */
    void copyFrom(TestingHub peer) {
        copiers.computeIfAbsent(peer, this::createCopier).copySites(SITES);
    }

    StandbyCopier createCopier(TestingHub peer) {
        StandbyService service = peer.store.createStandbyService(PAGE_BYTES);
        return store.createCopier(() -> new RpcCaller() {
            @Override
            public String getPeerName() {
                return "hub-2";
            }

            @Override
            public <Q, R> CompletableFuture<R> call(RpcMethod<Q, R> method, Q request, CallOptions options) {
                return CompletableFuture.completedFuture(method.responseType()
                        .cast(
                                request instanceof StandbyProtocol.ManifestRequest listing
                                        ? service.listManifests(listing)
                                        : service.readSegments((StandbyProtocol.SegmentRequest) request)));
            }

            @Override
            public <Q> CompletableFuture<Void> send(RpcMethod<Q, ?> method, Q request, CallOptions options) {
                throw new UnsupportedOperationException();
            }
        });
    }

    /** Reads a slice as its own shared aggregate, and compares the aggregate rows with a recomputation. */
    FragmentAggregateRows verifyRead(Slice slice, long version) {
        return verifyRead(slice, slice, version);
    }

    FragmentAggregateRows verifyRead(Slice sharedAggregate, Slice fragment, long version) {
        try (SharedAggregateLease lease = acquire(sharedAggregate, List.of(fragment), version)) {
            return verifyAggregateRows(lease.read(new WindowPlan.FragmentPlan(fragment, 0)), fragment, version);
        }
    }

    FragmentAggregateRows verifyAggregateRows(
            CompletableFuture<FragmentAggregateRows> read, Slice fragment, long version) {
        FragmentAggregateRows result = WorkerPool.await(read.orTimeout(60, TimeUnit.SECONDS));
        Map<List<Long>, List<Long>> aggregateRows = new HashMap<>();
        int keyCount = fragment.definition().keys().size();
        for (byte[] chunk : result.chunks()) {
            ColumnBatch batch = ChunkCodec.decode(chunk);
            IntStream.range(0, batch.rowCount()).forEach(row -> {
                List<Long> values = batch.columns().stream()
                        .map(column -> column.isNull(row) ? null : (Long) ((ColumnVector.Longs) column).get(row))
                        .toList();
                assertThat(values.get(keyCount)).as("row count").isPositive();
                aggregateRows.merge(
                        values.subList(0, keyCount),
                        values.subList(keyCount, values.size()),
                        (first, second) -> combineValues(fragment.definition(), first, second));
            });
        }
        assertThat(aggregateRows)
                .as("%s at version %d", fragment, version)
                .isEqualTo(sources.aggregate(fragment, version));
        return result;
    }

    /** Combines the row counts and measures of two partial aggregate rows, as a residual query does. */
    private static List<Long> combineValues(AggregateDefinition definition, List<Long> first, List<Long> second) {
        return IntStream.range(0, first.size())
                .mapToObj(index -> Stream.of(first.get(index), second.get(index))
                        .filter(Objects::nonNull)
                        .reduce(
                                switch (index == 0
                                        ? Kind.COUNT
                                        : definition.measures().get(index - 1).kind()) {
                                    case MIN -> Long::min;
                                    case MAX -> Long::max;
                                    default -> Long::sum;
                                })
                        .orElse(null))
                .toList();
    }

    /** Stops like a crash: what {@link #runMaintenance} has not saved is lost. */
    @Override
    public void close() {
        evaluator.close();
        workers.close();
        database.close();
    }
}
