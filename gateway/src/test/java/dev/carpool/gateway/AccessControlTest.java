package dev.carpool.gateway;

import static dev.carpool.gateway.TestingCoordinators.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.Json;
import dev.carpool.core.config.User;
import dev.carpool.core.config.User.UserRole;
import dev.carpool.gateway.http.UserRoutes;
import dev.carpool.transport.security.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Users are changed at coordinator 0, and connect to coordinator 1. */
class AccessControlTest {
    private static TestingCoordinators cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = new TestingCoordinators(directory, 3, Map.of());
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @AfterEach
    void resetScheduler() {
        cluster.scheduler.isHolding = false;
        cluster.scheduler.stalenessMs = 0;
        cluster.scheduler.heldExecutions.clear();
    }

    @ParameterizedTest
    @ValueSource(strings = {"disable", "require"})
    void removalEndsTheUsersConnectionsAndQueries(String sslMode) throws SQLException {
        setExtraUsers(createAnalyst("eve", Map.of()));
        try (Connection idle = connect("eve", "sslmode=" + sslMode);
                Connection busy = connect("eve", "sslmode=" + sslMode);
                Connection other = connect("ann", "")) {
            cluster.scheduler.isHolding = true;
            FutureTask<Boolean> execution =
                    new FutureTask<>(() -> busy.createStatement().execute("SELECT 1"));
            Thread.ofVirtual().start(execution);
            TestingCoordinators.waitUntil("the query runs", () -> !cluster.scheduler.heldExecutions.isEmpty());

            setExtraUsers();

            assertThatThrownBy(execution::get).hasCauseInstanceOf(SQLException.class);
            assertThatThrownBy(() -> idle.unwrap(PGConnection.class).getNotifications(60_000))
                    .hasMessageContaining("terminating connection because user \"eve\" was removed");
            assertThat(busy.isValid(60)).isFalse();
            assertThat(other.isValid(60)).isTrue();
        }
        TestingCoordinators.waitUntil(
                "the query is cancelled", cluster.scheduler.heldExecutions.getFirst()::isCancelled);
        assertThatThrownBy(() -> connect("eve", "")).hasMessageContaining("password authentication failed");
        assertThat(cluster.post(2, "eve", Map.of("sql", "SELECT 1")).status()).isEqualTo(401);
    }

    @Test
    void newUserCannotReadTheResultsOfARemovedUserOfItsName() {
        setExtraUsers(createAnalyst("sam", Map.of()));
        String path = "/v1/queries/"
                + cluster.post(1, "sam", Map.of("sql", "SELECT 1"))
                        .body()
                        .get("query_id")
                        .asText();
        assertThat(cluster.send(1, "sam", "GET", path + "?wait_ms=60000", "").status())
                .isEqualTo(200);

        setExtraUsers();
        setExtraUsers(createAnalyst("sam", Map.of()));

        assertThat(cluster.send(1, "sam", "GET", path, "").status()).isEqualTo(404);
    }

    @Test
    void usersDefaultAcceptsStaleAnswersUnlessTheConnectionOverridesIt() throws SQLException {
        setExtraUsers(createAnalyst("dashboard", Map.of("carpool.on_stale", "warning")));
        cluster.scheduler.stalenessMs = 61_000;
        try (Connection lenient = connect("dashboard", "");
                Connection strict = connect("dashboard", "options=-c%20carpool.on_stale=error")) {
            lenient.createStatement().execute("DISCARD ALL");
            assertThat(queryRows(lenient, "SELECT count(*) FROM items")).containsExactly("250");
            assertThatThrownBy(() -> queryRows(strict, "SELECT count(*) FROM items"))
                    .hasMessageContaining("stale answer");
        }
    }

    @Test
    void invalidChangeIsRefused() {
        List<User> configured = cluster.getConfig(0).users();
        assertThat(putUsers("ann", configured).status()).isEqualTo(403);
        assertThat(putUsers("operator", List.of(createAnalyst("eve", Map.of())))
                        .body()
                        .toString())
                .contains("no operator");
        for (User invalid :
                List.of(createAnalyst("ann", Map.of()), createAnalyst("eve", Map.of("carpool.on_stale", "x")))) {
            assertThat(putUsers(
                                    "operator",
                                    Stream.concat(configured.stream(), Stream.of(invalid))
                                            .toList())
                            .status())
                    .isEqualTo(400);
        }
    }

    private static User createAnalyst(String name, Map<String, String> settings) {
        User user = Credentials.createUser(name, UserRole.ANALYST, 0, name, name);
        return new User(name, user.role(), 0, user.tokenSha256(), user.scramVerifier(), null, settings);
    }

    private static void setExtraUsers(User... users) {
        assertThat(putUsers(
                                "operator",
                                Stream.concat(cluster.getConfig(0).users().stream(), Stream.of(users))
                                        .toList())
                        .status())
                .isEqualTo(200);
        TestingCoordinators.waitUntil(
                "every node has the users",
                () -> cluster.send(0, "operator", "GET", "/v1/users", "")
                        .body()
                        .get("pending_nodes")
                        .isEmpty());
    }

    private static TestingCoordinators.Response putUsers(String caller, List<User> users) {
        return cluster.send(
                0,
                caller,
                "PUT",
                "/v1/users",
                Json.MAPPER.valueToTree(new UserRoutes.Change(users)).toString());
    }

    private static Connection connect(String name, String options) throws SQLException {
        return cluster.connect(1, "user=%s&password=%s&%s".formatted(name, name, options));
    }
}
