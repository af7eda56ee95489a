package dev.carpool.core.catalog;

import java.util.List;
import java.util.stream.Stream;

/** Names what a schema change drops. */
public final class SchemaDrops {
    private SchemaDrops() {}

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
