package dev.carpool.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Follows the backup and restore procedures of docs/recovery.md while a till commits. */
class SiteBackupIT {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    @TempDir
    Path directory;

    private final ExecutorService executor = Executors.newCachedThreadPool();
    private final AtomicInteger committedCount = new AtomicInteger();
    private volatile boolean isWriting = true;

    @AfterEach
    void stopThreads() {
        executor.shutdownNow();
    }

    /** The files of a paused process are those of one instant, as in a snapshot. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoresABackupAndTheTransactionsAfterIt(boolean isSnapshot) throws Exception {
        try (TestingCluster chain = new TestingCluster(directory)) {
            chain.start(1, 1, 1);
            ClusterFile.Node site = chain.cluster.readClusterFile().getNode("site-1");
            Future<?> till = executor.submit(() -> {
                while (isWriting) {
                    commitSale(chain, site, committedCount.get() + 1);
                    committedCount.incrementAndGet();
                }
                return null;
            });
            awaitCommits(till, 20);
            int backedUpCount = committedCount.get();
            Path backup = directory.resolve("backup");
            if (isSnapshot) {
                runCommand(
                        "bash",
                        "-c",
                        "kill -STOP $0 && cp -a \"$1\" \"$2\"; status=$?; kill -CONT $0; exit $status",
                        String.valueOf(site.pid()),
                        site.dataDirectory().toString(),
                        backup.toString());
            } else {
                chain.cluster.stopNode(site);
                runCommand("cp", "-a", site.dataDirectory().toString(), backup.toString());
                chain.cluster.startNode("site-1");
            }
            awaitCommits(till, 20);
            isWriting = false;
            till.get();

            chain.killNodeAndDeleteData("site-1");
            Files.move(backup, site.dataDirectory());
            Future<?> start = executor.submit(() -> {
                chain.cluster.startNode("site-1");
                return null;
            });
            sendWithRetries(chain, site, "/v1/recovery", Map.of("mode", "accept"));
            start.get();
            assertThat(querySum(chain, commitSale(chain, site, 1)))
                    .isBetween(1L + backedUpCount, (long) committedCount.get());

            long version = 0;
            for (int index = 1; index <= committedCount.get(); index++) {
                version = commitSale(chain, site, index);
            }
            assertThat(querySum(chain, version)).isEqualTo(1 + committedCount.get());
        }
    }

    private void awaitCommits(Future<?> till, int count) throws InterruptedException {
        int expectedCount = committedCount.get() + count;
        while (committedCount.get() < expectedCount && !till.isDone()) {
            Thread.sleep(10);
        }
    }

    private static long commitSale(TestingCluster chain, ClusterFile.Node site, int index) throws Exception {
        Map<String, Object> change =
                Map.of("table", "sales", "operation", "upsert", "row", Map.of("sale_id", 1 + index, "amount", 1));
        return sendWithRetries(
                        chain,
                        site,
                        "/v1/transactions",
                        Map.of("idempotency_key", "sale-" + index, "changes", List.of(change)))
                .path("commit_version")
                .asLong();
    }

    private static long querySum(TestingCluster chain, long commitVersion) throws Exception {
        ClusterFile.Node coordinator = chain.cluster.readClusterFile().getNode("coordinator-1");
        long minVersion = Math.max(commitVersion, System.currentTimeMillis() * 1000);
        String queryId = chain.send(
                        coordinator,
                        "/v1/queries",
                        Map.of("sql", "SELECT sum(amount) FROM sales", "min_version", minVersion))
                .path("query_id")
                .asText();
        return chain.send(coordinator, "/v1/queries/" + queryId + "?wait_ms=60000", null)
                .at("/rows/0/0")
                .asLong();
    }

    private static JsonNode sendWithRetries(TestingCluster chain, ClusterFile.Node site, String path, Object body)
            throws Exception {
        long startNanos = System.nanoTime();
        while (true) {
            try {
                return chain.send(site, path, body);
            } catch (IOException e) {
                if (System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
                    throw e;
                }
                Thread.sleep(50);
            }
        }
    }

    private static void runCommand(String... command) throws IOException, InterruptedException {
        assertThat(new ProcessBuilder(command).inheritIO().start().waitFor()).isZero();
    }
}
