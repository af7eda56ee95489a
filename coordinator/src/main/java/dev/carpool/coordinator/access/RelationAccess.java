package dev.carpool.coordinator.access;

import dev.carpool.coordinator.roles.Permission.ObjectKind;
import dev.carpool.coordinator.roles.Privilege;
import dev.carpool.coordinator.roles.Rights;
import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.config.Privileges;
import dev.carpool.core.query.RoleContext;
import dev.carpool.core.query.Schema;
import dev.carpool.core.query.View;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which views and saved tables one reader can read, and with whose rights each view's query runs:
 *
 * <ol>
 *   <li>with its owner's, if the owner has granted it to the role that reads it, and can still read its inputs;
 *   <li>otherwise with those of the enclosing granted view, if both have the same owner;
 *   <li>otherwise as if the reader had named it. Its owner can replace its query, so it must not get another's rights.
 * </ol>
 */
final class RelationAccess {
    private final Rights reader;
    private final Map<String, View> views;
    private final Map<String, Schema> schemas;
    private final Catalog catalog;
    private final Map<Read, Optional<Rights>> rightsByRead = new HashMap<>();
    private final Map<String, Rights> ownersByName = new HashMap<>();
    private final Set<Read> addedReads = new HashSet<>();
    private final Map<String, View> usedViews = new HashMap<>();
    private final Map<Rights, Use> usesByRights = new HashMap<>();

    /** A relation, as one role reads it. */
    private record Read(Rights rights, String name) {}

    /** What a query reads with one role's rights. */
    private record Use(Set<String> sourceTableNames, Set<String> grantedViewNames, Set<String> objectIds) {}

    RelationAccess(Rights reader, Map<String, View> views, Map<String, Schema> schemas, Catalog catalog) {
        this.schemas = schemas;
        this.reader = reader;
        this.views = views;
        this.catalog = catalog;
    }

    boolean hasTablePrivilege(Rights rights, View table, Privilege privilege) {
        return rights.isOwner(table.ownerName())
                || (rights.hasGrant(ObjectKind.SAVED_TABLE, table.id(), privilege) && canUseSchema(rights, table));
    }

    boolean isReadable(View view) {
        return findRights(reader, view).isPresent();
    }

    /** Returns whether the reader may see the query of a readable view, which it may not if it reads only through a grant. */
    boolean isDefinitionVisible(View view) {
        return reader.isOwner(view.ownerName()) || canReadInputs(reader, view);
    }

    /** Records that the query may name a readable relation. */
    void addRelation(View view) {
        addRead(reader, view);
    }

    /** Records that the query may name a site or reference table. */
    void addSourceTable(String name) {
        getUse(reader).sourceTableNames().add(name);
    }

    /** Returns the added relations and those that they read, by name. */
    Map<String, View> getUsedViews() {
        return usedViews;
    }

    /** Returns whether every part of the query runs with the reader's privileges, at the same sites. */
    boolean isUniform() {
        return reader.hasUniformSites() && usesByRights.keySet().stream().allMatch(reader::equals);
    }

    /** Returns the reader's columns, with the sites at which any role reads a table for the query. */
    Privileges computePrivileges() {
        IntRanges sites = usesByRights.keySet().stream()
                .flatMap(rights -> streamTables(rights)
                        .filter(table -> !table.isReference())
                        .map(rights::getTableSites))
                .reduce(IntRanges::union)
                .orElse(Rights.getSites(reader.getPrivileges()));
        return new Privileges(
                sites.equals(IntRanges.ALL) ? null : sites,
                reader.getPrivileges().tables());
    }

    RoleContext createContext(IntRanges querySites, @Nullable String currentUser, @Nullable String sessionUser) {
        return new RoleContext(
                createReader(reader, querySites),
                usesByRights.keySet().stream()
                        .filter(rights -> !rights.equals(reader))
                        .collect(Collectors.toMap(Rights::getRoleName, rights -> createReader(rights, querySites))),
                usedViews.values().stream()
                        .filter(view -> !isReadable(view))
                        .map(View::name)
                        .collect(Collectors.toSet()),
                currentUser,
                sessionUser);
    }

    /** Returns the {@link ResultScope#objectIdsByRole}. */
    Map<String, Set<String>> getObjectIdsByRole() {
        Map<String, Set<String>> idsByRole = new HashMap<>();
        usesByRights.forEach((rights, use) -> {
            if (!rights.equals(reader) || !use.objectIds().isEmpty()) {
                idsByRole
                        .computeIfAbsent(rights.getRoleName(), _ -> new HashSet<>())
                        .addAll(use.objectIds());
            }
        });
        return idsByRole;
    }

    /** It has only the tables that were added, so a table without its site limit cannot be read at all. */
    private RoleContext.Reader createReader(Rights rights, IntRanges querySites) {
        Map<String, Set<String>> columnsByTable = new HashMap<>();
        Map<String, IntRanges> sitesByTable = new HashMap<>();
        Map<String, Set<String>> granted = rights.getPrivileges().tables();
        streamTables(rights).forEach(table -> {
            String name = table.declaredName();
            columnsByTable.put(
                    name, granted == null ? Set.of(Privileges.ALL_COLUMNS) : granted.getOrDefault(name, Set.of()));
            IntRanges sites = rights.getTableSites(table);
            if (!table.isReference() && !sites.containsAll(querySites)) {
                sitesByTable.put(name, sites);
            }
        });
        return new RoleContext.Reader(
                new Privileges(null, columnsByTable),
                sitesByTable,
                getUse(rights).grantedViewNames());
    }

    private Stream<TableSchema> streamTables(Rights rights) {
        return getUse(rights).sourceTableNames().stream()
                .flatMap(name -> catalog.findDeclaredTable(name).stream())
                .filter(table -> !rights.getPrivileges().filterColumns(table).isEmpty());
    }

    private Use getUse(Rights rights) {
        return usesByRights.computeIfAbsent(rights, _ -> new Use(new HashSet<>(), new HashSet<>(), new HashSet<>()));
    }

    private void addRead(Rights rights, View view) {
        if (!addedReads.add(new Read(rights, view.name()))) {
            return;
        }
        usedViews.put(view.name(), view);
        boolean isDelegated = findOwnerRights(rights, view).isPresent();
        if (!view.isTable() && !isDelegated && !keepsRights(rights, view)) {
            addRead(reader, view);
            return;
        }
        if (isDelegated) {
            getUse(rights).grantedViewNames().add(view.name());
        }
        if (isDelegated || (view.isTable() && !view.isTemporary())) {
            getUse(rights).objectIds().add(view.id());
            Optional.ofNullable(schemas.get(view.schemaName()))
                    .ifPresent(schema -> getUse(rights).objectIds().add(schema.id()));
        }
        Rights inner = findRights(rights, view).orElseThrow();
        Use use = getUse(inner);
        view.inputs().forEach((name, input) -> {
            if (input.isView()) {
                addRead(inner, Objects.requireNonNull(views.get(name)));
            } else {
                use.sourceTableNames().add(name);
            }
        });
    }

    /** Returns the rights with which a relation's inputs are read, or nothing if {@code rights} cannot read it. */
    private Optional<Rights> findRights(Rights rights, View view) {
        Read read = new Read(rights, view.name());
        Optional<Rights> found = rightsByRead.get(read);
        if (!rightsByRead.containsKey(read)) {
            found = view.isTable()
                    ? Optional.of(rights).filter(_ -> hasTablePrivilege(rights, view, Privilege.SELECT))
                    : findOwnerRights(rights, view)
                            .or(() -> keepsRights(rights, view)
                                    ? Optional.of(rights).filter(_ -> canReadInputs(rights, view))
                                    : findRights(reader, view));
            rightsByRead.put(read, found);
        }
        return Objects.requireNonNull(found);
    }

    private boolean canUseSchema(Rights rights, View view) {
        return SchemaUsage.canUseSchema(rights, view, schemas);
    }

    private boolean keepsRights(Rights rights, View view) {
        return rights.equals(reader) || rights.getRoleName().equals(view.ownerName());
    }

    private Optional<Rights> findOwnerRights(Rights rights, View view) {
        if (view.isTable()
                || !rights.hasViewGrant(view.id(), view.ownerName())
                || !canUseSchema(rights, view)
                || rights.getRoleName().equals(view.ownerName())) {
            return Optional.empty();
        }
        Rights owner = ownersByName.computeIfAbsent(view.ownerName(), reader.getDirectory()::getRights);
        // A role that reads the same rows by itself needs no barrier, and can see the plan.
        boolean readsSameRows = keepsRights(rights, view)
                && view.streamInputViewNames().findAny().isEmpty()
                && canReadInputs(rights, view)
                && view.inputs().keySet().stream()
                        .flatMap(name -> catalog.findDeclaredTable(name).stream())
                        .allMatch(table -> table.isReference()
                                || rights.getTableSites(table).equals(owner.getTableSites(table)));
        return Optional.of(owner).filter(_ -> !readsSameRows && !owner.equals(reader) && canReadInputs(owner, view));
    }

    private boolean canReadInputs(Rights rights, View view) {
        return view.inputs().entrySet().stream()
                .allMatch(input -> input.getValue().isView()
                        ? Optional.ofNullable(views.get(input.getKey()))
                                .flatMap(inner -> findRights(rights, inner))
                                .isPresent()
                        : rights.getPrivileges()
                                .allowsColumns(input.getKey(), input.getValue().usedColumnNames()));
    }
}
