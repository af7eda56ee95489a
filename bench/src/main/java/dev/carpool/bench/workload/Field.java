package dev.carpool.bench.workload;

import dev.carpool.bench.Resources;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * A grouping key, measure, filter or join from a schema's fields.txt, which documents the columns.
 *
 * @param valueCount the approximate number of values of a key
 * @param childName the key that a drill-down replaces this key with, or the empty string
 * @param drillFilter the condition that selects one value of this key in a drill-down, or the empty string
 */
record Field(
        Kind kind,
        String name,
        double weight,
        String sql,
        QueryClass queryClass,
        double valueCount,
        String childName,
        String drillFilter) {
    enum Kind {
        KEY,
        MEASURE,
        FILTER,
        JOIN
    }

    /** Returns the fields of a resource by name, in the order of their lines. */
    static Map<String, Field> readAll(String resourceName) {
        Map<String, Field> fields = new LinkedHashMap<>();
        Resources.readText(resourceName)
                .lines()
                .filter(line -> !line.isBlank() && !line.startsWith("#"))
                .map(line -> parseColumns(List.of((line + " | | |").split(" *\\| *", -1))))
                .forEach(field -> fields.put(field.name(), field));
        return fields;
    }

    private static Field parseColumns(List<String> columns) {
        Kind kind = Kind.valueOf(columns.get(0).toUpperCase(Locale.ROOT));
        return new Field(
                kind,
                columns.get(1),
                Double.parseDouble(columns.get(2)),
                columns.get(3),
                kind == Kind.MEASURE ? QueryClass.parseLabel(columns.get(4)) : QueryClass.ROLL_UP,
                kind == Kind.KEY ? Double.parseDouble(columns.get(4)) : 1,
                columns.get(5),
                columns.get(6));
    }
}
