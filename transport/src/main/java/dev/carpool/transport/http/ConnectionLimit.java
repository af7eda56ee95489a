package dev.carpool.transport.http;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import java.lang.management.ManagementFactory;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Bounds a server's connections by closing the one that has been idle longest. A connection is idle unless it has an
 * authorized user's request in progress. If no other is idle, the new connection is closed.
 */
final class ConnectionLimit {
    /** About three times the heap that an idle TLS connection retains. */
    private static final long HEAP_BYTES_PER_CONNECTION = 32 << 10;

    private final long maxConnectionCount;
    private final Set<Channel> channels = new HashSet<>();
    private final SequencedSet<Channel> idleChannels = new LinkedHashSet<>();

    ConnectionLimit(long maxConnectionCount) {
        this.maxConnectionCount = maxConnectionCount;
    }

    /** Leaves a quarter of the file descriptors to the node's files and its other sockets. */
    static long computeMaxConnectionCount() {
        long descriptorCount = ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
                .getMaxFileDescriptorCount();
        return Math.min(descriptorCount / 4 * 3, Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_CONNECTION);
    }

    void addChannel(Channel channel) {
        Optional<Channel> evictedChannel = addAndEvictChannel(channel);
        var _ = channel.closeFuture().addListener(_ -> removeChannel(channel));
        evictedChannel.ifPresent(evicted -> {
            var _ = evicted.close();
        });
    }

    synchronized void setIdle(Channel channel, boolean isIdle) {
        idleChannels.remove(channel);
        if (isIdle && channels.contains(channel)) {
            idleChannels.add(channel);
        }
    }

    private synchronized Optional<Channel> addAndEvictChannel(Channel channel) {
        channels.add(channel);
        idleChannels.add(channel);
        if (channels.size() <= maxConnectionCount) {
            return Optional.empty();
        }
        Channel evicted = idleChannels.getFirst();
        removeChannel(evicted);
        return Optional.of(evicted);
    }

    private synchronized void removeChannel(Channel channel) {
        channels.remove(channel);
        idleChannels.remove(channel);
    }
}
