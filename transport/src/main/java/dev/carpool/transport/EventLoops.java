package dev.carpool.transport;

import dev.carpool.core.config.Role;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/** The process-wide daemon event loops and buffer pool. Threads start on first use, and a site uses only one. */
public final class EventLoops {
    /** Runs each task on a new virtual thread. */
    public static final Executor VIRTUAL_THREADS = Thread::startVirtualThread;

    private static final int THREAD_COUNT = Math.min(8, Runtime.getRuntime().availableProcessors());
    private static final int PAGE_SIZE = 8192;
    private static final int MAX_ORDER = 5; // 256 KiB per arena chunk
    private static final ByteBufAllocator ALLOCATOR =
            new PooledByteBufAllocator(true, THREAD_COUNT, THREAD_COUNT, PAGE_SIZE, MAX_ORDER, 0, 0, false);
    private static final Map<Integer, EventLoopGroup> GROUPS = new ConcurrentHashMap<>();

    private EventLoops() {}

    static ServerBootstrap createServerBootstrap(Role role) {
        return new ServerBootstrap()
                .group(getGroup(role))
                .channel(EpollServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.ALLOCATOR, ALLOCATOR)
                .childOption(ChannelOption.TCP_NODELAY, true);
    }

    public static Bootstrap createClientBootstrap(Role role) {
        return new Bootstrap()
                .group(getGroup(role))
                .channel(EpollSocketChannel.class)
                .option(ChannelOption.ALLOCATOR, ALLOCATOR)
                .option(ChannelOption.TCP_NODELAY, true);
    }

    private static EventLoopGroup getGroup(Role role) {
        return GROUPS.computeIfAbsent(
                role == Role.SITE ? 1 : THREAD_COUNT,
                threadCount -> new MultiThreadIoEventLoopGroup(
                        threadCount, new DefaultThreadFactory("event-loop", true), EpollIoHandler.newFactory()));
    }
}
