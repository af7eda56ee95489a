package dev.carpool.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.coordinator.CoordinatorNode;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Json;
import dev.carpool.core.config.User;
import dev.carpool.gateway.http.UserRoutes;
import dev.carpool.transport.security.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

final class ConsoleSessionsTest {
    @Test
    void signOutAndRevocationEndSessionsAtEveryCoordinator(@TempDir Path directory) throws IOException {
        try (TestingCoordinators cluster = new TestingCoordinators(directory, 3, Map.of())) {
            String first = signIn(cluster, 0, "ann");
            String second = signIn(cluster, 1, "ann");
            String other = signIn(cluster, 1, "bob");
            awaitStatus(cluster, first, 200);
            assertThat(postSession(cluster, 0, first).status()).isEqualTo(400);
            assertThat(cluster.send(0, first, "GET", "/v1/users", "").status()).isEqualTo(403);

            assertThat(cluster.send(1, second, "DELETE", "/v1/sessions", "").status())
                    .isEqualTo(200);

            awaitStatus(cluster, first, 401);
            awaitStatus(cluster, second, 401);
            awaitStatus(cluster, signIn(cluster, 2, "ann"), 200);
            awaitStatus(cluster, other, 200);

            List<User> remaining = cluster.getConfig(0).users().stream()
                    .filter(user -> !user.name().equals("bob"))
                    .toList();
            cluster.send(0, "operator", "PUT", "/v1/users", Json.toText(UserRoutes.Change.of(null, remaining)));
            awaitStatus(cluster, other, 401);
        }
    }

    @Test
    void coordinatorWithoutAMajorityStartsSessionsButRevivesNone(@TempDir Path directory) throws IOException {
        try (TestingCoordinators cluster = new TestingCoordinators(directory, 3, Map.of())) {
            String ended = signIn(cluster, 0, "ann");
            String open = signIn(cluster, 0, "bob");
            cluster.stopNode(0);
            assertThat(cluster.send(1, "ann", "DELETE", "/v1/sessions", "").status())
                    .isEqualTo(200);
            List.of(1, 2).forEach(cluster::stopNode);
            cluster.startNode(0);

            String local = signIn(cluster, 0, "operator");
            assertThat(getStatus(cluster, 0, local)).isEqualTo(200);
            assertThat(getStatus(cluster, 0, ended)).isEqualTo(503);

            List.of(1, 2).forEach(cluster::startNode);
            awaitStatus(cluster, ended, 401);
            awaitStatus(cluster, open, 200);
            assertThat(getStatus(cluster, 0, local)).isEqualTo(200);
            cluster.send(1, "operator", "DELETE", "/v1/sessions", "");
            awaitStatus(cluster, local, 401);
        }
    }

    @Test
    void signOutEndsTheSessionsOfARenamedUser(@TempDir Path directory) throws IOException {
        try (TestingCoordinators cluster = new TestingCoordinators(directory, 1, Map.of())) {
            String session = signIn(cluster, 0, "ann");
            List<User> renamed = cluster.getConfig(0).users().stream()
                    .map(user -> user.name().equals("ann")
                            ? Credentials.createUser("anna", user.role(), 0, "ann", "ann")
                            : user)
                    .toList();
            assertThat(cluster.send(0, "operator", "PUT", "/v1/users", Json.toText(UserRoutes.Change.of(null, renamed)))
                            .status())
                    .isEqualTo(200);

            assertThat(cluster.send(0, session, "DELETE", "/v1/sessions", "").status())
                    .isEqualTo(200);

            assertThat(getStatus(cluster, 0, session)).isEqualTo(401);
        }
    }

    @Test
    void signOutAtAnotherCoordinatorEndsARenamedUsersLocalSession(@TempDir Path directory) throws IOException {
        try (TestingCoordinators cluster = new TestingCoordinators(directory, 3, Map.of())) {
            CoordinatorNode.Services services = cluster.getServices(0);
            String local;
            // The log applies each command under the table's monitor.
            synchronized (services.log().getTable()) {
                local = services.users()
                        .getSessions()
                        .startSession("ann", Credentials.digestToken("ann"))
                        .token();
            }
            List<User> renamed = cluster.getConfig(0).users().stream()
                    .map(user -> user.name().equals("ann")
                            ? Credentials.createUser("anna", user.role(), 0, "ann", "ann")
                            : user)
                    .toList();
            assertThat(cluster.send(1, "operator", "PUT", "/v1/users", Json.toText(UserRoutes.Change.of(null, renamed)))
                            .status())
                    .isEqualTo(200);
            assertThat(getStatus(cluster, 0, local)).isEqualTo(200);

            assertThat(cluster.send(1, "ann", "DELETE", "/v1/sessions", "").status())
                    .isEqualTo(200);

            services.log().awaitCommittedEntries();
            assertThat(getStatus(cluster, 0, local)).isEqualTo(401);
        }
    }

    @Test
    @Timeout(120)
    void roleGetsNoLocalSessionWhileTheLogAppliesNoCommand(@TempDir Path directory) throws IOException {
        try (TestingCoordinators cluster = new TestingCoordinators(directory, 1, Map.of())) {
            CoordinatorNode.Services services = cluster.getServices(0);

            // The log applies each command under the table's monitor.
            synchronized (services.log().getTable()) {
                assertThatThrownBy(() -> services.users().getSessions().startReplicatedSession("north", "credential"))
                        .isInstanceOfSatisfying(
                                CarpoolException.class,
                                error -> assertThat(error.getCode()).isEqualTo(ErrorCode.CANNOT_CONNECT_NOW));
            }
        }
    }

    private static TestingCoordinators.Response postSession(TestingCoordinators cluster, int index, String token) {
        return cluster.send(index, token, "POST", "/v1/sessions", Json.toText(Map.of("token", token)));
    }

    static String signIn(TestingCoordinators cluster, int index, String token) {
        return postSession(cluster, index, token).body().get("token").asText();
    }

    static int getStatus(TestingCoordinators cluster, int index, String token) {
        return cluster.send(index, token, "GET", "/v1/users/me", "").status();
    }

    static void awaitStatus(TestingCoordinators cluster, String token, int expectedStatus) {
        TestingCoordinators.waitUntil(
                "every coordinator answers " + expectedStatus,
                () -> IntStream.range(0, 3).allMatch(index -> getStatus(cluster, index, token) == expectedStatus));
    }
}
