package dev.carpool.gateway;

import static dev.carpool.gateway.TestingCoordinators.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.ErrorCode;
import dev.carpool.core.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The HTTP status of a statement that fails at {@code POST /v1/statements}. */
final class StatementErrorTest {
    private static TestingCoordinators cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = new TestingCoordinators(directory, 1, Map.of("tables.quota_mib.ann", "1"));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void staleSourceGives409() {
        cluster.scheduler.stalenessMs = 100_000;
        try {
            assertThat(runStatement("CREATE TABLE stale AS SELECT id FROM items"))
                    .isEqualTo("409 72000");
        } finally {
            cluster.scheduler.stalenessMs = 0;
        }
    }

    @ParameterizedTest
    @CsvSource({"QUERY_CANCELED, 409 57014", "INTERNAL_ERROR, 500 XX000"})
    void failedReadOfTheSourceGives500OnlyForAnInternalError(ErrorCode code, String expected) {
        cluster.scheduler.pageReadFailures.add(code);

        assertThat(runStatement("CREATE TABLE copied AS SELECT id FROM items")).isEqualTo(expected);
    }

    @Test
    void exceededQuotaGives409() {
        assertThat(runStatement("CREATE TABLE large AS SELECT repeat('x', 400000) FROM generate_series(1, 4)"))
                .isEqualTo("409 53400");
    }

    @Test
    void missingSchemaGives400() {
        assertThat(runStatement("CREATE TABLE missing.budget (id int)")).isEqualTo("400 3F000");
    }

    @Test
    void dataArrivesUnchangedOrIsRefused() throws SQLException {
        String bodyFormat = "{\"sql\": \"COPY names FROM STDIN (ENCODING '%s')\", \"data\": \"%s\"}";
        runStatement("CREATE TABLE names (name text)");

        assertThat(sendBody(bodyFormat.formatted("WIN1252", "Café"))).startsWith("200");
        assertThat(sendBody(bodyFormat.formatted("WIN1252", "Łódź"))).isEqualTo("400 22021");
        assertThat(sendBody(bodyFormat.formatted("UTF8", "\\ud83d"))).isEqualTo("400 22021");

        try (Connection connection = TestingSessions.connect(cluster, 0, "ann", "ann", "")) {
            assertThat(queryRows(connection, "TABLE names")).containsExactly("Café");
        }
    }

    /** Returns the HTTP status and the SQLSTATE. */
    private static String runStatement(String sql) {
        return sendBody(Json.toText(Map.of("sql", sql)));
    }

    private static String sendBody(String body) {
        TestingCoordinators.Response response = cluster.send(0, "ann", "POST", "/v1/statements", body);
        return response.status() + " " + response.getErrorCode();
    }
}
