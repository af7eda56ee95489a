package dev.carpool.transport.rpc;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.transport.EventLoops;
import dev.carpool.transport.security.TlsContexts;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.handler.ssl.SslContext;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A connection to one named peer that reconnects, with randomized exponential backoff, until it is closed. */
public final class RpcClient implements RpcCaller, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RpcClient.class);
    private static final long MIN_BACKOFF_MS = 50;
    private static final long BACKBONE_MAX_BACKOFF_MS = 500;
    private static final long SITE_LINK_MAX_BACKOFF_MS = 3000;
    private static final int BACKBONE_CONNECT_TIMEOUT_MS = 2000;
    private static final int SITE_LINK_CONNECT_TIMEOUT_MS = 5000;

    private final NodeAddress peer;
    private final RpcOptions options;
    private final RpcHandlers handlers;
    private final Supplier<SslContext> tls;
    private final CompletableFuture<Boolean> firstAttempt = new CompletableFuture<>();
    private final Map<Object, CompletableFuture<RpcConnection>> waiters = new ConcurrentHashMap<>();
    private volatile @Nullable Channel channel;
    private volatile @Nullable RpcConnection connection;
    private volatile String lastFailure = "connecting";
    private volatile boolean closed;

    private RpcClient(NodeAddress peer, RpcOptions options, RpcHandlers handlers) {
        this.peer = peer;
        this.options = options;
        this.handlers = handlers;
        tls = TlsContexts.createMutualClientContext(options.tls());
    }

    /** Returns at once and connects in the background. handlers serves the peer's calls. */
    public static RpcClient start(NodeAddress peer, RpcOptions options, RpcHandlers handlers) {
        RpcClient client = new RpcClient(peer, options, handlers);
        Thread.ofVirtual().name("rpc-client-" + peer.name()).start(client::maintainConnection);
        return client;
    }

    @Override
    public String getPeerName() {
        return peer.name();
    }

    public Optional<RpcConnection> findConnection() {
        return Optional.ofNullable(connection).filter(RpcConnection::isOpen);
    }

    public boolean isConnected() {
        return findConnection().isPresent();
    }

    /** Returns the open connection, or the next one. Fails with CONNECTION_FAILURE after timeout. */
    public CompletableFuture<RpcConnection> awaitConnection(Duration timeout) {
        CompletableFuture<RpcConnection> waiter = new CompletableFuture<>();
        Object key = new Object();
        waiters.put(key, waiter);
        findConnection().ifPresent(waiter::complete);
        return waiter.orTimeout(closed ? 0 : timeout.toMillis(), TimeUnit.MILLISECONDS)
                .handleAsync(
                        (result, error) -> {
                            waiters.remove(key);
                            if (error != null) {
                                throw createConnectionFailure();
                            }
                            return result;
                        },
                        EventLoops.VIRTUAL_THREADS);
    }

    /** Waits for the first connection attempt. After that, fails at once while disconnected. */
    @Override
    public <Q, R> CompletableFuture<R> call(RpcMethod<Q, R> method, Q request, CallOptions callOptions) {
        return runConnected(method, callOptions, open -> open.call(method, request, callOptions));
    }

    @Override
    public <Q> CompletableFuture<Void> send(RpcMethod<Q, ?> method, Q request, CallOptions callOptions) {
        return runConnected(method, callOptions, open -> open.send(method, request, callOptions));
    }

    private <R> CompletableFuture<R> runConnected(
            RpcMethod<?, ?> method, CallOptions callOptions, Function<RpcConnection, CompletableFuture<R>> operation) {

        return callAfter(
                firstAttempt,
                method,
                peer.name(),
                callOptions.timeout(),
                () -> findConnection()
                        .map(operation)
                        .orElseGet(() -> CompletableFuture.failedFuture(createConnectionFailure())));
    }

    /** Starts a call once a precondition has succeeded. The timeout includes the wait, and a cancellation reaches the call. */
    public static <R> CompletableFuture<R> callAfter(
            CompletableFuture<?> precondition,
            RpcMethod<?, ?> method,
            String peerName,
            Duration timeout,
            Supplier<CompletableFuture<R>> startCall) {
        if (precondition.state() == Future.State.SUCCESS) {
            return startCall.get();
        }
        CompletableFuture<R> result = new CompletableFuture<>();
        CompletableFuture.delayedExecutor(timeout.toMillis(), TimeUnit.MILLISECONDS, EventLoops.VIRTUAL_THREADS)
                .execute(() -> result.completeExceptionally(new RpcTimeoutException(method.name(), peerName, timeout)));
        var _ = precondition.whenCompleteAsync(
                (_, preconditionError) -> {
                    if (preconditionError != null) {
                        result.completeExceptionally(CarpoolException.from(preconditionError));
                    } else if (!result.isDone()) {
                        CompletableFuture<R> call = startCall.get();
                        var _ = result.whenComplete((_, _) -> call.cancel(false));
                        var _ = call.whenComplete((response, error) -> {
                            if (error == null) {
                                result.complete(response);
                            } else {
                                result.completeExceptionally(error);
                            }
                        });
                    }
                },
                EventLoops.VIRTUAL_THREADS);
        return result;
    }

    @Override
    public void close() {
        closed = true;
        firstAttempt.complete(true);
        waiters.values().forEach(waiter -> waiter.cancel(false));
        Channel current = channel;
        if (current != null) {
            var _ = current.close().awaitUninterruptibly();
        }
    }

    private void maintainConnection() {
        long maxBackoffMs = options.isSiteLink(peer.name()) ? SITE_LINK_MAX_BACKOFF_MS : BACKBONE_MAX_BACKOFF_MS;
        long backoffMs = MIN_BACKOFF_MS;
        while (!closed) {
            long startNanos = System.nanoTime();
            try {
                runConnection();
                lastFailure = "connection closed";
                // A peer that rejects this node's certificate closes right after the handshake.
                if (Duration.ofNanos(System.nanoTime() - startNanos).toMillis() > maxBackoffMs) {
                    backoffMs = MIN_BACKOFF_MS;
                }
            } catch (RuntimeException e) {
                Throwable cause = e instanceof CompletionException ? e.getCause() : e;
                String failure = String.valueOf(cause instanceof ConnectException ? cause.getMessage() : cause);
                if (!closed && !failure.equals(lastFailure)) {
                    LOG.info("Cannot connect to {}: {}", peer.name(), failure);
                }
                lastFailure = failure;
            }
            firstAttempt.complete(true);
            try {
                Thread.sleep(ThreadLocalRandom.current().nextLong(backoffMs / 2, backoffMs));
            } catch (InterruptedException e) {
                return;
            }
            backoffMs = Math.min(2 * backoffMs, maxBackoffMs);
        }
    }

    /** Connects, and returns when the established connection has closed. */
    private void runConnection() {
        ConnectionInitializer initializer = new ConnectionInitializer(options, handlers, peer.name());
        CompletableFuture<Void> published = initializer.getEstablished().thenAccept(established -> {
            LOG.info("Connected to {}", peer.name());
            connection = established;
            firstAttempt.complete(true);
            waiters.values().forEach(waiter -> waiter.complete(established));
        });
        ChannelFuture connected = EventLoops.createClientBootstrap(options.getEventLoopRole())
                .option(
                        ChannelOption.CONNECT_TIMEOUT_MILLIS,
                        options.isSiteLink(peer.name()) ? SITE_LINK_CONNECT_TIMEOUT_MS : BACKBONE_CONNECT_TIMEOUT_MS)
                .handler(new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel newChannel) {
                        initializer.initializeChannel(newChannel, tls.get().newHandler(newChannel.alloc()));
                    }
                })
                .connect(new InetSocketAddress(peer.host(), peer.rpcPort()));
        channel = connected.channel();
        if (!connected.awaitUninterruptibly().isSuccess()) {
            throw new CompletionException(connected.cause());
        }
        if (closed) {
            var _ = connected.channel().close();
        }
        published.join();
        var _ = connected.channel().closeFuture().awaitUninterruptibly();
    }

    private CarpoolException createConnectionFailure() {
        return new CarpoolException(
                ErrorCode.CONNECTION_FAILURE,
                "Not connected to %s at %s:%d: %s"
                        .formatted(peer.name(), peer.host(), peer.rpcPort(), closed ? "client closed" : lastFailure));
    }
}
