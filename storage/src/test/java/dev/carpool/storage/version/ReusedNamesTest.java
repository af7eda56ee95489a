package dev.carpool.storage.version;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.catalog.SchemaChange;
import dev.carpool.core.config.Settings;
import dev.carpool.storage.Database;
import dev.carpool.storage.schema.SchemaParser;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An embedded site applies the drop of a name and its addition in one migration. */
class ReusedNamesTest {
    private static final String TABLE = "CREATE TABLE t (site_id int, id int PRIMARY KEY%s);";
    private static final String INITIAL_DDL = TABLE.formatted(", code int");
    private static final String OTHER_TABLE = "CREATE TABLE other (site_id int%s);";

    @TempDir
    private Path directory;

    private CatalogSnapshot catalog = parseCatalog(INITIAL_DDL);
    private Database database;
    private VersionedStore store;

    @BeforeEach
    void openStore() {
        database = Database.open(new Database.Options(directory.resolve("site.duckdb"), 1, 128, null));
        store = VersionedStore.open(
                database, StoreOptions.of(directory, 7, catalog).withHubs(false), TableLoader.EMPTY);
    }

    @AfterEach
    void closeStore() {
        store.close();
        database.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void exportsAndFencesAReusedTable(boolean isAppliedAtStart) {
        long version = upsertRow("1", "3");
        deriveCatalog(OTHER_TABLE.formatted(""), OTHER_TABLE.formatted(", id int"), INITIAL_DDL);
        if (!isAppliedAtStart) {
            store.getLifecycle().changeCatalog(catalog);
        }
        closeStore();
        openStore();

        assertThat(store.getHealth().findUnavailableReason().orElse("")).contains("table t (unconverted/t.3.0.csv)");
        assertThat(directory.resolve("unconverted/t.3.0.csv"))
                .hasContent("site_id,id,code,%s\n7,1,3,%d".formatted(VersionedTable.ADDED.replace("\"", ""), version));
        store.getLifecycle().recover(null);
        assertThat(readRows(upsertRow("2", "4"))).containsExactly("7|2|4");
    }

    @Test
    void exportsTheValuesAndNullsOfAReusedColumn() {
        upsertRow("1", null);
        upsertRow("2", "3");
        deriveCatalog(TABLE.formatted(""), TABLE.formatted(", code int DEFAULT 9"));
        store.getLifecycle().changeCatalog(catalog);

        assertThat(store.getHealth().findUnavailableReason().orElse(""))
                .contains("column t.code (unconverted/t.2.0.csv)");
        assertThat(directory.resolve("unconverted/t.2.0.csv")).content().contains("\n7,1,,", "\n7,2,3,");
        store.getLifecycle().recover(null);
        assertThat(readRows(upsertRow("2", "3"))).containsExactlyInAnyOrder("7|1|9", "7|2|3");
    }

    @Test
    void reportsTheExportAtASiteThatWasAlreadyFenced() {
        upsertRow("1", "3");
        store.fence("The site was restored.");
        deriveCatalog(OTHER_TABLE.formatted(""), INITIAL_DDL);
        store.getLifecycle().changeCatalog(catalog);

        assertThat(store.getHealth().findUnavailableReason().orElse(""))
                .contains("was restored", "unconverted/t.2.0.csv");
    }

    @Test
    void migratesATableWithoutCommits() {
        deriveCatalog(OTHER_TABLE.formatted(""), INITIAL_DDL);
        store.getLifecycle().changeCatalog(catalog);

        assertThat(readRows(upsertRow("1", "3"))).containsExactly("7|1|3");
        assertThat(directory.resolve("unconverted")).doesNotExist();
    }

    @Test
    void wideningIsNoReuse() {
        long version = upsertRow("1", "3");
        deriveCatalog(
                TABLE.formatted(", code bigint"), "CREATE TABLE t (site_id int, id bigint PRIMARY KEY, code bigint);");
        store.getLifecycle().changeCatalog(catalog);

        assertThat(readRows(version)).containsExactly("7|1|3");
        assertThat(directory.resolve("unconverted")).doesNotExist();
    }

    private void deriveCatalog(String... ddls) {
        for (String ddl : ddls) {
            catalog = SchemaChange.derive(catalog, parseCatalog(ddl).tables()).catalog();
        }
    }

    private long upsertRow(String id, String code) {
        return store.getCommitter()
                .commit(new Transaction(
                        null,
                        0,
                        List.of(new Change(getTableName(), Change.Operation.UPSERT, Arrays.asList("7", id, code)))));
    }

    private List<String> readRows(long version) {
        store.closeVersion(version);
        try (StoreReader reader = store.openReader(version)) {
            return database.query(
                    "SELECT concat_ws('|', *COLUMNS(*)) FROM " + reader.getSnapshotSql(getTableName(), version),
                    row -> row.getString(1));
        }
    }

    private String getTableName() {
        return catalog.findDeclaredTable("t").orElseThrow().name();
    }

    private static CatalogSnapshot parseCatalog(String ddl) {
        return SchemaParser.parse(ddl, Set.of(), Settings.EMPTY).getSnapshot();
    }
}
