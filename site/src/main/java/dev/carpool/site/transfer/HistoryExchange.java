package dev.carpool.site.transfer;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.storage.version.HistoryVerifier;
import dev.carpool.storage.version.VersionedStore;
import dev.carpool.transport.protocol.LinkProtocol;
import dev.carpool.transport.protocol.LinkProtocol.CommitReport;
import dev.carpool.transport.protocol.LinkProtocol.Handshake;
import dev.carpool.transport.protocol.LinkProtocol.HandshakeReply;
import dev.carpool.transport.rpc.CallOptions;
import dev.carpool.transport.rpc.ConnectionListener;
import dev.carpool.transport.rpc.RpcConnection;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** Checks a site's history against what its hubs remember, and tells them of each commit. It is thread-safe. */
final class HistoryExchange implements ConnectionListener {
    private static final Duration REPORT_INTERVAL = Duration.ofSeconds(1);

    /** The hubs extrapolate the reported clock, so a larger step of it is reported at once. */
    private static final long MAX_CLOCK_STEP_MICROS = 100_000;
    /** A hub that is connected but does not send its marks keeps the writers waiting for at most this long. */
    private static final Duration MAX_VERIFICATION_WAIT = Duration.ofSeconds(60);

    private final VersionedStore store;
    private final CompletableFuture<Boolean> firstVerification = new CompletableFuture<>();
    private final Set<RpcConnection> connections = ConcurrentHashMap.newKeySet();
    private final Set<RpcConnection> refusedConnections = ConcurrentHashMap.newKeySet();
    private final Map<RpcConnection, SentReport> lastReports = new ConcurrentHashMap<>();

    /** A random start tells this process from the previous one. */
    private int clockId = ThreadLocalRandom.current().nextInt();

    /** The wall clock less the monotonic one, when clockId last changed. */
    private long clockOffsetMicros;

    record SentReport(CommitReport report, long createdAtNanos, long nextCommitReportNanos) {
        /** Returns whether {@code current}, which was created at {@code nowNanos}, is due. */
        boolean isSupersededBy(CommitReport current, long nowNanos) {
            long clockStepMicros = current.epochMicros()
                    - report.epochMicros()
                    - TimeUnit.NANOSECONDS.toMicros(nowNanos - createdAtNanos);
            return current.incarnation() == report.incarnation()
                    && (Math.abs(clockStepMicros) > MAX_CLOCK_STEP_MICROS
                            || (current.commitVersion() > report.commitVersion()
                                    && nowNanos - nextCommitReportNanos >= 0));
        }
    }

    HistoryExchange(VersionedStore store) {
        this.store = store;
    }

    /** Blocks until a hub has verified the store. It gives up after {@code timeout} unless one is about to. */
    void awaitFirstVerification(Duration timeout) {
        long startNanos = System.nanoTime();
        boolean isVerified;
        do {
            isVerified = firstVerification
                    .copy()
                    .completeOnTimeout(false, timeout.toNanos(), TimeUnit.NANOSECONDS)
                    .join();
        } while (!isVerified
                && !connections.isEmpty()
                && store.getHealth().findUnavailableReason().isEmpty()
                && System.nanoTime() - startNanos < MAX_VERIFICATION_WAIT.toNanos());
    }

    /** Fences the store if the hubs contradict it. */
    void verifyHistory(Handshake handshake, RpcConnection connection) {
        if (handshake.protocolVersion() != LinkProtocol.VERSION) {
            throw new CarpoolException(
                    ErrorCode.PROTOCOL_VIOLATION,
                    "The hub has protocol_version=%d, expected %d"
                            .formatted(handshake.protocolVersion(), LinkProtocol.VERSION));
        }
        refusedConnections.remove(connection);
        store.getHealth().getWriteTracker().findStall().ifPresent(reason -> refuseHub(connection, reason));
        HistoryVerifier verifier = store.getVerifier();
        handshake.marks().forEach(seen -> verifier.verifyCommit(seen.incarnation(), seen.latestCommitVersion()));
        handshake.marks().forEach(seen -> verifier.observeCatalogVersion(seen.catalogVersion()));
        handshake
                .marks()
                .forEach(seen -> verifier.verifyClosedVersion(
                        seen.incarnation(), seen.latestCommitVersion(), seen.closedVersion()));
        store.synchronizeClock(handshake.closedVersion(), handshake.epochMicros());
        if (!verifier.isProvisional()) {
            firstVerification.complete(true);
        }
    }

    /** Verifies the store under the hub's catalog, and confirms a new import. Throws unless the store is available. */
    HandshakeReply acceptHandshake(Handshake handshake, RpcConnection connection) {
        verifyHistory(handshake, connection);
        if (handshake.isComplete()) {
            store.getVerifier().confirmImport();
        }
        firstVerification.complete(true);
        store.getHealth().findUnavailableReason().ifPresent(reason -> refuseHub(connection, reason));
        store.getVerifier()
                .identifyUnreadCopy(handshake.marks().stream()
                        .mapToLong(seen -> seen.latestCommitVersion())
                        .reduce(0, Math::max));
        CommitReport report = createReport();
        long nowNanos = System.nanoTime();
        lastReports.put(connection, new SentReport(report, nowNanos, nowNanos));
        if (!connection.isOpen()) {
            onDisconnected(connection);
        }
        return new HandshakeReply(
                report, store.getCatalog().version(), store.getVerifier().getCopyId());
    }

    /** Sends a new commit or a step of the clock to the hubs that have verified this incarnation. The owner calls it periodically. */
    void reportCommits() {
        if (store.getHealth().findUnavailableReason().isPresent()
                || store.getHealth().getWriteTracker().findStall().isPresent()) {
            return;
        }
        // A new connection gets its handshake at once, while a refused one waits for the hub's backoff.
        refusedConnections.forEach(RpcConnection::close);
        refusedConnections.clear();
        CommitReport report = createReport();
        long nowNanos = System.nanoTime();
        lastReports.forEach((connection, last) -> {
            if (last.isSupersededBy(report, nowNanos)) {
                lastReports.replace(connection, new SentReport(report, nowNanos, nowNanos + REPORT_INTERVAL.toNanos()));
                var _ = connection.send(LinkProtocol.REPORT_COMMIT, report, CallOptions.of(MAX_VERIFICATION_WAIT));
            }
        });
    }

    @Override
    public void onConnected(RpcConnection connection) {
        connections.add(connection);
    }

    @Override
    public void onDisconnected(RpcConnection connection) {
        connections.remove(connection);
        refusedConnections.remove(connection);
        lastReports.remove(connection);
    }

    /** The version is read first, so that it is never that of a later incarnation. */
    private CommitReport createReport() {
        long commitVersion = store.getLatestCommitVersion();
        long epochMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
        return new CommitReport(store.getIncarnation(), commitVersion, epochMicros, updateClockId(epochMicros));
    }

    private synchronized int updateClockId(long epochMicros) {
        long offsetMicros = epochMicros - TimeUnit.NANOSECONDS.toMicros(System.nanoTime());
        if (Math.abs(offsetMicros - clockOffsetMicros) > MAX_CLOCK_STEP_MICROS) {
            clockOffsetMicros = offsetMicros;
            clockId++;
        }
        return clockId;
    }

    private void refuseHub(RpcConnection connection, String reason) {
        refusedConnections.add(connection);
        throw new CarpoolException(ErrorCode.CANNOT_CONNECT_NOW, reason);
    }
}
