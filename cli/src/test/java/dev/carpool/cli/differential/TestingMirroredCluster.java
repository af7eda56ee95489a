package dev.carpool.cli.differential;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.cli.cluster.ClusterFile;
import dev.carpool.cli.cluster.LocalCluster;
import dev.carpool.cli.cluster.LocalClusterOptions;
import dev.carpool.cli.differential.TestingClusterClient.Answer;
import dev.carpool.core.SqlText;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.config.Role;
import dev.carpool.sql.TestingDatabases;
import dev.carpool.storage.Database;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.postgresql.PGConnection;

/**
 * A cluster of real processes with the same rows as a PostgreSQL database. Each commit is ordered after the previous
 * one and keeps a PostgreSQL snapshot open, so an answer is compared with the rows at exactly its version.
 */
final class TestingMirroredCluster implements AutoCloseable {
    private static final Duration SAVE_TIMEOUT = Duration.ofMinutes(3);

    private record Submission(String sql, long minVersion, Future<Answer> answer) {}

    private final TestingDatabases databases;
    private final LocalCluster cluster;
    private final TestingClusterClient client;
    private final TestingChangeCapture capture;
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final NavigableMap<Long, Connection> snapshots = new TreeMap<>();
    private final List<Submission> submissions = new ArrayList<>();
    private final List<String> statements = new ArrayList<>();
    private final Set<String> submittedQueries = new LinkedHashSet<>();
    private int answerCount;

    /** Starts one coordinator, two hubs and the sites, on the current rows of databases. */
    TestingMirroredCluster(TestingDatabases databases, Path directory, Map<String, String> settings)
            throws IOException, SQLException, InterruptedException {
        this.databases = databases;
        this.capture = new TestingChangeCapture(databases.connectToPostgres(), databases.getCatalog());
        openSnapshot(0);
        exportRows(directory.resolve("data"));
        Map<String, String> allSettings = new TreeMap<>(Map.of("hub.threads", "2", "site.thread_count", "1"));
        allSettings.putAll(databases.getSettings());
        allSettings.putAll(settings);
        this.cluster = new LocalCluster(directory.resolve("cluster"), _ -> {});
        Path schemaFile = Files.writeString(directory.resolve("schema.sql"), databases.getSchemaSql());
        cluster.configure(new LocalClusterOptions(schemaFile, directory.resolve("data"), 1, 2, null, allSettings));
        cluster.start();
        this.client = new TestingClusterClient(cluster.readClusterFile());
    }

    int getAnswerCount() {
        return answerCount;
    }

    /** Returns each distinct query so far. */
    List<String> listSubmittedQueries() {
        return List.copyOf(submittedQueries);
    }

    List<ExecutionPath> readUsedPaths() throws IOException, InterruptedException {
        return ExecutionPath.findUsedPaths(client.readPositiveCounters());
    }

    /** Submits a query that must see all commits so far, without waiting for its answer. */
    void submitQuery(String sql) {
        long minVersion = snapshots.lastKey();
        submittedQueries.add(sql);
        submissions.add(new Submission(sql, minVersion, executor.submit(() -> client.runQuery(sql, minVersion))));
    }

    /** Applies DML on the rows of one site to both systems. */
    void commitDml(String sql) throws IOException, SQLException, InterruptedException {
        Optional<TestingChangeCapture.Transaction> transaction = capture.executeDml(sql);
        if (transaction.isPresent()) {
            long version = client.commitTransaction(
                    transaction.get().siteId(), transaction.get().changes(), snapshots.lastKey());
            openSnapshot(version);
            statements.add(version + ": " + sql);
        }
    }

    /** Waits until a hub has saved its materialized aggregates, which it does every 30 s. */
    void awaitSavedAggregates() throws IOException, InterruptedException {
        List<Path> manifests = listHubs().stream()
                .map(hub -> hub.dataDirectory().resolve("retained/aggregates/manifest.json"))
                .toList();
        long deadlineNanos = System.nanoTime() + SAVE_TIMEOUT.toNanos();
        while (manifests.stream().noneMatch(Files::exists)) {
            assertThat(deadlineNanos - System.nanoTime())
                    .as("time left for one of %s", manifests)
                    .isPositive();
            Thread.sleep(100);
        }
    }

    /** Kills all hubs, and returns when the leader reaches their new processes. */
    void restartHubs() throws IOException, InterruptedException {
        List<ProcessHandle> processes = listHubs().stream()
                .map(hub -> ProcessHandle.of(hub.pid()).orElseThrow())
                .toList();
        processes.forEach(ProcessHandle::destroyForcibly);
        processes.forEach(process -> process.onExit().join());
        cluster.start();
    }

    String readHubLogs() throws IOException {
        StringBuilder logs = new StringBuilder();
        for (ClusterFile.Node hub : listHubs()) {
            logs.append(Files.readString(
                    cluster.getClusterFile().resolveSibling("logs").resolve(hub.name() + ".log")));
        }
        return logs.toString();
    }

    /** Waits for the submitted queries, and asserts that each answer equals PostgreSQL's, text for text. */
    void assertSameAnswers() throws ExecutionException, InterruptedException, SQLException {
        List<String> differences = new ArrayList<>();
        for (Submission submission : submissions) {
            findDifference(submission)
                    .ifPresent(difference -> differences.add("%n%s%n%s%n".formatted(submission.sql(), difference)));
        }
        assertThat(differences)
                .as("%d queries after the commits%n%s%n", submissions.size(), String.join("\n", statements))
                .isEmpty();
        answerCount += submissions.size();
        submissions.clear();
        statements.clear();
        closeSnapshots(snapshots.headMap(snapshots.lastKey()));
    }

    @Override
    public void close() throws IOException, SQLException {
        executor.shutdownNow();
        client.close();
        try {
            cluster.stop();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        closeSnapshots(snapshots);
        capture.close();
    }

    private List<ClusterFile.Node> listHubs() throws IOException {
        return cluster.readClusterFile().getNodes(Role.HUB);
    }

    private Optional<String> findDifference(Submission submission)
            throws ExecutionException, InterruptedException, SQLException {
        Answer answer = submission.answer().get();
        if (answer.error() != null || answer.version() < submission.minVersion()) {
            return Optional.of("error=%s, version=%d, minVersion=%d"
                    .formatted(answer.error(), answer.version(), submission.minVersion()));
        }
        Connection snapshot = snapshots.floorEntry(answer.version()).getValue();
        List<String> expected = TestingDatabases.sortUnlessOrdered(
                submission.sql(), TestingDatabases.queryRows(snapshot, submission.sql()));
        List<String> actual = TestingDatabases.sortUnlessOrdered(submission.sql(), answer.rows());
        return actual.equals(expected)
                ? Optional.empty()
                : Optional.of("version=%d, rowCount=%d, expectedRowCount=%d, missing=%s, unexpected=%s"
                        .formatted(
                                answer.version(),
                                actual.size(),
                                expected.size(),
                                subtractRows(expected, actual),
                                subtractRows(actual, expected)));
    }

    private static List<String> subtractRows(List<String> rows, List<String> removed) {
        List<String> remaining = new ArrayList<>(rows);
        removed.forEach(remaining::remove);
        return remaining.stream().limit(5).toList();
    }

    private void openSnapshot(long version) throws SQLException {
        Connection connection = databases.connectToPostgres();
        connection.setAutoCommit(false);
        connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
        // The driver formats values differently once it prepares a repeated statement.
        connection.unwrap(PGConnection.class).setPrepareThreshold(0);
        Database.execute(connection, "SELECT 1");
        snapshots.put(version, connection);
    }

    private static void closeSnapshots(Map<Long, Connection> connections) throws SQLException {
        for (Connection connection : connections.values()) {
            connection.close();
        }
        connections.clear();
    }

    private void exportRows(Path dataDirectory) throws IOException, SQLException {
        PGConnection connection = snapshots.lastEntry().getValue().unwrap(PGConnection.class);
        for (int siteId = 0; siteId <= databases.getSiteCount(); siteId++) {
            Path siteDirectory = Files.createDirectories(dataDirectory.resolve("site_" + siteId));
            for (TableSchema table : databases.getCatalog().tables()) {
                String siteColumn = table.siteColumn();
                if (table.isReference() == (siteId == 0)) {
                    String condition =
                            siteColumn == null ? "true" : SqlText.quoteIdentifier(siteColumn) + " = " + siteId;
                    try (OutputStream output = Files.newOutputStream(siteDirectory.resolve(table.name() + ".csv"))) {
                        connection
                                .getCopyAPI()
                                .copyOut(
                                        "COPY (SELECT * FROM %s WHERE %s) TO STDOUT (FORMAT csv, HEADER)"
                                                .formatted(SqlText.quoteIdentifier(table.name()), condition),
                                        output);
                    }
                }
            }
        }
    }
}
