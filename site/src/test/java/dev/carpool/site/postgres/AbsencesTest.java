package dev.carpool.site.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tables and columns of the schema that a site's database lacks. */
class AbsencesTest extends TestingSourceBase {
    private static final String SALES = "CREATE TABLE sales (id int PRIMARY KEY);";
    private static final String RETURNS = "CREATE TABLE returns (id int PRIMARY KEY);";
    private static final String FULL_SCHEMA =
            "CREATE TABLE sales (id int PRIMARY KEY, discount int DEFAULT 0);" + RETURNS;
    private static final String IDS = "SELECT id FROM %s ORDER BY id";

    @Test
    void refusesOnlyTheQueriesOfATableInAnotherSchema() throws SQLException {
        createSite(SALES + RETURNS);
        site.execute("INSERT INTO returns VALUES (1); CREATE SCHEMA pos; ALTER TABLE returns SET SCHEMA pos");
        site.startAndAwait();
        site.execute("INSERT INTO sales VALUES (2)");

        assertRefused("returns", "id");
        assertThat(site.source.getUndeclaredAbsences()).containsExactly("returns");
        assertThat(readValues("sales", "id")).containsExactly("2");

        site.execute("ALTER TABLE pos.returns SET SCHEMA public");
        assertThat(readValues("returns", "id")).containsExactly("1");
        assertThat(site.source.getUndeclaredAbsences()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"int NOT NULL DEFAULT 4, 4", "int,"})
    void servesTheDefaultOfAColumnOnlyWhileItIsDeclared(String definition, String expectedValue) throws SQLException {
        createSite(
                "",
                SALES + "INSERT INTO sales VALUES (1)",
                "CREATE TABLE sales (id int PRIMARY KEY, discount %s)".formatted(definition));
        site.startAndAwait();
        assertRefused("sales", "discount");

        declareAbsences("sales.discount");
        assertThat(readValues("sales", "discount")).containsExactly(expectedValue);
        long incarnation = site.getIncarnation();
        site.close();
        site.execute("INSERT INTO sales VALUES (2)");
        assertThat(site.startAndAwait()).isEqualTo(incarnation);
        assertThat(readValues("sales", "discount")).containsExactly(expectedValue, expectedValue);

        declareAbsences("");
        assertRefused("sales", "discount");
        assertThat(site.getIncarnation()).isGreaterThan(incarnation);
    }

    @Test
    void neverServesNullForADeclaredColumnThatIsNotNull() throws SQLException {
        createSite("", SALES, "CREATE TABLE sales (id int PRIMARY KEY, discount int NOT NULL)");
        site.settings.put("absent_tables.7", "sales.discount");
        site.startAndAwait();

        assertRefused("sales", "discount");
    }

    @Test
    void deletesTheRowsOfADroppedTableOnceItIsDeclared() throws SQLException {
        createSite(SALES + RETURNS);
        site.execute("INSERT INTO returns VALUES (1)");
        site.startAndAwait();
        site.execute("INSERT INTO returns VALUES (2); DROP TABLE returns; INSERT INTO sales VALUES (3)");
        assertRefused("returns", "id");
        site.assertEqualToSource(IDS, "sales");

        assertThatThrownBy(() -> declareAbsences("return")).hasMessageContaining("names no table");
        declareAbsences("returns");
        assertThat(readValues("returns", "id")).isEmpty();

        site.execute(RETURNS + "INSERT INTO returns VALUES (4)");
        assertThat(readValues("returns", "id")).containsExactly("4");
        assertThat(site.source.getWarnings()).anyMatch(warning -> warning.contains("remove it from absent_tables.7"));
    }

    /** An earlier release has stored the same state without any declaration. */
    @Test
    void revokesUndeclaredAbsencesAtAStartWithoutPostgres() throws SQLException {
        createSite("", SALES, FULL_SCHEMA);
        site.settings.put("absent_tables.7", "returns, sales.discount");
        long incarnation = site.startAndAwait();
        long version = site.awaitVersion();
        site.close();
        site.settings.clear();

        site.start("unknown_user");

        assertThat(site.getIncarnation()).isGreaterThan(incarnation);
        assertRefused("returns", "id", version);
        assertRefused("sales", "discount", version);
    }

    @Test
    void awaitsAdditionsAcrossAnUpgradeAndADiskLossUntilTheTimeout() throws SQLException, IOException {
        startWithAdditions();
        site.close();
        Files.delete(directory.resolve("marker.additions.json"));
        site.startAndAwait();
        site.close();
        PathUtils.deleteDirectory(site.dataDirectory);
        site.start();
        site.changeSchema(FULL_SCHEMA);
        assertThat(readValues("returns", "id")).isEmpty();
        assertThat(readValues("sales", "discount")).containsExactly("0");

        site.clockOffset = Duration.ofDays(30);
        site.awaitVersion();
        site.waitUntil(() -> !site.source.getUndeclaredAbsences().isEmpty());

        assertRefused("returns", "id");
        assertRefused("sales", "discount");
    }

    @Test
    void refusesAdditionsThatTheDatabaseHasLostAgain() throws SQLException {
        startWithAdditions();
        site.execute(RETURNS + "ALTER TABLE sales ADD discount int DEFAULT 3");
        assertThat(readValues("sales", "discount")).containsExactly("3");

        site.execute("ALTER TABLE sales RENAME discount TO rebate");
        assertRefused("sales", "discount");
        site.execute("ALTER TABLE returns RENAME TO refunds");
        assertRefused("returns", "id");
    }

    @ParameterizedTest
    @CsvSource({"pos.returns", "public.\"Returns\""})
    void refusesAnAddedTableWithANamesakeUntilItIsDeclared(String sqlName) throws SQLException {
        startWithAdditions();
        assertThat(readValues("returns", "id")).isEmpty();

        site.execute("CREATE SCHEMA pos; CREATE TABLE %s (id int PRIMARY KEY); INSERT INTO sales VALUES (2)"
                .formatted(sqlName));

        assertRefused("returns", "id");
        assertThat(site.source.getWarnings()).anyMatch(warning -> warning.contains(sqlName));
        assertThat(readValues("sales", "id")).containsExactly("1", "2");

        declareAbsences("returns");
        assertThat(readValues("returns", "id")).isEmpty();
    }

    @Test
    void refusesAnAddedColumnInAnotherLetterCase() throws SQLException {
        startWithAdditions();

        site.execute("ALTER TABLE sales ADD \"Discount\" int DEFAULT 3");
        assertRefused("sales", "discount");
        assertThat(site.source.getWarnings()).anyMatch(warning -> warning.contains("sales.\"Discount\""));

        site.execute("ALTER TABLE sales RENAME \"Discount\" TO discount");
        assertThat(readValues("sales", "discount")).containsExactly("3");
    }

    private void startWithAdditions() throws SQLException {
        createSite(SALES);
        site.execute("INSERT INTO sales VALUES (1)");
        site.startAndAwait();
        site.changeSchema(FULL_SCHEMA);
    }

    private void declareAbsences(String names) {
        site.source.declareAbsences(new PostgresSource.AbsenceDeclaration(names));
    }

    private List<String> readValues(String table, String column) {
        site.awaitBackfill();
        long version = site.awaitVersion();
        site.source.getStore().checkReadable(Map.of(table, List.of(column)), version);
        return site.querySite("SELECT " + column + " FROM %s ORDER BY id", table, version).stream()
                .map(List::getFirst)
                .toList();
    }

    private void assertRefused(String table, String column) {
        assertRefused(table, column, site.awaitVersion());
    }

    private void assertRefused(String table, String column, long version) {
        assertThatThrownBy(() -> site.source.getStore().checkReadable(Map.of(table, List.of(column)), version))
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNDEFINED_COLUMN)
                .hasMessageContainingAll("site 7", table, "absent_tables.7");
    }
}
