package dev.carpool.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.Json;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.gateway.http.MembershipRoutes;
import dev.carpool.protocol.HubWitness;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Restores coordinator 0 with its marker, while the hubs hold the commit marks from the time of its backup. */
final class CoordinatorRestoreTest {
    @TempDir
    Path directory;

    /** No site reports a catalog to these coordinators, as if every site were offline. */
    @Test
    @ExpectedToFail(value = "restored_catalog_locks_out_sites", withExceptions = AssertionError.class)
    void currentSchemaContinuesTheCatalogOfOfflineSites() throws IOException {
        try (TestingCoordinators cluster = new TestingCoordinators(directory, 1, Map.of())) {
            HubWitness.Marks marks = createBackup(cluster, List.of(0));
            startNodes(cluster, List.of(0));
            addTables(cluster, 0, "notes");
            CatalogSnapshot siteCatalog = addTables(cluster, 1, "notes", "discounts");
            restoreBackup(cluster, List.of(0), marks);
            startNodes(cluster, List.of(0));

            CatalogSnapshot catalog = addTables(cluster, 0, "notes", "discounts");

            assertThat(catalog.descendsFrom(siteCatalog.computeId()))
                    .withFailMessage(
                            "%s does not descend from the sites' %s", catalog.computeId(), siteCatalog.computeId())
                    .isTrue();
        }
    }

    /** Only coordinators 0 and 1 have the query. Coordinator 1 keeps its disk, but is down. */
    @Test
    @ExpectedToFail(value = "coordinator_rollback_loses_queries", withExceptions = AssertionError.class)
    void rollbackKeepsAQueryThatIsNewerThanTheCommitMark() throws IOException {
        try (TestingCoordinators cluster = new TestingCoordinators(directory, 3, Map.of())) {
            HubWitness.Marks marks = createBackup(cluster, List.of(0, 1, 2));
            startNodes(cluster, List.of(0, 1));
            String queryId = cluster.submitQuery(0, Map.of("sql", "SELECT 1"));
            restoreBackup(cluster, List.of(0, 1), marks);

            startNodes(cluster, List.of(0, 2));

            assertThat(cluster.awaitQuery(0, queryId).status()).isEqualTo(200);
        }
    }

    private HubWitness.Marks createBackup(TestingCoordinators cluster, List<Integer> runningIndexes)
            throws IOException {
        runningIndexes.forEach(cluster::stopNode);
        CoordinatorFailureTest.copyDirectory(directory.resolve("coordinator-0"), directory.resolve("backup"));
        return cluster.getHubMarks();
    }

    private void restoreBackup(TestingCoordinators cluster, List<Integer> runningIndexes, HubWitness.Marks marks)
            throws IOException {
        runningIndexes.forEach(cluster::stopNode);
        FileUtils.deleteFully(directory.resolve("coordinator-0"));
        Files.move(directory.resolve("backup"), directory.resolve("coordinator-0"));
        cluster.replaceHubs(marks);
    }

    private static void startNodes(TestingCoordinators cluster, List<Integer> indexes) {
        indexes.forEach(cluster::startNode);
        indexes.forEach(cluster::awaitHealthy);
    }

    /** Commits a schema of the initial tables and those of tableNames, and returns its catalog. */
    private static CatalogSnapshot addTables(TestingCoordinators cluster, long expectedVersion, String... tableNames)
            throws IOException {
        List<ColumnSchema> columns = List.of(new ColumnSchema("id", SqlType.INTEGER, false));
        List<TableSchema> tables = Stream.concat(
                        TestingScheduler.CATALOG.tables().stream(),
                        Stream.of(tableNames).map(name -> new TableSchema(name, columns, List.of("id"), null)))
                .toList();
        String body =
                Json.MAPPER.writeValueAsString(new MembershipRoutes.CatalogChange(expectedVersion, tables, false));
        TestingCoordinators.waitUntil(
                "the first catalog is logged",
                () -> cluster.send(0, "operator", "GET", "/v1/catalog", "").status() == 200);
        TestingCoordinators.Response response = cluster.send(0, "operator", "PUT", "/v1/catalog", body);
        assertThat(response.status()).as("%s", response).isEqualTo(200);
        return Json.MAPPER.treeToValue(response.body(), CatalogSnapshot.class);
    }
}
