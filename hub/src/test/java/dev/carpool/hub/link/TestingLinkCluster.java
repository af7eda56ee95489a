package dev.carpool.hub.link;

import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.config.LiveTopology;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.Role;
import dev.carpool.core.config.Settings;
import dev.carpool.core.config.Shard;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.config.Topology;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.protocol.CopyOrder;
import dev.carpool.site.transfer.SiteTransfers;
import dev.carpool.storage.ChunkScan;
import dev.carpool.storage.Database;
import dev.carpool.storage.schema.SchemaParser;
import dev.carpool.storage.version.Change;
import dev.carpool.storage.version.StoreOptions;
import dev.carpool.storage.version.TableLoader;
import dev.carpool.storage.version.Transaction;
import dev.carpool.storage.version.VersionedStore;
import dev.carpool.transport.protocol.ReportHubUse;
import dev.carpool.transport.rpc.RpcCaller;
import dev.carpool.transport.rpc.RpcClient;
import dev.carpool.transport.rpc.RpcHandlers;
import dev.carpool.transport.rpc.RpcOptions;
import dev.carpool.transport.rpc.RpcServer;
import dev.carpool.transport.rpc.ValueReporter;
import dev.carpool.transport.security.CertificateAuthority;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Three hubs and the sites 0 and 1 in one process, with real stores and TLS, and a proxy on every site link. */
final class TestingLinkCluster implements AutoCloseable {
    static final Catalog CATALOG = SchemaParser.parse("""
            CREATE TABLE products (product_id integer PRIMARY KEY, category text, supplier_id integer, name text);
            CREATE TABLE suppliers (supplier_id integer PRIMARY KEY, country text);
            CREATE TABLE tags (product_id integer, tag text);
            CREATE TABLE sales (site_id integer NOT NULL, receipt_id bigint NOT NULL, line_number integer NOT NULL,
                sale_date date NOT NULL, product_id integer, amount numeric(10, 2),
                PRIMARY KEY (site_id, receipt_id, line_number));
            CREATE TABLE stock (site_id integer NOT NULL, product_id integer NOT NULL, on_hand integer,
                PRIMARY KEY (site_id, product_id));
            """, Set.of("products", "suppliers", "tags"), Settings.EMPTY);

    private static final List<String> HUB_NAMES = List.of("hub-0", "hub-1", "hub-2");

    private final Path directory;
    private final Settings settings;
    private final CertificateAuthority authority;
    private final Map<Integer, Hub> hubs = new ConcurrentHashMap<>();
    private final Map<Integer, Site> sites = new ConcurrentHashMap<>();
    private final List<List<TestingProxy>> proxies = new ArrayList<>();
    private final Map<List<String>, RpcClient> peerClients = new ConcurrentHashMap<>();
    private final AtomicLong version = new AtomicLong();
    private final Database decoder = Database.openInMemory();
    private final TestingTimeoutClock clock;

    volatile boolean admitsCopies = true;

    /** Wraps the caller of each call between hubs. */
    volatile UnaryOperator<RpcCaller> peerDecorator = UnaryOperator.identity();

    record Hub(
            Database database,
            SiteLinks links,
            RpcServer server,
            ValueReporter<Boolean> useReporter,
            AtomicBoolean isStopped) {}

    record Site(Database database, VersionedStore store, SiteTransfers transfers) {}

    TestingLinkCluster(Path directory) throws IOException {
        this(directory, Settings.EMPTY);
    }

    TestingLinkCluster(Path directory, Settings settings) throws IOException {
        this.settings = settings;
        this.directory = directory;
        authority = CertificateAuthority.loadOrCreate(directory.resolve("authority"));
        for (int siteId = 0; siteId < 2; siteId++) {
            proxies.add(List.of(new TestingProxy(), new TestingProxy(), new TestingProxy()));
        }
        clock = new TestingTimeoutClock(this::hasFault);
        IntStream.range(0, HUB_NAMES.size()).forEach(this::startHub);
        for (int siteId = 0; siteId < 2; siteId++) {
            startSite(siteId);
        }
        waitUntil(() -> getGateway(0).getStatistics().size() == 2
                && getGateway(1).getStatistics().size() == 2);
    }

    /** No timeout of a hub expires afterwards, however slow the machine is. */
    void stopClock() {
        clock.close();
    }

    SiteGateway getGateway(int hubIndex) {
        return hubs.get(hubIndex).links().getGateway();
    }

    Hub getHub(int hubIndex) {
        return hubs.get(hubIndex);
    }

    Site getSite(int siteId) {
        return sites.get(siteId);
    }

    Path getHubDirectory(int hubIndex) {
        return directory.resolve(HUB_NAMES.get(hubIndex));
    }

    Path getSiteDirectory(int siteId) {
        return directory.resolve(SiteLink.getNodeName(siteId));
    }

    TestingProxy getProxy(int siteId, int hubIndex) {
        return proxies.get(siteId).get(hubIndex);
    }

    void startHub(int hubIndex) {
        NodeConfig config = createConfig(HUB_NAMES.get(hubIndex), Role.HUB, 0);
        Database database = Database.openInMemory();
        RpcHandlers handlers = new RpcHandlers();
        SiteLinks links = new SiteLinks(
                config,
                new LiveTopology(config),
                database,
                new MemoryPool(1 << 30),
                handlers,
                peer -> peerDecorator.apply(getPeerClient(config, peer)),
                new TimeoutClock(clock::getNanos));
        ValueReporter<Boolean> useReporter = ReportHubUse.createReporter(handlers);
        RpcServer server = RpcServer.start("127.0.0.1", 0, RpcOptions.of(config), handlers);
        hubs.put(hubIndex, new Hub(database, links, server, useReporter, new AtomicBoolean()));
        proxies.forEach(siteProxies -> siteProxies.get(hubIndex).setHubPort(server.getPort()));
        admitCopiesPeriodically(links.getCopyAdmission(), hubs.get(hubIndex).isStopped());
    }

    /** Gives a hub a barrier for {@code copyIdsBySite}, as the leader does. */
    void addBarrier(int hubIndex, Map<Integer, Long> copyIdsBySite, long version) {
        addBarrier(hubs.get(hubIndex).links().getCopyAdmission(), copyIdsBySite, version);
    }

    private static void addBarrier(CopyAdmission admission, Map<Integer, Long> copyIdsBySite, long version) {
        CopyOrder order = Objects.requireNonNullElse(
                admission.createReport(CopyOrder.Revision.INITIAL).storedOrder(), CopyOrder.INITIAL);
        if (!copyIdsBySite.isEmpty()) {
            admission.storeOrder(order.addBarrier(copyIdsBySite, version, IntRanges.EMPTY));
        }
    }

    /** Stands in for the leader's heartbeats. */
    private void admitCopiesPeriodically(CopyAdmission admission, AtomicBoolean isStopped) {
        if (admitsCopies && !isStopped.get()) {
            addBarrier(
                    admission,
                    admission.createReport(CopyOrder.Revision.INITIAL).newCopyIds(),
                    1);
        }
        if (!isStopped.get()) {
            CompletableFuture.delayedExecutor(10, TimeUnit.MILLISECONDS)
                    .execute(() -> admitCopiesPeriodically(admission, isStopped));
        }
    }

    void stopHub(int hubIndex) {
        proxies.forEach(siteProxies -> siteProxies.get(hubIndex).setHubPort(0));
        Hub hub = hubs.remove(hubIndex);
        hub.isStopped().set(true);
        hub.server().close();
        hub.links().close();
        hub.database().close();
    }

    void startSite(int siteId) {
        startSite(siteId, options -> options);
    }

    void startSite(int siteId, UnaryOperator<StoreOptions> configurer) {
        NodeConfig config = createConfig(SiteLink.getNodeName(siteId), Role.SITE, siteId);
        Path dataDirectory = config.dataDirectory();
        Database database = Database.open(new Database.Options(dataDirectory.resolve("site.duckdb"), 2, 512, null));
        VersionedStore store = VersionedStore.open(
                database, configurer.apply(StoreOptions.of(dataDirectory, siteId, CATALOG)), TableLoader.EMPTY);
        sites.put(siteId, new Site(database, store, SiteTransfers.start(config, database, store)));
    }

    void stopSite(int siteId) {
        Site site = sites.remove(siteId);
        site.transfers().close();
        site.store().close();
        site.database().close();
    }

    /** Commits after every earlier commit, and returns the version. */
    long commit(int siteId, List<Change> changes) {
        version.set(getSite(siteId).store().getCommitter().commit(new Transaction(null, version.get(), changes)));
        return version.get();
    }

    static Change upsert(String table, Object... values) {
        return new Change(table, Change.Operation.UPSERT, toTexts(values));
    }

    static Change delete(String table, Object... values) {
        return new Change(table, Change.Operation.DELETE, toTexts(values));
    }

    /** Returns the text of each value of each row. */
    List<List<String>> decodeRows(List<Column> columns, List<byte[]> chunks) {
        try (ChunkScan scan = ChunkScan.open(columns, chunks)) {
            return queryRows(decoder, scan.getRelationSql());
        }
    }

    static List<List<String>> queryRows(Database database, String relationSql) {
        return database.query("SELECT CAST(COLUMNS(*) AS VARCHAR) FROM " + relationSql + " AS r", row -> {
            List<String> values = new ArrayList<>();
            for (int index = 1; index <= row.getMetaData().getColumnCount(); index++) {
                values.add(row.getString(index));
            }
            return values;
        });
    }

    static void waitUntil(BooleanSupplier condition) {
        waitUntil(condition, Duration.ofSeconds(60), System::nanoTime);
    }

    /** Measures {@code timeout} on the clock of the hubs' own timeouts. */
    void waitUntil(BooleanSupplier condition, Duration timeout) {
        waitUntil(condition, timeout, clock::getNanos);
    }

    private static void waitUntil(BooleanSupplier condition, Duration timeout, LongSupplier nanoSource) {
        long deadlineNanos = nanoSource.getAsLong() + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            if (nanoSource.getAsLong() - deadlineNanos > 0) {
                throw new AssertionError("The condition did not hold within timeout=" + timeout);
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
        }
    }

    @Override
    public void close() throws IOException {
        List.copyOf(sites.keySet()).forEach(this::stopSite);
        peerClients.values().forEach(RpcClient::close);
        List.copyOf(hubs.keySet()).forEach(this::stopHub);
        for (TestingProxy proxy : proxies.stream().flatMap(List::stream).toList()) {
            proxy.close();
        }
        decoder.close();
        clock.close();
    }

    private boolean hasFault() {
        return hubs.size() < HUB_NAMES.size()
                || sites.size() < proxies.size()
                || sites.values().stream()
                        .anyMatch(site ->
                                site.store().getHealth().findUnavailableReason().isPresent())
                || proxies.stream().flatMap(List::stream).anyMatch(TestingProxy::isStalled);
    }

    /** A restarted hub has a new port, and so gets a new client. */
    private RpcCaller getPeerClient(NodeConfig config, String peer) {
        int hubIndex = HUB_NAMES.indexOf(peer);
        Hub hub = hubs.get(hubIndex);
        int port = hub == null ? getProxy(0, hubIndex).getPort() : hub.server().getPort();
        return peerClients.computeIfAbsent(
                List.of(config.name(), peer, Integer.toString(port)),
                _ -> RpcClient.start(
                        new NodeAddress(peer, "127.0.0.1", port, 0, ""), RpcOptions.of(config), new RpcHandlers()));
    }

    private NodeConfig createConfig(String name, Role role, int siteId) {
        List<NodeAddress> addresses = IntStream.range(0, HUB_NAMES.size())
                .mapToObj(index -> new NodeAddress(
                        HUB_NAMES.get(index),
                        "127.0.0.1",
                        getProxy(siteId, index).getPort(),
                        0,
                        ""))
                .toList();
        List<SiteLink> links = List.of(new SiteLink(0, "", 20, 80), new SiteLink(1, "", 20, 80));
        return new NodeConfig(
                name,
                role,
                siteId,
                "127.0.0.1",
                0,
                0,
                directory.resolve(name),
                null,
                directory.resolve(name + ".marker"),
                authority.issue(name, List.of("127.0.0.1"), directory.resolve(name + "-tls")),
                List.of(),
                CATALOG,
                new Topology(List.of(), addresses, links, 1000)
                        .withShards(List.of(
                                new Shard(0, 1, IntRanges.of(0), HUB_NAMES),
                                new Shard(1, 1, IntRanges.of(1), HUB_NAMES))),
                settings);
    }

    private static List<String> toTexts(Object... values) {
        return Arrays.stream(values).map(value -> Objects.toString(value, null)).toList();
    }
}
