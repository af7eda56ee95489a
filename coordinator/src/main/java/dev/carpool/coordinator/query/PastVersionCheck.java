package dev.carpool.coordinator.query;

import dev.carpool.coordinator.access.Namespaces;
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
import java.util.List;
import java.util.stream.Stream;

/** Refuses a query whose names may have stood for other relations or columns at its as_of_version. */
record PastVersionCheck(Redefinitions redefinitions, Catalog catalog, long version) {
    /** Throws SNAPSHOT_TOO_OLD. The saved tables of {@code namespace} are at their revisions for the version. */
    void checkQuery(Namespace namespace, CompiledQuery query) {
        if (version < redefinitions.minVersion()) {
            throw createError("the cluster was restored since then, or too many relations were replaced");
        }
        namespace.views().values().stream().filter(view -> !view.isTemporary()).forEach(this::checkRelation);
        // A table that lists a view's readers is a privilege, and must not be read as it was.
        if (namespace.roles() != null
                && !namespace.roles().ownersByName().isEmpty()
                && namespace.views().values().stream().anyMatch(view -> Namespaces.refersToUser(view.sql()))) {
            throw createError("a view that filters by its reader has no past versions");
        }
        query.referenceColumns().forEach(this::checkColumns);
        for (Fragment fragment : query.fragments()) {
            fragment.definition().getReadColumns().forEach(this::checkColumns);
            Stream.concat(fragment.siteFilter().stream(), fragment.dateFilter().stream())
                    .flatMap(Expressions::streamLookups)
                    .forEach(lookup -> checkColumns(lookup.table(), List.of(lookup.column())));
        }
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
