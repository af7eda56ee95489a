package dev.carpool.coordinator.access;

import dev.carpool.coordinator.log.Command;
import dev.carpool.coordinator.log.QueryLog;
import dev.carpool.coordinator.log.ViewState;
import dev.carpool.coordinator.membership.CatalogService;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.config.Privileges;
import dev.carpool.core.config.User;
import dev.carpool.core.query.InlineTable;
import dev.carpool.core.query.Namespace;
import dev.carpool.core.query.QueryContext;
import dev.carpool.core.query.View;
import dev.carpool.core.syntax.Lexer;
import dev.carpool.core.syntax.Token;
import dev.carpool.sql.QueryDescription;
import dev.carpool.sql.value.SqlErrors;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Decides which relations exist for a requester, and commits its changes of views. */
public final class Namespaces {
    private final Catalog catalog;
    private final CatalogService catalogService;
    private final ViewTypes viewTypes;
    private final QueryLog log;

    public Namespaces(
            Catalog catalog,
            CatalogService catalogService,
            QueryLog log,
            BiFunction<String, QueryContext, QueryDescription> describer) {
        viewTypes = new ViewTypes(catalog, describer);
        this.catalogService = catalogService;
        this.catalog = catalog;
        this.log = log;
    }

    /** Returns the requester's privileges, with each visible view and temporary table whose name occurs in sql. */
    public Namespace createNamespace(Requester requester, String sql) {
        Privileges privileges = requester.user().privileges();
        ViewState state = log.getTable().getViews();
        Map<String, View> views = applyChanges(state, requester);
        Map<String, View> usedViews = new HashMap<>();
        Map<String, InlineTable> usedTables = new HashMap<>(requester.temporaryTables());
        if (!views.isEmpty() || !usedTables.isEmpty()) {
            Set<String> names = Lexer.tokenize(sql).stream()
                    .filter(Token::isIdentifier)
                    .map(Token::text)
                    .collect(Collectors.toSet());
            usedTables.keySet().retainAll(names);
            names.forEach(name -> addIfVisible(name, views, privileges, usedViews));
        }
        return new Namespace(privileges, usedViews.isEmpty() ? 0 : state.version(), usedViews, usedTables);
    }

    /** Returns every table, whoever may read it. */
    public Catalog getCatalog() {
        return catalog;
    }

    public VisibleSchema getVisibleSchema(Requester requester) {
        Privileges privileges = requester.user().privileges();
        Map<String, View> views = applyChanges(log.getTable().getViews(), requester);
        Map<String, View> visibleViews = new TreeMap<>();
        views.keySet().forEach(name -> addIfVisible(name, views, privileges, visibleViews));
        return new VisibleSchema(
                catalog.tables().stream()
                        .map(table -> restrictTable(table, privileges))
                        .filter(table -> !table.columns().isEmpty())
                        .toList(),
                visibleViews.values().stream()
                        .map(view -> viewTypes.updateTypes(view, views))
                        .toList(),
                new TreeMap<>(requester.temporaryTables())
                        .entrySet().stream()
                                .map(entry -> new TableSchema(
                                        entry.getKey(),
                                        VisibleSchema.toColumns(entry.getValue().columns()),
                                        List.of(),
                                        null))
                                .toList());
    }

    /** Throws unless the requester's view changes apply to the latest views. */
    public void checkViewChanges(Requester requester) {
        catalogService.synchronizeWithLeader();
        ViewState state = log.getTable().getViews();
        for (ViewChange change : requester.viewChanges()) {
            if (change instanceof ViewChange.Create create
                    && catalog.findDeclaredTable(create.view().name()).isPresent()) {
                throw SqlErrors.fail(
                        ErrorCode.DUPLICATE_TABLE,
                        "relation \"%s\" already exists",
                        create.view().name());
            }
            for (String name : change instanceof ViewChange.Drop drop ? drop.names() : List.<String>of()) {
                if (catalog.findDeclaredTable(name)
                                .filter(table -> !requester
                                        .user()
                                        .privileges()
                                        .filterColumns(table)
                                        .isEmpty())
                                .isPresent()
                        && !state.viewsByName().containsKey(name)) {
                    throw SqlErrors.fail(ErrorCode.WRONG_OBJECT_TYPE, "\"%s\" is not a view", name);
                }
            }
        }
        applyChanges(state, requester);
    }

    /**
     * Commits all of the requester's view changes, or none. Only after TRANSACTION_RESOLUTION_UNKNOWN may they still commit.
     *
     * @return the names of the dependent views that CASCADE has dropped, including those that are hidden from the requester
     */
    public List<String> commitViewChanges(Requester requester) {
        // Without a majority this fails before anything has been appended.
        catalogService.synchronizeWithLeader();
        ViewState state = log.getTable().getViews();
        while (true) {
            if (log.getTable().getUsers().getFirstQueryId(requester.user()) == Long.MAX_VALUE) {
                throw SqlErrors.fail(
                        ErrorCode.INSUFFICIENT_PRIVILEGE,
                        "User %s has just been removed or changed",
                        requester.user().name());
            }
            Map<String, View> before = state.viewsByName();
            List<String> dependentNames = new ArrayList<>();
            Map<String, View> after = applyChanges(state, requester, dependentNames::add);
            List<String> droppedNames = before.keySet().stream()
                    .filter(name -> !after.containsKey(name))
                    .toList();
            List<View> storedViews = after.values().stream()
                    .filter(view -> !view.equals(before.get(view.name())))
                    .toList();
            state = commit(new Command.ChangeViews(state.version(), droppedNames, storedViews));
            // The command has no effect if another change preceded it. It is then computed again from that change.
            if (Collections.disjoint(state.viewsByName().keySet(), droppedNames)
                    && state.viewsByName().values().containsAll(storedViews)) {
                return dependentNames;
            }
        }
    }

    private ViewState commit(Command command) {
        try {
            log.commit(command);
        } catch (CarpoolException e) {
            throw e.getCode() != ErrorCode.CANNOT_CONNECT_NOW
                    ? e
                    : new CarpoolException(
                            ErrorCode.TRANSACTION_RESOLUTION_UNKNOWN,
                            "the change of views may or may not commit: " + e.getMessage(),
                            e);
        }
        return log.getTable().getViews();
    }

    private Map<String, View> applyChanges(ViewState state, Requester requester) {
        return applyChanges(state, requester, _ -> {});
    }

    /** {@code onDependentDropped} receives the name of each view that a statement drops without naming it. */
    private Map<String, View> applyChanges(ViewState state, Requester requester, Consumer<String> onDependentDropped) {
        if (requester.viewChanges().isEmpty()) {
            return state.viewsByName();
        }
        Map<String, View> views = new TreeMap<>(state.viewsByName());
        for (ViewChange change : requester.viewChanges()) {
            if (change instanceof ViewChange.Create create) {
                Optional.ofNullable(views.get(create.view().name()))
                        .ifPresent(old -> views.put(old.name(), viewTypes.updateTypes(old, Map.copyOf(views))));
            }
            ViewChange visibleChange = change instanceof ViewChange.Drop drop
                    ? drop.excludeHiddenViews(name -> !isOwnedOrVisible(name, views, requester.user()))
                    : change;
            if (visibleChange instanceof ViewChange.Drop drop && drop.isCascade()) {
                drop.findUnnamedDependents(views).forEach(onDependentDropped);
            }
            visibleChange.applyTo(views, requester.user());
        }
        return views;
    }

    /** An owner can still drop a view that its privileges no longer cover. */
    private static boolean isOwnedOrVisible(String name, Map<String, View> views, User user) {
        View view = views.get(name);
        return view != null
                && (view.ownerName().equals(user.name())
                        || addIfVisible(name, views, user.privileges(), new HashMap<>()));
    }

    /** Adds a view and the views that it reads, if the privileges cover every column that they use. */
    private static boolean addIfVisible(
            String name, Map<String, View> views, Privileges privileges, Map<String, View> visibleViews) {
        View view = views.get(name);
        if (view == null || visibleViews.containsKey(name)) {
            return view != null;
        }
        for (Map.Entry<String, View.Input> input : view.inputs().entrySet()) {
            if (input.getValue().isView()
                    ? !addIfVisible(input.getKey(), views, privileges, visibleViews)
                    : !privileges.allowsColumns(input.getKey(), input.getValue().usedColumnNames())) {
                return false;
            }
        }
        visibleViews.put(name, view);
        return true;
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
