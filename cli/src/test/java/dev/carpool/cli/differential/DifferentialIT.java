package dev.carpool.cli.differential;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.SharingMode;
import dev.carpool.sql.TestingBodega;
import dev.carpool.sql.TestingDatabases;
import dev.carpool.sql.TestingEdgeValues;
import dev.carpool.sql.TestingGrammar;
import dev.carpool.sql.TestingQueryGenerator;
import dev.carpool.sql.TestingTpch;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares a real cluster with PostgreSQL on batches of overlapping queries, with commits between and during them. The
 * properties {@code carpool.seed}, {@code carpool.roundCount} and {@code carpool.batchSize} select a longer run, and
 * {@code carpool.set.<key>} adds a cluster setting.
 */
class DifferentialIT {
    private static final Logger LOGGER = LoggerFactory.getLogger(DifferentialIT.class);
    private static final long SEED = Long.getLong("carpool.seed", 0);
    private static final int ROUND_COUNT = Integer.getInteger("carpool.roundCount", 3);
    private static final int BATCH_SIZE = Integer.getInteger("carpool.batchSize", 40);
    private static final String SETTING_PREFIX = "carpool.set.";
    private static final int COMMITS_PER_ROUND = 8;
    private static final Map<String, String> FORCED_AGGREGATES = Map.of("hub.aggregate_repeat_count", "2000000");
    private static final Map<String, String> FORCED_STEPS =
            Map.of("planner.min_reduction_bytes", "-1", "hub.min_partitioned_cells", "0");

    enum Retained {
        AGGREGATES,
        COLUMNS
    }

    private final Random random = new Random(new SplittableRandom(SEED).nextLong());

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void answersBodegaQueriesWithRetention() throws Exception {
        checkBodega(SharingMode.FULL, ROUND_COUNT);
    }

    @ParameterizedTest
    @EnumSource
    void answersDenseBodegaQueriesFromRetainedData(Retained retained) throws Exception {
        TestingGrammar grammar = new TestingGrammar("bodega.txt", random);
        try (TestingDatabases databases = TestingBodega.start()) {
            databases.executeOnPostgres(TestingGrammar.readResource("dense-rows.sql"));
            try (TestingMirroredCluster cluster = startRetainingCluster(databases, retained)) {
                runRounds(cluster, grammar, List.of(), () -> grammar.generateSql("query"), ROUND_COUNT);
                // A reference change forces a diff, and every random round may have one.
                for (int index = 0; index < 3; index++) {
                    cluster.commitDml("UPDATE sales SET quantity = %d WHERE site_id = 1".formatted(index));
                    cluster.submitQuery("SELECT channel, count(*), sum(quantity) FROM sales GROUP BY 1");
                    cluster.assertSameAnswers();
                }
                assertRetainedPaths(cluster, retained);
                runSpecializedRounds(cluster, grammar, ROUND_COUNT);
                if (retained == Retained.COLUMNS) {
                    checkHubRestart(cluster);
                }
            }
        }
    }

    /** They are the cluster's first queries, so each form's own transfers decide what the hubs retain. */
    @ParameterizedTest
    @CsvSource({"never, false", "always, false", "adaptive, true"})
    void answersSpecializedQueriesOnAColdCluster(String materialization, boolean forcesSteps) throws Exception {
        TestingGrammar grammar = new TestingGrammar("bodega.txt", random);
        Map<String, String> settings = new TreeMap<>(forcesSteps ? FORCED_STEPS : FORCED_AGGREGATES);
        settings.put("retention.materialization", materialization);
        try (TestingDatabases databases = TestingBodega.start()) {
            databases.executeOnPostgres(TestingGrammar.readResource("dense-rows.sql"));
            try (TestingMirroredCluster cluster = startCluster(databases, SharingMode.FULL, settings)) {
                runSpecializedRounds(cluster, grammar, 2);
            }
        }
    }

    /** With the default hub.aggregate_repeat_count, queries over these few rows keep scanning the columns. */
    @Test
    void answersDenseBodegaQueriesFromColumnsAtTheDefaultThreshold() throws Exception {
        TestingGrammar grammar = new TestingGrammar("bodega.txt", random);
        try (TestingDatabases databases = TestingBodega.start()) {
            databases.executeOnPostgres(TestingGrammar.readResource("dense-rows.sql"));
            try (TestingMirroredCluster cluster =
                    startCluster(databases, SharingMode.FULL, Map.of("retention.materialization", "always"))) {
                runRounds(cluster, grammar, List.of(), () -> grammar.generateSql("query"), ROUND_COUNT);
                assertThat(cluster.readUsedPaths())
                        .contains(ExecutionPath.RETAINED_COLUMNS, ExecutionPath.HUB_JAVA_SCAN);
            }
        }
    }

    /** The fixed queries differ only in equal constants, so they share scans and retained data, but no value. */
    @ParameterizedTest
    @EnumSource
    void answersQueriesOverEdgeValuesFromRetainedData(Retained retained) throws Exception {
        TestingGrammar grammar = new TestingGrammar(TestingEdgeValues.GRAMMAR_NAME, random);
        try (TestingDatabases databases = TestingEdgeValues.start(random)) {
            List<String> fixedQueries = Stream.generate(() -> grammar.generateSql("shared_constant_query"))
                    .limit(BATCH_SIZE / 2)
                    .toList();
            try (TestingMirroredCluster cluster = startRetainingCluster(databases, retained)) {
                runRounds(cluster, grammar, fixedQueries, () -> grammar.generateSql("query"), ROUND_COUNT);
                assertRetainedPaths(cluster, retained);
            }
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"NONE", "FULL"})
    void answersBodegaQueriesWithKeyQueriesAndPartitions(SharingMode mode) throws Exception {
        TestingGrammar grammar = new TestingGrammar("bodega.txt", random);
        try (TestingDatabases databases = TestingBodega.start()) {
            databases.executeOnPostgres(TestingGrammar.readResource("dense-rows.sql"));
            try (TestingMirroredCluster cluster = startCluster(databases, mode, FORCED_STEPS)) {
                int roundCount = mode == SharingMode.FULL ? ROUND_COUNT : 1;
                runRounds(cluster, grammar, List.of(), () -> grammar.generateSql("expensive_query"), roundCount);
                assertThat(cluster.readUsedPaths())
                        .contains(ExecutionPath.KEY_QUERY, ExecutionPath.PARTITIONED_RESIDUAL);
                runSpecializedRounds(cluster, grammar, roundCount);
            }
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"NONE", "WINDOW"})
    void answersBodegaQueriesWithoutRetention(SharingMode mode) throws Exception {
        checkBodega(mode, Math.ceilDiv(ROUND_COUNT, 3));
    }

    @Test
    void answersQueriesOverAnIrregularSchema() throws Exception {
        TestingGrammar grammar = new TestingGrammar("clinic.txt", random);
        try (TestingDatabases databases = new TestingDatabases(
                TestingGrammar.readResource("clinic-schema.sql"),
                Set.of("Drug Codes", "tariffs"),
                Map.of("site_column.Visits", "Clinic No"),
                3)) {
            databases.executeOnPostgres(TestingGrammar.readResource("clinic-rows.sql"));
            try (TestingMirroredCluster cluster = startCluster(databases, SharingMode.FULL)) {
                runRounds(cluster, grammar, List.of(), () -> grammar.generateSql("query"), ROUND_COUNT);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"NONE, never", "WINDOW, never", "FULL, never", "FULL, always"})
    void answersQueriesOverDateKeys(SharingMode mode, String materialization) throws Exception {
        TestingGrammar grammar = new TestingGrammar("star.txt", random);
        try (TestingDatabases databases = new TestingDatabases(
                TestingGrammar.readResource("star-schema.sql"), Set.of("date_dim", "calendar", "item"), Map.of(), 3)) {
            databases.executeOnPostgres(TestingGrammar.readResource("star-rows.sql"));
            Map<String, String> settings = Map.of(
                    "retention.materialization",
                    materialization,
                    "site.preaggregate_min_rows",
                    "1",
                    "planner.min_reduction_bytes",
                    "-1");
            try (TestingMirroredCluster cluster = startCluster(databases, mode, settings)) {
                runRounds(
                        cluster,
                        grammar,
                        List.of(),
                        () -> grammar.generateSql("query"),
                        mode == SharingMode.FULL ? ROUND_COUNT : Math.ceilDiv(ROUND_COUNT, 3));
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"never, -1", "always, 100000"})
    void answersQueriesOverTimestamps(String materialization, String minReductionBytes) throws Exception {
        TestingGrammar grammar = new TestingGrammar("time.txt", random);
        try (TestingDatabases databases =
                new TestingDatabases(TestingGrammar.readResource("time-schema.sql"), Set.of("items"), Map.of(), 3)) {
            databases.executeOnPostgres(TestingGrammar.readResource("time-rows.sql"));
            Map<String, String> settings = Map.of(
                    "retention.materialization",
                    materialization,
                    "planner.min_reduction_bytes",
                    minReductionBytes,
                    "site.preaggregate_min_rows",
                    "1");
            try (TestingMirroredCluster cluster = startCluster(databases, SharingMode.FULL, settings)) {
                runRounds(cluster, grammar, List.of(), () -> grammar.generateSql("query"), ROUND_COUNT);
                assertThat(cluster.readUsedPaths()).contains(ExecutionPath.DAY_QUERY);
            }
        }
    }

    @Test
    void answersTpchQueriesAsOneBatchAndAlone() throws Exception {
        List<String> queries = new ArrayList<>();
        for (int number = 1; number <= TestingTpch.QUERY_COUNT; number++) {
            queries.add(TestingTpch.readQuery(number));
        }
        try (TestingDatabases databases = TestingTpch.start();
                TestingMirroredCluster cluster = startCluster(databases, SharingMode.FULL)) {
            queries.forEach(cluster::submitQuery);
            cluster.assertSameAnswers();
            cluster.commitDml("DELETE FROM lineitem WHERE l_site = 1 AND l_partkey % 50 = 0");
            cluster.commitDml(
                    "UPDATE orders SET o_orderdate = o_orderdate + 400 WHERE o_site = 2 AND o_orderkey % 20 = 0");
            cluster.commitDml("UPDATE supplier SET s_nationkey = 20 WHERE s_suppkey % 10 = 0");
            for (String sql : queries) {
                cluster.submitQuery(sql);
                cluster.assertSameAnswers();
            }
        }
    }

    private TestingMirroredCluster startRetainingCluster(TestingDatabases databases, Retained retained)
            throws Exception {
        Map<String, String> settings = new TreeMap<>(FORCED_AGGREGATES);
        settings.put("retention.materialization", retained == Retained.COLUMNS ? "always" : "never");
        return startCluster(databases, SharingMode.FULL, settings);
    }

    private static void assertRetainedPaths(TestingMirroredCluster cluster, Retained retained) throws Exception {
        assertThat(cluster.readUsedPaths())
                .contains(ExecutionPath.HUB_JAVA_SCAN)
                .containsAll(
                        retained == Retained.COLUMNS
                                ? List.of(ExecutionPath.RETAINED_COLUMNS, ExecutionPath.HUB_SUMMARY)
                                : List.of(
                                        ExecutionPath.SITE_JAVA_SCAN,
                                        ExecutionPath.RETAINED_AGGREGATE,
                                        ExecutionPath.AGGREGATE_DIFF,
                                        ExecutionPath.LOG_REPLAY));
    }

    /** The hubs load aggregates that are older than a deletion and a reference change, and then move them further. */
    private static void checkHubRestart(TestingMirroredCluster cluster) throws Exception {
        // Which queries got an aggregate depends on timing, so all are repeated.
        List<String> queries = cluster.listSubmittedQueries();
        cluster.awaitSavedAggregates();
        for (int index = 0; index < 2; index++) {
            cluster.commitDml("DELETE FROM sales WHERE site_id = %d AND receipt_id %% 50 = 7".formatted(1 + index));
            cluster.commitDml("UPDATE products SET category = 'C9' WHERE product_id = %d".formatted(20 + index));
            if (index == 0) {
                cluster.restartHubs();
            }
            queries.forEach(cluster::submitQuery);
            cluster.assertSameAnswers();
        }
        assertThat(cluster.readHubLogs()).containsPattern("Loaded the saved aggregates: .*loadedCount=[1-9]");
        assertThat(cluster.readUsedPaths()).contains(ExecutionPath.HUB_SUMMARY);
    }

    /**
     * Adds one query of each specialized form to the earlier queries. Call it after the assertions on the used paths, which
     * these forms alone could satisfy. They have their own generator, so a new form changes no other query of a seed.
     */
    private void runSpecializedRounds(TestingMirroredCluster cluster, TestingGrammar grammar, int roundCount)
            throws Exception {
        List<String> forms =
                new TestingGrammar("bodega.txt", new Random(SEED)).generateEachAlternative("specialized_query");
        List<String> earlier = cluster.listSubmittedQueries();
        List<String> repeated = earlier.isEmpty() ? forms : earlier;
        runRounds(cluster, grammar, forms, () -> repeated.get(random.nextInt(repeated.size())), roundCount);
    }

    private void checkBodega(SharingMode mode, int roundCount) throws Exception {
        List<String> regressions = List.of(Files.readString(TestingBodega.RESOURCE_DIRECTORY.resolve("regressions.sql"))
                .replaceAll("(?m)^--.*$", "")
                .strip()
                .split(";\\s*", 0));
        TestingGrammar grammar = new TestingGrammar("bodega.txt", random);
        Supplier<String> queries = () -> random.nextInt(4) == 0
                ? new TestingQueryGenerator(random.nextLong()).generateQuery()
                : grammar.generateSql("query");
        try (TestingDatabases databases = TestingBodega.start();
                TestingMirroredCluster cluster = startCluster(databases, mode)) {
            runRounds(cluster, grammar, regressions, queries, roundCount);
            if (mode == SharingMode.FULL) {
                assertThat(cluster.readUsedPaths())
                        .containsAnyOf(ExecutionPath.RETAINED_AGGREGATE, ExecutionPath.RETAINED_COLUMNS);
            } else {
                assertThat(cluster.readUsedPaths())
                        .contains(ExecutionPath.SITE_TRANSFER, ExecutionPath.SITE_JAVA_SCAN)
                        .doesNotContain(ExecutionPath.RETAINED_COLUMNS, ExecutionPath.LOG_REPLAY);
            }
        }
    }

    /** Most queries of a round repeat the previous round's, so they read what the hubs retained before the commits. */
    private void runRounds(
            TestingMirroredCluster cluster,
            TestingGrammar grammar,
            List<String> fixedQueries,
            Supplier<String> queries,
            int roundCount)
            throws Exception {
        List<String> batch =
                new ArrayList<>(Stream.generate(queries).limit(BATCH_SIZE).toList());
        for (int roundIndex = 0; roundIndex < roundCount; roundIndex++) {
            fixedQueries.forEach(cluster::submitQuery);
            batch.forEach(cluster::submitQuery);
            for (int commitIndex = 0; commitIndex < COMMITS_PER_ROUND; commitIndex++) {
                cluster.commitDml(grammar.generateSql("transaction"));
                random.ints(BATCH_SIZE / 16, 0, BATCH_SIZE).mapToObj(batch::get).forEach(cluster::submitQuery);
            }
            cluster.assertSameAnswers();
            random.ints(BATCH_SIZE / 8, 0, BATCH_SIZE).forEach(index -> batch.set(index, queries.get()));
        }
        LOGGER.info(
                "No difference: seed={}, answerCount={}, paths={}",
                SEED,
                cluster.getAnswerCount(),
                cluster.readUsedPaths());
    }

    private TestingMirroredCluster startCluster(TestingDatabases databases, SharingMode mode) throws Exception {
        return startCluster(databases, mode, Map.of());
    }

    private TestingMirroredCluster startCluster(
            TestingDatabases databases, SharingMode mode, Map<String, String> extraSettings) throws Exception {
        Map<String, String> settings =
                new TreeMap<>(Map.of("sharing", mode.name().toLowerCase(Locale.ROOT)));
        settings.putAll(extraSettings);
        System.getProperties().stringPropertyNames().stream()
                .filter(name -> name.startsWith(SETTING_PREFIX))
                .forEach(name -> settings.put(name.substring(SETTING_PREFIX.length()), System.getProperty(name)));
        return new TestingMirroredCluster(databases, directory, settings);
    }
}
