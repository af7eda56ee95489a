package dev.carpool.gateway.catalog;

import static dev.carpool.core.SqlText.quoteIdentifier;
import static dev.carpool.core.SqlText.quoteLiteral;

import dev.carpool.coordinator.access.VisibleSchema;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.query.View;
import dev.carpool.gateway.types.ScalarType;
import dev.carpool.gateway.types.WireType;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** Builds the script that creates and fills the emulated catalog for a user's schema. */
final class CatalogLoader {
    private static final int FIRST_USER_OID = 16_384;
    private static final int USER_OID_COUNT = 1 << 30;
    private static final int TEMPORARY_SCHEMA_OID = 16_382;
    private static final int VARIABLE_HEADER_SIZE = 4;

    private final StringBuilder script = new StringBuilder();
    private final Map<Integer, String> relationNames = new LinkedHashMap<>(Map.of(1259, "pg_class"));
    private final Map<Integer, String> typeNames = new LinkedHashMap<>();
    private final Map<String, Integer> typeIds = new LinkedHashMap<>();
    // The entries for OID 0 give each map a type even when the schema has no primary key.
    private final Map<Integer, String> definitions = new LinkedHashMap<>(Map.of(0, ""));
    private final Map<String, String> keyColumns = new LinkedHashMap<>(Map.of("0.0", ""));
    private final Map<Integer, String> roleNames = new LinkedHashMap<>(Map.of(0, ""));
    private final Map<Integer, String> keysByOid = new HashMap<>();

    private CatalogLoader() {}

    static String createScript(VisibleSchema schema) {
        CatalogLoader loader = new CatalogLoader();
        loader.script.append(readResource("tables.sql")
                .replaceAll("(text) NOT NULL", "$1 DEFAULT ''")
                .replaceAll("(\\[]) NOT NULL", "$1 DEFAULT []")
                .replaceAll("(\\d|bool) NOT NULL", "$1 DEFAULT 0"));
        Arrays.stream(ScalarType.values()).forEach(loader::addType);
        schema.tables().forEach(loader::addTable);
        schema.views().forEach(loader::addView);
        schema.temporaryTables()
                .forEach(table -> loader.updateRelation(
                        loader.addRelation(table.name(), 'r', table.columns(), false),
                        "relpersistence = 't', relnamespace = " + TEMPORARY_SCHEMA_OID));
        if (!schema.temporaryTables().isEmpty()) {
            loader.addRow("pg_namespace", "oid, nspname, nspowner", TEMPORARY_SCHEMA_OID, "pg_temp", 10);
        }
        loader.addLookups();
        return loader.script.append(readResource("functions.sql")).toString();
    }

    private void addType(ScalarType type) {
        String columns = "oid, typname, typlen, typcategory, typelem, typarray, typinput, typreceive, typstorage,"
                + " typnamespace, typowner, typtype, typisdefined, typdelim, typtypmod";
        String name = type.getInternalName();
        addRow(
                "pg_type",
                columns,
                type.getOid(),
                name,
                type.getLength(),
                type.getCategory(),
                0,
                type.getArrayOid(),
                46,
                2414,
                getStorage(type),
                11,
                10,
                'b',
                true,
                ',',
                -1);
        addRow(
                "pg_type",
                columns,
                type.getArrayOid(),
                "_" + name,
                -1,
                'A',
                type.getOid(),
                0,
                750,
                2400,
                'x',
                11,
                10,
                'b',
                true,
                ',',
                -1);
        typeNames.put(type.getOid(), type.getSqlName());
        typeNames.put(type.getArrayOid(), type.getSqlName() + "[]");
        typeIds.put(name, type.getOid());
        typeIds.put(type.getSqlName(), type.getOid());
    }

    private void addTable(TableSchema table) {
        int tableOid = addRelation(
                table.name(), 'r', table.columns(), !table.primaryKey().isEmpty());
        if (table.primaryKey().isEmpty()) {
            return;
        }
        String keyName = table.name() + "_pkey";
        List<ColumnSchema> columns =
                table.primaryKey().stream().map(table::getColumn).toList();
        List<Integer> numbers = columns.stream()
                .map(column -> table.columns().indexOf(column) + 1)
                .toList();
        int indexOid = addRelation(keyName, 'i', columns, false);
        int constraintOid = assignOid("constraint " + keyName);
        addRow(
                "pg_index",
                "indexrelid, indrelid, indnatts, indnkeyatts, indkey, indoption, indisunique, indisprimary, indimmediate,"
                        + " indisvalid, indisready, indislive",
                indexOid,
                tableOid,
                numbers.size(),
                numbers.size(),
                numbers,
                Collections.nCopies(numbers.size(), 0),
                true,
                true,
                true,
                true,
                true,
                true);
        addRow(
                "pg_constraint",
                "oid, conname, connamespace, contype, convalidated, conrelid, conindid, conkey, conislocal",
                constraintOid,
                keyName,
                2200,
                'p',
                true,
                tableOid,
                indexOid,
                numbers,
                true);
        String columnList =
                table.primaryKey().stream().map(CatalogLoader::formatName).collect(Collectors.joining(", ", "(", ")"));
        definitions.put(constraintOid, "PRIMARY KEY " + columnList);
        definitions.put(
                indexOid,
                "CREATE UNIQUE INDEX %s ON public.%s USING btree %s"
                        .formatted(formatName(keyName), formatName(table.name()), columnList));
        for (int index = 0; index < columns.size(); index++) {
            keyColumns.put(
                    indexOid + "." + (index + 1), formatName(columns.get(index).name()));
        }
    }

    private void addView(View view) {
        int oid = addRelation(view.name(), 'v', VisibleSchema.toColumns(view.columns()), false);
        int ownerOid = assignOid("role " + view.ownerName());
        roleNames.put(ownerOid, view.ownerName());
        definitions.put(oid, view.sql() + ";");
        updateRelation(oid, "relowner = " + ownerOid);
    }

    private void updateRelation(int oid, String assignments) {
        script.append("UPDATE pg_class SET %s WHERE oid = %d;\n".formatted(assignments, oid));
    }

    /** Derives an OID from a key, since a client uses it in later queries, when other objects may have come or gone. */
    private int assignOid(String key) {
        int oid = FIRST_USER_OID + Math.floorMod(key.hashCode(), USER_OID_COUNT);
        while (!keysByOid.computeIfAbsent(oid, _ -> key).equals(key)) {
            oid++;
        }
        return oid;
    }

    private int addRelation(String name, char kind, List<ColumnSchema> columns, boolean hasIndex) {
        int oid = assignOid(kind + " " + name + (relationNames.containsValue(name) ? " " + relationNames.size() : ""));
        relationNames.put(oid, name);
        addRow(
                "pg_class",
                "oid, relname, relkind, relnatts, relhasindex, relam, relreplident, relnamespace, relowner, reltuples,"
                        + " relpersistence, relispopulated",
                oid,
                name,
                kind,
                columns.size(),
                hasIndex,
                kind == 'r' ? 2 : kind == 'i' ? 403 : 0,
                kind == 'r' ? 'd' : 'n',
                2200,
                10,
                -1,
                'p',
                true);
        for (int index = 0; index < columns.size(); index++) {
            ColumnSchema column = columns.get(index);
            ScalarType type = WireType.of(column.type()).scalar();
            addRow(
                    "pg_attribute",
                    "attrelid, attname, attnum, atttypid, attlen, atttypmod, attnotnull, attstorage, attstattarget, attislocal",
                    oid,
                    column.name(),
                    index + 1,
                    WireType.of(column.type()).getOid(),
                    WireType.of(column.type()).getLength(),
                    getModifier(column.type()),
                    !column.isNullable(),
                    getStorage(type),
                    -1,
                    true);
        }
        return oid;
    }

    /** Defines the lookups as constant maps, which unlike subqueries may appear anywhere in a query. */
    private void addLookups() {
        Map<String, Integer> relationIds = new LinkedHashMap<>();
        relationNames.forEach((oid, name) -> relationIds.put(name, oid));
        addLookup("get_relation_ids", relationIds, "text, uint32");
        addLookup("get_relation_names", relationNames, "uint32, text");
        addLookup("get_role_names", roleNames, "uint32, text");
        addLookup("get_type_ids", typeIds, "text, uint32");
        addLookup("get_type_names", typeNames, "uint32, text");
        addLookup("get_definitions", definitions, "uint32, text");
        addLookup("get_key_columns", keyColumns, "text, text");
    }

    private void addLookup(String name, Map<?, ?> entries, String types) {
        script.append("CREATE MACRO %s() AS %s::MAP(%s);\n".formatted(name, formatMap(entries), types));
    }

    private void addRow(String table, String columns, Object... values) {
        String row = Arrays.stream(values)
                .map(value -> quoteLiteral(value.toString()))
                .collect(Collectors.joining(", "));
        script.append("INSERT INTO %s (%s) VALUES (%s);\n".formatted(table, columns, row));
    }

    /** Returns a DuckDB literal of type MAP(VARCHAR, VARCHAR). */
    static String formatMap(Map<?, ?> entries) {
        return entries.entrySet().stream()
                .map(entry -> quoteLiteral(entry.getKey().toString()) + ": "
                        + quoteLiteral(entry.getValue().toString()))
                .collect(Collectors.joining(", ", "MAP {", "}"));
    }

    private static int getModifier(SqlType type) {
        if (type.precision() == 0) {
            return -1;
        }
        return VARIABLE_HEADER_SIZE
                + (type.kind() == SqlType.Kind.NUMERIC ? (type.precision() << 16) | type.scale() : type.precision());
    }

    private static char getStorage(ScalarType type) {
        return type.getLength() < 0 ? 'x' : 'p';
    }

    private static String formatName(String name) {
        return name.matches("[a-z_][a-z0-9_]*") ? name : quoteIdentifier(name);
    }

    private static String readResource(String name) {
        try (InputStream input = Objects.requireNonNull(CatalogLoader.class.getResourceAsStream(name), name)) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
