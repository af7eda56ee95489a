package dev.carpool.bench.data;

import dev.carpool.bench.Resources;
import dev.carpool.bench.TableDefinition;
import java.util.Map;
import java.util.Objects;

/** The tables of the synthetic chain. */
public final class BodegaSchema {
    public static final String SQL = Resources.readText("/bodega/schema.sql");
    private static final Map<String, TableDefinition> TABLES = TableDefinition.parseAll(SQL);

    private BodegaSchema() {}

    public static TableDefinition getTable(String name) {
        return Objects.requireNonNull(TABLES.get(name), name);
    }
}
