package dev.carpool.coordinator.access;

import dev.carpool.coordinator.log.QueryLog;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.config.Privileges;
import dev.carpool.core.query.Namespace;
import dev.carpool.core.query.QueryContext;
import dev.carpool.core.query.RelationName;
import dev.carpool.core.query.View;
import dev.carpool.sql.QueryDescription;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;

/** Decides which relations exist for a requester. */
public final class Namespaces {
    private final Catalog catalog;

    private final ViewTypes viewTypes;
    private final QueryLog log;

    public Namespaces(Catalog catalog, QueryLog log, BiFunction<String, QueryContext, QueryDescription> describer) {

        viewTypes = new ViewTypes(catalog, describer);

        this.catalog = catalog;
        this.log = log;
    }

    /** Returns the requester's relations in this replica's state. Throws if one of its changes no longer applies. */
    public RelationSet getRelations(Requester requester) {
        return new RelationSet(log.getTable().getViews(), requester, catalog, viewTypes);
    }

    /** Returns the requester's privileges, with each visible relation that sql can name. */
    public Namespace createNamespace(Requester requester, String sql) {
        RelationSet relations = getRelations(requester);
        Map<String, View> usedViews = new HashMap<>();
        boolean usesSearchPath = false;
        for (RelationName name :
                relations.getViews().isEmpty() ? Set.<RelationName>of() : RelationNames.findNames(sql)) {
            View view = relations.findRelation(name).orElse(null);
            if (view != null && relations.addIfVisible(view.name(), usedViews)) {
                usesSearchPath |= name.schemaName() == null && !ViewChange.isBuiltInSchema(view.schemaName());
            }
        }
        usedViews.replaceAll((_, view) -> (view.isTable()
                        ? relations.updateTypes(view).withTable(view.getTable().withoutHistory())
                        : view)
                .withComments(Map.of()));
        return new Namespace(
                requester.user().privileges(),
                usedViews.values().stream().allMatch(View::isTemporary)
                        ? 0
                        : relations.getState().definitionVersion(),
                usedViews,
                requester.inlineTables(),
                usesSearchPath ? relations.getSearchPath() : List.of());
    }

    /** Returns every table, whoever may read it. */
    public Catalog getCatalog() {
        return catalog;
    }

    public VisibleSchema getVisibleSchema(Requester requester) {
        RelationSet relations = getRelations(requester);
        Map<String, View> visibleViews = new TreeMap<>();
        relations.getViews().keySet().forEach(name -> relations.addIfVisible(name, visibleViews));
        return new VisibleSchema(
                catalog.tables().stream()
                        .map(table -> restrictTable(table, requester.user().privileges()))
                        .filter(table -> !table.columns().isEmpty())
                        .toList(),
                visibleViews.values().stream()
                        .map(relations::updateTypes)
                        .map(view ->
                                view.isTable() ? view.withTable(view.getTable().withUncommittedFiles(List.of())) : view)
                        .toList(),
                List.copyOf(relations.getSchemas().values()),
                relations.getSearchPath());
    }

    private static TableSchema restrictTable(TableSchema table, Privileges privileges) {
        List<ColumnSchema> columns = privileges.filterColumns(table);
        List<ColumnSchema> key =
                table.primaryKey().stream().map(table::getColumn).toList();
        return new TableSchema(
                table.declaredName(),
                columns.stream()
                        .map(column -> new ColumnSchema(column.declaredName(), column.type(), column.isNullable())
                                .withTimePrecision(column.timePrecision()))
                        .toList(),
                columns.containsAll(key)
                        ? key.stream().map(ColumnSchema::declaredName).toList()
                        : List.of(),
                table.siteColumn());
    }
}
