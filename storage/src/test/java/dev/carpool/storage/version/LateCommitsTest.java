package dev.carpool.storage.version;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.carpool.core.Json;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.catalog.SchemaChange;
import dev.carpool.core.config.Settings;
import dev.carpool.storage.Database;
import dev.carpool.storage.schema.SchemaParser;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

class LateCommitsTest {
    private static final String TABLE = "CREATE TABLE t (site_id int, id int PRIMARY KEY%s);";
    private static final String OTHER_TABLE = "CREATE TABLE other (site_id int%s);";

    @TempDir
    private Path directory;

    @Test
    void keepsAnExplicitNull() {
        assertThat(readRowsAfterLateCommit(
                        null,
                        TABLE.formatted(", code int DEFAULT 5"),
                        TABLE.formatted(""),
                        TABLE.formatted(", code int DEFAULT 9")))
                .containsExactly("7|1");
    }

    @Test
    @ExpectedToFail(value = "late_commits_change_values", withExceptions = AssertionError.class)
    void keepsAnExplicitNullOfAColumnThatHadNoDefault() {
        assertThat(readRowsAfterLateCommit(
                        null,
                        TABLE.formatted(", code int"),
                        TABLE.formatted(""),
                        TABLE.formatted(", code int DEFAULT 9")))
                .containsExactly("7|1");
    }

    @Test
    void givesTheNewDefaultAfterDefaultNull() {
        assertThat(readRowsAfterLateCommit(
                        null,
                        TABLE.formatted(", code int DEFAULT NULL"),
                        TABLE.formatted(""),
                        TABLE.formatted(", code int DEFAULT 9")))
                .containsExactly("7|1|9");
    }

    @Test
    void exportsAnExplicitNullThatTheNewColumnRefuses() {
        assertThat(readRowsAfterLateCommit(
                        null,
                        TABLE.formatted(", code int DEFAULT 5"),
                        TABLE.formatted(""),
                        TABLE.formatted(", code int NOT NULL DEFAULT 9")))
                .containsExactly("7|1|9");
        assertThat(directory.resolve("unconverted")).isNotEmptyDirectory();
    }

    @Test
    void keepsAValueFromBetweenTheDropAndAnUnrelatedChange() {
        String ddl = TABLE.formatted(", code int");

        assertThat(readRowsAfterLateCommit(
                        "3", ddl, TABLE.formatted(""), TABLE.formatted("") + OTHER_TABLE.formatted(""), ddl))
                .containsExactly("7|1|3");
    }

    @Test
    void keepsARowFromBetweenTheDropAndAnUnrelatedChange() {
        String ddl = TABLE.formatted(", code int");

        assertThat(readRowsAfterLateCommit("3", ddl, OTHER_TABLE.formatted(""), OTHER_TABLE.formatted(", id int"), ddl))
                .containsExactly("7|1|3");
    }

    @Test
    @ExpectedToFail(value = "unrelated_change_deletes_late_commits", withExceptions = AssertionFailedError.class)
    void keepsARowFromAfterADropByAnEarlierRelease() {
        String ddl = TABLE.formatted(", code int");

        assertThat(readRowsAfterMigration(
                        List.of("drop_versions"),
                        "3",
                        ddl,
                        OTHER_TABLE.formatted(""),
                        OTHER_TABLE.formatted(", id int"),
                        ddl))
                .containsExactly("7|1|3");
    }

    @Test
    void dropsARowFromBeforeASecondDrop() {
        String ddl = TABLE.formatted(", code int");

        assertThat(readRowsAfterLateCommit("3", ddl, OTHER_TABLE.formatted(""), ddl, OTHER_TABLE.formatted(""), ddl))
                .isEmpty();
    }

    /** The site commits one row with {@code code} between the first two of {@code missedDdls}. */
    private List<String> readRowsAfterLateCommit(String code, String initialDdl, String... missedDdls) {
        return readRowsAfterMigration(List.of(), code, initialDdl, missedDdls);
    }

    /** The new catalog lacks {@code omittedFields}, like that of an earlier release. */
    private List<String> readRowsAfterMigration(
            List<String> omittedFields, String code, String initialDdl, String... missedDdls) {
        CatalogSnapshot catalog = parseCatalog(initialDdl);
        try (Database database = Database.openInMemory();
                VersionedStore store = VersionedStore.open(
                        database,
                        StoreOptions.of(directory, directory.resolve("marker"), 7, catalog, Settings.EMPTY)
                                .withHubs(false),
                        TableLoader.EMPTY)) {
            long version = store.commit(new Transaction(
                    null, 0, List.of(new Change("t", Change.Operation.UPSERT, Arrays.asList("7", "1", code)))));
            Instant changeTime = Instant.now().minus(Duration.ofMinutes(30));
            for (String ddl : missedDdls) {
                catalog = SchemaChange.derive(catalog, parseCatalog(ddl).tables(), changeTime)
                        .catalog();
                changeTime = changeTime.plus(Duration.ofHours(1));
            }
            ObjectNode json = Json.MAPPER.valueToTree(catalog);
            store.changeCatalog(Json.MAPPER.convertValue(json.remove(omittedFields), CatalogSnapshot.class));
            store.closeVersion(version);
            try (StoreReader reader = store.openReader(version)) {
                String tableName = catalog.findDeclaredTable("t").orElseThrow().name();
                return database.query(
                        "SELECT concat_ws('|', *COLUMNS(*)) FROM " + reader.getSnapshotSql(tableName, version),
                        row -> row.getString(1));
            }
        }
    }

    private static CatalogSnapshot parseCatalog(String ddl) {
        return SchemaParser.parse(ddl, Set.of(), Settings.EMPTY).getSnapshot();
    }
}
