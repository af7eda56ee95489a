package dev.carpool.gateway;

import static dev.carpool.gateway.CoordinatorDiskErrorTest.blockDirectory;
import static dev.carpool.gateway.CoordinatorDiskErrorTest.hasStorageFailure;
import static dev.carpool.gateway.CoordinatorDiskErrorTest.listAccessChanges;
import static dev.carpool.gateway.CoordinatorFailureTest.runQueries;
import static dev.carpool.gateway.TestingCoordinators.waitUntil;
import static dev.carpool.gateway.TestingSessions.execute;
import static dev.carpool.gateway.TestingSessions.getSqlState;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.carpool.core.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class CoordinatorRefillTest {
    @TempDir
    Path directory;

    @Test
    void disksThatAreReplacedAtEachHealthyReplyKeepSubmissionsAndEvents() throws IOException, SQLException {
        try (TestingCoordinators cluster =
                new TestingCoordinators(directory, 3, Map.of("raft.snapshot_entries", "10"))) {
            try (Connection operator = TestingSessions.connect(cluster, 0, "operator", "operator", "")) {
                execute(operator, "CREATE ROLE auditor");
            }
            String queryId = runQueries(cluster, 0, 1).getFirst();
            CoordinatorFailureTest.fillSegment(cluster, 0);
            waitUntil("every node has purged its first segment", () -> {
                runQueries(cluster, 0, 1);
                return IntStream.range(0, 3)
                        .allMatch(
                                index -> CoordinatorFailureTest.findLogFiles(cluster, index, "log_(inprogress_0|0-.*)")
                                        .isEmpty());
            });

            for (int index = 0; index < 3; index++) {
                cluster.stopNode(index);
                FileUtils.deleteFully(cluster.getConfig(index).dataDirectory());
                cluster.startNode(index);
                cluster.awaitHealthy(index);
            }

            cluster.scheduler.pageReadFailures.add(ErrorCode.UNDEFINED_OBJECT);
            assertThat(cluster.awaitQuery(2, queryId).body().at("/rows/0/0").asText())
                    .isEqualTo("0");
            assertThat(listAccessChanges(cluster, 2)).containsExactly("CREATE ROLE auditor");
        }
    }

    @Test
    void lostRowsOfALongStatementAreComputedAgain() throws IOException {
        try (TestingCoordinators cluster = new TestingCoordinators(directory, 1, Map.of())) {
            String queryId = cluster.submitQuery(0, Map.of("sql", "SELECT 7 --" + "x".repeat(500_000)));
            cluster.awaitQuery(0, queryId);

            cluster.scheduler.pageReadFailures.add(ErrorCode.UNDEFINED_OBJECT);

            assertThat(cluster.awaitQuery(0, queryId).body().at("/rows/0/0").asText())
                    .isEqualTo("7");
        }
    }

    @Test
    void nodeThatLacksHistoryIsUnhealthyAndPendingAndAnswersNoQueryOnIt() throws IOException, SQLException {
        try (TestingCoordinators cluster = new TestingCoordinators(directory, 3, Map.of())) {
            int leader = cluster.getLeaderIndex(0);
            int copying = (leader + 1) % 3;
            int failed = (leader + 2) % 3;
            blockDirectory(cluster, failed, "history");
            runQueries(cluster, leader, 1);
            waitUntil("the peer cannot send its history", () -> hasStorageFailure(cluster, failed));
            cluster.stopNode(copying);
            Files.writeString(cluster.getConfig(copying).dataDirectory().resolve("history-gap.json"), "damaged");

            cluster.startNode(copying);

            waitUntil("the leader lists the node", () -> {
                JsonNode status = cluster.send(leader, "operator", "GET", "/v1/membership", "")
                        .body();
                return status.at("/copying_nodes/coordinator-" + copying)
                        .asText()
                        .contains("query history");
            });
            assertThat(cluster.send(copying, "ann", "GET", "/health", "").status())
                    .isEqualTo(503);
            try (Connection ann = cluster.connect(copying, "")) {
                assertThat(getSqlState(ann, "SELECT count(*) FROM carpool.queries"))
                        .isEqualTo("57P03");

                cluster.stopNode(failed);
                cluster.awaitHealthy(copying);
                assertThat(TestingCoordinators.queryRows(ann, "SELECT count(*) FROM carpool.queries"))
                        .containsExactly("1");
            }
        }
    }
}
