package dev.carpool.hub.link;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/** A loopback TCP proxy from a site to a hub. It counts bytes, and can stall the site's output or disconnect. */
final class TestingProxy implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(0, 16, InetAddress.getLoopbackAddress());
    private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
    private final AtomicLong bytesFromSite = new AtomicLong();
    private final AtomicLong bytesToSite = new AtomicLong();
    private volatile int hubPort;
    private volatile long stallOffset = Long.MAX_VALUE;

    TestingProxy() throws IOException {
        Thread.startVirtualThread(this::acceptConnections);
    }

    int getPort() {
        return listener.getLocalPort();
    }

    /** A port of 0 refuses connections. */
    void setHubPort(int port) {
        hubPort = port;
    }

    long getBytesFromSite() {
        return bytesFromSite.get();
    }

    long getBytesToSite() {
        return bytesToSite.get();
    }

    void stallAfter(long byteCount) {
        stallOffset = bytesFromSite.get() + byteCount;
    }

    boolean isStalled() {
        return bytesFromSite.get() >= stallOffset;
    }

    void resume() {
        stallOffset = Long.MAX_VALUE;
    }

    void disconnect() throws IOException {
        for (Socket socket : List.copyOf(sockets)) {
            sockets.remove(socket);
            socket.close();
        }
        resume();
    }

    @Override
    public void close() throws IOException {
        listener.close();
        disconnect();
    }

    private void acceptConnections() {
        while (!listener.isClosed()) {
            try {
                Socket site = listener.accept();
                Thread.startVirtualThread(() -> serveConnection(site));
            } catch (IOException _) {
                // The listener was closed.
            }
        }
    }

    private void serveConnection(Socket site) {
        int port = hubPort;
        try (site;
                Socket hub = port == 0 ? null : new Socket(InetAddress.getLoopbackAddress(), port)) {
            if (hub != null) {
                sockets.addAll(List.of(site, hub));
                site.setTcpNoDelay(true);
                hub.setTcpNoDelay(true);
                Thread.startVirtualThread(() -> copyBytes(hub, site, bytesToSite, () -> false));
                copyBytes(site, hub, bytesFromSite, this::isStalled);
            }
        } catch (IOException _) {
            // The hub is down, and the site dials again.
        }
    }

    private static void copyBytes(Socket from, Socket to, AtomicLong counter, BooleanSupplier isStalled) {
        byte[] buffer = new byte[16_384];
        try (InputStream input = from.getInputStream();
                OutputStream output = to.getOutputStream()) {
            for (int length; (length = input.read(buffer)) > 0; ) {
                counter.addAndGet(length);
                output.write(buffer, 0, length);
                while (isStalled.getAsBoolean()) {
                    Thread.sleep(5);
                }
            }
        } catch (IOException | InterruptedException _) {
            // Closing both streams passes the disconnect on.
        }
    }
}
