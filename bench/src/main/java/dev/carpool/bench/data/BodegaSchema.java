package dev.carpool.bench.data;

import dev.carpool.bench.Resources;
import dev.carpool.bench.TableDefinition;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.config.Settings;
import dev.carpool.storage.schema.SchemaParser;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** The tables of the synthetic chain. */
public final class BodegaSchema {
    public static final String NAME = "bodega";
    public static final String SQL = Resources.readText("/bodega/schema.sql");
    private static final Map<String, TableDefinition> TABLES = TableDefinition.parseAll(SQL);

    private static final Set<String> REFERENCE_TABLES =
            Set.of("calendar", "products", "promotions", "sites", "suppliers");

    private BodegaSchema() {}

    public static TableDefinition getTable(String name) {
        return Objects.requireNonNull(TABLES.get(name), name);
    }

    /** Returns the tables as a cluster has them, with their site columns and date columns. */
    public static Catalog parseCatalog() {
        return SchemaParser.parse(SQL, REFERENCE_TABLES, Settings.EMPTY);
    }
}
