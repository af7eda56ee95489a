package dev.carpool.bench.replay;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class ApiClientTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final String ANSWER = "HTTP/1.1 200 OK\r\nContent-Length: 1\r\n\r\n";

    @AutoClose
    private final ServerSocket server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());

    @AutoClose
    private final ApiClient client = new ApiClient(new ClusterEndpoints("token", null, List.of(), List.of(), Map.of()));

    ApiClientTest() throws IOException {}

    @Test
    void reusesAConnectionAndReplacesItOnceTheServerHasClosedIt() throws InterruptedException {
        startServer(List.of(
                List.of(
                        ANSWER + "1",
                        "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1\r\n2\r\n1\r\n3\r\n0\r\n\r\n"),
                List.of("HTTP/1.1 429 Too Many Requests\r\n\r\n4")));

        assertThat(List.of(sendRequest(), sendRequest(), sendRequest())).containsExactly("200 1", "200 23", "429 4");
    }

    @Test
    void incompleteResponseIsAnUnknownOutcome() throws InterruptedException {
        startServer(List.of(List.of(ANSWER), List.of("HTTP/1.1 OK\r\n"), List.of("")));

        assertThat(List.of(sendRequest(), sendRequest(), sendRequest())).containsOnly("0 ");
    }

    private String sendRequest() throws InterruptedException {
        ApiClient.Response response =
                client.sendRequest(URI.create("http://localhost:" + server.getLocalPort()), "/", null, TIMEOUT);
        return response.status() + " " + response.body().asText();
    }

    /** Each list has the responses of one connection, which is closed after the last. */
    private void startServer(List<List<String>> connections) {
        Thread.ofVirtual().start(() -> {
            for (List<String> responses : connections) {
                try (Socket socket = server.accept()) {
                    BufferedReader requests =
                            new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1));
                    for (String response : responses) {
                        assertThat(requests.lines().takeWhile(line -> !line.isEmpty()))
                                .contains("Authorization: Bearer token");
                        socket.getOutputStream().write(response.getBytes(ISO_8859_1));
                    }
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }
        });
    }
}
