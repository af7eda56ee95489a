package dev.carpool.transport.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.config.TlsFiles;
import dev.carpool.transport.security.CertificateAuthority;
import java.io.FileInputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Runs an RPC server in a process with a low limit on open files. */
@Timeout(120)
final class DescriptorLimitTest {
    private static final int MAX_DESCRIPTOR_COUNT = 256;
    private static final int EXHAUSTED_EXIT_CODE = 24;
    private static final int CLOSE_TIMEOUT_MS = 90_000;
    private static final String PORT_PREFIX = "port=";

    @Test
    @ExpectedToFail(value = "idle_connections_exhaust_descriptors", withExceptions = AssertionError.class)
    void connectionsWithoutHandshakeLeaveDescriptorsForFiles(@TempDir Path directory) throws Exception {
        Process server = startServer(directory);
        List<Socket> sockets = new ArrayList<>();
        try {
            int port = server.inputReader()
                    .lines()
                    .filter(line -> line.startsWith(PORT_PREFIX))
                    .mapToInt(line -> Integer.parseInt(line.substring(PORT_PREFIX.length())))
                    .findFirst()
                    .orElseThrow();
            try {
                while (sockets.size() < MAX_DESCRIPTOR_COUNT) {
                    sockets.add(new Socket(InetAddress.getLoopbackAddress(), port));
                }
                // Returns once the server has accepted every connection, and has closed the last one.
                sockets.getLast().setSoTimeout(CLOSE_TIMEOUT_MS);
                sockets.getLast().getInputStream().readAllBytes();
            } catch (SocketTimeoutException e) {
                throw new AssertionError("The server stopped serving with " + sockets.size() + " idle connections", e);
            } catch (SocketException _) {
                // The server has exited, and its exit code gives the cause.
            }
            server.getOutputStream().close();

            assertThat(server.waitFor())
                    .withFailMessage("The server cannot open a file with %d idle connections", sockets.size())
                    .isNotEqualTo(EXHAUSTED_EXIT_CODE);
        } finally {
            server.destroyForcibly();
            for (Socket socket : sockets) {
                socket.close();
            }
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

    /** Listens, and opens a file repeatedly until that fails or the standard input ends. */
    static final class ServerMain {
        public static void main(String[] arguments) throws IOException, InterruptedException {
            Path directory = Path.of(arguments[0]);
            TlsFiles tls = CertificateAuthority.loadOrCreate(directory).issue("hub-1", List.of(), directory);
            RpcServer server = RpcServer.start("127.0.0.1", 0, RpcOptions.of("hub-1", tls), new RpcHandlers());
            System.out.println(PORT_PREFIX + server.getPort());
            // Nothing reads the standard output from here on, and a full pipe would block the logger.
            System.setOut(System.err);
            Thread.ofPlatform().start(() -> {
                IO.readln();
                Runtime.getRuntime().halt(0);
            });
            while (true) {
                try {
                    new FileInputStream(tls.caFile().toFile()).close();
                } catch (FileNotFoundException _) {
                    Runtime.getRuntime().halt(EXHAUSTED_EXIT_CODE);
                }
                Thread.sleep(10);
            }
        }
    }
}
