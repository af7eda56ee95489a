package dev.carpool.coordinator.access;

import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.coordinator.log.ViewState;
import dev.carpool.coordinator.roles.OwnerChanges;
import dev.carpool.coordinator.roles.Permission;
import dev.carpool.coordinator.roles.Privilege;
import dev.carpool.coordinator.roles.Rights;
import dev.carpool.coordinator.roles.RoleDirectory;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.query.RelationName;
import dev.carpool.core.query.Schema;
import dev.carpool.core.query.View;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The views, saved tables and schemas of one requester: those of the query log, its temporary ones, and its changes of both. */
public final class RelationSet {
    /** The prefix of a name that no relation has. */
    private static final String DROPPED_NAME_PREFIX = "pg_dropped.";

    private final ViewState state;
    private final ViewState latestState;
    private final Requester requester;
    private final Catalog catalog;
    private final ViewTypes viewTypes;
    private final Map<String, View> views;
    private final Map<String, Schema> schemas;
    private final TransactionRoles roles;
    private final List<List<String>> dependentNamesByChange = new ArrayList<>();

    /** Throws the error of the first of the requester's changes that does not apply. */
    RelationSet(
            ViewState latestState, Requester requester, Catalog catalog, ViewTypes viewTypes, RoleService roleService) {
        this.latestState = latestState;
        state = requester.snapshot() == null
                ? latestState
                : requester.snapshot().state();
        this.requester = requester;
        this.catalog = catalog;
        this.viewTypes = viewTypes;
        roles = new TransactionRoles(roleService, requester.user().name(), this::indexOwners);
        if (requester.viewChanges().isEmpty() && requester.temporaryRelations().isEmpty()) {
            views = Collections.unmodifiableMap(state.viewsByName());
            schemas = Collections.unmodifiableMap(state.schemasByName());
            roles.finishChanges(requester.roleName());
            return;
        }
        views = new TreeMap<>(state.viewsByName());
        views.putAll(requester.temporaryRelations());
        requester.temporaryRelations().values().stream()
                .filter(view -> !view.isTable())
                .forEach(view -> views.put(view.name(), view.withRenamedInputs(this::findInputName)));
        schemas = new TreeMap<>(state.schemasByName());
        for (ViewChange change : requester.viewChanges()) {
            dependentNamesByChange.add(new ArrayList<>());
            change.applyTo(this);
        }
        roles.finishChanges(requester.roleName());
    }

    /** Returns the relation that a name means, unless that is none, a hidden one, or a site or reference table. */
    public Optional<View> findRelation(RelationName name) {
        for (String schemaName : name.getSearchedSchemas(getSearchPath())) {
            Optional<View> view = name.findIn(schemaName, views).filter(this::isKnown);
            RelationSnapshot snapshot = requester.snapshot();
            if (snapshot != null && view.isEmpty()) {
                snapshot.checkName(RelationName.toKey(schemaName, name.localName()));
            }
            if (view.isPresent()) {
                checkSnapshotReadable(view.get());
            } else if (latestState.definitionVersion() != state.definitionVersion()) {
                name.findIn(schemaName, latestState.viewsByName()).ifPresent(this::checkNotNewer);
            }
            if (view.isPresent() || isSourceTable(new RelationName(schemaName, name.localName()))) {
                return view;
            }
        }
        return Optional.empty();
    }

    /** Returns whether a name can mean a site or reference table that the requester may read. */
    public boolean isSourceTable(RelationName name) {
        return findSourceTable(name)
                .filter(table ->
                        !getRights().getPrivileges().filterColumns(table).isEmpty())
                .isPresent();
    }

    /** Returns the schema of a new relation: the one in its name, or the first of the search path in which the requester may create it. */
    public String chooseSchema(RelationName name) {
        return Objects.requireNonNullElseGet(
                name.schemaName(),
                () -> getSearchPath().stream()
                        .filter(schemaName -> isOpenSchema(schemaName)
                                || findSchema(schemaName)
                                        .filter(this::mayCreateIn)
                                        .isPresent())
                        .findFirst()
                        .orElseThrow(
                                () -> fail(ErrorCode.INVALID_SCHEMA_NAME, "no schema has been selected to create in")));
    }

    /** Returns whether a relation has this name, whoever may read it. */
    public boolean isNameTaken(String schemaName, String localName) {
        return views.containsKey(RelationName.toKey(schemaName, localName))
                || findSourceTable(new RelationName(schemaName, localName)).isPresent();
    }

    public List<View> getTemporaryRelations() {
        return views.values().stream().filter(View::isTemporary).toList();
    }

    public Optional<Schema> findSchema(String name) {
        return Optional.ofNullable(schemas.get(name));
    }

    /** Returns a table with its files at the snapshot that the requester reads. */
    public View getVisibleRevision(View table) {
        RelationSnapshot snapshot = requester.snapshot();
        return updateTypes(table)
                .withTable(
                        snapshot == null
                                ? table.getTable().withoutHistory()
                                : snapshot.getRevision(table, () -> describeRelation(table)));
    }

    /**
     * Throws if the snapshot's definition of a relation could give the requester rights that it has since lost, or may differ
     * from what the transaction's first query has read.
     */
    void checkSnapshotReadable(View view) {
        RelationSnapshot snapshot = requester.snapshot();
        View committed = snapshot == null || view.isTemporary()
                ? null
                : state.findById(view).orElse(null);
        if (snapshot == null || committed == null) {
            return;
        }
        View latest = latestState.findById(committed).orElse(null);
        boolean keepsRights = (isOwner(committed.ownerName()) && (latest == null || isOwner(latest.ownerName())))
                || (latest != null
                        && latest.ownerName().equals(committed.ownerName())
                        && latest.sql().equals(committed.sql())
                        && latest.creationMicros() == committed.creationMicros()
                        && describeSchema(latestState, latest).equals(describeSchema(state, committed)));
        snapshot.checkName(committed.name());
        snapshot.checkDefinition(committed, () -> describeRelation(view));
        if (!keepsRights) {
            throw createConflict(view);
        }
    }

    /** Returns what reading some relations relies on. A table that the transaction has created or truncated has only its own rows. */
    public List<View> findCommittedRelations(Collection<View> relations) {
        return relations.stream()
                .filter(view -> !view.isTemporary()
                        && !(view.isTable() && view.getTable().version() == 0))
                .flatMap(view -> state.findById(view).stream())
                .map(view -> view.isTable() ? view.withTable(view.getTable().withoutHistory()) : view)
                .toList();
    }

    /** Throws unless the requester has a privilege, such as "INSERT", on a table. */
    public void checkTablePrivilege(View table, String privilege) {
        if (!hasTablePrivilege(table, Privilege.valueOf(privilege))) {
            throw fail(ErrorCode.INSUFFICIENT_PRIVILEGE, "permission denied for table %s", table.name());
        }
    }

    public void checkOwner(View view) {
        // A temporary view cannot be granted, so it never runs with its owner's rights.
        if (!((view.isTable() || view.isTemporary())
                ? isOwner(view.ownerName())
                : getRights().isViewOwner(view.ownerName()))) {
            throw fail(ErrorCode.INSUFFICIENT_PRIVILEGE, "must be owner of %s %s", view.getKindName(), view.name());
        }
    }

    /** Returns the owner of the objects that the requester creates. */
    public String getCreatorName() {
        return requester.roleName();
    }

    /** Returns the schemas of search_path that exist. "$user" needs a schema that the user owns, so that no other user can capture its queries. */
    List<String> getSearchPath() {
        String userName = getCreatorName();
        return requester.searchPath().stream()
                .filter(name -> name.equals("$user")
                        ? findSchema(userName)
                                .filter(schema -> schema.ownerName().equals(userName))
                                .isPresent()
                        : isOpenSchema(name) || schemas.containsKey(name))
                .map(name -> name.equals("$user") ? userName : name)
                .toList();
    }

    /** Returns the rights of the requester's current role. Throws INSUFFICIENT_PRIVILEGE if it may not set that role. */
    public Rights getRights() {
        return roles.getRights();
    }

    /** Returns the roles with the transaction's changes. */
    public RoleDirectory getRoleDirectory() {
        return roles.getDirectory();
    }

    public boolean hasTablePrivilege(View table, Privilege privilege) {
        return createAccess().hasTablePrivilege(getRights(), table, privilege);
    }

    /** Returns the relations of a schema that the requester can name, or throws INVALID_SCHEMA_NAME. */
    public List<RelationName> listRelations(String schemaName) {
        if (!ViewChange.isBuiltInSchema(schemaName)) {
            var _ = getSchema(schemaName);
        }
        return Stream.concat(
                        catalog.tables().stream()
                                .map(table -> new RelationName(schemaName, table.declaredName()))
                                .filter(this::isSourceTable),
                        views.values().stream()
                                .filter(view -> view.schemaName().equals(schemaName) && isKnown(view))
                                .map(view -> new RelationName(schemaName, view.getLocalName())))
                .toList();
    }

    /** Returns the columns of a site or reference table that the requester may read. */
    public List<String> listSourceColumns(RelationName name) {
        return findSourceTable(name).stream()
                .flatMap(table -> getRights().getPrivileges().filterColumns(table).stream())
                .map(ColumnSchema::declaredName)
                .toList();
    }

    /** Returns a value that changes with the search path, the set of schemas, and the definitions of the relations that have or are read under localNames. */
    public List<Object> describeDefinitions(Set<String> localNames) {
        Set<String> names = new TreeSet<>(localNames);
        views.values().stream()
                .filter(view -> localNames.contains(view.getLocalName()))
                .forEach(view -> names.add(view.name()));
        List<Object> definitions = new ArrayList<>(List.of(requester.searchPath(), Set.copyOf(schemas.keySet())));
        for (Deque<String> pending = new ArrayDeque<>(names); !pending.isEmpty(); ) {
            String name = pending.remove();
            catalog.findDeclaredTable(name).ifPresent(definitions::add);
            View view = views.get(name);
            if (view != null) {
                definitions.add(List.of(
                        view.id(),
                        name,
                        view.ownerName(),
                        view.columns(),
                        view.isTable() ? "" : view.sql(),
                        view.creationMicros()));
                new TreeSet<>(view.inputs().keySet())
                        .stream().filter(names::add).forEach(pending::add);
            }
        }
        return definitions;
    }

    /** Returns the views and tables that a statement of the requester can name. */
    public List<View> listKnownRelations() {
        return views.values().stream().filter(this::isKnown).toList();
    }

    TransactionRoles getRoles() {
        return roles;
    }

    RelationAccess createAccess() {
        return new RelationAccess(getRights(), views, schemas, catalog);
    }

    public Requester getRequester() {
        return requester;
    }

    public ViewState getState() {
        return state;
    }

    /** Returns every relation by name. A {@link ViewChange} modifies the map. */
    Map<String, View> getViews() {
        return views;
    }

    /** Returns every created schema by name. A {@link ViewChange} modifies the map. */
    Map<String, Schema> getSchemas() {
        return schemas;
    }

    /** Returns, for each change so far, the relations that its CASCADE has dropped, including those that are hidden from the requester. */
    List<List<String>> getDependentNamesByChange() {
        return dependentNamesByChange;
    }

    /** Returns a view with the types that its query now returns. */
    View updateTypes(View view) {
        return viewTypes.updateTypes(view, views);
    }

    /** Returns the relation that a statement has resolved earlier, or throws if another transaction has dropped it. */
    View getCurrent(View resolved) {
        return findCurrent(resolved)
                .orElseThrow(() -> fail(
                        ErrorCode.SERIALIZATION_FAILURE,
                        "%s \"%s\" was dropped concurrently",
                        resolved.getKindName(),
                        resolved.name()));
    }

    Optional<View> findCurrent(View resolved) {
        return Stream.concat(Stream.ofNullable(views.get(resolved.name())), views.values().stream())
                .filter(view -> view.id().equals(resolved.id()))
                .findFirst();
    }

    /** Returns a schema that the requester may drop or change. */
    Schema getOwnedSchema(String name) {
        if (ViewChange.isBuiltInSchema(name) || !isOwner(getSchema(name).ownerName())) {
            throw fail(ErrorCode.INSUFFICIENT_PRIVILEGE, "must be owner of schema %s", name);
        }
        return getSchema(name);
    }

    /** Throws unless the requester may put a relation into a schema. */
    public void checkCreatePrivilege(String schemaName) {
        if (!isOpenSchema(schemaName)
                && (ViewChange.isBuiltInSchema(schemaName) || !mayCreateIn(getSchema(schemaName)))) {
            throw fail(ErrorCode.INSUFFICIENT_PRIVILEGE, "permission denied for schema %s", schemaName);
        }
    }

    /** Throws unless the requester may put a relation into a schema, and no other has its name there. */
    void checkNewName(String schemaName, String localName) {
        checkCreatePrivilege(schemaName);
        if (isNameTaken(schemaName, localName)) {
            throw fail(ErrorCode.DUPLICATE_TABLE, "relation \"%s\" already exists", localName);
        }
    }

    /** Gives a relation another name, which the views that read it follow. */
    void moveRelation(View view, String schemaName, String localName) {
        View moved = view.withName(schemaName, localName);
        views.remove(view.name());
        views.replaceAll((_, other) -> other.streamInputViewNames().anyMatch(view.name()::equals)
                ? other.withRenamedInput(view.name(), moved.name())
                : other);
        views.put(moved.name(), moved);
    }

    /** Returns the given names, and those of the views that read them directly or indirectly. */
    Set<String> findDependents(Collection<String> names) {
        Set<String> found = new TreeSet<>(names);
        for (int previousCount = 0; previousCount < found.size(); ) {
            previousCount = found.size();
            for (View view : views.values()) {
                if (view.streamInputViewNames().anyMatch(found::contains)) {
                    found.add(view.name());
                }
            }
        }
        return found;
    }

    /** Returns whether a statement can name the relation. An owner can still drop a view that its privileges no longer cover. */
    private boolean isKnown(View view) {
        return isKnown(view, createAccess());
    }

    private boolean isKnown(View view, RelationAccess access) {
        return isOwner(view.ownerName())
                || access.isReadable(view)
                || (view.isTable()
                        && Stream.of(Privilege.INSERT, Privilege.UPDATE, Privilege.DELETE, Privilege.TRUNCATE)
                                .anyMatch(privilege -> access.hasTablePrivilege(getRights(), view, privilege)));
    }

    CarpoolException createConflict(View relation) {
        return fail(
                ErrorCode.SERIALIZATION_FAILURE,
                "could not serialize access due to a concurrent update of %s",
                describeRelation(relation));
    }

    /** A relation below a granted view is hidden from its reader. */
    private String describeRelation(View view) {
        return isKnown(view) ? "%s \"%s\"".formatted(view.getKindName(), view.name()) : "a relation";
    }

    /** Throws for a relation of the latest state that got its name after the snapshot, which has no rows for it. */
    private void checkNotNewer(View latest) {
        View older = state.viewsByName().get(latest.name());
        if ((older == null || !older.id().equals(latest.id()))
                && isKnown(
                        latest,
                        new RelationAccess(
                                getRights(), latestState.viewsByName(), latestState.schemasByName(), catalog))) {
            throw fail(
                    ErrorCode.SERIALIZATION_FAILURE,
                    "%s \"%s\" got its name after this transaction's snapshot",
                    latest.getKindName(),
                    latest.name());
        }
    }

    /** The log does not know temporary views, so they follow other sessions' renames here. */
    private String findInputName(String name, View.Input input) {
        return !input.isView() || input.matches(views.get(name))
                ? name
                : views.values().stream()
                        .filter(input::matches)
                        .map(View::name)
                        .findFirst()
                        .orElse(DROPPED_NAME_PREFIX + input.id());
    }

    private static Optional<List<String>> describeSchema(ViewState state, View view) {
        return Optional.ofNullable(state.schemasByName().get(view.schemaName()))
                .map(schema -> List.of(schema.id(), schema.ownerName()));
    }

    private static boolean isOpenSchema(String name) {
        return name.equals(RelationName.PUBLIC_SCHEMA) || name.equals(RelationName.TEMPORARY_SCHEMA);
    }

    private boolean mayCreateIn(Schema schema) {
        return isOwner(schema.ownerName())
                || getRights().hasGrant(Permission.ObjectKind.SCHEMA, schema.id(), Privilege.CREATE);
    }

    private boolean isOwner(String ownerName) {
        return getRights().isOwner(ownerName);
    }

    private Map<String, String> indexOwners() {
        return OwnerChanges.indexOwners(views.values(), schemas.values());
    }

    private Schema getSchema(String name) {
        return findSchema(name)
                .orElseThrow(() -> fail(ErrorCode.INVALID_SCHEMA_NAME, "schema \"%s\" does not exist", name));
    }

    private Optional<TableSchema> findSourceTable(RelationName name) {
        String schemaName = name.schemaName();
        return catalog.findDeclaredTable(name.localName())
                .filter(table -> schemaName == null
                        || schemaName.equals(RelationName.PUBLIC_SCHEMA)
                        || schemaName.equals(table.namespace()));
    }
}
