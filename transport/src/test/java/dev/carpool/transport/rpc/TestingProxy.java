package dev.carpool.transport.rpc;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;

/** A loopback TCP proxy that counts bytes, and can throttle or drop what clients send. */
final class TestingProxy implements AutoCloseable {
    static final int BUFFER_BYTES = 8192;

    final AtomicLong clientBytes = new AtomicLong();
    final AtomicLong serverBytes = new AtomicLong();
    volatile boolean dropping;
    /** The proxy reads nothing from clients while clientBytes has reached this. */
    volatile long maxClientBytes = Long.MAX_VALUE;

    volatile int clientBytesPerMs = Integer.MAX_VALUE;
    private final ServerSocket listener = new ServerSocket();
    private final List<Socket> sockets = new CopyOnWriteArrayList<>();

    TestingProxy(int targetPort) throws IOException {
        listener.setReceiveBufferSize(16_384);
        listener.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        Thread.startVirtualThread(() -> {
            try {
                while (true) {
                    Socket client = listener.accept();
                    Socket server = new Socket(InetAddress.getLoopbackAddress(), targetPort);
                    sockets.addAll(List.of(client, server));
                    Thread.startVirtualThread(() -> copyBytes(client, server, true));
                    Thread.startVirtualThread(() -> copyBytes(server, client, false));
                }
            } catch (IOException expected) {
                // The listener is closed.
            }
        });
    }

    int getPort() {
        return listener.getLocalPort();
    }

    private void copyBytes(Socket source, Socket target, boolean fromClient) {
        byte[] buffer = new byte[BUFFER_BYTES];
        try (source;
                target) {
            target.setTcpNoDelay(true);
            for (int count; (count = source.getInputStream().read(buffer)) > 0; ) {
                (fromClient ? clientBytes : serverBytes).addAndGet(count);
                if (!dropping) {
                    target.getOutputStream().write(buffer, 0, count);
                }
                while (fromClient && clientBytes.get() >= maxClientBytes && !source.isClosed()) {
                    Thread.sleep(1);
                }
                if (fromClient && count >= clientBytesPerMs) {
                    Thread.sleep(count / clientBytesPerMs);
                }
            }
        } catch (IOException | InterruptedException expected) {
            // Either end has closed.
        }
    }

    @Override
    public void close() throws IOException {
        listener.close();
        for (Socket socket : sockets) {
            socket.close();
        }
    }
}
