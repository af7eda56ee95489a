package dev.carpool.hub.execute;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.HeldColumns;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.config.LiveShards;
import dev.carpool.core.config.LiveTopology;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.query.WindowPlan;
import dev.carpool.core.statistics.TableStatistics;
import dev.carpool.engine.compute.WorkerPool;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.hub.aggregate.ShardReader.FragmentAggregateRows;
import dev.carpool.hub.aggregate.ShardReader.SharedAggregateDemand;
import dev.carpool.hub.aggregate.ShardReader.SharedAggregateLease;
import dev.carpool.hub.link.Freshness;
import dev.carpool.hub.link.ReferenceStore;
import dev.carpool.hub.link.ReferenceStore.ReferenceSnapshot;
import dev.carpool.hub.link.SiteGateway;
import dev.carpool.hub.link.SiteGateway.SiteAdvance;
import dev.carpool.hub.link.SiteGateway.Transfer;
import dev.carpool.hub.link.SitesUnavailableException;
import dev.carpool.hub.store.AggregateStore;
import dev.carpool.protocol.ExitCause;
import dev.carpool.protocol.HubCaller;
import dev.carpool.storage.ChunkIo;
import dev.carpool.storage.Database;
import dev.carpool.transport.protocol.ColumnCosts;
import dev.carpool.transport.protocol.ColumnRequest;
import dev.carpool.transport.rpc.RpcHandlers;
import dev.carpool.transport.rpc.RpcOptions;
import dev.carpool.transport.rpc.RpcServer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongPredicate;

/**
 * A hub's executor behind a real RPC server, over fake sources. Each site has one aggregate row, whose row count is its id. The
 * reference table {@code days} has three dates, and {@code stores} has site 1 in region {@code version}.
 */
final class TestingHub implements AggregateStore, ReferenceStore, SiteGateway, AutoCloseable {
    static final int OFFLINE_SITE_ID = 9;
    static final long CLOSED_VERSION = 6;

    /** This site has a million incompressible aggregate rows. */
    static final int LARGE_SITE_ID = 8;

    final AtomicInteger readCount = new AtomicInteger();

    /** The opened snapshots of the reference tables. A query opens one once it has started. */
    final AtomicInteger openCount = new AtomicInteger();

    final List<SharedAggregateDemand> demands = new CopyOnWriteArrayList<>();
    final AtomicInteger openLeaseCount = new AtomicInteger();
    final int port;

    /** It is too small for a large partial result, and for the small parts of two queries. */
    final MemoryPool memory = new MemoryPool(300_000);

    final List<Map.Entry<IntRanges, Long>> advances = new CopyOnWriteArrayList<>();
    volatile long clockOffsetNanos;

    volatile IntRanges unreachableSites = IntRanges.EMPTY;

    /** Reads complete once this does. */
    volatile CompletableFuture<?> readGate = CompletableFuture.completedFuture(null);

    final WorkerPool workers = new WorkerPool(1);

    private final long startNanos = System.nanoTime();
    private final Database database = Database.openInMemory();
    volatile boolean isShortOfCpu;

    final HubExecutor executor;
    private final RpcServer server;

    TestingHub(NodeConfig config, HubCaller peers) {
        executor = new HubExecutor(
                config,
                new LiveTopology(config),
                new HubExecutor.Resources(database, database, workers, memory, this::getNanoTime, () -> isShortOfCpu),
                new HubExecutor.Sources(
                        new ObservedSiteGateway(this, this::getNanoTime), this, this, new LiveShards(config.name())),
                peers);
        RpcHandlers handlers = new RpcHandlers();
        executor.registerMethods(handlers, ExitCause.UNKNOWN);
        server = RpcServer.start("127.0.0.1", 0, RpcOptions.of(config), handlers);
        port = server.getPort();
    }

    /** Only a test advances this clock. Its coordinator sends no heartbeats, so real time would expire the leader. */
    private long getNanoTime() {
        return startNanos + clockOffsetNanos;
    }

    @Override
    public List<SharedAggregateLease> acquire(List<SharedAggregateDemand> sharedAggregates, long version) {
        openLeaseCount.addAndGet(sharedAggregates.size());
        demands.addAll(sharedAggregates);
        return sharedAggregates.stream()
                .<SharedAggregateLease>map(_ -> new Lease())
                .toList();
    }

    @Override
    public List<HeldColumns> getHeldColumns() {
        return List.of();
    }

    @Override
    public IntRanges getUnfilledSites() {
        return IntRanges.EMPTY;
    }

    @Override
    public CompletableFuture<?> advanceSites(IntRanges sites, long version) {
        advances.add(Map.entry(sites, version));
        return readGate;
    }

    @Override
    public List<Slice> getRetained() {
        return List.of();
    }

    @Override
    public CompletableFuture<ReferenceSnapshot> open(long version) {
        openCount.incrementAndGet();
        return CompletableFuture.completedFuture(new ReferenceSnapshot() {
            @Override
            public String getRelationSql(String table) {
                return table.equals("days")
                        ? "(SELECT DATE '1970-01-01' + unnest([5, 6, 9]) AS day, unnest([true, false, true]) AS is_open)"
                        : "(SELECT 1 AS id, " + version + " AS region)";
            }

            @Override
            public long getLastChangeVersion(String table, String column) {
                return version;
            }

            @Override
            public Freshness getFreshness() {
                return new Freshness(getNanoTime(), version, IntRanges.EMPTY);
            }
        });
    }

    @Override
    public long getLatestClosedVersion() {
        return CLOSED_VERSION;
    }

    @Override
    public IntRanges getConnectedSites() {
        return IntRanges.EMPTY;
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
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Transfer> fetchColumns(int siteId, ColumnRequest request, List<Long> queryIds) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<ColumnCosts> getColumnCosts(int siteId, String table) {
        throw new UnsupportedOperationException();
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
        throw new UnsupportedOperationException();
    }

    @Override
    public void close() {
        server.close();
        executor.close();
        workers.close();
        database.close();
    }

    private final class Lease implements SharedAggregateLease {
        @Override
        public CompletableFuture<FragmentAggregateRows> read(WindowPlan.FragmentPlan plan) {
            Slice fragment = plan.slice();
            readCount.incrementAndGet();
            if (fragment.sites().contains(OFFLINE_SITE_ID)) {
                return CompletableFuture.failedFuture(new SitesUnavailableException(IntRanges.of(OFFLINE_SITE_ID), 3));
            }
            String sql = fragment.sites().contains(LARGE_SITE_ID)
                    ? "SELECT (hash(n) >> 1)::BIGINT FROM range(1000000) AS t(n)"
                    : "SELECT unnest(" + fragment.sites().stream().boxed().toList() + ")";
            List<byte[]> chunks = database.call(connection -> ChunkIo.export(connection, sql, List.of(SqlType.BIGINT)));
            long completeAtNanos =
                    getNanoTime() - TimeUnit.MINUTES.toNanos(fragment.sites().getStart(0));
            return readGate.thenApply(_ -> new FragmentAggregateRows(
                    chunks,
                    fragment.sites().getSize(),
                    new Freshness(completeAtNanos, 77, unreachableSites),
                    TimeUnit.SECONDS.toNanos(fragment.sites().getStart(0))));
        }

        @Override
        public long getTransferredBytes() {
            return 100;
        }

        @Override
        public void close() {
            openLeaseCount.decrementAndGet();
        }
    }
}
