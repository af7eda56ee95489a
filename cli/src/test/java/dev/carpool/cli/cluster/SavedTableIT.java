package dev.carpool.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.config.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Saved tables on a cluster of real processes. */
@Timeout(300)
class SavedTableIT extends RestoreTestBase {
    private static final String JOIN = "SELECT sum(amount * factor) FROM sales JOIN factors USING (sale_id)";

    @Test
    void largeTableIsJoinedWithoutCrossingTheSiteLinkAndSurvivesARestore() throws Exception {
        execute(
                "CREATE TABLE factors AS SELECT n AS sale_id, 7919::bigint * n % 100003 AS factor FROM generate_series(1, 200000) n");
        long earlierBytes = getReceivedBytes();
        assertThat(queryJoin()).isEqualTo(7919);
        assertThat(getReceivedBytes() - earlierBytes).isLessThan(50_000);

        backUpNode(COORDINATOR);
        execute("DELETE FROM factors WHERE sale_id = 1; INSERT INTO factors VALUES (1, 5)");
        assertThat(queryJoin()).isEqualTo(5);
        testing.cluster.stopNode(getNode(COORDINATOR));
        restoreNode(COORDINATOR);
        startAndAcceptLoss();

        assertThat(queryJoin()).isEqualTo(7919);
    }

    @Test
    void coordinatorLeavesOnlyOnceTheOthersHoldTheFiles() throws Exception {
        execute("CREATE TABLE factors AS SELECT 1 AS sale_id, 3 AS factor");
        testing.membership.addMachine(Role.COORDINATOR);
        ClusterFile.Node successor = getNode("coordinator-2");
        Path files = successor.dataDirectory().resolve("tables");
        FileUtils.deleteFully(files);
        while (!Files.readString(testing.cluster.getLogFile(successor)).contains("Cannot fetch a table file")) {
            Thread.sleep(100);
        }

        FutureTask<Boolean> removal = new FutureTask<>(() -> {
            testing.membership.removeNode(COORDINATOR);
            return true;
        });
        // Without its directory, the successor cannot store the file, so the removal must not end.
        assertThat(Thread.startVirtualThread(removal).join(Duration.ofSeconds(5)))
                .isFalse();
        Files.createDirectory(files);
        removal.get();

        assertThat(queryJoin()).isEqualTo(3);
    }

    private void execute(String sql) throws IOException, SQLException {
        try (Connection connection = testing.connect()) {
            connection.createStatement().execute(sql);
        }
    }

    private long queryJoin() throws IOException, SQLException {
        try (Connection connection = testing.connect()) {
            return TestingCluster.queryLong(connection, JOIN);
        }
    }

    private long getReceivedBytes() throws IOException, InterruptedException {
        return testing.send(getNode("site-1"), "/v1/bytes", null)
                .get("bytes_received")
                .asLong();
    }
}
