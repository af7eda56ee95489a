package dev.carpool.coordinator.query;

import dev.carpool.coordinator.access.Requester;
import dev.carpool.coordinator.access.RoleService;
import dev.carpool.coordinator.log.QueryLog;
import dev.carpool.coordinator.log.ViewState;
import dev.carpool.coordinator.roles.AccessFact;
import dev.carpool.coordinator.roles.PastRights;
import dev.carpool.coordinator.roles.Rights;
import dev.carpool.coordinator.roles.RoleDirectory;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.Namespace;
import dev.carpool.core.query.RoleContext;
import dev.carpool.core.query.View;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Refuses an as_of_version unless the reader could itself have read all that the query reads, from that version until now.
 * The rights of a view's owner do not count: the view's filter may read a table that is in effect a list of privileges.
 */
record PastAccessCheck(QueryLog log, RoleService roles, Catalog catalog) {
    /** The part of a site or reference table that a query reads. */
    private record SourceRead(TableSchema table, Set<String> columnNames, IntRanges sites) {
        boolean isPermitted(Rights rights) {
            return rights.getPrivileges().allowsColumns(table.declaredName(), columnNames)
                    && (table.isReference() || rights.getTableSites(table).containsAll(sites));
        }
    }

    /**
     * Throws SNAPSHOT_TOO_OLD. The log refuses the submission if the rights have changed since namespace was resolved.
     *
     * @param getInputs returns the relations that the query itself names
     */
    void checkQuery(
            Requester requester,
            Namespace namespace,
            CompiledQuery query,
            Supplier<Map<String, View.Input>> getInputs,
            long version) {
        RoleDirectory directory = roles.getDirectory();
        String userName = requester.user().name();
        // Only an operator can set a role that its own transaction has created.
        if (directory.isOperator(userName)
                && (directory.isOperator(requester.roleName()) || !directory.hasRole(requester.roleName()))) {
            return;
        }
        Rights reader = directory.getRights(userName, requester.roleName());
        Map<String, RoleContext.Reader> owners =
                namespace.roles() == null ? Map.of() : namespace.roles().ownersByName();
        // The fragments lack the site and date columns of their filters, so the columns come from the texts.
        Map<String, Set<String>> columnsByTable = new HashMap<>();
        Stream.concat(
                        Stream.of(getInputs.get()),
                        namespace.views().values().stream().map(View::inputs))
                .flatMap(inputs -> inputs.entrySet().stream())
                .filter(input -> !input.getValue().isView())
                .forEach(input -> columnsByTable
                        .computeIfAbsent(input.getKey(), _ -> new HashSet<>())
                        .addAll(input.getValue().usedColumnNames()));
        List<SourceRead> sourceReads = new ArrayList<>();
        PastVersionCheck.indexReadColumns(query).keySet().forEach(tableName -> {
            TableSchema table = catalog.getTable(tableName);
            Set<String> columnNames = columnsByTable.getOrDefault(table.declaredName(), Set.of());
            sourceReads.add(new SourceRead(table, columnNames, reader.getTableSites(table)));
            owners.forEach((ownerName, owner) -> {
                if (owner.privileges().allowsColumns(table.declaredName(), List.of())) {
                    sourceReads.add(new SourceRead(
                            table, columnNames, directory.getRights(ownerName).getTableSites(table)));
                }
            });
        });
        ViewState views = log.getTable().getViews();
        List<View> tables = namespace.views().values().stream()
                .filter(view -> view.isTable() && !view.isTemporary())
                .toList();
        List<View> latestTables = tables.stream()
                .map(table -> views.findById(table).orElse(table))
                .toList();
        if ((!sourceReads.isEmpty() || !tables.isEmpty())
                && !PastRights.hasHeldSince(
                        log.getTable().getAccessHistory(),
                        directory,
                        AccessFact.indexOwnerships(latestTables, views.schemasByName())
                                .values(),
                        userName,
                        requester.roleName(),
                        version,
                        past -> sourceReads.stream().allMatch(read -> read.isPermitted(past.rights()))
                                && tables.stream().map(View::id).allMatch(past::canReadSavedTable))) {
            throw new CarpoolException(
                    ErrorCode.SNAPSHOT_TOO_OLD,
                    "as_of_version=%d cannot be read: %s"
                            .formatted(
                                    version,
                                    owners.isEmpty()
                                            ? "the right of role \"%s\" to a table of the query began later"
                                                    .formatted(requester.roleName())
                                            : "a view that needs its owner's rights has no past versions"));
        }
    }
}
