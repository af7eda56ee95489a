package dev.carpool.gateway.activity;

import dev.carpool.coordinator.CoordinatorPeers;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.gateway.session.Session;
import dev.carpool.gateway.session.SessionActivity;
import dev.carpool.transport.rpc.Empty;
import dev.carpool.transport.rpc.MethodId;
import dev.carpool.transport.rpc.Priority;
import dev.carpool.transport.rpc.RpcMethod;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** The PostgreSQL sessions of all coordinators, among which a load balancer may have placed a client's connections. */
public final class SessionRegistry {
    private static final RpcMethod<Key, Empty> CANCEL =
            new RpcMethod<>(MethodId.CANCEL_STATEMENT, Key.class, Empty.class, Priority.CONTROL);
    private static final RpcMethod<Signal, SignalReply> SIGNAL =
            new RpcMethod<>(MethodId.SIGNAL_SESSION, Signal.class, SignalReply.class, Priority.CONTROL);
    private static final RpcMethod<Viewer, Descriptions> LIST =
            new RpcMethod<>(MethodId.LIST_SESSIONS, Viewer.class, Descriptions.class, Priority.BULK);
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private final SecureRandom random = new SecureRandom();
    private final Map<Key, Entry> entriesByKey = new ConcurrentHashMap<>();
    private final CoordinatorPeers peers;

    /** The contents of BackendKeyData. */
    public record Key(int processId, int secret) {}

    /** A session at this coordinator. {@code termination} ends its connection. */
    public record Entry(
            Session session, String userName, InetSocketAddress address, long startMs, Runnable termination) {}

    /** A row of pg_stat_activity. */
    record Description(
            int pid,
            String usename,
            String clientAddr,
            int clientPort,
            long backendStartMs,
            SessionActivity activity) {}

    record Descriptions(List<Description> sessions) {}

    record Signal(Viewer sender, int processId, boolean terminates) {}

    record SignalReply(boolean exists, boolean isAllowed) {}

    public SessionRegistry(CoordinatorPeers peers) {
        this.peers = peers;
        peers.getHandlers().register(CANCEL, (key, _) -> {
            cancelLocally(key);
            return Empty.INSTANCE;
        });
        peers.getHandlers().register(SIGNAL, (signal, _) -> signalLocally(signal));
        peers.getHandlers().register(LIST, (viewer, _) -> new Descriptions(listLocalSessions(viewer)));
    }

    public Key createKey() {
        return new Key(random.nextInt(1, Integer.MAX_VALUE), random.nextInt());
    }

    public void addSession(Key key, Entry entry) {
        entriesByKey.put(key, entry);
    }

    public void removeSession(Key key) {
        entriesByKey.remove(key);
    }

    /** Returns after delivery, since a client takes the end of its cancel connection to mean that. */
    public void cancelStatement(Key key) {
        if (!cancelLocally(key)) {
            var _ = callPeers(CANCEL, key);
        }
    }

    /** Omits the sessions of unreachable coordinators. */
    List<Description> listSessions(Viewer viewer) {
        List<Description> sessions = new ArrayList<>(listLocalSessions(viewer));
        callPeers(LIST, viewer).forEach(reply -> sessions.addAll(reply.sessions()));
        return sessions;
    }

    /** Returns whether the session was found. Throws INSUFFICIENT_PRIVILEGE if the sender may not see it. */
    boolean signalSession(Signal signal) {
        SignalReply local = signalLocally(signal);
        SignalReply reply = local.exists()
                ? local
                : callPeers(SIGNAL, signal).stream()
                        .filter(SignalReply::exists)
                        .findFirst()
                        .orElse(local);
        if (reply.exists() && !reply.isAllowed()) {
            throw new CarpoolException(
                    ErrorCode.INSUFFICIENT_PRIVILEGE,
                    "only its user or an operator may signal the session with pid " + signal.processId());
        }
        return reply.exists();
    }

    private <Q, R> List<R> callPeers(RpcMethod<Q, R> method, Q request) {
        List<CompletableFuture<Optional<R>>> calls = peers.getPeerNames().stream()
                .filter(name -> !peers.getDisconnectedNames().contains(name))
                .map(name ->
                        peers.call(name, method, request, TIMEOUT).handle((reply, _) -> Optional.ofNullable(reply)))
                .toList();
        return calls.stream().flatMap(call -> call.join().stream()).toList();
    }

    private List<Description> listLocalSessions(Viewer viewer) {
        return entriesByKey.entrySet().stream()
                .map(item -> {
                    Entry entry = item.getValue();
                    SessionActivity activity = entry.session().getActivity();
                    return new Description(
                            item.getKey().processId(),
                            entry.userName(),
                            entry.address().getAddress().getHostAddress(),
                            entry.address().getPort(),
                            entry.startMs(),
                            viewer.roleName() == null ? activity : activity.restrictToRole(viewer.roleName()));
                })
                .filter(session ->
                        viewer.maySee(session.usename(), session.activity().roleName()))
                .toList();
    }

    private SignalReply signalLocally(Signal signal) {
        Entry entry = entriesByKey.entrySet().stream()
                .filter(item -> item.getKey().processId() == signal.processId())
                .map(Map.Entry::getValue)
                .findFirst()
                .orElse(null);
        if (entry == null
                || !signal.sender()
                        .maySee(entry.userName(), entry.session().getActivity().roleName())) {
            return new SignalReply(entry != null, false);
        }
        if (signal.terminates()) {
            entry.termination().run();
        }
        entry.session().requestCancel();
        return new SignalReply(true, true);
    }

    private boolean cancelLocally(Key key) {
        Entry entry = entriesByKey.get(key);
        if (entry != null) {
            entry.session().requestCancel();
        }
        return entry != null;
    }
}
