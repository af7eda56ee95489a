package dev.carpool.storage.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.Json;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SchemaChange;
import dev.carpool.core.catalog.SchemaDrops;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.config.Settings;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Catalogs in which an earlier release has stored names of over 63 bytes. */
class LongNamesTest {
    private static final String TRUNCATED_NAME = "a".repeat(63);
    private static final String LONG_DDL = "CREATE TABLE @x (@x int PRIMARY KEY)";

    @Test
    void truncatesTheDeclaredNamesAndKeepsTheStoredOnes() {
        TableSchema table =
                readStoredCatalog(LONG_DDL).findDeclaredTable(TRUNCATED_NAME).orElseThrow();

        assertThat(table.name()).isEqualTo(TRUNCATED_NAME + "x");
        assertThat(table.findDeclaredColumn(TRUNCATED_NAME))
                .map(ColumnSchema::name)
                .contains(TRUNCATED_NAME + "x");
    }

    @Test
    void neitherSpellingInTheSchemaFileDropsValues() {
        CatalogSnapshot stored = readStoredCatalog(LONG_DDL);

        assertThat(deriveCatalog(stored, LONG_DDL)).isEqualTo(stored);
        assertThat(deriveCatalog(stored, "CREATE TABLE @ (@ int PRIMARY KEY)")).isEqualTo(stored);
        CatalogSnapshot widened = deriveCatalog(stored, LONG_DDL.replace("int", "bigint"));
        assertThat(SchemaDrops.listDrops(stored.tables(), widened)).isEmpty();
        assertThat(widened.findDeclaredTable(TRUNCATED_NAME).orElseThrow().findDeclaredColumn(TRUNCATED_NAME))
                .isPresent();
        assertThat(deriveCatalog(widened, LONG_DDL.replace("int", "bigint"))).isEqualTo(widened);
    }

    @Test
    void keepsStoredNamesThatWouldCollide() {
        CatalogSnapshot before = readStoredCatalog("CREATE TABLE t (@x int)");
        CatalogSnapshot colliding = parseCatalog("CREATE TABLE t (@x int, @y int)");

        assertThat(colliding.getTable("t").columns())
                .map(ColumnSchema::declaredName)
                .contains(TRUNCATED_NAME + "x", TRUNCATED_NAME + "y");
        assertThat(SchemaDrops.listDrops(before.tables(), colliding)).isEmpty();
        assertThat(SchemaDrops.listDrops(colliding.tables(), deriveCatalog(colliding, "CREATE TABLE t (@x int)")))
                .singleElement()
                .asString()
                .endsWith("y");
        assertThatThrownBy(() -> deriveCatalog(before, "CREATE TABLE t (@x int, @ int)"))
                .hasMessageContaining("collides");
    }

    private static CatalogSnapshot deriveCatalog(CatalogSnapshot current, String ddl) {
        return SchemaChange.derive(current, parseCatalog(ddl).tables()).catalog();
    }

    private static CatalogSnapshot readStoredCatalog(String ddl) {
        String json = Json.toText(parseCatalog(ddl)).replace(TRUNCATED_NAME + "\"", TRUNCATED_NAME + "x\"");
        return Json.fromText(json, CatalogSnapshot.class);
    }

    /** In {@code ddl}, an at sign stands for the first 63 bytes of a name. */
    private static CatalogSnapshot parseCatalog(String ddl) {
        return SchemaParser.parse(ddl.replace("@", TRUNCATED_NAME), Set.of(), Settings.EMPTY)
                .getSnapshot();
    }
}
