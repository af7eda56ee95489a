package dev.carpool.storage.version;

import static dev.carpool.storage.TestingErrors.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.config.Settings;
import dev.carpool.storage.Database;
import dev.carpool.storage.schema.SchemaParser;
import dev.carpool.storage.version.Change.Operation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows that a replica cannot refuse, and that exceed its memory limit together. */
class ReplicaMemoryTest {
    private static final int MEMORY_LIMIT_MIB = 96;
    private static final String KEYED_SCHEMA =
            "CREATE TABLE t (site_id int, id int PRIMARY KEY, status text, scan text)";
    private static final String KEYLESS_SCHEMA = "CREATE TABLE t (site_id int, id int, status text, scan text)";

    @TempDir
    Path directory;

    private Instant now = Instant.parse("2030-01-01T00:00:00Z");
    private Database database;
    private VersionedStore store;

    @AfterEach
    void closeStore() {
        store.close();
        database.close();
    }

    @Test
    void deletesManyEqualRows() {
        copyRows(KEYLESS_SCHEMA, 12_000, _ -> List.of("7", "1", "open", ""));
        Change deletion = new Change("t", Operation.DELETE, List.of("7", "1", "open", ""));
        long[] versions = new long[3];

        // A second attempt would have spare memory.
        Arrays.setAll(versions, _ -> applyChanges(Collections.nCopies(3000, deletion)));

        assertThat(Arrays.stream(versions).mapToObj(version -> queryValue("count(*)", "true", version)))
                .containsExactly("9000", "6000", "3000");
    }

    @Test
    void appliesATransactionOfManyBatches() {
        int batchCount = 400;
        copyRows(KEYED_SCHEMA, batchCount, id -> List.of("7", "" + id, "open", ""));

        applyBatches(IntStream.range(0, batchCount).mapToObj(id -> List.of(createUpdate(id, "archived"))));

        assertThat(queryValue("count(*)", "status = 'archived'", store.getLatestCommitVersion()))
                .isEqualTo("" + batchCount);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noVersionHasAPartOfAFailedTransaction(boolean restarts) {
        copyRows(KEYED_SCHEMA, 20, id -> List.of("7", "" + id, "open", "scan"));
        long copyVersion = store.getLatestCommitVersion();
        String valuesSql = "count(*) || min(status) || max(status) || min(scan)";

        // The last update lacks its row.
        assertFails(
                ErrorCode.DATA_CORRUPTED,
                "lacks an updated row",
                () -> applyBatches(IntStream.rangeClosed(0, 20).mapToObj(id -> List.of(createUpdate(id, "archived")))));
        if (restarts) {
            closeStore();
            openStore(KEYED_SCHEMA);
        }

        assertThat(queryValue(valuesSql, "true", copyVersion)).isEqualTo("20openopenscan");
        assertThat(queryValue(valuesSql, "true", copyVersion + 1000)).isEqualTo("20openopenscan");
        assertThat(store.countHistoryRows()).isZero();
        assertThat(queryValue(valuesSql, "true", applyChanges(List.of(createUpdate(3, "paid")))))
                .isEqualTo("20openpaidscan");
    }

    @Test
    void copiesAndUpdatesRowsWithLongValues() {
        int rowCount = 1000;
        copyRows(KEYED_SCHEMA, rowCount, id -> List.of("7", "" + id, "open", createText(id)));
        long copyVersion = store.getLatestCommitVersion();

        long version = applyChanges(IntStream.range(0, rowCount)
                .mapToObj(id -> createUpdate(id, "archived"))
                .toList());
        database.execute("CHECKPOINT");
        closeStore();
        openStore(KEYED_SCHEMA);

        assertThat(queryValue("count(*)", "status = 'archived'", version)).isEqualTo("" + rowCount);
        assertThat(queryValue("scan", "id = 5", version)).isEqualTo(createText(5));
        assertThat(queryValue("status || scan", "id = 6", copyVersion)).isEqualTo("open" + createText(6));
        assertFails(
                ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                "site.memory_limit_mib=" + MEMORY_LIMIT_MIB,
                () -> queryValue("max(scan)", "true", version));
    }

    @Test
    void readsLongValuesThroughOperatorsThatKeepThem() {
        IntFunction<String> createValue = id -> id % 3 == 0 ? "short" : ("" + (100_000 + id)).repeat(2800);
        copyRows(KEYED_SCHEMA, 4000, id -> List.of("7", "" + id, "open", createValue.apply(id)));
        long version = store.getLatestCommitVersion();

        assertThat(queryValue("count(*)", "scan = repeat(CAST(100000 + id AS VARCHAR), 2800)", version))
                .isEqualTo("2666");
        assertThat(queryValue("min(scan)", "true", version)).isEqualTo(createValue.apply(1));
        assertThat(queryValue("first(scan ORDER BY id)", "id % 100 = 2", version))
                .isEqualTo(createValue.apply(2));
    }

    @Test
    void copiesUnsortedRowsWithValuesThatStayInTheTable() {
        int rowCount = 50_000;
        copyRows(KEYED_SCHEMA, rowCount, id -> List.of("7", "" + id * 7919 % rowCount, "open", ("" + id).repeat(600)));

        assertThat(queryValue("count(scan)", "true", store.getLatestCommitVersion()))
                .isEqualTo("" + rowCount);
    }

    @Test
    void copiesMoreRowsThanItsMemoryAndItsSpillDirectoryHold() {
        int rowCount = 1_000_000;
        openStore(KEYED_SCHEMA);
        database.execute("SET max_temp_directory_size = '16MiB'; SET write_buffer_row_group_count = 1");
        TableLoader loader = (connection, table) -> {
            try (SortedRuns runs = new SortedRuns(connection, table, 122_880)) {
                for (long id = 0; id < rowCount; id++) {
                    runs.addRow(List.of("7", "" + id * 7919 % rowCount, "open", "scan ".repeat(20)));
                }
                runs.insertRun();
            }
        };

        store.getLifecycle().replaceWithCopy(loader, 0, "copy");

        assertThat(queryValue("count(*) || '/' || sum(id)", "true", store.getLatestCommitVersion()))
                .isEqualTo("1000000/499999500000");
    }

    /** Sorting 122,880 of these rows takes more than the 494 MiB of the smallest site. */
    @Test
    void sortsNoLargeRunOfManyFixedWidthColumns() throws SQLException {
        List<String> names =
                IntStream.range(0, 120).mapToObj(index -> "c" + index).toList();
        openStore("CREATE TABLE t (site_id int, id int PRIMARY KEY, %s bigint)"
                .formatted(String.join(" bigint, ", names)));
        VersionedTable table = new VersionedTable(store.getCatalog().getTable("t"));
        String relationSql = "(SELECT -range AS id FROM range(%d))";

        try (Connection connection = database.openConnection()) {
            assertThat(table.getInitialOrderSql(connection, relationSql.formatted(1000)))
                    .contains("ORDER BY");
            assertThat(table.getInitialOrderSql(connection, relationSql.formatted(122_880)))
                    .isEmpty();
        }
    }

    @Test
    void matchesALongValueThatAnEarlierReleaseStoredInTheTable() {
        copyRows(KEYLESS_SCHEMA, 1, _ -> List.of("7", "1", "open", createText(1)));
        database.query("INSERT INTO live.t VALUES (7, 1, 'open', ?, 1) RETURNING 1", _ -> true, createText(1));
        Change deletion = new Change("t", Operation.DELETE, List.of("7", "1", "open", createText(1)));
        assertThat(queryValue("count(*) || '/' || count(DISTINCT scan)", "true", store.getLatestCommitVersion()))
                .isEqualTo("2/1");

        assertThat(queryValue("count(*)", "true", applyChanges(List.of(deletion, deletion))))
                .isEqualTo("0");
    }

    @Test
    void backfillsLongValues() {
        copyRows(KEYED_SCHEMA, 1, _ -> List.of("7", "1", "open", ""));
        TableSchema table = store.getCatalog().getTable("t");
        List<String> key = table.primaryKey().stream()
                .map(name -> name.equals("id") ? "1" : "7")
                .toList();

        store.createColumnFiller()
                .fillRows(
                        table,
                        List.of(table.getColumn("scan")),
                        List.of(Stream.concat(key.stream(), Stream.of(createText(1)))
                                .toList()),
                        Long.MAX_VALUE);

        assertThat(queryValue("scan", "true", store.getLatestCommitVersion())).isEqualTo(createText(1));
        assertThat(database.queryLong("SELECT strlen(scan) FROM live.t")).isLessThan(100);
    }

    @Test
    void deletesAFileOnceItsRowHasLeftTheHistory() throws IOException {
        copyRows(KEYED_SCHEMA, 2, id -> List.of("7", "" + id, "open", createText(id)));
        long copyVersion = store.getLatestCommitVersion();
        long version = applyChanges(List.of(new Change("t", Operation.UPSERT, List.of("7", "0", "open", "short"))));
        store.purgeHistory();
        assertThat(queryValue("scan", "id = 0", copyVersion)).isEqualTo(createText(0));

        now = now.plus(Duration.ofDays(9));
        store.synchronizeClock(version, now.toEpochMilli() * 1000);
        store.purgeHistory();

        assertThat(listValueFiles()).hasSize(1);
        assertThat(queryValue("scan", "id = 1", version)).isEqualTo(createText(1));
    }

    @Test
    void needsANewCopyAfterAFileIsDamaged() throws IOException, InterruptedException {
        IntFunction<List<String>> createRow = id -> List.of("7", "" + id, "open", createText(id));
        copyRows(KEYED_SCHEMA, 1, createRow);
        Files.writeString(listValueFiles().getFirst(), "damaged");

        assertFails(
                ErrorCode.CANNOT_CONNECT_NOW,
                "large-values",
                () -> queryValue("scan", "true", store.getLatestCommitVersion()));
        for (int attempt = 0;
                attempt < 6000 && store.getHealth().findUnavailableReason().isEmpty();
                attempt++) {
            Thread.sleep(10);
        }
        assertThat(store.getHealth().findUnavailableReason().orElseThrow()).contains("large-values");

        replaceRows(1, createRow);
        assertThat(queryValue("scan", "true", store.getLatestCommitVersion())).isEqualTo(createText(0));
    }

    /** Returns about 256 KiB. */
    private static String createText(int id) {
        return ("\u00e9" + id).repeat((256 << 10) / (2 + Integer.toString(id).length()));
    }

    private static Change createUpdate(int id, String status) {
        List<String> values = Arrays.asList("7", "" + id, status, null);
        return new Change("t", Operation.UPSERT, values, new Change.Unchanged(List.of(3), values));
    }

    private void openStore(String schemaSql) {
        database = Database.open(new Database.Options(
                directory.resolve("site.duckdb"), 1, MEMORY_LIMIT_MIB, directory.resolve("spill")));
        store = VersionedStore.openReplica(
                database,
                StoreOptions.of(directory, 7, SchemaParser.parse(schemaSql, Set.of(), Settings.EMPTY))
                        .withClock(() -> now),
                new SourceBarrier() {
                    @Override
                    public void awaitCommits() {}

                    @Override
                    public OptionalLong getCompleteAtNanos() {
                        return OptionalLong.empty();
                    }
                });
    }

    private void copyRows(String schemaSql, int rowCount, IntFunction<List<String>> createRow) {
        openStore(schemaSql);
        replaceRows(rowCount, createRow);
    }

    private void replaceRows(int rowCount, IntFunction<List<String>> createRow) {
        store.getLifecycle()
                .replaceWithCopy(
                        (connection, table) -> {
                            try (SortedRuns runs = new SortedRuns(connection, table, SortedRuns.MAX_ROW_COUNT)) {
                                for (int id = 0; id < rowCount; id++) {
                                    runs.addRow(createRow.apply(id));
                                }
                                runs.insertRun();
                            }
                        },
                        0,
                        "copy");
    }

    private long applyChanges(List<Change> changes) {
        return applyBatches(Stream.of(changes));
    }

    private long applyBatches(Stream<List<Change>> batches) {
        store.getApplier().applyReplicated(new ReplicatedCommit(0, 0, "stream"), OptionalLong.empty(), batches);
        return store.getLatestCommitVersion();
    }

    private String queryValue(String valueSql, String conditionSql, long version) {
        store.closeVersion(version);
        try (StoreReader reader = store.openReader(version)) {
            return database.query(
                            "SELECT %s FROM %s WHERE %s"
                                    .formatted(valueSql, reader.getSnapshotSql("t", version), conditionSql),
                            row -> row.getString(1))
                    .getFirst();
        }
    }

    private List<Path> listValueFiles() throws IOException {
        try (Stream<Path> paths = Files.walk(directory.resolve("large-values"))) {
            return paths.filter(Files::isRegularFile).toList();
        }
    }
}
