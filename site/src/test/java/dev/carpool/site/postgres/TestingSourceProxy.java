package dev.carpool.site.postgres;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** A proxy of a PostgreSQL server that lets a test act before each request or reply is passed on. */
final class TestingSourceProxy implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final ExecutorService executor = Executors.newCachedThreadPool();

    /** The port to which new connections are forwarded. */
    volatile int serverPort;

    volatile Interceptor interceptor = _ -> {};
    volatile Interceptor replyInterceptor = _ -> {};

    /** Runs on the thread of the connection. An exception closes that connection. */
    interface Interceptor {
        void intercept(String text) throws Exception;
    }

    TestingSourceProxy(int initialServerPort) throws IOException {
        serverPort = initialServerPort;
        var _ = executor.submit(() -> {
            while (true) {
                Socket client = listener.accept();
                Socket upstream = new Socket(InetAddress.getLoopbackAddress(), serverPort);
                var _ = executor.submit(() -> forward(upstream, client, reply -> replyInterceptor.intercept(reply)));
                var _ = executor.submit(() -> forward(client, upstream, request -> interceptor.intercept(request)));
            }
        });
    }

    int getPort() {
        return listener.getLocalPort();
    }

    private static Void forward(Socket input, Socket output, Interceptor interceptor) throws Exception {
        byte[] bytes = new byte[1 << 16];
        try (input;
                output) {
            output.setTcpNoDelay(true);
            for (int count = input.getInputStream().read(bytes);
                    count >= 0;
                    count = input.getInputStream().read(bytes)) {
                interceptor.intercept(new String(bytes, 0, count, ISO_8859_1));
                output.getOutputStream().write(bytes, 0, count);
            }
            return null;
        }
    }

    @Override
    public void close() throws IOException {
        listener.close();
        executor.shutdown();
    }
}
