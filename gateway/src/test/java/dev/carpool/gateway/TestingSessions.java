package dev.carpool.gateway;

import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.carpool.core.Json;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Base64;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** Helpers of the tests of roles. A role's name is also its password. */
final class TestingSessions {
    private TestingSessions() {}

    static Connection connect(TestingCoordinators cluster, int index, String name, String password, String options)
            throws SQLException {
        return DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:%d/carpool?socketTimeout=120&%s"
                        .formatted(cluster.getConfig(index).postgresPort(), options),
                name,
                password);
    }

    static void execute(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    /** Returns the SQLSTATE of an action, which is 00000 if it succeeds. */
    static String getSqlState(ThrowingCallable action) {
        SQLException error = catchThrowableOfType(SQLException.class, action);
        return error == null ? "00000" : error.getSQLState();
    }

    static String getSqlState(Connection connection, String sql) {
        return getSqlState(() -> execute(connection, sql));
    }

    /** Returns the session token of a password, or the status of the refusal. */
    static String signIn(TestingCoordinators cluster, int index, String name, String password)
            throws IOException, InterruptedException {
        try (HttpClient client = HttpClient.newHttpClient()) {
            HttpResponse<String> response = client.send(
                    HttpRequest.newBuilder(URI.create("http://127.0.0.1:%d/v1/logins"
                                    .formatted(cluster.getConfig(index).httpPort())))
                            .header(
                                    "Authorization",
                                    "Basic "
                                            + Base64.getEncoder()
                                                    .encodeToString(
                                                            (name + ":" + password).getBytes(StandardCharsets.UTF_8)))
                            .timeout(Duration.ofMinutes(2))
                            .POST(HttpRequest.BodyPublishers.noBody())
                            .build(),
                    HttpResponse.BodyHandlers.ofString());
            return response.statusCode() == 200
                    ? Json.MAPPER.readTree(response.body()).get("token").asText()
                    : Integer.toString(response.statusCode());
        }
    }
}
