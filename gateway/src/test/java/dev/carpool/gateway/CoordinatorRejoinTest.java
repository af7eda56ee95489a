package dev.carpool.gateway;

import static dev.carpool.gateway.CoordinatorFailureTest.assertAnswers;
import static dev.carpool.gateway.CoordinatorFailureTest.awaitCurrentMark;
import static dev.carpool.gateway.CoordinatorFailureTest.copyDirectory;
import static dev.carpool.gateway.CoordinatorFailureTest.fillSegment;
import static dev.carpool.gateway.CoordinatorFailureTest.runQueries;
import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.config.RestoreDetector;
import dev.carpool.protocol.CommitIndexStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A coordinator returns with an empty or restored disk. */
class CoordinatorRejoinTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"10", "20000"})
    void wipedFollowerCatchesUpFromSnapshotOrLog(String snapshotEntries) throws IOException {
        try (TestingCoordinators cluster =
                new TestingCoordinators(directory, 3, Map.of("raft.snapshot_entries", snapshotEntries))) {
            int follower = (cluster.getLeaderIndex(0) + 1) % 3;
            fillSegment(cluster, 0);
            List<String> queryIds = runQueries(cluster, 0, 20);
            cluster.stopNode(follower);
            FileUtils.deleteFully(cluster.getConfig(follower).dataDirectory());
            cluster.startNode(follower);
            cluster.awaitHealthy(follower);

            assertAnswers(cluster, follower, queryIds);
        }
    }

    /** The only two copies of a query are on a node that is down and on a node that loses them. */
    @ParameterizedTest
    @CsvSource({"true, true", "false, true", "false, false"})
    void nodeWithEmptyOrOldDiskDoesNotElectLaggingNode(boolean isEmpty, boolean keepsMarker) throws Exception {
        try (TestingCoordinators cluster =
                new TestingCoordinators(directory, 3, Map.of("raft.election_timeout_ms", "600"))) {
            int leader = cluster.getLeaderIndex(0);
            int restored = (leader + 1) % 3;
            int lagging = (leader + 2) % 3;
            Path dataDirectory = cluster.getConfig(restored).dataDirectory();
            Path backup = directory.resolve("backup");
            Path marker = cluster.getConfig(restored).bootstrapMarker();
            byte[] oldMarker = Files.readAllBytes(marker);
            copyDirectory(dataDirectory, backup);
            cluster.stopNode(lagging);
            List<String> queryIds = runQueries(cluster, restored, 3);
            awaitCurrentMark(cluster);
            cluster.stopNode(leader);
            cluster.stopNode(restored);
            FileUtils.deleteFully(dataDirectory);
            if (!isEmpty) {
                Files.move(backup, dataDirectory);
            }
            if (keepsMarker) {
                cluster.replaceHubs(CommitIndexStore.Marks.NONE);
            } else {
                Files.write(marker, oldMarker);
            }

            cluster.startNode(restored);
            cluster.startNode(lagging);
            // Longer than the grace period of an intact node plus several election timeouts.
            Thread.sleep(Duration.ofSeconds(5));
            assertThat(List.of(cluster.getLeaderIndex(restored), cluster.getLeaderIndex(lagging)))
                    .containsOnly(-1);
            assertThat(cluster.send(restored, "ann", "GET", "/health", "").status())
                    .isEqualTo(503);

            cluster.startNode(leader);
            cluster.awaitHealthy(restored);
            assertAnswers(cluster, restored, queryIds);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"10", "20000"})
    void newestCopyOfARollingBackupFollowsTheOthers(String snapshotEntries) throws IOException {
        try (TestingCoordinators cluster = new TestingCoordinators(
                directory, 3, Map.of("raft.snapshot_entries", snapshotEntries, "raft.election_timeout_ms", "600"))) {
            awaitCurrentMark(cluster);
            CommitIndexStore.Marks backedUpMark = cluster.getHubMarks();
            for (int index = 0; index < 3; index++) {
                runQueries(cluster, index, 10);
                cluster.stopNode(index);
                copyDirectory(directory.resolve("coordinator-" + index), directory.resolve("backup-" + index));
                cluster.startNode(index);
                cluster.awaitHealthy(index);
            }
            IntStream.range(0, 3).forEach(cluster::stopNode);
            for (int index = 0; index < 3; index++) {
                FileUtils.deleteFully(directory.resolve("coordinator-" + index));
                Files.move(directory.resolve("backup-" + index), directory.resolve("coordinator-" + index));
                // An undeclared disk image has a valid stamp. Known copies would wait for the third coordinator.
                new RestoreDetector(cluster.getConfig(index).bootstrapMarker()).confirmState();
            }
            cluster.replaceHubs(backedUpMark);
            IntStream.range(0, 2).forEach(cluster::startNode);
            cluster.awaitHealthy(0);
            List<String> queryIds = runQueries(cluster, 0, 2);

            cluster.startNode(2);

            cluster.awaitHealthy(2);
            assertAnswers(cluster, 2, queryIds);
        }
    }
}
