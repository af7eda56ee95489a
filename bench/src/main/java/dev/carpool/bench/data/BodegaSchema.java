package dev.carpool.bench.data;

import dev.carpool.bench.TableDefinition;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Objects;

/** The tables of the synthetic chain. */
public final class BodegaSchema {
    public static final String SQL = readSql();
    private static final Map<String, TableDefinition> TABLES = TableDefinition.parseAll(SQL);

    private BodegaSchema() {}

    public static TableDefinition getTable(String name) {
        return Objects.requireNonNull(TABLES.get(name), name);
    }

    private static String readSql() {
        try (InputStream input = BodegaSchema.class.getResourceAsStream("/bodega/schema.sql")) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
