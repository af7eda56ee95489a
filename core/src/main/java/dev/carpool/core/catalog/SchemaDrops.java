package dev.carpool.core.catalog;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Names what a schema change drops. */
public final class SchemaDrops {
    private SchemaDrops() {}

    /**
     * Describes each dropped name that {@code next} adds again, with the version of its drop. A drop without a record
     * gets the version of {@code current}, which is its upper bound.
     */
    public static Map<String, Long> findReusedNames(CatalogSnapshot current, CatalogSnapshot next) {
        Map<String, Long> dropVersions = new TreeMap<>();
        Function<String, Long> getDropVersion = key -> current.dropVersions().getOrDefault(key, current.version());
        for (TableSchema table : next.tables()) {
            if (table.addedVersion() > current.version() && next.isAddedAgain(table)) {
                dropVersions.put(
                        "table " + table.declaredName(), getDropVersion.apply(CatalogSnapshot.getDropKey(table)));
            }
            for (ColumnSchema column : table.columns()) {
                if (column.addedVersion() > current.version()
                        && table.droppedColumns().stream()
                                .map(ColumnSchema::declaredName)
                                .anyMatch(column.declaredName()::equals)) {
                    dropVersions.put(
                            "column %s.%s".formatted(table.declaredName(), column.declaredName()),
                            getDropVersion.apply(CatalogSnapshot.getDropKey(table, column)));
                }
            }
        }
        return dropVersions;
    }

    /** Names the given tables and their columns, in the form of {@link #listDrops}. */
    public static List<String> listNames(List<TableSchema> tables) {
        return tables.stream()
                .flatMap(table -> Stream.concat(
                        Stream.of("table " + table.declaredName()),
                        table.columns().stream()
                                .map(column -> "column %s.%s".formatted(table.declaredName(), column.declaredName()))))
                .toList();
    }

    /** Lists the tables and columns of earlierVersion that catalog has dropped since, in the form of {@link #listDrops}. */
    public static List<String> listDropsAfter(long earlierVersion, CatalogSnapshot catalog) {
        Predicate<String> isDropped = key -> catalog.dropVersions().getOrDefault(key, 0L) > earlierVersion;
        return Stream.concat(catalog.tables().stream(), catalog.droppedTables().stream())
                .filter(table -> table.addedVersion() <= earlierVersion)
                .flatMap(table -> isDropped.test(CatalogSnapshot.getDropKey(table))
                        ? Stream.of("table " + table.declaredName())
                        : table.droppedColumns().stream()
                                .filter(column -> column.addedVersion() <= earlierVersion
                                        && isDropped.test(CatalogSnapshot.getDropKey(table, column)))
                                .map(column -> "column %s.%s".formatted(table.declaredName(), column.declaredName())))
                .distinct()
                .toList();
    }

    /** Lists the given tables, and their columns, that next lacks. */
    public static List<String> listDrops(List<TableSchema> tables, CatalogSnapshot next) {
        return tables.stream()
                .flatMap(table -> next.tables().stream()
                        .filter(table::isSameTable)
                        .findFirst()
                        .map(kept -> table.columns().stream()
                                .filter(column -> kept.columns().stream().noneMatch(column::isSameColumn))
                                .map(column -> "column %s.%s".formatted(table.declaredName(), column.declaredName())))
                        .orElseGet(() -> Stream.of("table " + table.declaredName())))
                .toList();
    }
}
