package dev.carpool.transport.rpc;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The methods that a node serves, and its connection listeners. Both may be added while connections are open. */
public final class RpcHandlers {
    private static final Logger LOG = LoggerFactory.getLogger(RpcHandlers.class);

    /** Runs on a virtual thread and may block. It is never interrupted, because that would close its file channels. */
    @FunctionalInterface
    public interface Handler<Q, R> {
        R handle(Q request, RpcCall call) throws Exception;
    }

    private record Registration<Q, R>(RpcMethod<Q, R> method, Predicate<String> peerFilter, Handler<Q, R> handler) {
        R invoke(InboundMessage request, RpcCall call) throws Exception {
            if (!peerFilter.test(call.getPeerName())) {
                throw new CarpoolException(
                        ErrorCode.INSUFFICIENT_PRIVILEGE,
                        "Node %s may not call %s".formatted(call.getPeerName(), method.name()));
            }
            return handler.handle(MessageCodec.decode(request, method.requestType()), call);
        }
    }

    private final Map<Integer, Registration<?, ?>> registrations;
    private final List<ConnectionListener> listeners;
    private final Predicate<String> peerFilter;

    public RpcHandlers() {
        this(new ConcurrentHashMap<>(), new CopyOnWriteArrayList<>(), _ -> true);
    }

    private RpcHandlers(
            Map<Integer, Registration<?, ?>> registrations,
            List<ConnectionListener> listeners,
            Predicate<String> peerFilter) {
        this.registrations = registrations;
        this.listeners = listeners;
        this.peerFilter = peerFilter;
    }

    /** Returns a view whose registrations refuse, with INSUFFICIENT_PRIVILEGE, peer names that fail the filter. */
    public RpcHandlers restrictTo(Predicate<String> peerNameFilter) {
        return new RpcHandlers(registrations, listeners, peerFilter.and(peerNameFilter));
    }

    public <Q, R> RpcHandlers register(RpcMethod<Q, R> method, Handler<Q, R> handler) {
        Registration<?, ?> existing =
                registrations.putIfAbsent(method.id(), new Registration<>(method, peerFilter, handler));
        if (existing != null) {
            throw new IllegalArgumentException("Methods %s and %s have the same id %d"
                    .formatted(existing.method().name(), method.name(), method.id()));
        }
        return this;
    }

    /** Registers a handler whose future is cancelled when the call is, so it must not be shared between calls. */
    public <Q, R> RpcHandlers registerAsync(RpcMethod<Q, R> method, Handler<Q, CompletableFuture<R>> handler) {
        return register(method, (request, call) -> {
            CompletableFuture<R> response = handler.handle(request, call);
            call.onCancel(() -> response.cancel(false));
            return response.join();
        });
    }

    public RpcHandlers addListener(ConnectionListener listener) {
        listeners.add(listener);
        return this;
    }

    Object invokeHandler(int methodId, InboundMessage request, RpcCall call) throws Exception {
        Registration<?, ?> registration = registrations.get(methodId);
        if (registration == null) {
            throw new CarpoolException(
                    ErrorCode.CANNOT_CONNECT_NOW, "No handler is registered for method id " + methodId);
        }
        return registration.invoke(request, call);
    }

    void notifyListeners(Consumer<ConnectionListener> event) {
        for (ConnectionListener listener : listeners) {
            try {
                event.accept(listener);
            } catch (RuntimeException e) {
                LOG.error("Connection listener failed", e);
            }
        }
    }
}
