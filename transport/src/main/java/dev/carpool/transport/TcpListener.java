package dev.carpool.transport;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.config.Role;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOutboundInvoker;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.AttributeKey;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A listening socket, and the connections that it has accepted. */
public final class TcpListener implements AutoCloseable {
    private static final AttributeKey<ConnectionLimit.Connection> COUNTED_CONNECTION =
            AttributeKey.valueOf("counted-connection");

    private final Channel serverChannel;
    private final ChannelGroup connections;

    private TcpListener(Channel serverChannel, ChannelGroup connections) {
        this.serverChannel = serverChannel;
        this.connections = connections;
    }

    /** Returns once the socket listens, or throws IO_ERROR. {@code initializer} builds each connection's pipeline. */
    public static TcpListener bind(
            Role role, String host, int port, ConnectionLimit limit, Consumer<Channel> initializer) {
        ChannelGroup connections = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE, true);
        ChannelFuture bound = EventLoops.createServerBootstrap(role)
                .handler(new ConnectionCounter(limit))
                .childHandler(new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        initializer.accept(channel);
                        connections.add(channel);
                    }
                })
                .bind(host, port)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new CarpoolException(
                    ErrorCode.IO_ERROR,
                    "Cannot listen on %s:%d: %s".formatted(host, port, bound.cause()),
                    bound.cause());
        }
        return new TcpListener(bound.channel(), connections);
    }

    /** {@code channel} is one that a listener has accepted. */
    public static ConnectionLimit.Connection getCountedConnection(Channel channel) {
        return channel.attr(COUNTED_CONNECTION).get();
    }

    /** Closes a connection at once. A peer that does not read would delay the alert. */
    public static void closeWithoutTlsAlert(Channel channel) {
        var _ = Objects.<ChannelOutboundInvoker>requireNonNullElse(
                        channel.pipeline().firstContext(), channel)
                .close();
    }

    public int getPort() {
        return getLocalPort(serverChannel);
    }

    @Override
    public void close() {
        var _ = serverChannel.close().awaitUninterruptibly();
        var _ = connections.close().awaitUninterruptibly();
    }

    private static int getLocalPort(Channel channel) {
        return ((InetSocketAddress) channel.localAddress()).getPort();
    }

    /** Applies the limit on the accepting thread, before the next connection is accepted. */
    private static final class ConnectionCounter extends ChannelInboundHandlerAdapter {
        private final ConnectionLimit limit;

        ConnectionCounter(ConnectionLimit limit) {
            this.limit = limit;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            Channel channel = (Channel) message;
            // Another port's thread can evict the connection before it has an event loop.
            CompletableFuture<Void> evicted = new CompletableFuture<>();
            ConnectionLimit.Connection connection =
                    limit.addConnection(getLocalPort(context.channel()), () -> evicted.complete(null));
            channel.attr(COUNTED_CONNECTION).set(connection);
            context.fireChannelRead(channel);
            var _ = channel.closeFuture().addListener(_ -> connection.release());
            var _ = evicted.thenRunAsync(() -> closeWithoutTlsAlert(channel), channel.eventLoop());

            CompletableFuture<Void> eviction = limit.evictExcessConnection();
            if (!eviction.isDone()) {
                ChannelConfig listener = context.channel().config().setAutoRead(false);
                var _ = eviction.thenRunAsync(() -> listener.setAutoRead(true), context.executor());
            }
        }
    }
}
