package dev.carpool.bench.peer;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Forwards loopback TCP connections to one port, and counts the payload bytes of both directions. */
final class CountingProxy implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(CountingProxy.class);
    private static final int BUFFER_SIZE = 65_536;

    private final ServerSocket listener;
    private final int targetPort;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final AtomicLong byteCount = new AtomicLong();

    CountingProxy(int targetPort) throws IOException {
        this.targetPort = targetPort;
        listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        threads.execute(this::acceptConnections);
    }

    int getPort() {
        return listener.getLocalPort();
    }

    /** A byte is counted before it is forwarded. */
    long getByteCount() {
        return byteCount.get();
    }

    @Override
    public void close() throws IOException {
        listener.close();
        threads.shutdownNow();
    }

    private void acceptConnections() {
        try {
            while (true) {
                Socket client = listener.accept();
                Socket server = new Socket(InetAddress.getLoopbackAddress(), targetPort);
                threads.execute(() -> forwardBytes(client, server));
                threads.execute(() -> forwardBytes(server, client));
            }
        } catch (IOException e) {
            LOGGER.debug("The proxy for targetPort={} stops accepting", targetPort, e);
        }
    }

    private void forwardBytes(Socket source, Socket destination) {
        try (source;
                destination) {
            destination.setTcpNoDelay(true);
            InputStream input = source.getInputStream();
            byte[] buffer = new byte[BUFFER_SIZE];
            for (int length = input.read(buffer); length >= 0; length = input.read(buffer)) {
                byteCount.addAndGet(length);
                destination.getOutputStream().write(buffer, 0, length);
            }
        } catch (IOException e) {
            LOGGER.debug("A connection to targetPort={} ended", targetPort, e);
        }
    }
}
