package dev.carpool.coordinator.access;

import dev.carpool.coordinator.log.QueryLog;
import dev.carpool.coordinator.log.ViewState;
import dev.carpool.coordinator.roles.Authorization;
import dev.carpool.coordinator.roles.Rights;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.config.Privileges;
import dev.carpool.core.query.Namespace;
import dev.carpool.core.query.QueryContext;
import dev.carpool.core.query.RelationName;
import dev.carpool.core.query.RoleContext;
import dev.carpool.core.query.View;
import dev.carpool.core.syntax.Lexer;
import dev.carpool.core.syntax.Token;
import dev.carpool.sql.QueryDescription;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Decides which relations exist for a requester. */
public final class Namespaces {
    private static final Set<String> USER_KEYWORDS = Set.of("current_user", "current_role", "user", "session_user");

    private final Catalog catalog;

    private final ViewTypes viewTypes;
    private final BiFunction<String, QueryContext, QueryDescription> describer;
    private final QueryLog log;
    private final RoleService roles;

    /**
     * What the names in a query mean, and the rights from which that follows.
     *
     * @param authorization null if no role affects the query
     * @param definitionVersion that of this replica's state
     * @param committedRelations those whose definitions or rows the query reads, without the transaction's changes
     */
    public record Resolution(
            Namespace namespace,
            @Nullable Authorization authorization,
            long definitionVersion,
            List<View> committedRelations) {
        public Resolution withNamespace(Namespace newNamespace) {
            return new Resolution(newNamespace, authorization, definitionVersion, committedRelations);
        }
    }

    public Namespaces(
            Catalog catalog,
            QueryLog log,
            RoleService roles,
            BiFunction<String, QueryContext, QueryDescription> describer) {

        viewTypes = new ViewTypes(catalog, describer);

        this.catalog = catalog;
        this.describer = describer;
        this.log = log;
        this.roles = roles;
    }

    /** Returns this replica's state as a snapshot. */
    public RelationSnapshot takeSnapshot() {
        return RelationSnapshot.takeFrom(log.getTable());
    }

    /** Returns the saved relations in this replica. */
    public ViewState getLatestState() {
        return log.getTable().getViews();
    }

    /** Returns the requester's relations in its snapshot, or else in this replica's state. Throws if one of its changes no longer applies. */
    public RelationSet getRelations(Requester requester) {
        return new RelationSet(getLatestState(), requester, catalog, viewTypes, roles);
    }

    /** Returns the requester's privileges, with each visible relation that sql can name. */
    public Resolution resolveNames(Requester requester, String sql) {
        try {
            return resolveNames(requester, sql, _ -> true);
        } catch (CarpoolException e) {
            if (e.getCode() != ErrorCode.SERIALIZATION_FAILURE || requester.snapshot() == null) {
                throw e;
            }
            // The conflicting name may be that of a WITH query or of a column, which only the binder can tell.
            List<String> boundNames = findBoundNames(requester, sql).orElseThrow(() -> e);
            return resolveNames(
                    requester,
                    sql,
                    name -> boundNames.stream().anyMatch(bound -> ("." + bound).endsWith("." + name.localName())));
        }
    }

    /** Returns the relations' names as sql spells them, unless it does not compile in the latest state. */
    private Optional<List<String>> findBoundNames(Requester requester, String sql) {
        try {
            Namespace latest = resolveNames(requester.withSnapshot(null), sql).namespace();
            return Optional.of(
                    describer.apply(sql, new QueryContext(1, "UTC", List.of(), latest)).inputs().values().stream()
                            .flatMap(input -> input.writtenNames().stream())
                            .toList());
        } catch (CarpoolException _) {
            return Optional.empty();
        }
    }

    private Resolution resolveNames(Requester requester, String sql, Predicate<RelationName> mayBeRelation) {
        ViewState latestState = getLatestState();
        RelationSet relations = new RelationSet(latestState, requester, catalog, viewTypes, roles);
        Rights rights = relations.getRights();
        RelationAccess access = relations.createAccess();
        boolean needsNames = !relations.getViews().isEmpty()
                || !latestState.viewsByName().isEmpty()
                || !rights.hasUniformSites()
                || mayReferToUser(sql);
        boolean usesSearchPath = false;
        for (RelationName name : needsNames ? RelationNames.findNames(sql) : Set.<RelationName>of()) {
            View view = mayBeRelation.test(name) ? relations.findRelation(name).orElse(null) : null;
            access.addSourceTable(name.localName());
            if (view != null && access.isReadable(view)) {
                access.addRelation(view);
                usesSearchPath |= name.schemaName() == null && !ViewChange.isBuiltInSchema(view.schemaName());
            }
        }
        Map<String, View> usedViews = new HashMap<>(access.getUsedViews());
        usedViews.values().forEach(relations::checkSnapshotReadable);
        // With such a path, a saved relation can hide a temporary one.
        boolean ordersTemporary =
                !usedViews.isEmpty() && requester.searchPath().contains(RelationName.TEMPORARY_SCHEMA);
        boolean refersToUser =
                refersToUser(sql) || usedViews.values().stream().anyMatch(view -> refersToUser(view.sql()));
        Privileges privileges = access.isUniform() ? rights.getPrivileges() : access.computePrivileges();
        RoleContext context = access.isUniform() && !refersToUser
                ? null
                : access.createContext(
                        Rights.getSites(privileges),
                        refersToUser ? rights.getRoleName() : null,
                        refersToUser ? requester.user().name() : null);
        usedViews.replaceAll(
                (_, view) -> (view.isTable() ? relations.getVisibleRevision(view) : view).withComments(Map.of()));
        Namespace namespace = new Namespace(
                privileges,
                usedViews.values().stream().allMatch(View::isTemporary) && !ordersTemporary
                        ? 0
                        : latestState.definitionVersion(),
                usedViews,
                requester.inlineTables(),
                usesSearchPath || ordersTemporary ? relations.getSearchPath() : List.of(),
                context);
        return new Resolution(
                namespace,
                relations.getRoles().createAuthorization(access.getObjectIdsByRole()),
                latestState.definitionVersion(),
                relations.findCommittedRelations(usedViews.values()));
    }

    /** Returns every table, whoever may read it. */
    public Catalog getCatalog() {
        return catalog;
    }

    public VisibleSchema getVisibleSchema(Requester requester) {
        RelationSet relations = getRelations(requester);
        RelationAccess access = relations.createAccess();
        return new VisibleSchema(
                catalog.tables().stream()
                        .map(table -> restrictTable(table, relations.getRights().getPrivileges()))
                        .filter(table -> !table.columns().isEmpty())
                        .toList(),
                relations.getViews().values().stream()
                        .filter(access::isReadable)
                        .sorted(Comparator.comparing(View::name))
                        .map(view -> access.isDefinitionVisible(view)
                                ? relations.updateTypes(view)
                                : relations.updateTypes(view).withoutQuery())
                        .map(view ->
                                view.isTable() ? view.withTable(view.getTable().withUncommittedFiles(List.of())) : view)
                        .toList(),
                List.copyOf(relations.getSchemas().values()),
                relations.getSearchPath());
    }

    /** Only such a query gets the user's name, since it shares its compilation with no other user. */
    public static boolean refersToUser(String sql) {
        return mayReferToUser(sql)
                && Lexer.tokenize(sql).stream()
                        .anyMatch(token -> token.type() == Token.Type.WORD && USER_KEYWORDS.contains(token.text()));
    }

    private static boolean mayReferToUser(String sql) {
        String lowerCaseSql = sql.toLowerCase(Locale.ROOT);
        return lowerCaseSql.contains("user") || lowerCaseSql.contains("current_role");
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
