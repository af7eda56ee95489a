package dev.carpool.site.transfer;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.SourceHealth;
import dev.carpool.core.catalog.LiveCatalog;
import dev.carpool.core.config.LiveTopology;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.site.ledger.ByteLedger;
import dev.carpool.storage.version.VersionedStore;
import dev.carpool.transport.protocol.LinkProtocol;
import dev.carpool.transport.protocol.LinkProtocol.Handshake;
import dev.carpool.transport.protocol.PublishCatalog;
import dev.carpool.transport.protocol.ReportHubUse;
import dev.carpool.transport.rpc.ByteListener;
import dev.carpool.transport.rpc.ConnectionListener;
import dev.carpool.transport.rpc.Empty;
import dev.carpool.transport.rpc.RpcCall;
import dev.carpool.transport.rpc.RpcClient;
import dev.carpool.transport.rpc.RpcConnection;
import dev.carpool.transport.rpc.RpcHandlers;
import dev.carpool.transport.rpc.RpcOptions;
import dev.carpool.transport.rpc.ValueReporter;
import dev.carpool.transport.security.LiveUsers;
import dev.carpool.transport.security.SignedState;
import dev.carpool.transport.security.SiteUsers;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A site's end of its links: it dials the hubs and serves their requests. */
public final class HubLinks implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(HubLinks.class);
    private static final long MAINTENANCE_INTERVAL_MS = 250;
    private static final Duration SURPLUS_IDLE_TIME = Duration.ofSeconds(60);

    private final VersionedStore store;
    private final ByteLedger ledger;
    private final Spool spool;
    private final PayloadProducer producer;
    private final HubDialer dialer;
    private final ValueReporter<SourceHealth> healthReporter =
            new ValueReporter<>(LinkProtocol.REPORT_SOURCE_HEALTH, SourceHealth.NORMAL, _ -> true);
    private final Set<RpcConnection> unusedHubConnections = ConcurrentHashMap.newKeySet();
    private final LiveTopology topology;
    private final LiveCatalog catalog;
    private final LiveUsers users;
    private final HistoryExchange history;
    private final Map<RpcConnection, HubSession> sessions = new ConcurrentHashMap<>();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("site-links").daemon().factory());

    private volatile Supplier<SourceHealth> sourceHealth = () -> SourceHealth.NORMAL;

    HubLinks(NodeConfig config, VersionedStore store, PayloadProducer producer, Spool spool, ByteLedger ledger) {
        this.store = store;
        history = new HistoryExchange(store);
        this.ledger = ledger;
        this.spool = spool;
        this.producer = producer;
        topology = new LiveTopology(config);
        users = new LiveUsers(config);
        RpcHandlers handlers = createHandlers();
        catalog = LiveCatalog.from(config.catalog());
        PublishCatalog.register(handlers, catalog);
        SiteUsers.register(handlers, config, users);
        SignedState.register(
                handlers, config, store.getLifecycle()::getRestoreId, store.getLifecycle()::confirmRestore);
        RpcOptions options = RpcOptions.of(config).withLinkLimits(topology).withByteListener(new LedgerListener());
        dialer = new HubDialer(
                () -> getDialedHubs(config), hub -> RpcClient.start(hub, options, handlers), this::isHubIdle);
    }

    /** Starts to dial the hubs, and returns at once. */
    void start() {
        store.addIncarnationListener(() -> sessions.keySet().forEach(RpcConnection::close));
        registerMetrics();
        var _ = timer.scheduleWithFixedDelay(this::runMaintenance, 0, MAINTENANCE_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    /** Blocks until a hub has compared its high-water marks with the store, or none is reached within timeout. */
    public void awaitFirstHandshake(Duration timeout) {
        history.awaitFirstVerification(timeout);
    }

    /** Polls healthSupplier from now on, and sends its changes to the hubs. */
    public void reportSourceHealth(Supplier<SourceHealth> healthSupplier) {
        sourceHealth = () -> producer.getVersionCloser().addClockStall(healthSupplier.get());
    }

    public LiveUsers getUsers() {
        return users;
    }

    /** Returns why the site refuses its hubs, if that is a different schema. */
    public Optional<String> findSchemaMismatch() {
        return catalog.findMismatch().filter(_ -> sessions.isEmpty());
    }

    Optional<String> findUnavailableReason() {
        return sessions.isEmpty()
                ? findSchemaMismatch().or(() -> Optional.of("The site has not completed a handshake with a hub"))
                : Optional.empty();
    }

    @Override
    public void close() {
        timer.close();
        dialer.close();
    }

    private void registerMetrics() {
        Metrics.gauge("carpool.site.connected_hubs", sessions, Map::size);
        Metrics.gauge(
                "carpool.site.last_commit.seconds", store, current -> (double) current.getLatestCommitVersion() / 1e6);
    }

    private List<NodeAddress> getDialedHubs(NodeConfig config) {
        return topology.get().getHubsOfSite(config.siteId()).stream()
                .map(topology::getDialedAddress)
                .toList();
    }

    private RpcHandlers createHandlers() {
        RpcHandlers handlers = new RpcHandlers()
                .register(LinkProtocol.VERIFY_HISTORY, (handshake, call) -> {
                    history.verifyHistory(handshake, call.getConnection());
                    return Empty.INSTANCE;
                })
                .register(LinkProtocol.HANDSHAKE, (handshake, call) -> handleHandshake(handshake, call.getConnection()))
                .register(LinkProtocol.ADMIT_COPY, (copy, _) -> {
                    store.getCopyBarrier().admitCopy(copy.copyId(), copy.barrierVersion());
                    return Empty.INSTANCE;
                })
                .register(LinkProtocol.REQUESTS, this::handlePacket)
                .register(
                        LinkProtocol.READ_SEGMENT,
                        (request, call) -> getSession(call).readSegment(request, call))
                .register(LinkProtocol.SET_HUBS, (update, _) -> {
                    topology.update(update);
                    return Empty.INSTANCE;
                })
                .register(ReportHubUse.METHOD, (isUsed, call) -> {
                    if (isUsed) {
                        unusedHubConnections.remove(call.getConnection());
                    } else {
                        unusedHubConnections.add(call.getConnection());
                    }
                    return Empty.INSTANCE;
                })
                .register(LinkProtocol.PROBE, (_, _) -> Empty.INSTANCE);
        handlers.addListener(new ConnectionListener() {
            @Override
            public void onConnected(RpcConnection connection) {}

            @Override
            public void onDisconnected(RpcConnection connection) {
                sessions.remove(connection);
            }
        });
        handlers.addListener(healthReporter);
        handlers.addListener(history);
        return handlers;
    }

    private LinkProtocol.HandshakeReply handleHandshake(Handshake handshake, RpcConnection connection) {
        LinkProtocol.HandshakeReply reply = history.acceptHandshake(handshake, connection);
        long incarnation = reply.latestCommit().incarnation();
        producer.recordNewSession();
        sessions.put(connection, new HubSession(connection, incarnation, producer, spool, ledger));
        // A disconnect or a new incarnation may have preceded the insertion, and then missed this session.
        if (!connection.isOpen() || store.getIncarnation() != incarnation) {
            sessions.remove(connection);
            connection.close();
        }
        return reply;
    }

    private Empty handlePacket(byte[] packet, RpcCall call) {
        try {
            getSession(call).handlePacket(packet);
        } catch (RuntimeException e) {
            // The decoder's state is undefined now.
            LOG.warn("Closing the connection to {}", call.getPeerName(), e);
            call.getConnection().close();
        }
        return Empty.INSTANCE;
    }

    private HubSession getSession(RpcCall call) {
        HubSession session = sessions.get(call.getConnection());
        if (session == null) {
            throw new CarpoolException(ErrorCode.CONNECTION_FAILURE, "No session with hub=" + call.getPeerName());
        }
        return session;
    }

    private boolean isHubIdle(String hubName) {
        return sessions.entrySet().stream()
                .filter(entry -> entry.getKey().getPeerName().equals(hubName))
                .allMatch(entry -> entry.getValue().isIdleFor(SURPLUS_IDLE_TIME));
    }

    private void runMaintenance() {
        try {
            unusedHubConnections.removeIf(connection -> !connection.isOpen());
            dialer.updateConnections(unusedHubConnections.stream()
                    .map(RpcConnection::getPeerName)
                    .collect(Collectors.toSet()));
            if (store.getHealth().getWriteTracker().findStall().isPresent()) {
                // The hubs then treat the site as offline, and it refuses their handshakes until the disk responds.
                sessions.keySet().forEach(RpcConnection::close);
            }
            history.reportCommits();
            healthReporter.reportValue(sourceHealth.get());
            producer.interruptAbandonedScans();
            sessions.values().forEach(HubSession::reportCpuTimes);
        } catch (RuntimeException e) {
            LOG.warn("Link maintenance failed", e);
        }
    }

    /** Tagged bytes reach the ledger through the meters of their messages. */
    private final class LedgerListener implements ByteListener {
        @Override
        public void onSent(long taggedBytes, long untaggedBytes) {
            ledger.addControlBytes(untaggedBytes);
        }

        @Override
        public void onReceived(long byteCount) {
            ledger.addReceivedBytes(byteCount);
        }
    }
}
