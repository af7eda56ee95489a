package dev.carpool.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Json;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.gateway.TestingCoordinators.Response;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HttpApiTest {
    private static TestingCoordinators cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = new TestingCoordinators(directory, 3, Map.of("admission.max_active_queries", "10"));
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

    @Test
    void laterPageIsNeverUnfinishedAtAnotherCoordinator() {
        int leader = cluster.getLeaderIndex(0);
        for (int index = 0; index < 30; index++) {
            String queryId = cluster.submitQuery(leader, Map.of("sql", "SELECT id FROM items ORDER BY id"));
            String nextUrl =
                    cluster.awaitQuery(leader, queryId).body().get("next_url").asText();

            assertThat(cluster.send((leader + 1) % 3, "ann", "GET", nextUrl, "")
                            .body()
                            .get("rows"))
                    .isNotEmpty();
        }
    }

    @Test
    void catalogDropsTablesOnlyWithConfirmation(@TempDir Path directory) throws IOException {
        try (TestingCoordinators single = new TestingCoordinators(directory, 1, Map.of())) {
            TestingCoordinators.waitUntil(
                    "the catalog is logged",
                    () -> single.send(0, "operator", "GET", "/v1/catalog", "").status() == 200);
            String body = "{\"expected_version\": 0, \"tables\": []";

            TestingCoordinators.Response refusal = single.send(0, "operator", "PUT", "/v1/catalog", body + "}");

            assertThat(refusal.status()).isEqualTo(400);
            assertThat(refusal.body().toString()).contains("table items", "allow_drop");
            assertThat(single.send(0, "operator", "GET", "/v1/catalog", "")
                            .body()
                            .get("tables"))
                    .isNotEmpty();
            assertThat(single.send(0, "operator", "PUT", "/v1/catalog", body + ", \"allow_drop\": true}")
                            .body()
                            .get("tables"))
                    .isEmpty();
        }
    }

    @Test
    void catalogAddsRequiredColumnsOnlyWithConfirmation(@TempDir Path directory) throws IOException {
        try (TestingCoordinators single = new TestingCoordinators(directory, 1, Map.of())) {
            TestingCoordinators.waitUntil(
                    "the catalog is logged",
                    () -> single.send(0, "operator", "GET", "/v1/catalog", "").status() == 200);
            ObjectNode change =
                    Json.MAPPER.valueToTree(Map.of("expected_version", 0, "tables", TestingScheduler.CATALOG.tables()));
            change.withArray("/tables/0/columns")
                    .add(Json.MAPPER.<JsonNode>valueToTree(new ColumnSchema("quantity", SqlType.INTEGER, false)))
                    .add(Json.MAPPER.<JsonNode>valueToTree(new ColumnSchema("remark", SqlType.TEXT, true)))
                    .add(Json.MAPPER
                            .<ObjectNode>valueToTree(new ColumnSchema("created", SqlType.DATE, true))
                            .put("default_error", "current_date"));

            Response refusal = single.send(0, "operator", "PUT", "/v1/catalog", change.toString());

            assertThat(refusal.status()).isEqualTo(400);
            assertThat(refusal.body().toString())
                    .contains(".quantity", ".created")
                    .doesNotContain("remark");
            change.put("allow_required_columns", true);
            assertThat(single.send(0, "operator", "PUT", "/v1/catalog", change.toString())
                            .status())
                    .isEqualTo(200);
        }
    }

    @Test
    void keyLengthCountsCodePoints() {
        String key = Character.toString(0x1F600).repeat(256);

        cluster.awaitQuery(0, cluster.submitQuery(0, Map.of("sql", "SELECT 1", "idempotency_key", key)));
        assertThat(cluster.post(0, "ann", Map.of("sql", "SELECT 1", "idempotency_key", key + "x"))
                        .status())
                .isEqualTo(400);
        assertThat(cluster.send(
                                0,
                                "ann",
                                "POST",
                                "/v1/queries",
                                "{\"sql\": \"SELECT 1\", \"idempotency_key\": \"\\udc00\"}")
                        .status())
                .isEqualTo(400);
    }

    @Test
    void pagesOfAnAnswerComeFromAnyCoordinator() {
        String queryId = cluster.submitQuery(
                0, Map.of("sql", "SELECT id, price FROM items ORDER BY id", "min_version", 5_000_000));
        JsonNode page = cluster.awaitQuery(1, queryId).body();

        assertThat(page.get("state").asText()).isEqualTo("succeeded");
        assertThat(page.get("snapshot_version").asLong()).isEqualTo(5_000_000);
        assertThat(page.get("columns").toString()).isEqualTo("""
                [{"name":"id","type":"integer"},{"name":"price","type":"numeric"}]""");
        assertThat(page.at("/rows/0").toString()).isEqualTo("[\"1\",\"1.25\"]");
        assertThat(page.get("row_count").asInt()).isEqualTo(TestingScheduler.ITEM_COUNT);
        assertThat(page.get("lagging_sites")).isEmpty();
        List<Integer> ids = new ArrayList<>();
        page.get("rows").forEach(row -> ids.add(row.get(0).asInt()));
        while (!page.get("next_url").isNull()) {
            page = cluster.send(2, "ann", "GET", page.get("next_url").asText(), "")
                    .body();
            page.get("rows").forEach(row -> ids.add(row.get(0).asInt()));
        }
        assertThat(ids)
                .isEqualTo(IntStream.rangeClosed(1, TestingScheduler.ITEM_COUNT)
                        .boxed()
                        .toList());
    }

    @Test
    void catalogQueryIsAnsweredInItsOrder() {
        String sql =
                "SELECT column_name, ordinal_position AS row_index -- comment\nFROM information_schema.columns ORDER BY 2 DESC;";
        JsonNode answer = cluster.awaitQuery(1, cluster.submitQuery(0, Map.of("sql", sql)))
                .body();

        assertThat(answer.get("columns").findValuesAsText("name")).containsExactly("column_name", "row_index");
        assertThat(answer.get("rows").toString()).isEqualTo("[[\"price\",\"3\"],[\"name\",\"2\"],[\"id\",\"1\"]]");
    }

    @Test
    void syntaxErrorHasItsPositionInCharacters() {
        assertThat(cluster.post(0, "ann", Map.of("sql", "EXPLAIN SELECT '😀' FROM FROM"))
                        .body()
                        .at("/error/position")
                        .asInt())
                .isEqualTo(25);
    }

    @Test
    void acknowledgedQueryIsNeverUnknown() {
        for (int round = 0; round < 30; round++) {
            Map<String, String> body = Map.of("sql", "SELECT 1", "idempotency_key", "key-" + round);
            String queryId = cluster.submitQuery(round % 3, body);

            assertThat(cluster.awaitQuery((round + 1) % 3, queryId).status()).isEqualTo(200);
            assertThat(cluster.submitQuery((round + 2) % 3, body)).isEqualTo(queryId);
        }
    }

    @Test
    void reusedKeyWithAnotherQueryIsAConflict() {
        String queryId = cluster.submitQuery(0, Map.of("sql", "SELECT 1", "idempotency_key", "reused"));
        cluster.awaitQuery(0, queryId);

        assertThat(cluster.post(1, "ann", Map.of("sql", "SELECT 2", "idempotency_key", "reused"))
                        .status())
                .isEqualTo(409);
        assertThat(cluster.post(2, "ann", Map.of("sql", "SELECT 1", "idempotency_key", "reused", "min_version", 5))
                        .status())
                .isEqualTo(409);
        assertThat(cluster.submitQuery(1, Map.of("sql", "SELECT 1", "idempotency_key", "reused", "timeout_ms", 9000)))
                .isEqualTo(queryId);
    }

    @Test
    void pageReadSurvivesReconnectionAndReportsLostRows() {
        String queryId = cluster.submitQuery(0, Map.of("sql", "SELECT 1"));
        cluster.scheduler.pageReadFailures.addAll(List.of(ErrorCode.CONNECTION_FAILURE, ErrorCode.CONNECTION_FAILURE));
        assertThat(cluster.awaitQuery(0, queryId).body().at("/rows/0/0").asText())
                .isEqualTo("1");

        // The second failure is that of the recomputed result.
        cluster.scheduler.pageReadFailures.addAll(List.of(ErrorCode.UNDEFINED_OBJECT, ErrorCode.UNDEFINED_OBJECT));
        assertThat(cluster.awaitQuery(0, queryId).body().at("/rows/0/0").asText())
                .isEqualTo("1");

        // A read gives up after the original result and eight replacements.
        cluster.scheduler.pageReadFailures.addAll(Collections.nCopies(9, ErrorCode.UNDEFINED_OBJECT));
        assertThat(cluster.awaitQuery(0, queryId))
                .extracting(Response::status, Response::getErrorCode)
                .containsExactly(410, "55000");
    }

    @Test
    void staleAnswerNamesTheLaggingSites() {
        cluster.scheduler.stalenessMs = 60_001;
        JsonNode answer = cluster.awaitQuery(0, cluster.submitQuery(0, Map.of("sql", "SELECT 1")))
                .body();

        assertThat(answer.get("stale").asBoolean()).isTrue();
        assertThat(answer.get("lagging_sites").toString()).isEqualTo("[7]");
    }

    @Test
    void explainReturnsThePlanColumn() {
        JsonNode answer = cluster.awaitQuery(0, cluster.submitQuery(0, Map.of("sql", "EXPLAIN ANALYZE SELECT 1, 2")))
                .body();

        assertThat(answer.at("/columns/0/name").asText()).isEqualTo("QUERY PLAN");
        assertThat(answer.get("rows").toString()).isEqualTo("[[\"ANALYZE\"]]");
    }

    @Test
    void invalidRequestsGet400WithSqlState() {
        Map.<Map<String, ?>, String>of(
                        Map.of("sql", "SELEC 1"), "42601",
                        Map.of("sql", "SELECT * FROM missing"), "42P01",
                        Map.of("sql", "SELECT 1" + " ".repeat(1 << 20)), "54000",
                        Map.of("sql", "SELECT 1", "min_version", Long.MAX_VALUE), "22023",
                        Map.of("sql", "SELECT 1", "timeout_ms", -1), "22023",
                        Map.of(), "22023")
                .forEach((body, code) -> assertThat(cluster.post(0, "ann", body))
                        .extracting(Response::status, Response::getErrorCode)
                        .containsExactly(400, code));
    }

    @Test
    void queryIsVisibleToItsUserAndOperatorsOnly() {
        String path = "/v1/queries/" + cluster.submitQuery(0, Map.of("sql", "SELECT 1"));

        assertThat(cluster.send(1, "bob", "GET", path, "").status()).isEqualTo(404);
        assertThat(cluster.send(1, "bob", "DELETE", path, "").status()).isEqualTo(404);
        assertThat(cluster.send(1, "operator", "GET", path + "?wait_ms=60000", "")
                        .status())
                .isEqualTo(200);
        assertThat(cluster.post(1, "till", Map.of("sql", "SELECT 1")).status()).isEqualTo(403);
        assertThat(cluster.awaitQuery(1, "999999").status()).isEqualTo(404);
        assertThat(cluster.awaitQuery(1, "x").status()).isEqualTo(404);
    }

    @Test
    void cancellationReachesTheScheduler() {
        cluster.scheduler.isHolding = true;
        String queryId = cluster.submitQuery(0, Map.of("sql", "SELECT 1"));
        TestingCoordinators.waitUntil("the query runs", () -> !cluster.scheduler.heldExecutions.isEmpty());

        assertThat(cluster.send(1, "ann", "DELETE", "/v1/queries/" + queryId, "")
                        .body()
                        .get("state")
                        .asText())
                .isEqualTo("cancelled");
        TestingCoordinators.waitUntil(
                "the execution is cancelled", cluster.scheduler.heldExecutions.getFirst()::isCancelled);
    }

    @Test
    void queryFailsAfterItsTimeout() {
        cluster.scheduler.isHolding = true;
        Response response = cluster.awaitQuery(0, cluster.submitQuery(0, Map.of("sql", "SELECT 1", "timeout_ms", 1)));

        assertThat(response.body().get("state").asText()).isEqualTo("failed");
        assertThat(response.getErrorCode()).isEqualTo("57014");
    }

    @Test
    void retriesOfAnUncommittedSubmissionTakeNoFurtherSlots() {
        cluster.scheduler.isHolding = true;
        Set<String> queryIds = new HashSet<>();
        for (int index = 0; index < 7; index++) {
            queryIds.add(cluster.submitQuery(0, Map.of("sql", "SELECT 1")));
        }
        // The long statement keeps the first attempt in the compiler while the others arrive.
        String sql = IntStream.range(0, 400)
                .mapToObj(index -> "id + " + index)
                .collect(Collectors.joining(", ", "SELECT ", " FROM items"));

        List<CompletableFuture<Response>> attempts = IntStream.range(0, 20)
                .mapToObj(_ -> CompletableFuture.supplyAsync(
                        () -> cluster.post(0, "ann", Map.of("sql", sql, "idempotency_key", "pending")),
                        Thread::startVirtualThread))
                .toList();
        List<Response> responses =
                attempts.stream().map(CompletableFuture::join).toList();
        responses.forEach(
                response -> queryIds.add(response.body().path("query_id").asText("1")));
        queryIds.forEach(queryId -> cluster.send(0, "operator", "DELETE", "/v1/queries/" + queryId, ""));

        assertThat(responses).extracting(Response::status).containsOnly(202);
        assertThat(queryIds).hasSize(8);
    }

    @Test
    void overloadRefusesTheHeavyUserButNotItsRetries() {
        cluster.scheduler.isHolding = true;
        List<String> queryIds = new ArrayList<>();
        for (int index = 0; index < 8; index++) {
            queryIds.add(cluster.submitQuery(0, Map.of("sql", "SELECT 1", "idempotency_key", "heavy-" + index)));
        }

        Response refusal = cluster.post(0, "ann", Map.of("sql", "SELECT 1", "idempotency_key", "one-more"));
        assertThat(refusal.status()).isEqualTo(429);
        assertThat(refusal.retryAfter()).contains("1");
        assertThat(cluster.submitQuery(1, Map.of("sql", "SELECT 1", "idempotency_key", "heavy-7")))
                .isEqualTo(queryIds.getLast());
        Response other = cluster.post(0, "bob", Map.of("sql", "SELECT 1"));
        assertThat(other.status()).isEqualTo(202);

        queryIds.add(other.body().get("query_id").asText());
        queryIds.forEach(queryId -> cluster.send(0, "operator", "DELETE", "/v1/queries/" + queryId, ""));
    }

    @Test
    void everyCoordinatorReportsTheLeadersState() {
        for (int index = 0; index < 3; index++) {
            assertThat(cluster.send(index, "ann", "GET", "/v1/status", "")
                            .body()
                            .get("term")
                            .asLong())
                    .isPositive();
            assertThat(cluster.send(index, "ann", "GET", "/v1/windows", "")
                            .body()
                            .at("/0/window_id")
                            .asInt())
                    .isEqualTo(1);
            assertThat(cluster.send(index, "operator", "GET", "/v1/windows/2", "")
                            .status())
                    .isEqualTo(404);
        }
    }
}
