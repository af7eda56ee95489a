package dev.carpool.transport;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.config.Role;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.net.InetSocketAddress;
import java.util.function.Consumer;

/** A listening socket, and the connections that it has accepted. */
public final class TcpListener implements AutoCloseable {
    private final Channel serverChannel;
    private final ChannelGroup connections;

    private TcpListener(Channel serverChannel, ChannelGroup connections) {
        this.serverChannel = serverChannel;
        this.connections = connections;
    }

    /** Returns once the socket listens, or throws IO_ERROR. {@code initializer} builds each connection's pipeline. */
    public static TcpListener bind(Role role, String host, int port, Consumer<Channel> initializer) {
        ChannelGroup connections = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE, true);
        ChannelFuture bound = EventLoops.createServerBootstrap(role)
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

    public int getPort() {
        return ((InetSocketAddress) serverChannel.localAddress()).getPort();
    }

    @Override
    public void close() {
        var _ = serverChannel.close().awaitUninterruptibly();
        var _ = connections.close().awaitUninterruptibly();
    }
}
