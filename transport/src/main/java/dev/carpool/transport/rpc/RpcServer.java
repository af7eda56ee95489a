package dev.carpool.transport.rpc;

import dev.carpool.transport.EventLoops;
import dev.carpool.transport.security.TlsContexts;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.net.InetSocketAddress;
import java.util.function.Supplier;

/** Accepts mutual TLS connections from any node of the cluster. */
public final class RpcServer implements AutoCloseable {
    private final Channel listener;
    private final ChannelGroup connections;

    private RpcServer(Channel listener, ChannelGroup connections) {
        this.listener = listener;
        this.connections = connections;
    }

    /** Returns once the server listens. Port 0 selects a free port. */
    public static RpcServer start(String host, int port, RpcOptions options, RpcHandlers handlers) {
        Supplier<SslContext> tls = TlsContexts.createMutualServerContext(options.tls());
        ChannelGroup connections = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE, true);
        ServerBootstrap bootstrap = EventLoops.createServerBootstrap(options.getEventLoopRole())
                .childHandler(new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        // Handshake computation leaves the event loop, so a reconnection of all sites delays no ping.
                        new ConnectionInitializer(options, handlers, null)
                                .initializeChannel(
                                        channel, tls.get().newHandler(channel.alloc(), EventLoops.VIRTUAL_THREADS));
                        connections.add(channel);
                    }
                });
        return new RpcServer(EventLoops.bindServer(bootstrap, host, port), connections);
    }

    public int getPort() {
        return ((InetSocketAddress) listener.localAddress()).getPort();
    }

    @Override
    public void close() {
        var _ = listener.close().awaitUninterruptibly();
        var _ = connections.close().awaitUninterruptibly();
    }
}
