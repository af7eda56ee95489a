package dev.carpool.gateway.catalog;

import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.gateway.types.ScalarType;
import dev.carpool.gateway.types.WireType;
import dev.carpool.sql.value.SystemTypes;
import dev.carpool.sql.value.SystemTypes.ObjectId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** PostgreSQL 15's catalog rows of the supported types and of the objects that they name; see export-built-in-rows.sh. */
final class BuiltInRows {
    private static final int ANY_ARRAY_OID = 2277;
    private static final int ANY_ENUM_OID = 3500;

    private static final Map<String, Map<String, String>> FUNCTIONS = indexRows(readRows("pg_proc"), "proname");

    /** Each row has its values by column name, in the form that {@link CatalogRows} inserts. */
    static final Map<String, List<Map<String, String>>> ROWS_BY_TABLE = Stream.of(
                    "pg_am", "pg_language", "pg_opclass", "pg_proc", "pg_type")
            .collect(Collectors.toUnmodifiableMap(Function.identity(), BuiltInRows::readStoredRows));

    private static final Map<String, Map<String, String>> TYPES = indexRows(readStoredRows("pg_type"), "oid");
    private static final Map<String, Map<String, String>> OPERATOR_CLASSES =
            indexRows(readRows("pg_opclass"), "opcintype");

    private BuiltInRows() {}

    /** Returns a type's row of pg_type. An enum has the properties of int4, so it gets that row or its array's. */
    static Map<String, String> getTypeRow(WireType type) {
        int oid = type.isEnum() ? new WireType(ScalarType.INT4, type.isArray()).oid() : type.oid();
        return getValue(TYPES, Integer.toString(oid));
    }

    static String getTypeProperty(WireType type, String column) {
        return getValue(getTypeRow(type), column);
    }

    /** Returns the oid of the default B-tree operator class of a type, or 0 if it has none. */
    static String getOperatorClass(WireType type) {
        int scalarOid = type.scalar() == ScalarType.VARCHAR ? WireType.TEXT.oid() : type.oid();
        int oid = type.isArray() ? ANY_ARRAY_OID : type.isEnum() ? ANY_ENUM_OID : scalarOid;
        return OPERATOR_CLASSES.getOrDefault(Integer.toString(oid), Map.of()).getOrDefault("oid", "0");
    }

    /** Returns the stored text of a regproc. */
    static String formatFunction(String name) {
        return name.equals("-")
                ? "0"
                : new ObjectId(Long.parseLong(getValue(getValue(FUNCTIONS, name), "oid")), name).toString();
    }

    private static List<Map<String, String>> readStoredRows(String table) {
        List<Map<String, String>> rows = readRows(table);
        for (ColumnSchema column : CatalogSchema.CATALOG.getTable(table).columns()) {
            if (SystemTypes.isObjectId(column.type())) {
                rows.forEach(row -> row.computeIfPresent(column.name(), (_, name) -> formatFunction(name)));
            } else if (SystemTypes.isVector(column.type())) {
                rows.forEach(row -> row.computeIfPresent(column.name(), (_, ids) -> "{" + ids.replace(' ', ',') + "}"));
            }
        }
        return rows;
    }

    private static List<Map<String, String>> readRows(String table) {
        List<String[]> lines = CatalogSchema.readResource("built-in/" + table + ".tsv")
                .lines()
                .map(line -> line.split("\t", -1))
                .toList();
        return lines.stream()
                .skip(1)
                .map(values -> {
                    Map<String, String> row = new LinkedHashMap<>();
                    for (int index = 0; index < values.length; index++) {
                        row.put(lines.getFirst()[index], values[index]);
                    }
                    return row;
                })
                .toList();
    }

    private static Map<String, Map<String, String>> indexRows(List<Map<String, String>> rows, String column) {
        return rows.stream().collect(Collectors.toMap(row -> getValue(row, column), Function.identity()));
    }

    private static <V> V getValue(Map<String, V> values, String key) {
        return Objects.requireNonNull(values.get(key), key);
    }
}
