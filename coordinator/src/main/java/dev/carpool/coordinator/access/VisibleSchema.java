package dev.carpool.coordinator.access;

import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.query.ResultColumn;
import dev.carpool.core.query.View;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The relations that one session can see. The tables have only their visible columns, under their declared names. */
public record VisibleSchema(List<TableSchema> tables, List<View> views, List<TableSchema> temporaryTables) {
    public static List<ColumnSchema> toColumns(List<ResultColumn> columns) {
        return columns.stream()
                .map(column ->
                        new ColumnSchema(column.name(), column.type(), true).withTimePrecision(column.timePrecision()))
                .toList();
    }

    public Set<String> getRelationNames() {
        return streamRelations().map(TableSchema::name).collect(Collectors.toSet());
    }

    public Set<String> getColumnNames() {
        return streamRelations()
                .flatMap(relation -> relation.columns().stream())
                .map(ColumnSchema::name)
                .collect(Collectors.toSet());
    }

    private Stream<TableSchema> streamRelations() {
        return Stream.concat(
                Stream.concat(tables.stream(), temporaryTables.stream()),
                views.stream().map(view -> new TableSchema(view.name(), toColumns(view.columns()), List.of(), null)));
    }
}
