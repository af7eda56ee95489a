package dev.carpool.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class UserSettingsApiTest {
    @Test
    void refusesANewInvalidByteaOutput(@TempDir Path directory) throws IOException {
        try (TestingCoordinators cluster = new TestingCoordinators(directory, 1, Map.of())) {
            assertThat(List.of(putByteaOutput(cluster, "escape"), putByteaOutput(cluster, "escaep")))
                    .containsExactly(200, 400);
        }
    }

    /** Sets the first user's default, and returns the HTTP status. */
    private static int putByteaOutput(TestingCoordinators cluster, String value) {
        ObjectNode body =
                cluster.send(0, "operator", "GET", "/v1/users", "").body().deepCopy();
        body.retain("users").withObject("/users/0/settings").put("bytea_output", value);
        return cluster.send(0, "operator", "PUT", "/v1/users", body.toString()).status();
    }
}
