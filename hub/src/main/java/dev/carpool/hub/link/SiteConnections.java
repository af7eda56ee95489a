package dev.carpool.hub.link;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.config.HubLinkSettings;
import dev.carpool.core.config.LiveTopology;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.config.TlsFiles;
import dev.carpool.core.config.Topology;
import dev.carpool.core.statistics.TableStatistics;
import dev.carpool.hub.link.PendingRequest.Response;
import dev.carpool.transport.protocol.ChangeReport;
import dev.carpool.transport.protocol.LinkProtocol;
import dev.carpool.transport.protocol.LinkProtocol.CommitReport;
import dev.carpool.transport.protocol.LinkProtocol.Handshake;
import dev.carpool.transport.protocol.LinkProtocol.HighWaterMark;
import dev.carpool.transport.protocol.PublishCatalog;
import dev.carpool.transport.protocol.SiteReply;
import dev.carpool.transport.protocol.SiteRequest;
import dev.carpool.transport.protocol.StatisticsCodec;
import dev.carpool.transport.rpc.ConnectionListener;
import dev.carpool.transport.rpc.Empty;
import dev.carpool.transport.rpc.RpcCall;
import dev.carpool.transport.rpc.RpcConnection;
import dev.carpool.transport.security.SignedState;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts the connections of the topology's sites, and keeps their channels, high-water marks and statistics. */
final class SiteConnections implements ConnectionListener {
    private static final Logger LOG = LoggerFactory.getLogger(SiteConnections.class);
    private static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration MAX_HANDSHAKE_BACKOFF = Duration.ofSeconds(8);
    private static final Duration VERIFICATION_RETRY_DELAY = Duration.ofSeconds(2);
    private static final Duration STATISTICS_LIFETIME = Duration.ofHours(1);

    private final Catalog catalog;
    private final HighWaterMarks highWaterMarks;
    private final HighWaterMarkExchange markExchange;
    private final long markIntervalNanos;
    private final AtomicLong closedVersion = new AtomicLong();
    private final AtomicLong latestCommitVersion = new AtomicLong();
    private final Map<Integer, Long> markedAtNanos = new ConcurrentHashMap<>();
    private final Map<String, Integer> siteIdsByName = new ConcurrentHashMap<>();
    private final Map<Integer, SiteChannel> channels = new ConcurrentHashMap<>();
    private final Set<RpcConnection> connections = ConcurrentHashMap.newKeySet();
    /** The sites that joined while this hub ran, so that they have no history which it may have missed. */
    private final Set<Integer> addedSiteIds = ConcurrentHashMap.newKeySet();

    private final LiveTopology topology;
    private final TlsFiles tls;
    private final SourceHealthReports sourceHealth = new SourceHealthReports();
    private final CopyAdmission copyAdmission;
    private final SiteClocks clocks = new SiteClocks(System::nanoTime);
    private final IntFunction<SiteChannel> createChannel;
    private final Map<Integer, StatisticsRequest> statisticsRequests = new ConcurrentHashMap<>();
    private volatile Map<Integer, Map<String, TableStatistics>> statistics = Map.of();

    /** Null in a hub without coordinators. */
    private volatile @Nullable Function<RpcConnection, CompletableFuture<CatalogSnapshot.Id>> loggedCatalogId;

    /** A site's confirmation of a version, on this hub's clock. */
    record ConfirmedReport(long incarnation, long completeAtNanos, ChangeReport report) {}

    private record StatisticsRequest(long incarnation, long requestedAtNanos) {}

    SiteConnections(
            NodeConfig config,
            LiveTopology topology,
            HighWaterMarks highWaterMarks,
            HighWaterMarkExchange markExchange,
            IntFunction<SiteChannel> createChannel) {
        this.createChannel = createChannel;
        this.catalog = config.catalog();
        tls = config.tls();
        copyAdmission = new CopyAdmission(config.dataDirectory());
        this.highWaterMarks = highWaterMarks;
        this.markExchange = markExchange;
        markIntervalNanos =
                config.settings().get(HubLinkSettings.HUB_HIGH_WATER_INTERVAL).toNanos();
        this.topology = topology;
        topology.subscribe(this::applyTopology);
        // A site receives the catalog before its handshake, so after reconnecting it knows every name in a request.
        catalog.subscribe(_ -> {
            statisticsRequests.clear();
            connections.forEach(RpcConnection::close);
        });
    }

    /** Admits the added sites, drops the removed ones, and tells the connected ones their hubs. */
    private void applyTopology(Topology current) {
        IntRanges siteIds = current.getSiteIds();
        if (!channels.isEmpty()) {
            siteIds.stream().filter(siteId -> !channels.containsKey(siteId)).forEach(addedSiteIds::add);
        }
        siteIds.stream().forEach(siteId -> {
            channels.computeIfAbsent(siteId, createChannel::apply);
            siteIdsByName.put(SiteLink.getNodeName(siteId), siteId);
        });
        for (int siteId : List.copyOf(channels.keySet())) {
            if (!siteIds.contains(siteId)) {
                siteIdsByName.remove(SiteLink.getNodeName(siteId));
                Objects.requireNonNull(channels.remove(siteId)).close();
            }
        }
        connections.forEach(this::admitConnection);
    }

    SourceHealthReports getSourceHealth() {
        return sourceHealth;
    }

    CopyAdmission getCopyAdmission() {
        return copyAdmission;
    }

    SiteClocks getClocks() {
        return clocks;
    }

    boolean isSiteName(String peerName) {
        return siteIdsByName.containsKey(peerName);
    }

    boolean isConnected(int siteId) {
        SiteChannel channel = channels.get(siteId);
        return channel != null && channel.isConnected();
    }

    IntRanges getSilentSites() {
        return IntRanges.from(channels.entrySet().stream()
                .filter(entry -> entry.getValue().isSilent())
                .mapToInt(Map.Entry::getKey));
    }

    IntRanges getConnectedSites() {
        return IntRanges.from(
                channels.keySet().stream().mapToInt(Integer::intValue).filter(this::isConnected));
    }

    Map<Integer, Map<String, TableStatistics>> getStatistics() {
        return statistics;
    }

    /** Cancelling the returned future withdraws the request. */
    <T> CompletableFuture<T> submitRequest(int siteId, SiteRequest request, Function<Response, T> decoder) {
        return submitRequest(siteId, request, _ -> true, decoder);
    }

    /** Like the other method. A spooled payload is downloaded only if {@code shouldDownload} accepts its size. */
    <T> CompletableFuture<T> submitRequest(
            int siteId, SiteRequest request, LongPredicate shouldDownload, Function<Response, T> decoder) {
        SiteChannel channel = channels.get(siteId);
        if (channel == null) {
            return CompletableFuture.failedFuture(new CarpoolException(
                    ErrorCode.CONNECTION_FAILURE, "site_id=%d is not in the topology".formatted(siteId)));
        }
        CompletableFuture<Response> response = channel.submit(new PendingRequest(request, shouldDownload));
        CompletableFuture<T> result = response.thenApply(decoder);
        var _ = result.whenComplete((_, _) -> response.cancel(false));
        return result;
    }

    /** Submits a request whose payload is a {@link ChangeReport}. */
    CompletableFuture<ConfirmedReport> requestConfirmation(int siteId, SiteRequest request, long toVersion) {
        return requestConfirmation(siteId, request, toVersion, _ -> true);
    }

    CompletableFuture<ConfirmedReport> requestConfirmation(
            int siteId, SiteRequest request, long toVersion, LongPredicate shouldDownload) {
        return submitRequest(siteId, request, shouldDownload, response -> {
            ChangeStreamReader stream = response.changeStream();
            ChangeReport report = stream == null
                    ? ChangeReport.decode(response.payload(), catalog, toVersion)
                    : stream.decode(response.payload(), (SiteRequest.Advance) request, catalog);
            observeMark(siteId, new HighWaterMark(response.incarnation(), report.latestCommitVersion(), toVersion, 0));
            closedVersion.accumulateAndGet(toVersion, Math::max);
            refreshStatistics(siteId, response.incarnation());
            // The site measured the age after the request was sent, so the difference errs on the side of age.
            long completeAtNanos = response.sentAtNanos() - TimeUnit.MILLISECONDS.toNanos(report.omittedAgeMs());
            return new ConfirmedReport(response.incarnation(), completeAtNanos, report);
        });
    }

    /** Asks a site for its latest commit unless it has reported that recently, which it does after each commit. */
    void refreshHighWaterMark(int siteId) {
        Long nanos = markedAtNanos.get(siteId);
        if (nanos != null && System.nanoTime() - nanos > markIntervalNanos && isConnected(siteId)) {
            markedAtNanos.put(siteId, System.nanoTime());
            var _ = submitRequest(
                            siteId,
                            new SiteRequest.Advance(1, 1, Map.of(), List.of()),
                            response -> new HighWaterMark(
                                    response.incarnation(),
                                    ChangeReport.decode(response.payload(), catalog, 1)
                                            .latestCommitVersion(),
                                    0,
                                    0))
                    .thenAccept(mark -> observeMark(siteId, mark));
        }
    }

    Empty handleCommitReport(CommitReport report, RpcCall call) {
        Optional.ofNullable(siteIdsByName.get(call.getPeerName()))
                .ifPresent(siteId -> observeCommit(siteId, report, 0));
        return Empty.INSTANCE;
    }

    private void observeCommit(int siteId, CommitReport report, long catalogVersion) {
        observeMark(siteId, new HighWaterMark(report.incarnation(), report.commitVersion(), 0, catalogVersion));
        clocks.addReport(siteId, report.epochMicros(), report.clockId());
    }

    private void observeMark(int siteId, HighWaterMark mark) {
        highWaterMarks.observeMark(siteId, mark);
        markedAtNanos.put(siteId, System.nanoTime());
        latestCommitVersion.accumulateAndGet(mark.latestCommitVersion(), Math::max);
    }

    long getLatestCommitVersion() {
        return latestCommitVersion.get();
    }

    Empty handleReplies(byte[] packet, RpcCall call) {
        try {
            findChannel(call.getConnection())
                    .ifPresent(channel -> channel.handleReplies(call.getConnection(), SiteReply.decode(packet)));
        } catch (RuntimeException e) {
            LOG.warn("Closing the connection to {}", call.getPeerName(), e);
            call.getConnection().close();
        }
        return Empty.INSTANCE;
    }

    void checkTimeouts() {
        channels.values().forEach(SiteChannel::checkTimeouts);
    }

    void close() {
        channels.values().forEach(SiteChannel::close);
    }

    @Override
    public void onConnected(RpcConnection connection) {
        if (!connection.getPeerName().startsWith(SiteLink.NAME_PREFIX)) {
            return;
        }
        connections.add(connection);
        admitConnection(connection)
                .ifPresent(siteId ->
                        Thread.startVirtualThread(() -> performHandshake(siteId, connection, Duration.ofMillis(250))));
    }

    /** Sends a site its hubs and returns its id, or closes the connection if the topology has no such site. */
    private Optional<Integer> admitConnection(RpcConnection connection) {
        Integer siteId = siteIdsByName.get(connection.getPeerName());
        LiveTopology.Versioned current = topology.getVersioned();
        if (siteId == null) {
            connection.close();
        } else if (current.version() > 0) {
            // If this call is lost, so is the connection, and the next one repeats it.
            LiveTopology.Versioned view = new LiveTopology.Versioned(
                    current.version(), current.topology().getSiteView(siteId));
            var _ = connection.call(LinkProtocol.SET_HUBS, view, HANDSHAKE_TIMEOUT);
        }
        return Optional.ofNullable(siteId);
    }

    @Override
    public void onDisconnected(RpcConnection connection) {
        connections.remove(connection);
        findChannel(connection).ifPresent(channel -> channel.detachConnection(connection));
    }

    private Optional<SiteChannel> findChannel(RpcConnection connection) {
        return Optional.ofNullable(siteIdsByName.get(connection.getPeerName())).map(channels::get);
    }

    void setLoggedCatalogId(Function<RpcConnection, CompletableFuture<CatalogSnapshot.Id>> supplier) {
        loggedCatalogId = supplier;
    }

    /** A site deletes dropped values at once, so it gets a drop only if the leader's log has it now. */
    private CompletableFuture<?> checkDrops(RpcConnection connection, CatalogSnapshot snapshot, long siteVersion) {
        Function<RpcConnection, CompletableFuture<CatalogSnapshot.Id>> supplier = loggedCatalogId;
        if (supplier == null || !snapshot.hasDropAfter(siteVersion)) {
            return CompletableFuture.completedFuture(true);
        }
        CatalogSnapshot.Id id = snapshot.computeId();
        return supplier.apply(connection)
                .orTimeout(HANDSHAKE_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                .thenAccept(loggedId -> {
                    if (!loggedId.equals(id)) {
                        throw new CarpoolException(
                                ErrorCode.CANNOT_CONNECT_NOW,
                                "catalog_version=%d drops a table or column, and is not the query log's catalog"
                                        .formatted(id.version()));
                    }
                });
    }

    /** Retries while the connection is open, since a site refuses the handshake until it can serve reads. */
    private void performHandshake(int siteId, RpcConnection connection, Duration backoff) {
        HighWaterMarkExchange.Evidence evidence = markExchange.collectEvidence(siteId);
        Handshake handshake = createHandshake(siteId, evidence);
        LinkProtocol.HandshakeReply reply;
        try {
            connection
                    .call(LinkProtocol.VERIFY_HISTORY, handshake, HANDSHAKE_TIMEOUT)
                    .join();
            CatalogSnapshot snapshot = catalog.getSnapshot();
            PublishCatalog.send(
                            connection,
                            snapshot,
                            HANDSHAKE_TIMEOUT,
                            siteVersion -> checkDrops(connection, snapshot, siteVersion))
                    .join();
            var _ = SignedState.CATALOG.exchangeValue(connection, tls, snapshot);
            reply = connection
                    .call(LinkProtocol.HANDSHAKE, handshake, HANDSHAKE_TIMEOUT)
                    .join();
        } catch (CompletionException e) {
            if (connection.isOpen()) {
                Duration nextBackoff = Collections.min(List.of(backoff.multipliedBy(2), MAX_HANDSHAKE_BACKOFF));
                if (!nextBackoff.equals(backoff)) {
                    LOG.warn(
                            "site_id={} refused the handshake: {}",
                            siteId,
                            CarpoolException.from(e).getMessage());
                }
                runLater(backoff, () -> performHandshake(siteId, connection, nextBackoff));
            }
            return;
        }
        CommitReport mark = reply.latestCommit();
        observeCommit(siteId, mark, reply.catalogVersion());
        if (reply.copyId() == 0) {
            attachSite(siteId, connection, mark.incarnation());
        } else {
            var _ = copyAdmission
                    .requestAdmission(siteId, reply.copyId())
                    .thenComposeAsync(
                            copy -> connection.call(LinkProtocol.ADMIT_COPY, copy, HANDSHAKE_TIMEOUT),
                            Thread::startVirtualThread)
                    .whenCompleteAsync(
                            (_, error) -> {
                                if (error == null && connection.isOpen()) {
                                    attachSite(siteId, connection, mark.incarnation());
                                } else {
                                    connection.close();
                                }
                            },
                            Thread::startVirtualThread);
        }
        if (!evidence.hasAllReplies()) {
            runLater(VERIFICATION_RETRY_DELAY, () -> verifyAgain(siteId, connection));
        }
    }

    private void attachSite(int siteId, RpcConnection connection, long incarnation) {
        findChannel(connection).ifPresent(channel -> channel.attachConnection(connection, incarnation));
        if (connection.isOpen()) {
            refreshStatistics(siteId, incarnation);
        } else {
            onDisconnected(connection);
        }
    }

    /** Sends a site the marks of a hub that was silent during its handshake, since the site may not reach that hub. */
    private void verifyAgain(int siteId, RpcConnection connection) {
        if (!connection.isOpen()) {
            return;
        }
        HighWaterMarkExchange.Evidence evidence = markExchange.collectEvidence(siteId);
        boolean isVerified = evidence.hasAllReplies()
                && connection
                        .call(LinkProtocol.VERIFY_HISTORY, createHandshake(siteId, evidence), HANDSHAKE_TIMEOUT)
                        .handle((_, error) -> error == null)
                        .join();
        if (!isVerified) {
            runLater(VERIFICATION_RETRY_DELAY, () -> verifyAgain(siteId, connection));
        }
    }

    private Handshake createHandshake(int siteId, HighWaterMarkExchange.Evidence evidence) {
        return new Handshake(
                LinkProtocol.VERSION,
                evidence.marks(),
                evidence.hasAllReplies() || !evidence.marks().isEmpty() || addedSiteIds.contains(siteId),
                closedVersion.get(),
                ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()));
    }

    private static void runLater(Duration delay, Runnable task) {
        CompletableFuture.delayedExecutor(delay.toMillis(), TimeUnit.MILLISECONDS, Thread::startVirtualThread)
                .execute(task);
    }

    /** Requests a site's statistics unless those of its incarnation were requested recently. */
    private void refreshStatistics(int siteId, long incarnation) {
        StatisticsRequest request = new StatisticsRequest(incarnation, System.nanoTime());
        StatisticsRequest current = statisticsRequests.merge(
                siteId,
                request,
                (previous, _) -> previous.incarnation() == incarnation
                                && request.requestedAtNanos() - previous.requestedAtNanos()
                                        < STATISTICS_LIFETIME.toNanos()
                        ? previous
                        : request);
        if (!request.equals(current)) {
            return;
        }
        var _ = submitRequest(
                        siteId, new SiteRequest.GetStatistics(), response -> StatisticsCodec.decode(response.payload()))
                .whenComplete((tables, error) -> {
                    if (error == null) {
                        putStatistics(siteId, tables);
                    } else {
                        statisticsRequests.remove(siteId, request);
                        LOG.info(
                                "No statistics from site_id={}: {}",
                                siteId,
                                CarpoolException.from(error).getMessage());
                    }
                });
    }

    private synchronized void putStatistics(int siteId, Map<String, TableStatistics> tables) {
        if (!tables.equals(statistics.get(siteId))) {
            Map<Integer, Map<String, TableStatistics>> updated = new HashMap<>(statistics);
            updated.put(siteId, tables);
            statistics = Collections.unmodifiableMap(updated);
        }
    }
}
