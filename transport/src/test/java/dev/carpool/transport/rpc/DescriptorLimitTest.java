package dev.carpool.transport.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.config.TlsFiles;
import dev.carpool.transport.security.CertificateAuthority;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs two RPC servers in a process with a low limit on open files. */
@Timeout(120)
final class DescriptorLimitTest {
    private static final int MAX_DESCRIPTOR_COUNT = 256;
    private static final int PORT_COUNT = 2;
    private static final int POLL_INTERVAL_MS = 100;
    private static final int MAX_POLL_COUNT = 900;
    private static final String PORT_PREFIX = "port=";

    @Test
    void connectionsWithoutHandshakeLeaveDescriptorsForFiles(@TempDir Path directory) throws Exception {
        Process server = startServer(directory);
        List<Socket> sockets = new ArrayList<>();
        try {
            List<Integer> ports = server.inputReader()
                    .lines()
                    .filter(line -> line.startsWith(PORT_PREFIX))
                    .map(line -> Integer.valueOf(line.substring(PORT_PREFIX.length())))
                    .limit(PORT_COUNT)
                    .toList();
            while (sockets.size() < PORT_COUNT * MAX_DESCRIPTOR_COUNT) {
                sockets.add(new Socket(InetAddress.getLoopbackAddress(), ports.get(sockets.size() % PORT_COUNT)));
            }

            // The server closes the last connection only after it has accepted all of them.
            for (int pollCount = 0; !waitForClose(sockets.getLast()); pollCount++) {
                assertThat(countDescriptors(server))
                        .as("The server's descriptors with %d idle connections", sockets.size())
                        .isLessThan(MAX_DESCRIPTOR_COUNT);
                if (pollCount == MAX_POLL_COUNT) {
                    throw new TimeoutException("The server has free descriptors, but keeps an idle connection open");
                }
            }
            if (server.waitFor(POLL_INTERVAL_MS, TimeUnit.MILLISECONDS)) {
                throw new IOException("The server ended with exit_code=" + server.exitValue());
            }
        } finally {
            server.destroyForcibly();
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    /** Returns whether the peer closes {@code socket} within one poll interval. */
    private static boolean waitForClose(Socket socket) throws IOException {
        socket.setSoTimeout(POLL_INTERVAL_MS);
        try {
            socket.getInputStream().readAllBytes();
            return true;
        } catch (SocketTimeoutException _) {
            return false;
        } catch (SocketException _) {
            return true;
        }
    }

    private static long countDescriptors(Process process) throws IOException {
        try (Stream<Path> descriptors = Files.list(Path.of("/proc/" + process.pid() + "/fd"))) {
            return descriptors.count();
        }
    }

    private static Process startServer(Path directory) throws IOException {
        return new ProcessBuilder(
                        "sh",
                        "-c",
                        "ulimit -n " + MAX_DESCRIPTOR_COUNT + " && exec \"$0\" \"$@\"",
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx128m",
                        // Each event loop holds descriptors, so their number must not depend on the machine.
                        "-XX:ActiveProcessorCount=2",
                        "--enable-native-access=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        ServerMain.class.getName(),
                        directory.toString())
                .redirectError(directory.resolve("server.log").toFile())
                .start();
    }

    /** Listens until the standard input ends. */
    static final class ServerMain {
        public static void main(String[] arguments) throws IOException {
            Path directory = Path.of(arguments[0]);
            TlsFiles tls = CertificateAuthority.loadOrCreate(directory).issue("hub-1", List.of(), directory);
            for (int index = 0; index < PORT_COUNT; index++) {
                RpcServer server = RpcServer.start("127.0.0.1", 0, RpcOptions.of("hub-1", tls), new RpcHandlers());
                System.out.println(PORT_PREFIX + server.getPort());
            }
            // Nothing reads the standard output from here on, and a full pipe would block the logger.
            System.setOut(System.err);
            IO.readln();
            Runtime.getRuntime().halt(0);
        }
    }
}
