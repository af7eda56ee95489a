package dev.carpool.gateway;

import static dev.carpool.gateway.CoordinatorFailureTest.runQueries;
import static dev.carpool.gateway.TestingCoordinators.waitUntil;
import static dev.carpool.gateway.TestingSessions.execute;
import static dev.carpool.gateway.TestingSessions.getSqlState;
import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.Json;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.gateway.http.MembershipRoutes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No supervisor runs here, so a node that reports a disk error keeps running, as it does until the next check. */
final class CoordinatorDiskErrorTest {
    @TempDir
    Path directory;

    @Test
    void eventsOfANodeThatCannotWriteReachTheOthersAndReturn() throws IOException, SQLException {
        try (TestingCoordinators cluster = new TestingCoordinators(directory, 3, Map.of())) {
            try (Connection operator = TestingSessions.connect(cluster, 0, "operator", "operator", "")) {
                Path blocked = blockDirectory(cluster, 0, "audit");
                execute(operator, "CREATE ROLE auditor");
                waitUntil("the node reports the error", () -> hasStorageFailure(cluster, 0));
                cluster.stopNode(0);
                Files.delete(blocked);
            }
            assertThat(listAccessChanges(cluster, 1)).containsExactly("CREATE ROLE auditor");

            cluster.startNode(0);
            cluster.awaitHealthy(0);
            cluster.stopNode(1);
            cluster.stopNode(2);

            assertThat(listAccessChanges(cluster, 0)).containsExactly("CREATE ROLE auditor");
        }
    }

    @Test
    void statementWithoutAnAuditEventIsNotAcknowledged() throws IOException, SQLException {
        try (TestingCoordinators cluster = new TestingCoordinators(directory, 1, Map.of());
                Connection operator = TestingSessions.connect(cluster, 0, "operator", "operator", "")) {
            blockDirectory(cluster, 0, "audit");

            assertThat(getSqlState(operator, "CREATE ROLE auditor")).isEqualTo("08007");
        }
    }

    @Test
    void restartRepeatsTheOutcomesThatTheDiskRefused() throws IOException {
        try (TestingCoordinators cluster =
                new TestingCoordinators(directory, 1, Map.of("raft.snapshot_entries", "10"))) {
            Path blocked = blockDirectory(cluster, 0, "history");
            List<String> queryIds = runQueries(cluster, 0, 30);
            waitUntil("the node reports the error", () -> hasStorageFailure(cluster, 0));

            cluster.stopNode(0);
            Files.delete(blocked);
            cluster.startNode(0);
            cluster.awaitHealthy(0);

            assertThat(cluster.send(0, "ann", "GET", "/v1/history", "").body().findValuesAsText("query_id"))
                    .containsExactlyInAnyOrderElementsOf(queryIds);
        }
    }

    @Test
    void queriesEndAlthoughTheLeaderCannotSaveANewCatalog() throws IOException {
        try (TestingCoordinators cluster = new TestingCoordinators(directory, 3, Map.of())) {
            int leader = cluster.getLeaderIndex(0);
            int follower = (leader + 1) % 3;
            runQueries(cluster, follower, 1);
            Path catalogFile = cluster.getConfig(leader).bootstrapMarker().resolveSibling("marker.catalog.json");
            Files.deleteIfExists(catalogFile);
            Files.createDirectories(catalogFile.resolve("blocked"));
            addTable(cluster, follower);

            String overdueId = cluster.submitQuery(follower, Map.of("sql", "SELECT 1", "timeout_ms", 100));

            assertThat(cluster.awaitQuery(follower, overdueId).getErrorCode()).isEqualTo("57014");
            assertThat(hasStorageFailure(cluster, leader)).isTrue();
            waitUntil("another node leads", () -> !List.of(leader, -1).contains(cluster.getLeaderIndex(follower)));
            runQueries(cluster, follower, 1);
        }
    }

    /** Replaces a directory of a node by a file, so that every write in it fails. */
    static Path blockDirectory(TestingCoordinators cluster, int index, String name) throws IOException {
        Path path = cluster.getConfig(index).dataDirectory().resolve(name);
        FileUtils.deleteFully(path);
        return Files.createFile(path);
    }

    static List<String> listAccessChanges(TestingCoordinators cluster, int index) {
        return cluster.send(index, "operator", "GET", "/v1/audit?action=access_changed", "")
                .body()
                .findValuesAsText("detail");
    }

    static boolean hasStorageFailure(TestingCoordinators cluster, int index) {
        return cluster.getNode(index).findStorageFailure().isPresent();
    }

    private static void addTable(TestingCoordinators cluster, int index) {
        List<TableSchema> tables =
                new ArrayList<>(TestingScheduler.CATALOG.getSnapshot().tables());
        tables.add(
                new TableSchema("added", List.of(new ColumnSchema("id", SqlType.INTEGER, false)), List.of("id"), null));
        long version = TestingScheduler.CATALOG.getSnapshot().version();
        String body = Json.toText(new MembershipRoutes.CatalogChange(version, tables, false));
        assertThat(cluster.send(index, "operator", "PUT", "/v1/catalog", body).status())
                .isEqualTo(200);
    }
}
