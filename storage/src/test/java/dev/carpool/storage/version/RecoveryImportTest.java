package dev.carpool.storage.version;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.catalog.SchemaChange;
import dev.carpool.core.config.Settings;
import dev.carpool.storage.load.CsvOptions;
import dev.carpool.storage.load.FileImporter;
import dev.carpool.storage.load.ImportOmissions;
import dev.carpool.storage.schema.SchemaParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Only a table's first import is automatic, and a later one accounts for every table and field. */
class RecoveryImportTest {
    private static final String DDL = "CREATE TABLE t (site_id int, id int);";
    private static final String DDL_WITH_PRICE = "CREATE TABLE t (site_id int, id int, price int DEFAULT 0);";
    private static final String ADDED_DDL = "CREATE TABLE added (site_id int, id int);";

    @TempDir
    Path directory;

    @TempDir
    Path importDirectory;

    private CatalogSnapshot catalog =
            SchemaParser.parse(DDL, Set.of(), Settings.EMPTY).getSnapshot();
    private TestingStore site;

    @BeforeEach
    void importFirstRows() throws IOException {
        writeFile("t", "id\n1\n");
        openStore();
    }

    @AfterEach
    void closeStore() {
        site.close();
    }

    @Test
    void siteWithoutCommitsDoesNotImportAgainByItself() throws IOException {
        writeFile("t", "id\n2\n");
        deriveCatalog(DDL_WITH_PRICE);
        restartWithEmptyDisk();
        assertThat(site.store.getHealth().findUnavailableReason())
                .get()
                .asString()
                .contains("is empty");

        site.store.getLifecycle().recover(createRecoveryLoader(List.of(), List.of()));

        assertThat(readRows("t")).containsExactly("7|2|0");
    }

    @Test
    void offlineRecoveryRefusesAFieldThatTheSiteLearnsOfLater() throws IOException {
        restartWithEmptyDisk();
        writeFile("t", "id,price,Row Note\n1,3,x\n");
        assertThatThrownBy(() -> site.store.getLifecycle().recover(createRecoveryLoader(List.of(), List.of())))
                .hasMessageContaining("\"ignored_fields\": [\"t.price\",\"t.Row Note\"]");

        deriveCatalog(DDL_WITH_PRICE);
        site.store.getLifecycle().changeCatalog(catalog);
        site.store.getLifecycle().recover(createRecoveryLoader(List.of(), List.of("t.Row Note")));

        assertThat(readRows("t")).containsExactly("7|1|3");
    }

    @Test
    void recoveryRefusesDroppedNamesWhichMayHaveBeenAddedAgain() throws IOException {
        deriveCatalog(DDL_WITH_PRICE + ADDED_DDL);
        deriveCatalog(DDL);
        restartWithEmptyDisk();
        TableLoader loader = createRecoveryLoader(List.of(), List.of());

        writeFile("t", "id,price\n1,3\n");
        assertThatThrownBy(() -> site.store.getLifecycle().recover(loader)).hasMessageContaining("t.price");
        writeFile("added", "id\n1\n");
        assertThatThrownBy(() -> site.store.getLifecycle().recover(loader)).hasMessageContaining("added.csv");
    }

    @Test
    void backupFromBeforeAnAddedTableNeedsARecoveryWithItsFile() throws IOException {
        site.close();
        PathUtils.copyDirectory(site.dataDirectory, directory.resolve("backup"));
        writeFile("added", "id\n1\n");
        deriveCatalog(DDL + ADDED_DDL);
        openStore();
        site.close();
        Files.delete(importDirectory.resolve("added.csv"));
        PathUtils.deleteDirectory(site.dataDirectory);
        Files.move(directory.resolve("backup"), site.dataDirectory);
        openStore();
        assertThat(site.store.getHealth().findUnavailableReason()).isPresent();
        TableLoader loader = createRecoveryLoader(List.of(), List.of());
        assertThatThrownBy(() -> site.store.getLifecycle().recover(null, loader))
                .hasMessageContaining("\"empty_tables\": [\"added\"]");

        writeFile("added", "id\n2\n");
        site.store.getLifecycle().recover(null, loader);

        assertThat(readRows("added")).containsExactly("7|2");
        assertThat(readRows("t")).containsExactly("7|1");
    }

    @Test
    void recoveryUnderAnOutdatedSchemaDoesNotEmptyATableThatTheSiteHasServed() throws IOException {
        restartWithEmptyDisk();
        site.store.getLifecycle().recover(createRecoveryLoader(List.of(), List.of()));
        deriveCatalog(DDL + ADDED_DDL);

        site.store.getVerifier().observeCatalogVersion(catalog.version());
        site.store.getLifecycle().changeCatalog(catalog);
        site.restart();

        assertThat(site.store.getHealth().findUnavailableReason())
                .get()
                .asString()
                .contains("lacks table added");
        site.store.getLifecycle().recover(null, createRecoveryLoader(List.of("added"), List.of()));
        assertThat(readRows("added")).isEmpty();
    }

    @Test
    void tableWithAFileCannotBeDeclaredEmpty() throws IOException {
        restartWithEmptyDisk();

        assertThatThrownBy(() -> site.store.getLifecycle().recover(createRecoveryLoader(List.of("t"), List.of())))
                .hasMessageContaining("\"empty_tables\": []");
    }

    private void openStore() {
        site = new TestingStore(directory, new FileImporter(importDirectory, createOptions()), 7, catalog);
    }

    private void restartWithEmptyDisk() throws IOException {
        site.close();
        PathUtils.deleteDirectory(site.dataDirectory);
        openStore();
    }

    private TableLoader createRecoveryLoader(List<String> emptyTables, List<String> ignoredFields) {
        return new FileImporter(
                importDirectory,
                createOptions(),
                CsvOptions.DEFAULT,
                ImportOmissions.DEFAULT.withRecovery(emptyTables, ignoredFields));
    }

    private StoreOptions createOptions() {
        return StoreOptions.of(directory, 7, catalog);
    }

    private void deriveCatalog(String ddl) {
        catalog = SchemaChange.derive(
                        catalog,
                        SchemaParser.parse(ddl, Set.of(), Settings.EMPTY).tables())
                .catalog();
    }

    private void writeFile(String table, String content) throws IOException {
        Files.writeString(importDirectory.resolve(table + ".csv"), content);
    }

    private List<String> readRows(String table) {
        return site.readRows(table, site.store.getLatestCommitVersion());
    }
}
