package dev.carpool.coordinator.access;

import dev.carpool.core.Lists;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.query.RelationName;
import dev.carpool.core.query.ResultColumn;
import dev.carpool.core.query.Schema;
import dev.carpool.core.query.View;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The relations that one session can see.
 *
 * @param tables the site and reference tables, with only their visible columns, under their declared names
 * @param views the views, and the saved and temporary tables without their files
 * @param searchPath the schemas of search_path that exist
 */
public record VisibleSchema(List<TableSchema> tables, List<View> views, List<Schema> schemas, List<String> searchPath) {
    public VisibleSchema(List<TableSchema> tables, List<View> views) {
        this(tables, views, List.of(), List.of(RelationName.PUBLIC_SCHEMA));
    }

    /** Returns the columns and the constraints of a view or table, under its local name. */
    public static TableSchema toTableSchema(View view) {
        List<Integer> notNullIndexes = view.isTable() ? view.getTable().notNullIndexes() : List.of();
        List<ColumnSchema> columns = new ArrayList<>();
        for (ResultColumn column : view.columns()) {
            columns.add(new ColumnSchema(column.name(), column.type(), !notNullIndexes.contains(columns.size()))
                    .withTimePrecision(column.timePrecision()));
        }
        return new TableSchema(
                view.getLocalName(),
                columns,
                view.isTable()
                        ? Lists.map(
                                view.getTable().keyIndexes(),
                                index -> columns.get(index).name())
                        : List.of(),
                null);
    }

    public Set<String> getRelationNames() {
        return Stream.concat(
                        tables.stream().map(TableSchema::name), views.stream().map(View::getLocalName))
                .collect(Collectors.toSet());
    }

    public Set<String> getColumnNames() {
        return Stream.concat(
                        tables.stream()
                                .flatMap(table -> table.columns().stream())
                                .map(ColumnSchema::name),
                        views.stream().flatMap(view -> view.getColumnNames().stream()))
                .collect(Collectors.toSet());
    }
}
