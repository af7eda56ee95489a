package dev.carpool.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.protocol.CommitIndexStore;
import dev.carpool.protocol.CommitMark;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Metrics;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CoordinatorFailureTest {
    @TempDir
    Path directory;

    @Test
    void newLeaderRunsUnfinishedQueriesAndKeepsFinishedAnswers() throws IOException {
        try (TestingCoordinators cluster = new TestingCoordinators(directory, 3, Map.of())) {
            int leader = cluster.getLeaderIndex(0);
            String finishedId = cluster.submitQuery(leader, Map.of("sql", "SELECT 1"));
            JsonNode answer = cluster.awaitQuery(leader, finishedId).body();
            cluster.scheduler.isHolding = true;
            String activeId = cluster.submitQuery(leader, Map.of("sql", "SELECT 2"));
            TestingCoordinators.waitUntil("the query runs", () -> !cluster.scheduler.heldExecutions.isEmpty());

            cluster.scheduler.isHolding = false;
            cluster.stopNode(leader);

            int survivor = (leader + 1) % 3;
            assertThat(cluster.awaitQuery(survivor, activeId)
                            .body()
                            .at("/rows/0/0")
                            .asText())
                    .isEqualTo("2");
            assertThat(cluster.awaitQuery(survivor, finishedId).body()).isEqualTo(answer);
        }
    }

    @Test
    void leaderRunsTheCompilationOfAFollower() throws IOException {
        try (TestingCoordinators cluster = new TestingCoordinators(directory, 3, Map.of())) {
            int follower = (cluster.getLeaderIndex(0) + 1) % 3;
            Counter forwarded = Metrics.counter("carpool.compiler.forwarded");
            double countBefore = forwarded.count();
            String queryId = cluster.submitQuery(follower, Map.of("sql", "SELECT max(id) FROM items"));

            assertThat(cluster.awaitQuery(follower, queryId)
                            .body()
                            .at("/rows/0/0")
                            .asInt())
                    .isEqualTo(TestingScheduler.ITEM_COUNT);
            assertThat(forwarded.count()).isEqualTo(countBefore + 1);
        }
    }

    @Test
    void isolatedCoordinatorEndsWaitsAndSubmissionsBeforeTheirTimeouts() throws IOException {
        try (TestingCoordinators cluster = new TestingCoordinators(directory, 3, Map.of())) {
            int leader = cluster.getLeaderIndex(0);
            cluster.scheduler.isHolding = true;
            String queryId = cluster.submitQuery(leader, Map.of("sql", "SELECT 1"));
            cluster.stopNode((leader + 1) % 3);
            cluster.stopNode((leader + 2) % 3);

            assertThat(List.of(
                            cluster.awaitQuery(leader, queryId),
                            cluster.send(leader, "ann", "POST", "/v1/queries", "{\"sql\": \"SELECT 2\"}")))
                    .allSatisfy(response -> {
                        assertThat(response.status()).isEqualTo(503);
                        assertThat(response.body().at("/error/message").asText())
                                .contains("is reachable from this one");
                    });
        }
    }

    @Test
    void leaderThatReachesNoHubStepsDown() throws IOException {
        try (TestingCoordinators cluster = new TestingCoordinators(directory, 3, Map.of())) {
            int leader = cluster.getLeaderIndex(0);
            cluster.indexWithoutHubs = leader;

            TestingCoordinators.waitUntil(
                    "another node leads", () -> !List.of(-1, leader).contains(cluster.getLeaderIndex(leader)));
            assertAnswers(cluster, leader, runQueries(cluster, leader, 1));
        }
    }

    @Test
    void followerThatReachesNoHubReadsResultsThroughItsPeers() throws IOException, SQLException {
        try (TestingCoordinators cluster = new TestingCoordinators(directory, 3, Map.of())) {
            int leader = cluster.getLeaderIndex(0);
            int follower = (leader + 1) % 3;
            cluster.stopNode((leader + 2) % 3);
            cluster.indexWithoutResults = follower;

            try (Connection connection = cluster.connect(follower, "socketTimeout=60")) {
                assertThat(TestingCoordinators.queryRows(connection, "SELECT 1 UNION ALL SELECT NULL ORDER BY 1"))
                        .containsExactly("1", "null");
            }
            assertAnswers(cluster, follower, runQueries(cluster, follower, 1));
        }
    }

    @Test
    void majorityResumesAfterEveryNodeStopped() throws IOException {
        try (TestingCoordinators cluster =
                new TestingCoordinators(directory, 3, Map.of("raft.snapshot_entries", "10"))) {
            List<String> queryIds = runQueries(cluster, 0, 20);
            IntStream.range(0, 3).forEach(cluster::stopNode);
            IntStream.range(1, 3).forEach(cluster::startNode);
            cluster.awaitHealthy(1);

            assertAnswers(cluster, 1, queryIds);
        }
    }

    @Test
    void historySurvivesTheReplacementOfEveryDiskInTurn() throws IOException {
        try (TestingCoordinators cluster =
                new TestingCoordinators(directory, 3, Map.of("raft.snapshot_entries", "10"))) {
            List<String> queryIds = runQueries(cluster, 0, 5);
            fillSegment(cluster, 0);
            TestingCoordinators.waitUntil("every node to purge its first segment", () -> {
                runQueries(cluster, 0, 1);
                return IntStream.range(0, 3)
                        .allMatch(index -> findLogFiles(cluster, index, "log_(inprogress_0|0-.*)")
                                .isEmpty());
            });
            for (int index = 0; index < 3; index++) {
                Path dataDirectory = cluster.getConfig(index).dataDirectory();
                cluster.stopNode(index);
                FileUtils.deleteFully(dataDirectory);
                cluster.startNode(index);
                cluster.awaitHealthy(index);
                TestingCoordinators.waitUntil(
                        "the copy of the history", () -> !Files.exists(dataDirectory.resolve("history-gap.json")));
            }

            assertThat(cluster.send(2, "ann", "GET", "/v1/history?max_query_id=" + queryIds.getLast(), "")
                            .body()
                            .findValuesAsText("query_id"))
                    .containsExactlyInAnyOrderElementsOf(queryIds);
        }
    }

    @Test
    void finishedQueriesExpire() throws IOException {
        try (TestingCoordinators cluster =
                new TestingCoordinators(directory, 1, Map.of("query.retention_ms", "1000"))) {
            String queryId = cluster.submitQuery(0, Map.of("sql", "SELECT 1"));

            TestingCoordinators.waitUntil(
                    "the query has expired",
                    () -> cluster.awaitQuery(0, queryId).status() == 404);
            assertThat(cluster.submitQuery(0, Map.of("sql", "SELECT 1"))).isNotEqualTo(queryId);
        }
    }

    @Test
    void leaderThatReachesFewerHubsThanAPeerStepsDown() throws IOException {
        try (TestingCoordinators cluster = new TestingCoordinators(directory, 3, Map.of())) {
            int leader = cluster.getLeaderIndex(0);

            cluster.cutHubNames = List.of("hub-1");
            cluster.indexWithoutHubs = leader;

            TestingCoordinators.waitUntil(
                    "another node leads", () -> !List.of(-1, leader).contains(cluster.getLeaderIndex(leader)));
        }
    }

    @ParameterizedTest
    @CsvSource({"1, true", "3, false"})
    void restoredCoordinatorsServeOnceTheLossIsAcceptedAndReuseNoId(int nodeCount, boolean isEmpty) throws IOException {
        try (TestingCoordinators cluster = new TestingCoordinators(directory, nodeCount, Map.of())) {
            IntStream.range(0, nodeCount).forEach(cluster::stopNode);
            for (int index = 0; index < nodeCount; index++) {
                copyDirectory(directory.resolve("coordinator-" + index), directory.resolve("backup-" + index));
                cluster.startNode(index);
            }
            IntStream.range(0, nodeCount).forEach(cluster::awaitHealthy);
            List<String> lostIds = runQueries(cluster, 0, 10);
            awaitCurrentMark(cluster);
            IntStream.range(0, nodeCount).forEach(cluster::stopNode);
            for (int index = 0; index < nodeCount; index++) {
                FileUtils.deleteFully(directory.resolve("coordinator-" + index));
                Files.move(directory.resolve("backup-" + index), directory.resolve("coordinator-" + index));
                if (isEmpty) {
                    FileUtils.deleteFully(cluster.getConfig(index).dataDirectory());
                }
                cluster.startNode(index);
            }
            CommitMark lostMark = cluster.getHubMarks().lastEntry();

            TestingCoordinators.waitUntil(
                    "/health names the remedy",
                    () -> cluster.send(0, "ann", "GET", "/health", "")
                            .body()
                            .toString()
                            .contains("POST /v1/recovery"));
            assertThat(cluster.send(0, "operator", "POST", "/v1/recovery", "{\"mode\": \"accept\"}")
                            .status())
                    .isEqualTo(200);

            IntStream.range(0, nodeCount).forEach(cluster::awaitHealthy);
            assertThat(runQueries(cluster, nodeCount - 1, 3)).doesNotContainAnyElementsOf(lostIds);
            TestingCoordinators.waitUntil(
                    "the hubs follow the new log",
                    () -> cluster.getHubMarks().lastEntry().term() > lostMark.term());
        }
    }

    @Test
    void singleCoordinatorDiscardsATornEntry() throws IOException {
        try (TestingCoordinators cluster = new TestingCoordinators(directory, 1, Map.of())) {
            List<String> queryIds = runQueries(cluster, 0, 3);
            cluster.stopNode(0);
            byte[] tornEntry = new byte[100];
            Arrays.fill(tornEntry, 0, 30, (byte) 50);
            Files.write(findLogFiles(cluster, 0, "log_inprogress_.*").getFirst(), tornEntry, StandardOpenOption.APPEND);

            cluster.startNode(0);

            cluster.awaitHealthy(0);
            assertAnswers(cluster, 0, queryIds);
        }
    }

    @ParameterizedTest
    @CsvSource({"log_0-.*, 20000", "snapshot[^m]*, 10"})
    void followerWithMissingOrEmptyFilesCopiesTheLogAgain(String namePattern, String snapshotEntries)
            throws IOException {
        try (TestingCoordinators cluster =
                new TestingCoordinators(directory, 3, Map.of("raft.snapshot_entries", snapshotEntries))) {
            int follower = (cluster.getLeaderIndex(0) + 1) % 3;
            fillSegment(cluster, 0);
            List<String> queryIds = runQueries(cluster, follower, 20);
            cluster.stopNode(follower);
            assertThat(findLogFiles(cluster, follower, namePattern)).isNotEmpty();
            for (Path file : findLogFiles(cluster, follower, namePattern)) {
                Files.delete(file);
                if (namePattern.startsWith("snapshot")) {
                    Files.createFile(file);
                }
            }

            cluster.startNode(follower);

            cluster.awaitHealthy(follower);
            assertAnswers(cluster, follower, queryIds);
        }
    }

    @Test
    void leaderReplacesItsCorruptSnapshotForAFollower() throws IOException {
        try (TestingCoordinators cluster =
                new TestingCoordinators(directory, 3, Map.of("raft.snapshot_entries", "100"))) {
            int leader = cluster.getLeaderIndex(0);
            int follower = (leader + 1) % 3;
            cluster.stopNode(follower);
            FileUtils.deleteFully(cluster.getConfig(follower).dataDirectory());
            List<String> queryIds = runQueries(cluster, leader, 3);
            fillSegment(cluster, leader);
            while (!findLogFiles(cluster, leader, "log_0-.*").isEmpty()) {
                runQueries(cluster, leader, 1);
            }
            for (Path file : findLogFiles(cluster, leader, "snapshot[^m]*")) {
                Files.write(file, new byte[] {1}, StandardOpenOption.APPEND);
            }

            cluster.startNode(follower);

            cluster.awaitHealthy(follower);
            assertAnswers(cluster, follower, queryIds);
        }
    }

    @Test
    void largeColumnListsAreRefusedWhileOrdinaryQueriesGoOn() throws IOException {
        try (TestingCoordinators cluster =
                new TestingCoordinators(directory, 1, Map.of("query.max_retained", "1000"))) {
            int status = 202;
            for (int round = 0; round < 100 && status == 202; round++) {
                String prefix = "c".repeat(50) + round;
                String sql = IntStream.range(0, 1000)
                        .mapToObj(index -> "1 AS " + prefix + "_" + index)
                        .collect(Collectors.joining(", ", "SELECT ", ""));
                TestingCoordinators.Response response = cluster.post(0, "ann", Map.of("sql", sql));
                status = response.status();
                cluster.awaitQuery(0, response.body().path("query_id").asText("1"));
            }

            assertThat(status).isEqualTo(429);
            runQueries(cluster, 0, 1);
        }
    }

    @Test
    void outcomeThatTheLogCannotHoldFailsItsQuery() throws IOException {
        try (TestingCoordinators cluster = new TestingCoordinators(directory, 1, Map.of())) {
            cluster.scheduler.isHolding = true;
            String queryId = cluster.submitQuery(0, Map.of("sql", "SELECT 1"));
            TestingCoordinators.waitUntil("the query runs", () -> !cluster.scheduler.heldExecutions.isEmpty());

            cluster.scheduler
                    .heldExecutions
                    .getFirst()
                    .completeExceptionally(new CarpoolException(ErrorCode.IO_ERROR, "unpaired \udc00"));

            assertThat(cluster.awaitQuery(0, queryId).body().get("state").asText())
                    .isEqualTo("failed");
        }
    }

    static void awaitCurrentMark(TestingCoordinators cluster) throws IOException {
        cluster.replaceHubs(CommitIndexStore.Marks.NONE);
        TestingCoordinators.waitUntil(
                "the leader reports its mark",
                () -> !cluster.getHubMarks().lastEntry().equals(CommitMark.NONE));
    }

    /** The log is purged in whole segments, and these queries fill one. */
    @Test
    void lostRowsAreComputedAgainOnlyIfTheyAreTheSame() throws IOException {
        try (TestingCoordinators cluster = new TestingCoordinators(directory, 1, Map.of())) {
            String stableId = cluster.submitQuery(0, Map.of("sql", "SELECT count(*), now() FROM items"));
            String randomId = cluster.submitQuery(0, Map.of("sql", "SELECT random()"));
            JsonNode answer = cluster.awaitQuery(0, stableId).body();
            cluster.awaitQuery(0, randomId);

            cluster.scheduler.pageReadFailures.add(ErrorCode.UNDEFINED_OBJECT);
            assertThat(cluster.awaitQuery(0, stableId).body()).isEqualTo(answer);
            cluster.scheduler.pageReadFailures.add(ErrorCode.UNDEFINED_OBJECT);
            assertThat(cluster.awaitQuery(0, randomId).status()).isEqualTo(410);
        }
    }

    @Test
    void runningLogOvertakesTheMarkOfAHubThatReturns() throws IOException {
        try (TestingCoordinators cluster = new TestingCoordinators(directory, 1, Map.of())) {
            cluster.replaceHubs(new CommitIndexStore.Marks(new CommitMark(7, 1000), new CommitMark(7, 1000)));

            TestingCoordinators.waitUntil(
                    "the hubs follow the log",
                    () -> cluster.getHubMarks().lastEntry().term() > 7);
            runQueries(cluster, 0, 1);
        }
    }

    static void fillSegment(TestingCoordinators cluster, int nodeIndex) {
        for (int index = 0; index < 10; index++) {
            cluster.awaitQuery(
                    nodeIndex, cluster.submitQuery(nodeIndex, Map.of("sql", "SELECT 1 --" + "x".repeat(1_000_000))));
        }
    }

    static List<Path> findLogFiles(TestingCoordinators cluster, int nodeIndex, String namePattern) {
        return listFiles(cluster.getConfig(nodeIndex)
                        .dataDirectory()
                        .resolve("query-log")
                        .toFile())
                .filter(file -> file.getName().matches(namePattern))
                .map(File::toPath)
                .toList();
    }

    /** Unlike Files.walk, it tolerates files that a running node deletes. */
    private static Stream<File> listFiles(File file) {
        File[] children = file.listFiles();
        return children == null ? Stream.of(file) : Stream.of(children).flatMap(CoordinatorFailureTest::listFiles);
    }

    static List<String> runQueries(TestingCoordinators cluster, int nodeIndex, int queryCount) {
        List<String> queryIds = IntStream.range(0, queryCount)
                .mapToObj(index -> cluster.submitQuery(nodeIndex, Map.of("sql", "SELECT " + index)))
                .toList();
        assertAnswers(cluster, nodeIndex, queryIds);
        return queryIds;
    }

    static void assertAnswers(TestingCoordinators cluster, int nodeIndex, List<String> queryIds) {
        for (int index = 0; index < queryIds.size(); index++) {
            assertThat(cluster.awaitQuery(nodeIndex, queryIds.get(index))
                            .body()
                            .at("/rows/0/0")
                            .asText())
                    .isEqualTo(Integer.toString(index));
        }
    }

    static void copyDirectory(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        }
    }
}
