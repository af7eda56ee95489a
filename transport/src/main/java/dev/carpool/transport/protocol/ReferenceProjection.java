package dev.carpool.transport.protocol;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expressions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The unit in which reference data is replicated to sites: the primary key and at most one other column or, of a table
 * without a primary key, all the columns that a definition reads.
 */
public record ReferenceProjection(String table, List<String> columns) {
    public ReferenceProjection {
        columns = List.copyOf(columns);
    }

    /** Returns the projections that a definition reads, in an order that depends on the definition only. */
    public static List<ReferenceProjection> findAll(AggregateDefinition definition, Catalog catalog) {
        Map<String, Set<String>> columnsByTable = new TreeMap<>();
        Function<String, Set<String>> getColumns = table -> columnsByTable.computeIfAbsent(table, _ -> new TreeSet<>());
        if (definition.source() instanceof Source.Derived derived) {
            derived.inputs().forEach((table, columns) -> getColumns.apply(table).addAll(columns));
        }
        definition
                .streamExpressions()
                .flatMap(Expressions::streamLookups)
                .forEach(lookup -> getColumns.apply(lookup.table()).add(lookup.column()));
        List<ReferenceProjection> projections = new ArrayList<>();
        columnsByTable.forEach((tableName, columns) -> {
            TableSchema table = catalog.getTable(tableName);
            if (table.isReference()) {
                projections.addAll(splitColumns(table, columns));
            }
        });
        return projections;
    }

    /** Returns the projection on the primary key and one column, which may be part of that key. */
    public static ReferenceProjection createForColumn(TableSchema table, String column) {
        return new ReferenceProjection(
                table.name(),
                Stream.concat(table.primaryKey().stream(), Stream.of(column))
                        .distinct()
                        .toList());
    }

    public List<ColumnSchema> getColumnSchemas(Catalog catalog) {
        return columns.stream().map(catalog.getTable(table)::getColumn).toList();
    }

    private static List<ReferenceProjection> splitColumns(TableSchema table, Set<String> columns) {
        if (table.primaryKey().isEmpty()) {
            List<String> names =
                    columns.isEmpty() ? List.of(table.columns().getFirst().name()) : List.copyOf(columns);
            return List.of(new ReferenceProjection(table.name(), names));
        }
        List<ReferenceProjection> projections = columns.stream()
                .filter(column -> !table.primaryKey().contains(column))
                .map(column -> createForColumn(table, column))
                .toList();
        return projections.isEmpty() ? List.of(new ReferenceProjection(table.name(), table.primaryKey())) : projections;
    }
}
