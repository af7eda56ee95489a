package dev.carpool.transport.rpc;

import dev.carpool.transport.ConnectionLimit;
import dev.carpool.transport.EventLoops;
import dev.carpool.transport.TcpListener;
import dev.carpool.transport.security.TlsContexts;
import io.netty.handler.ssl.SslContext;
import java.util.function.Supplier;

/** Accepts mutual TLS connections from any node of the cluster. */
public final class RpcServer implements AutoCloseable {
    private final TcpListener listener;

    private RpcServer(TcpListener listener) {
        this.listener = listener;
    }

    /** Returns once the server listens. Port 0 selects a free port. */
    public static RpcServer start(String host, int port, RpcOptions options, RpcHandlers handlers) {
        Supplier<SslContext> tls = TlsContexts.createMutualServerContext(options.tls());
        return new RpcServer(TcpListener.bind(
                options.getEventLoopRole(), host, port, ConnectionLimit.PROCESS, channel -> {
                    ConnectionInitializer initializer = new ConnectionInitializer(options, handlers, null);
                    var _ = initializer
                            .getEstablished()
                            .thenRun(() ->
                                    TcpListener.getCountedConnection(channel).setEvictable(false));
                    // Handshake computation leaves the event loop, so a reconnection of all sites delays no ping.
                    initializer.initializeChannel(
                            channel, tls.get().newHandler(channel.alloc(), EventLoops.VIRTUAL_THREADS));
                }));
    }

    public int getPort() {
        return listener.getPort();
    }

    @Override
    public void close() {
        listener.close();
    }
}
