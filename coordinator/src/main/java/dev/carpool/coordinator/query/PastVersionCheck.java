package dev.carpool.coordinator.query;

import dev.carpool.coordinator.log.Redefinitions;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.aggregate.Fragment;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expressions;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.Namespace;
import dev.carpool.core.query.SavedTable;
import dev.carpool.core.query.View;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** Refuses a query whose names may have stood for other relations or columns at its as_of_version. */
record PastVersionCheck(Redefinitions redefinitions, Catalog catalog, long version) {
    /** Throws SNAPSHOT_TOO_OLD. The saved tables of {@code namespace} are at their revisions for the version. */
    void checkQuery(Namespace namespace, CompiledQuery query) {
        if (version < redefinitions.minVersion()) {
            throw createError("the cluster was restored since then, or too many relations were replaced");
        }
        namespace.views().values().stream().filter(view -> !view.isTemporary()).forEach(this::checkRelation);
        indexReadColumns(query).forEach(this::checkColumns);
    }

    /** Returns the columns that a query reads of each site and reference table, by their stored names. */
    static Map<String, Set<String>> indexReadColumns(CompiledQuery query) {
        Map<String, Set<String>> columnsByTable = new TreeMap<>();
        BiConsumer<String, Collection<String>> addColumns = (table, columns) ->
                columnsByTable.computeIfAbsent(table, _ -> new HashSet<>()).addAll(columns);
        query.referenceColumns().forEach(addColumns);
        for (Fragment fragment : query.fragments()) {
            fragment.definition().getReadColumns().forEach(addColumns);
            Stream.concat(fragment.siteFilter().stream(), fragment.dateFilter().stream())
                    .flatMap(Expressions::streamLookups)
                    .forEach(lookup -> addColumns.accept(lookup.table(), List.of(lookup.column())));
        }
        return columnsByTable;
    }

    private void checkRelation(View view) {
        checkName(view.name());
        if (view.isTable() && view.getTable().version() == 0) {
            throw createError("this transaction has changed table " + view.name());
        }
        if (view.isTable() && view.getTable().version() == SavedTable.BEFORE_CREATION_VERSION) {
            throw createError("table %s was created later".formatted(view.name()));
        }
    }

    private void checkColumns(String tableName, Collection<String> columnNames) {
        TableSchema table = catalog.getTable(tableName);
        checkName(table.declaredName());
        table.columns().stream()
                .filter(column -> columnNames.contains(column.name()))
                .forEach(column -> checkName(Redefinitions.toColumnName(table, column)));
    }

    private void checkName(String name) {
        if (version < redefinitions.getVersion(name)) {
            throw createError("%s was replaced since then".formatted(name));
        }
    }

    private CarpoolException createError(String reason) {
        return new CarpoolException(
                ErrorCode.SNAPSHOT_TOO_OLD, "as_of_version=%d cannot be read: %s".formatted(version, reason));
    }
}
