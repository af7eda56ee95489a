package dev.carpool.transport;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;

/**
 * Bounds the accepted connections of all ports of a process together. A connection is <i>evictable</i> until it has
 * authenticated, and an HTTP connection also between authorized requests.
 *
 * <p>At the limit, a new connection evicts the oldest evictable one of the port that has the most. So a flood on one port closes
 * no handshake on another. If no other connection is evictable, the new one is closed. Clients get only part of the limit, so that a
 * further one can be told why it is refused, and other nodes can still connect. It is thread-safe.
 */
public final class ConnectionLimit {
    /** About three times the heap that an idle TLS connection retains. */
    private static final long HEAP_BYTES_PER_CONNECTION = 32 << 10;

    /** Authenticated clients leave this fraction of the connections to others. */
    private static final int HEADROOM_DIVISOR = 8;

    public static final ConnectionLimit PROCESS = new ConnectionLimit(computeMaxConnectionCount());

    private final long maxConnectionCount;
    private final Map<Integer, SequencedSet<Connection>> evictableByPort = new HashMap<>();
    private long connectionCount;
    private long clientCount;

    /** An accepted connection. Its server calls {@link #release} once the socket is closed. */
    public final class Connection {
        private final int port;
        private final Runnable closeSocket;
        private final CompletableFuture<Void> released = new CompletableFuture<>();
        private boolean isCounted = true;
        private boolean isClient;

        private Connection(int port, Runnable closeSocket) {
            this.port = port;
            this.closeSocket = closeSocket;
        }

        /** Makes an authenticated client's connection not evictable. Throws an error with {@code code} if there are too many. */
        public void admitClient(ErrorCode code) {
            synchronized (ConnectionLimit.this) {
                long maxClientCount = maxConnectionCount - Math.ceilDiv(maxConnectionCount, HEADROOM_DIVISOR);
                if (isCounted && !isClient) {
                    if (clientCount >= maxClientCount) {
                        throw new CarpoolException(
                                code,
                                "too many clients: the node's heap and its limit on open files allow %d"
                                        .formatted(maxClientCount));
                    }
                    setEvictable(false);
                    isClient = true;
                    clientCount++;
                }
            }
        }

        public void setEvictable(boolean isEvictable) {
            synchronized (ConnectionLimit.this) {
                clientCount -= isClient ? 1 : 0;
                isClient = false;
                SequencedSet<Connection> evictable = evictableByPort.computeIfAbsent(port, _ -> new LinkedHashSet<>());
                evictable.remove(this);
                if (isEvictable && isCounted) {
                    evictable.add(this);
                } else if (evictable.isEmpty()) {
                    evictableByPort.remove(port);
                }
            }
        }

        public void release() {
            stopCounting();
            released.complete(null);
        }

        private void stopCounting() {
            synchronized (ConnectionLimit.this) {
                connectionCount -= isCounted ? 1 : 0;
                isCounted = false;
                setEvictable(false);
            }
        }
    }

    public ConnectionLimit(long maxConnectionCount) {
        this.maxConnectionCount = maxConnectionCount;
    }

    /** Counts a new, evictable connection. The caller then calls {@link #evictExcessConnection}. */
    public synchronized Connection addConnection(int port, Runnable closeSocket) {
        Connection connection = new Connection(port, closeSocket);
        connectionCount++;
        connection.setEvictable(true);
        return connection;
    }

    /**
     * Closes one connection if there are too many. The future completes when its descriptor is free. A listener accepts no
     * connection until then, since it would otherwise outrun the closing.
     */
    public CompletableFuture<Void> evictExcessConnection() {
        return removeExcessConnection()
                .map(evicted -> {
                    evicted.closeSocket.run();
                    return evicted.released;
                })
                .orElseGet(() -> CompletableFuture.completedFuture(null));
    }

    private synchronized Optional<Connection> removeExcessConnection() {
        if (connectionCount <= maxConnectionCount || evictableByPort.isEmpty()) {
            return Optional.empty();
        }
        Connection evicted = Collections.max(evictableByPort.values(), Comparator.comparingInt(SequencedSet::size))
                .getFirst();
        evicted.stopCounting();
        return Optional.of(evicted);
    }

    /** Leaves a quarter of the free descriptors to the node's files and its outgoing connections. */
    private static long computeMaxConnectionCount() {
        UnixOperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class);
        long freeDescriptorCount = system.getMaxFileDescriptorCount() - system.getOpenFileDescriptorCount();
        return Math.min(freeDescriptorCount / 4 * 3, Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_CONNECTION);
    }
}
