package dev.carpool.transport.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.Role;
import dev.carpool.core.config.Settings;
import dev.carpool.core.config.TlsFiles;
import dev.carpool.core.config.User;
import dev.carpool.core.config.UserList;
import dev.carpool.transport.ConnectionLimit;
import dev.carpool.transport.security.CertificateAuthority;
import dev.carpool.transport.security.Credentials;
import dev.carpool.transport.security.LiveUsers;
import dev.carpool.transport.security.TlsContexts;
import java.io.IOException;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
final class HttpServerTest {
    record Submission(String sql, long timeoutMs) {}

    /** More than the buffers of a loopback connection. */
    private static final int LARGE_BODY_BYTES = 32 << 20;

    private static final List<User> USERS = List.of(
            Credentials.createUser("analyst", User.UserRole.ANALYST, 0, "analyst", "password"),
            Credentials.createUser("source-7", User.UserRole.SOURCE, 7, "source-7", "password"),
            Credentials.createUser("source-8", User.UserRole.SOURCE, 8, "source-8", "password"));

    @TempDir
    Path directory;

    private LiveUsers users;
    private ConnectionLimit connectionLimit = ConnectionLimit.PROCESS;

    private final Routes routes = new Routes()
            .add("POST", "/echo", Access.QUERY, request -> HttpResponse.json(202, request.readJson(Submission.class)))
            .add(
                    "POST",
                    "/write",
                    Access.WRITE,
                    request -> HttpResponse.json(200, request.getUser().name()))
            .add(
                    "GET",
                    "/items/{id}",
                    Access.PUBLIC,
                    request ->
                            HttpResponse.json(200, request.getPathParameter("id") + request.getLongParameter("n", 0)))
            .add("GET", "/errors/{code}", Access.PUBLIC, request -> {
                throw new CarpoolException(ErrorCode.valueOf(request.getPathParameter("code")), "text");
            })
            .addHealth(() -> Optional.of("importing"))
            .addMetrics();

    @Test
    void routesParametersAndJson() throws IOException {
        try (HttpServer server = startServer("127.0.0.1")) {
            assertThat(exchange(server, "GET /items/a%2Fb+c?n=5", "", ""))
                    .contains(" 200 ")
                    .endsWith("\"a/b+c5\"");
            String body = "{\"sql\":\"select 1\",\"timeout_ms\":5}";
            assertThat(exchange(server, "POST /echo", "analyst", body))
                    .contains(" 202 ")
                    .endsWith(body);
            assertThat(exchange(server, "GET /health", "", "")).contains(" 503 ", "importing");
            io.micrometer.core.instrument.Metrics.counter("test.events").increment();
            assertThat(exchange(server, "GET /metrics", "analyst", "")).contains("test_events_total 1");
        }
    }

    @Test
    void refusesInvalidRequests() throws IOException {
        try (HttpServer server = startServer("127.0.0.1")) {
            assertThat(exchange(server, "POST /echo", "invalid", "{}")).contains(" 401 ", "28000");
            assertThat(exchange(server, "POST /write", "analyst", "{}")).contains(" 403 ", "42501");
            assertThat(exchange(server, "POST /write", "source-8", "{}")).contains(" 403 ", "42501");
            assertThat(exchange(server, "POST /write", "source-7", "{}")).contains(" 200 ");
            for (String body : List.of("", "{", "null", "{} {}", "{\"typo\":1}", "{\"timeout_ms\":\"x\"}")) {
                assertThat(exchange(server, "POST /echo", "analyst", body)).contains(" 400 ", "22P02");
            }
            assertThat(exchange(server, "POST /echo", "analyst", " ".repeat(100_000)))
                    .contains(" 413 ", "54000");
            assertThat(exchange(server, "GET /items/a?n=x", "", "")).contains(" 400 ", "22023");
            assertThat(exchange(server, "GET /items/%zz", "", "")).contains(" 400 ", "22023");
            assertThat(exchange(server, "GET /" + "a".repeat(5000), "", "")).contains(" 400 ", "08P01");
            assertThat(exchange(server, "GET /missing", "", "")).contains(" 404 ");
            assertThat(exchange(server, "GET /echo", "", "")).contains(" 405 ");
            assertThat(exchange(server, "GET /errors/INSUFFICIENT_RESOURCES", "", ""))
                    .contains(" 429 ", "retry-after: 1")
                    .endsWith("{\"error\":{\"code\":\"53000\",\"message\":\"text\"}}");
            assertThat(exchange(server, "GET /errors/CONNECTION_FAILURE", "", ""))
                    .contains(" 503 ", "08006");
            assertThat(exchange(server, "GET /errors/DISK_FULL", "", "")).contains(" 500 ", "53100");
        }
    }

    @Test
    void pipelinedResponsesKeepRequestOrder() throws IOException {
        try (HttpServer server = startServer("127.0.0.1")) {
            assertThat(exchange(server, "GET /items/a HTTP/1.1\r\nHost: localhost\r\n\r\nGET /items/b", "", ""))
                    .containsSubsequence("\"a0\"", "\"b0\"");
        }
    }

    @Test
    void servesConcurrentLongPolls() {
        int pollCount = 1000;
        CountDownLatch arrivals = new CountDownLatch(pollCount);
        routes.add("GET", "/poll", Access.PUBLIC, _ -> {
            arrivals.countDown();
            arrivals.await();
            return HttpResponse.json(200, "done");
        });
        try (HttpServer server = startServer("127.0.0.1");
                ExecutorService executor = Executors.newFixedThreadPool(2);
                HttpClient client = HttpClient.newBuilder().executor(executor).build()) {
            var request = java.net.http.HttpRequest.newBuilder(
                            URI.create("http://127.0.0.1:" + server.getPort() + "/poll"))
                    .build();
            var responses = Stream.generate(() -> client.sendAsync(request, BodyHandlers.ofString()))
                    .limit(pollCount)
                    .toList();
            assertThat(responses).allMatch(response -> response.join().statusCode() == 200);
        }
    }

    @Test
    void usesHttpsOnWildcardAddress() throws IOException, InterruptedException {
        try (HttpServer server = startServer("0.0.0.0");
                HttpClient client = HttpClient.newBuilder()
                        .sslContext(TlsContexts.createJdkClientContext(directory.resolve("ca.pem")))
                        .build()) {
            var request = java.net.http.HttpRequest.newBuilder(
                            URI.create("https://127.0.0.1:" + server.getPort() + "/write"))
                    .header("Authorization", "Bearer source-7")
                    .expectContinue(true)
                    .POST(BodyPublishers.ofString("{}"))
                    .build();
            assertThat(client.send(request, BodyHandlers.ofString()).body()).isEqualTo("\"source-7\"");
        }
    }

    @Test
    void refusesOpenRequestOfRemovedUser() throws IOException {
        try (HttpServer server = startServer("127.0.0.1");
                Socket socket = beginRequest(server, "POST /write", "source-7", 0)) {
            users.update(new UserList(
                    1, List.of(Credentials.createUser("source-7", User.UserRole.SOURCE, 7, "new", "new"))));
            socket.getOutputStream().write(" ".repeat(1000).getBytes(StandardCharsets.UTF_8));

            assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                    .contains(" 401 ");
        }
    }

    @Test
    void withholdsResponseOfLongPollFromRemovedUser() throws IOException {
        routes.add("GET", "/poll", Access.QUERY, _ -> {
            users.update(new UserList(1, List.of()));
            return HttpResponse.json(200, "rows");
        });
        try (HttpServer server = startServer("127.0.0.1")) {
            assertThat(exchange(server, "GET /poll", "analyst", "")).contains(" 401 ");
        }
    }

    @Test
    void incompleteBodiesOfOneClientDoNotBlockAnother() throws IOException {
        List<Socket> sockets = new ArrayList<>();
        try (HttpServer server = startServer("127.0.0.1")) {
            for (int index = 0; index < 20; index++) {
                sockets.add(beginRequest(server, "GET /health", "", 999));
                sockets.add(beginRequest(server, "POST /echo", "analyst", 999));
            }

            assertThat(exchange(server, "POST /write", "source-7", " ".repeat(1000)))
                    .contains(" 200 ");
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    @Test
    void usersAreConfirmedOnlyOnceStoredAndADamagedFileAdmitsNobodyUntilItIsReplaced() throws IOException {
        startServer("127.0.0.1").close();
        Path file = directory.resolve("marker.users.json");
        Files.createDirectories(file.resolve("obstacle"));
        UserList remaining = new UserList(5, USERS.subList(0, 1));

        users.update(remaining);
        assertThat(users.getAuthenticator().findUser("source-7")).isEmpty();
        assertThat(users.getStored().version()).isZero();
        Files.delete(file.resolve("obstacle"));
        Files.delete(file);
        users.update(remaining);
        assertThat(users.getStored().version()).isEqualTo(5);

        Files.writeString(file, Files.readString(file).replace("\"version\":5", "\"version\":7"));
        startServer("127.0.0.1").close();
        assertThat(users.get().users()).isEmpty();

        users.update(new UserList(0, USERS));
        assertThat(users.getStored()).isEqualTo(new UserList(0, USERS));
    }

    @Test
    void operatorRemovesAUserAtTheSiteItself() throws IOException {
        try (HttpServer server = startServer("127.0.0.1")) {
            users.update(new UserList(
                    1,
                    List.of(
                            USERS.get(1),
                            Credentials.createUser("root", User.UserRole.OPERATOR, 0, "root", "password"))));
            assertThat(exchange(server, "DELETE /v1/users/root", "source-7", ""))
                    .contains(" 403 ");
            assertThat(exchange(server, "DELETE /v1/users/source-7", "root", ""))
                    .contains(" 200 ");
        }
        try (HttpServer server = startServer("127.0.0.1")) {
            assertThat(exchange(server, "POST /write", "source-7", "{}")).contains(" 401 ");

            users.update(
                    new UserList(2, List.of(Credentials.rotateSecrets(USERS.get(1), "new", "new"))).getSiteView(7));

            assertThat(exchange(server, "POST /write", "source-7", "{}")).contains(" 401 ");
            assertThat(exchange(server, "POST /write", "new", "{}")).contains(" 200 ");
        }
    }

    @Test
    void closesTheLongestIdleConnectionAtTheLimit() throws IOException {
        connectionLimit = new ConnectionLimit(3);
        try (HttpServer server = startServer("127.0.0.1");
                Socket authorized = beginRequest(server, "POST /write", "source-7", 999);
                Socket oldest = beginRequest(server, "GET /health", "", 0);
                Socket newest = beginRequest(server, "GET /health", "", 999)) {
            assertThat(exchange(server, "POST /write", "source-7", "{}")).contains(" 200 ");

            assertThat(readUntilClosed(oldest)).isEqualToIgnoringWhitespace("Continue");
            authorized.getOutputStream().write(' ');
            assertThat(readUntilClosed(authorized)).contains(" 200 ");
            newest.getOutputStream().write(' ');
            assertThat(readUntilClosed(newest)).contains(" 503 ");
        }
    }

    @Test
    void refusesAClientWithAnErrorBeforeTheLimitIsReached() throws IOException {
        connectionLimit = new ConnectionLimit(3);
        try (HttpServer server = startServer("127.0.0.1");
                Socket first = beginRequest(server, "POST /write", "source-7", 999);
                Socket second = beginRequest(server, "POST /write", "source-7", 999)) {
            assertThat(exchange(server, "POST /write", "source-7", "{}")).contains(" 429 ", "too many clients");

            for (Socket admitted : List.of(first, second)) {
                admitted.getOutputStream().write(' ');
                assertThat(readUntilClosed(admitted)).contains(" 200 ");
            }
        }
    }

    @Test
    void unreadResponsesTakeLittleDirectMemoryAndYieldToAnotherUser() throws IOException {
        byte[] body = new byte[LARGE_BODY_BYTES];
        new Random(1).nextBytes(body);
        routes.add("GET", "/large", Access.QUERY, _ -> HttpResponse.of(200, "text/plain", body));
        routes.add("GET", "/other", Access.WRITE, _ -> HttpResponse.of(200, "text/plain", body));
        try (HttpServer server = startServer("127.0.0.1");
                Socket first = beginResponse(server, "/large", "analyst");
                Socket second = beginResponse(server, "/large", "analyst")) {
            assertThat(ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
                            .mapToLong(BufferPoolMXBean::getMemoryUsed)
                            .sum())
                    .isLessThan(LARGE_BODY_BYTES);

            try (Socket other = beginResponse(server, "/other", "source-7")) {
                byte[] received = other.getInputStream().readAllBytes();
                assertThat(Arrays.mismatch(
                                received, received.length - body.length, received.length, body, 0, body.length))
                        .isEqualTo(-1);
            }

            assertThat(List.of(
                            first.getInputStream().readAllBytes().length > body.length,
                            second.getInputStream().readAllBytes().length > body.length))
                    .as("which responses are complete")
                    .containsExactlyInAnyOrder(false, true);
        }
    }

    /** Returns once the status line of a successful response has arrived. */
    private static Socket beginResponse(HttpServer server, String path, String token) throws IOException {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort());
        String request =
                "GET " + path + " HTTP/1.1\r\nConnection: close\r\nAuthorization: Bearer " + token + "\r\n\r\n";
        socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
        assertThat(socket.getInputStream().readNBytes(12))
                .asString(StandardCharsets.UTF_8)
                .isEqualTo("HTTP/1.1 200");
        return socket;
    }

    private static String readUntilClosed(Socket socket) throws IOException {
        socket.setSoTimeout(30_000);
        return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }

    /** Returns once the server has routed a request for 1,000 bytes, of which sentByteCount have been sent. */
    private static Socket beginRequest(HttpServer server, String target, String token, int sentByteCount)
            throws IOException {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort());
        String request = target + " HTTP/1.1\r\nConnection: close\r\nExpect: 100-continue\r\nAuthorization: Bearer "
                + token + "\r\nContent-Length: 1000\r\n\r\n" + " ".repeat(sentByteCount);
        socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
        assertThat(socket.getInputStream().readNBytes(12))
                .asString(StandardCharsets.UTF_8)
                .isEqualTo("HTTP/1.1 100");
        return socket;
    }

    private HttpServer startServer(String host) {
        TlsFiles tls = CertificateAuthority.loadOrCreate(directory).issue("site-7", List.of("127.0.0.1"), directory);
        Settings settings = new Settings(Map.of("http.max_body_bytes", "1000"));
        NodeConfig config = new NodeConfig(
                "site-7",
                Role.SITE,
                7,
                host,
                0,
                0,
                directory,
                null,
                directory.resolve("marker"),
                tls,
                USERS,
                null,
                null,
                settings);
        users = new LiveUsers(config);
        return HttpServer.start(config, users, routes, connectionLimit, 2L * LARGE_BODY_BYTES);
    }

    private static String exchange(HttpServer server, String target, String token, String body) throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort())) {
            String request = target + " HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nAuthorization: Bearer "
                    + token + "\r\nContent-Length: " + body.length() + "\r\n\r\n" + body;
            socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
            return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        }
    }
}
