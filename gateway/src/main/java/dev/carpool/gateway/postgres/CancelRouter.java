package dev.carpool.gateway.postgres;

import dev.carpool.coordinator.CoordinatorPeers;
import dev.carpool.gateway.session.Session;
import dev.carpool.transport.rpc.Empty;
import dev.carpool.transport.rpc.MethodId;
import dev.carpool.transport.rpc.Priority;
import dev.carpool.transport.rpc.RpcMethod;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Delivers a CancelRequest to its session, which a load balancer may have placed on another coordinator. */
final class CancelRouter {
    private static final RpcMethod<Key, Empty> CANCEL =
            new RpcMethod<>(MethodId.CANCEL_STATEMENT, Key.class, Empty.class, Priority.CONTROL);
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    private final SecureRandom random = new SecureRandom();
    private final Map<Key, Session> sessionsByKey = new ConcurrentHashMap<>();
    private final CoordinatorPeers peers;

    /** The contents of BackendKeyData. */
    record Key(int processId, int secret) {}

    CancelRouter(CoordinatorPeers peers) {
        this.peers = peers;
        peers.getHandlers().register(CANCEL, (key, call) -> {
            cancelLocally(key);
            return Empty.INSTANCE;
        });
    }

    Key createKey() {
        return new Key(random.nextInt(1, Integer.MAX_VALUE), random.nextInt());
    }

    void addSession(Key key, Session session) {
        sessionsByKey.put(key, session);
    }

    void removeSession(Key key) {
        sessionsByKey.remove(key);
    }

    /** Returns after delivery, since a client takes the end of its cancel connection to mean that. */
    void cancelStatement(Key key) {
        if (!cancelLocally(key)) {
            peers.getPeerNames().stream()
                    .map(name -> peers.call(name, CANCEL, key, TIMEOUT).exceptionally(_ -> Empty.INSTANCE))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
    }

    private boolean cancelLocally(Key key) {
        Session session = sessionsByKey.get(key);
        if (session != null) {
            session.requestCancel();
        }
        return session != null;
    }
}
