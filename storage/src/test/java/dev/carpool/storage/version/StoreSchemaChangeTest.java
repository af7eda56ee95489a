package dev.carpool.storage.version;

import static dev.carpool.storage.TestingErrors.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.ErrorCode;
import dev.carpool.core.Json;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SchemaChange;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.config.Settings;
import dev.carpool.storage.Database;
import dev.carpool.storage.load.FileImporter;
import dev.carpool.storage.schema.SchemaParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Schema changes of a store with the embedded source. */
class StoreSchemaChangeTest {
    @TempDir
    Path directory;

    private Path importDirectory;
    private CatalogSnapshot catalog;
    private Database database;
    private VersionedStore store;
    private boolean hasHubs;

    @BeforeEach
    void createImportDirectory() throws IOException {
        importDirectory = Files.createDirectory(directory.resolve("import"));
    }

    @AfterEach
    void closeStore() {
        if (store != null) {
            store.close();
            database.close();
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            smallint      | bigint           | -32768     | -32768              | 9000000000
            numeric(10,2) | numeric(12,3)    | 1.50       | 1.500               | 1.234
            numeric(2,2)  | numeric          | -0.50      | -0.50               | 12.345
            int           | numeric(12,2)    | 7          | 7.00                | 0.25
            real          | double precision | 0.1        | 0.10000000149011612 | 0.1
            varchar(2)    | text             | ab         | ab                  | abc
            date          | timestamp        | 2026-03-02 | 2026-03-02 00:00:00 | 2026-03-02 09:30:00
            """)
    void widensRowsAndHistory(String oldType, String newType, String oldValue, String expectedValue, String newValue) {
        createStore("id int PRIMARY KEY, day date NOT NULL, v " + oldType);
        long oldVersion = upsertRow("1", "2026-01-01", oldValue);
        changeTable("id int PRIMARY KEY, day date NOT NULL, v " + newType);
        long newVersion = upsertRow("1", "2026-01-01", newValue);
        restartStore(catalog);

        assertThat(readRows(oldVersion)).containsExactly("7|1|2026-01-01|" + expectedValue);
        assertThat(readRows(newVersion)).containsExactly("7|1|2026-01-01|" + newValue);
        assertThat(getTable().name()).isEqualTo("t");
        assertThat(getTable().columns()).map(ColumnSchema::name).containsExactly("site_id", "id", "day", "v#1");
    }

    @Test
    void addedAndWidenedFloatsKeepNegativeZero() {
        createStore("id int PRIMARY KEY, a int");
        changeTable("id int PRIMARY KEY, a float8, b float8");
        long version = store.getCommitter()
                .commit(new Transaction(
                        null,
                        0,
                        IntStream.range(0, 5000)
                                .mapToObj(id -> new Change(
                                        "t",
                                        Change.Operation.UPSERT,
                                        id == 9
                                                ? List.of("7", "9", "-0.0", "-0.0")
                                                : List.of(
                                                        "7",
                                                        "" + id,
                                                        id < 2500 ? "0.0" : "1.0",
                                                        id < 2500 ? "0.0" : "1.0")))
                                .toList()));
        store.flush();
        database.execute("CHECKPOINT");
        restartStore(catalog);
        assertThat(readRows(version).stream().filter(row -> row.contains("-"))).containsExactly("7|9|-0.0|-0.0");
    }

    @ParameterizedTest
    @ValueSource(strings = {"id int PRIMARY KEY", "id int"})
    void columnsOfOnlyZerosKeepTheirSigns(String key) throws IOException {
        Files.writeString(importDirectory.resolve("t.csv"), "id,a,b\n1,0,-0\n2,-0,0\n");
        createStore(key + ", a float8, b real");
        upsertRow("3", "-0.0", "0.0");
        long version = upsertRow("4", "0.0", "-0.0");
        store.getCommitter()
                .commit(new Transaction(
                        null, 0, List.of(new Change("t", Change.Operation.DELETE, List.of("7", "3", "-0.0", "0.0")))));
        store.flush();
        database.execute("CHECKPOINT");
        restartStore(catalog);
        String[] expectedRows = {"7|1|0.0|-0.0", "7|2|-0.0|0.0", "7|3|-0.0|0.0", "7|4|0.0|-0.0"};
        assertThat(readRows(version)).containsExactlyInAnyOrder(expectedRows);

        changeTable(key + ", a float8, b float8");
        restartStore(catalog);
        assertThat(readRows(version)).containsExactlyInAnyOrder(expectedRows);
    }

    @Test
    void addsTheSignColumnsToATableOfAnEarlierFormat() {
        createStore("id int PRIMARY KEY, a float8");
        upsertRow("1", "1.5");
        store.closeVersion(upsertRow("2", "-0.0"));
        database.execute("ALTER TABLE live.t DROP \"$sign_0_a\"; ALTER TABLE history.t DROP \"$sign_0_a\"");
        restartStore(catalog);
        assertThat(readRows(upsertRow("3", "0.0"))).containsExactlyInAnyOrder("7|1|1.5", "7|2|-0.0", "7|3|0.0");
    }

    @Test
    void offlineStoreSkipsVersionsWithoutResurrectingValues() {
        createStore("id int PRIMARY KEY, note text, amount int");
        CatalogSnapshot initial = catalog;
        upsertRow("1", "old note", "5");
        catalog = deriveCatalog(createDdl("id int PRIMARY KEY, amount int, level int NOT NULL DEFAULT 3"));
        catalog = deriveCatalog(createDdl("level int NOT NULL, id bigint PRIMARY KEY, note text, amount bigint"));
        restartStore(catalog);

        assertThat(getTable().name()).isEqualTo("t#2");
        assertThat(store.getHealth().findUnavailableReason().orElse("")).contains("column t.note");
        store.getLifecycle().recover(null);
        long version = store.getLatestCommitVersion();
        assertThat(readRows(version)).containsExactly("7|3|1|5");
        version = upsertRow("4", "1", "new note", "6");
        restartStore(initial);
        assertThat(store.getCatalog()).isEqualTo(catalog);
        assertThat(readRows(version)).containsExactly("7|4|1|new note|6");
    }

    @Test
    void importsAnAddedTableButNotOneThatIsAddedAgain() throws IOException {
        String otherDdl = "CREATE TABLE other (site_id int, id int PRIMARY KEY);";
        catalog = parseCatalog(otherDdl);
        openStore(catalog);
        Files.writeString(importDirectory.resolve("t.csv"), "id\nx\n");
        catalog = deriveCatalog(otherDdl + createDdl("id int PRIMARY KEY"));
        store.getLifecycle().changeCatalog(catalog);
        restartStore(catalog);
        assertThat(store.getLifecycle().findImportFailures())
                .singleElement()
                .asString()
                .contains("table t ");
        assertFails(ErrorCode.UNDEFINED_COLUMN, "table t ", () -> store.checkReadable(Map.of("t", List.of()), 1));
        assertFails(ErrorCode.CANNOT_CONNECT_NOW, "table t ", () -> upsertRow("5"));
        store.checkReadable(Map.of("other", List.of("id")), 1);
        store.getCommitter()
                .commit(new Transaction(
                        null, 0, List.of(new Change("other", Change.Operation.UPSERT, List.of("7", "1")))));

        Files.writeString(importDirectory.resolve("t.csv"), "id\n1\n");
        restartStore(catalog);
        store.checkReadable(Map.of("t", List.of("id")), 1);
        assertThat(readRows(1)).containsExactly("7|1");

        catalog = deriveCatalog(otherDdl);
        changeTable("id int PRIMARY KEY");
        assertThat(readRows(1)).isEmpty();
    }

    @Test
    void offlineStoreImportsAnAddedTableWithItsFirstColumns() throws IOException {
        String otherDdl = "CREATE TABLE other (site_id int, id int PRIMARY KEY);";
        catalog = parseCatalog(otherDdl);
        openStore(catalog);
        Files.writeString(importDirectory.resolve("t.csv"), "id,rate,note\n1,0.1,dropped\n");
        for (String columns : List.of(
                "id int PRIMARY KEY, rate real, note text",
                "id bigint PRIMARY KEY, rate float8",
                "id bigint PRIMARY KEY, rate float8, note text DEFAULT 'new'")) {
            catalog = deriveCatalog(otherDdl + createDdl(columns));
        }
        restartStore(catalog);
        assertThat(readRows(1)).containsExactly("7|1|0.10000000149011612|new");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void importsTheFieldOfAColumnThatWasAddedAfterItsTable(boolean isFirstFileRefused) throws IOException {
        String otherDdl = "CREATE TABLE other (site_id int, id int PRIMARY KEY);";
        catalog = parseCatalog(otherDdl);
        openStore(catalog);
        Files.writeString(importDirectory.resolve("t.csv"), "id\nx\n");
        for (String columns : List.of("id int PRIMARY KEY", "id int PRIMARY KEY, unit_fee int DEFAULT 0")) {
            catalog = deriveCatalog(otherDdl + createDdl(columns));
            if (isFirstFileRefused) {
                store.getLifecycle().changeCatalog(catalog);
            }
        }

        Files.writeString(importDirectory.resolve("t.csv"), "Id;Unit Fee\n1;30\n");
        restartStore(catalog);

        assertThat(readRows(1)).containsExactly("7|1|30");
    }

    @Test
    void readsACorrectedFileWithTheCurrentColumns() throws IOException {
        String otherDdl = "CREATE TABLE other (site_id int, id int PRIMARY KEY);";
        catalog = parseCatalog(otherDdl);
        openStore(catalog);
        Files.writeString(importDirectory.resolve("t.csv"), "id,rate,note\nx,0,\n");
        for (String columns : List.of(
                "id int PRIMARY KEY, rate real, note text",
                "id int PRIMARY KEY, rate float8",
                "id int PRIMARY KEY, rate float8, note text DEFAULT 'default'")) {
            catalog = deriveCatalog(otherDdl + createDdl(columns));
            store.getLifecycle().changeCatalog(catalog);
        }

        Files.writeString(importDirectory.resolve("t.csv"), "id,rate,note\n1,0.1,exported\n");
        restartStore(catalog);

        assertThat(readRows(1)).containsExactly("7|1|0.1|exported");
    }

    @Test
    void offlineStoreAppliesEachWideningThatItMissed() {
        createStore("id int PRIMARY KEY, a int");
        long version = upsertRow("1", "5");
        catalog = deriveCatalog(
                createDdl("id int PRIMARY KEY, a numeric(12,2), rate real DEFAULT 0.1, fee numeric(10,2) DEFAULT 0"));
        changeTable("id int PRIMARY KEY, a numeric, rate float8 DEFAULT 0.1, fee numeric DEFAULT 0");
        assertThat(readRows(version)).containsExactly("7|1|5.00|0.10000000149011612|0.00");
    }

    @Test
    void addsAColumnWhoseStoredDefaultHasAnOffsetAfterItsMeridiem() {
        createStore("id int PRIMARY KEY");
        long version = upsertRow("1");
        CatalogSnapshot added =
                deriveCatalog(createDdl("id int PRIMARY KEY, due timestamptz DEFAULT '2026-03-08 10:30 PM -08'"));
        restartStore(Json.fromText(Json.toText(added).replace("PM -08", "PM-08"), CatalogSnapshot.class));

        assertThat(readRows(version)).singleElement().asString().startsWith("7|1|2026-03-09 06:30:00");
    }

    @ParameterizedTest
    @CsvSource({"false, 7|1|5", "true, 7|1|0"})
    void firstImportIsRepeatedUnderANewerCatalogWhileItsFilesExist(boolean isFileDeleted, String expectedRow)
            throws IOException {
        Path file = Files.writeString(importDirectory.resolve("t.csv"), "id,discount\n1,5\n");
        hasHubs = true;
        createStore("id int PRIMARY KEY");
        if (isFileDeleted) {
            Files.delete(file);
        }
        changeTable("id int PRIMARY KEY, discount int DEFAULT 0");
        store.getVerifier().confirmImport();
        assertThat(readRows(1)).containsExactly(expectedRow);
    }

    @Test
    void replaysTheLowestIntervalOfAnEarlierRelease() {
        createStore("id int PRIMARY KEY, v interval");
        upsertRow("1", "0 months 0 days " + Long.MIN_VALUE + " microseconds");
        restartStore(catalog);
        assertThat(store.getHealth().findUnavailableReason()).isEmpty();
        assertThat(database.queryLong(
                        "SELECT count(*) FROM live.t WHERE v = to_microseconds(%d - 1)".formatted(-Long.MAX_VALUE)))
                .isOne();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            float8    | 0.0           | -0.0           | 1.0
            numeric[] | {1.0,10,0.05} | {1.00,10,0.050} | {1.0,1,0.05}
            jsonb     | ["1.0", 1]    | ["1.0", 1.0]   | ["1.00", 1]
            """)
    void replacesTheRowOfAnEqualKeyWithTheNewSpelling(String type, String key, String equalKey, String otherKey) {
        createStore("v %s PRIMARY KEY".formatted(type));
        store.closeVersion(upsertRow(key));
        upsertRow(otherKey);
        assertThat(readRows(upsertRow(equalKey))).containsExactlyInAnyOrder("7|" + equalKey, "7|" + otherKey);
    }

    @Test
    void refusesTheDataOfAnUnrelatedSchema() {
        createStore("id int PRIMARY KEY, amount numeric(10,2)");
        catalog = parseCatalog(createDdl("id int PRIMARY KEY, amount numeric(12,3)"));
        assertFails(ErrorCode.CONFIG_FILE_ERROR, "another schema", () -> restartStore(catalog));
        CatalogSnapshot successor = deriveCatalog(createDdl("id int PRIMARY KEY"));
        assertFails(ErrorCode.CONFIG_FILE_ERROR, "another schema", () -> restartStore(successor));
    }

    @Test
    void listsEveryImpossibleChange() {
        catalog = parseCatalog(createDdl("id int PRIMARY KEY, a numeric(10,2), b bigint, c text, d int, e int"));
        String ddl = createDdl("id int NOT NULL, a numeric(10,3), b float8, c varchar(9), d int NOT NULL, e text");
        for (String expected :
                List.of("primary key", "t.a from numeric(10,2) to numeric(10,3)", "t.b", "t.c", "t.d", "t.e")) {
            assertFails(ErrorCode.FEATURE_NOT_SUPPORTED, expected, () -> deriveCatalog(ddl));
        }
    }

    @Test
    void enumMayGainLabelsButNotLoseThem() {
        String ddl = "CREATE TYPE size AS ENUM (%s);" + createDdl("a size, b size[]");
        catalog = parseCatalog(ddl.replace("%s", "'s', 'l'"));
        catalog = deriveCatalog(ddl.replace("%s", "'s', 'm', 'l'"));
        assertThat(getTable().columns()).map(ColumnSchema::name).containsExactly("site_id", "a#1", "b#1");
        assertFails(ErrorCode.FEATURE_NOT_SUPPORTED, "t.b", () -> deriveCatalog(ddl.replace("%s", "'s', 'm'")));
    }

    @Test
    void addedDateColumnKeepsTheTableName() {
        catalog = parseCatalog(createDdl("id int PRIMARY KEY"));
        catalog = deriveCatalog(createDdl("id int PRIMARY KEY, day date NOT NULL DEFAULT '2026-01-01'"));
        assertThat(getTable().name()).isEqualTo("t");
        assertThat(getTable().findDateColumn()).isEmpty();
    }

    private void createStore(String columns) {
        catalog = parseCatalog(createDdl(columns));
        openStore(catalog);
    }

    private void openStore(CatalogSnapshot configured) {
        database = Database.open(new Database.Options(directory.resolve("site.duckdb"), 1, 128, null));
        StoreOptions options = StoreOptions.of(directory, 7, configured).withHubs(hasHubs);
        store = VersionedStore.open(database, options, new FileImporter(importDirectory, options));
    }

    private void restartStore(CatalogSnapshot configured) {
        closeStore();
        openStore(configured);
    }

    private void changeTable(String columns) {
        catalog = deriveCatalog(createDdl(columns));
        store.getLifecycle().changeCatalog(catalog);
    }

    private CatalogSnapshot deriveCatalog(String ddl) {
        return SchemaChange.derive(catalog, parseCatalog(ddl).tables()).catalog();
    }

    private TableSchema getTable() {
        return catalog.findDeclaredTable("t").orElseThrow();
    }

    private long upsertRow(String... values) {
        List<String> row = Arrays.asList(("7|" + String.join("|", values)).split("\\|", -1));
        return store.getCommitter()
                .commit(new Transaction(null, 0, List.of(new Change(getTable().name(), Change.Operation.UPSERT, row))));
    }

    private List<String> readRows(long version) {
        store.closeVersion(version);
        try (StoreReader reader = store.openReader(version)) {
            return database.query(
                    "SELECT concat_ws('|', *COLUMNS(*)) FROM "
                            + reader.getSnapshotSql(getTable().name(), version),
                    row -> row.getString(1));
        }
    }

    private static String createDdl(String columns) {
        return "CREATE TABLE t (site_id int NOT NULL, " + columns + ");";
    }

    private static CatalogSnapshot parseCatalog(String ddl) {
        return SchemaParser.parse(ddl, Set.of(), Settings.EMPTY).getSnapshot();
    }
}
