package dev.carpool.gateway;

import static dev.carpool.gateway.TestingCoordinators.queryRows;
import static dev.carpool.gateway.TestingCoordinators.waitUntil;
import static dev.carpool.gateway.TestingSessions.execute;
import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.coordinator.CoordinatorNode;
import dev.carpool.coordinator.log.Command;
import dev.carpool.coordinator.log.QueryLog;
import dev.carpool.core.config.Membership;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.TlsFiles;
import dev.carpool.core.config.Topology;
import dev.carpool.core.testing.TestingPorts;
import dev.carpool.protocol.ReadTableFile;
import dev.carpool.transport.rpc.ConnectionListener;
import dev.carpool.transport.rpc.RpcConnection;
import dev.carpool.transport.rpc.RpcHandlers;
import dev.carpool.transport.rpc.RpcOptions;
import dev.carpool.transport.rpc.RpcServer;
import dev.carpool.transport.security.CertificateAuthority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which coordinators hold the files of saved and temporary tables, and what depends on that. */
final class TableFileCopiesTest {
    private static final Set<String> NODE_1 = Set.of("coordinator-1");

    @TempDir
    Path directory;

    private TestingCoordinators cluster;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new TestingCoordinators(directory, 3, Map.of());
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void nodeWithoutAPastFileIsUnhealthyAndDelaysARemoval() throws IOException, SQLException {
        blockFiles(1);
        runStatements("CREATE TABLE budget AS SELECT 7 AS id", "TABLE budget", "TRUNCATE budget");
        cluster.getServices(1).log().awaitCommittedEntries();

        assertThat(cluster.getServices(0).tableFiles().hasMajorityOfCopies(NODE_1))
                .isFalse();
        waitUntil(
                "the node is pending",
                () -> cluster.send(0, "operator", "GET", "/v1/membership", "")
                        .body()
                        .at("/copying_nodes/coordinator-1")
                        .asText()
                        .contains("saved table"));

        cluster.stopNode(1);
        Files.delete(getFileDirectory(1));
        cluster.startNode(1);
        cluster.awaitHealthy(1);
        assertThat(listFiles(1)).isNotEmpty().isEqualTo(listFiles(0));
        assertThat(cluster.getServices(0).tableFiles().hasMajorityOfCopies(NODE_1))
                .isTrue();
    }

    @Test
    void statusCountsATableWhoseFileNoCoordinatorHas() throws IOException, SQLException {
        runStatements("CREATE TABLE budget AS SELECT 7 AS id", "CREATE TABLE empty (id int)");
        waitUntil(
                "every node has the file",
                () -> IntStream.range(0, 3)
                        .allMatch(index -> cluster.getServices(index)
                                .tableFiles()
                                .hasMajorityOfCopies(Set.of("coordinator-" + index))));
        IntStream.range(0, 3).forEach(cluster::stopNode);
        for (int index = 0; index < 3; index++) {
            FileUtils.deleteFully(getFileDirectory(index));
        }
        IntStream.range(0, 3).forEach(cluster::startNode);

        waitUntil("the status has the loss", () -> readLostTableCount() == 1);
        cluster.awaitHealthy(0);
        runStatements("TRUNCATE budget");
        waitUntil("the status has no loss", () -> readLostTableCount() == 0);
    }

    @Test
    void unreachableVoterMayHaveTheOnlyCopy() throws IOException, SQLException {
        blockFiles(1);
        runStatements("CREATE TABLE budget AS SELECT 7 AS id");
        cluster.stopNode(2);
        String name = listFiles(0).getFirst();
        Files.writeString(getFileDirectory(0).resolve(name), "damaged");

        assertThat(cluster.getServices(0).tableFiles().hasMajorityOfCopies(Set.of("coordinator-0")))
                .as("a damaged copy")
                .isFalse();
        assertThat(cluster.getServices(0).tableFiles().hasMajorityOfCopies(NODE_1))
                .as("no reachable copy")
                .isFalse();
    }

    @Test
    void stopReportsAFileThatTheBackupLacks() throws IOException, SQLException {
        blockFiles(1);
        runStatements("CREATE TABLE budget AS SELECT 7 AS id");
        cluster.getServices(1).log().awaitCommittedEntries();
        CoordinatorNode incomplete = cluster.getNode(1);
        CoordinatorNode complete = cluster.getNode(0);

        cluster.stopNode(1);
        cluster.stopNode(0);

        assertThat(incomplete.findBackupFailure().orElseThrow()).contains("stops without a table file");
        assertThat(complete.findBackupFailure()).isEmpty();
    }

    @Test
    void writeNeedsNoCoordinatorThatHasNotStarted() throws IOException, SQLException {
        runStatements("CREATE TABLE budget (id integer)");
        List<NodeAddress> coordinators =
                new ArrayList<>(cluster.getConfig(0).topology().coordinators());
        for (int index = 3; index < 7; index++) {
            coordinators.add(new NodeAddress(
                    "coordinator-" + index,
                    "127.0.0.1",
                    TestingPorts.reservePort(),
                    TestingPorts.reservePort(),
                    "main"));
        }
        commitTopology(coordinators, List.of());

        runStatements("INSERT INTO budget VALUES (7)");

        try (Connection ann = cluster.connect(1, "")) {
            assertThat(queryRows(ann, "TABLE budget")).containsExactly("7");
        }
    }

    @Test
    void hubReadsATemporaryFileThroughAnotherCoordinator() throws SQLException {
        Map<String, RpcConnection> connectionsByName = new ConcurrentHashMap<>();
        RpcHandlers handlers = new RpcHandlers().addListener(new ConnectionListener() {
            @Override
            public void onConnected(RpcConnection connection) {
                connectionsByName.put(connection.getPeerName(), connection);
            }

            @Override
            public void onDisconnected(RpcConnection connection) {}
        });
        TlsFiles tls = CertificateAuthority.loadOrCreate(directory.resolve("authority"))
                .issue("hub-9", List.of("127.0.0.1"), directory.resolve("hub-9"));
        try (RpcServer hub = RpcServer.start("127.0.0.1", 0, RpcOptions.of("hub-9", tls), handlers);
                Connection ann = cluster.connect(0, "")) {
            execute(ann, "CREATE TEMP TABLE selected AS SELECT 7 AS id");
            commitTopology(
                    cluster.getConfig(0).topology().coordinators(),
                    List.of(new NodeAddress("hub-9", "127.0.0.1", hub.getPort(), 0, "main")));
            waitUntil("the other coordinator connects", () -> connectionsByName.containsKey("coordinator-1"));
            ReadTableFile request =
                    new ReadTableFile(UUID.fromString(listFiles(0).getFirst()), List.of());

            ReadTableFile.Reply reply = connectionsByName
                    .get("coordinator-1")
                    .call(ReadTableFile.METHOD, request, Duration.ofMinutes(1))
                    .join();

            assertThat(reply.chunks()).hasSize(1);
            assertThat(listFiles(1)).isEmpty();
        }
    }

    private void commitTopology(List<NodeAddress> coordinators, List<NodeAddress> hubs) {
        QueryLog log = cluster.getServices(0).log();
        waitUntil("the first membership", () -> log.getTable().findMembership().isPresent());
        Membership current = log.getTable().findMembership().orElseThrow();
        log.commit(new Command.ChangeMembership(
                current.version(),
                0,
                new Topology(coordinators, hubs, List.of(), 1000),
                List.of(),
                current.getSites()));
    }

    private void runStatements(String... statements) throws SQLException {
        try (Connection ann = cluster.connect(0, "")) {
            for (String sql : statements) {
                execute(ann, sql);
            }
        }
    }

    private int readLostTableCount() {
        return cluster.send(0, "operator", "GET", "/v1/status", "")
                .body()
                .path("lost_table_count")
                .asInt(-1);
    }

    private void blockFiles(int index) throws IOException {
        FileUtils.deleteFully(getFileDirectory(index));
        Files.createFile(getFileDirectory(index));
    }

    private Path getFileDirectory(int index) {
        return cluster.getConfig(index).dataDirectory().resolve("tables");
    }

    private List<String> listFiles(int index) {
        return List.of(getFileDirectory(index).toFile().list()).stream()
                .sorted()
                .toList();
    }
}
