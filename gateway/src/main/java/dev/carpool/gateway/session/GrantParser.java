package dev.carpool.gateway.session;

import static dev.carpool.sql.value.SqlErrors.fail;
import static dev.carpool.sql.value.SqlErrors.unsupported;

import dev.carpool.coordinator.access.RelationSet;
import dev.carpool.coordinator.access.ViewChange;
import dev.carpool.coordinator.roles.Permission.ObjectKind;
import dev.carpool.coordinator.roles.Privilege;
import dev.carpool.coordinator.roles.RoleChange;
import dev.carpool.coordinator.roles.RoleChange.Target;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Lists;
import dev.carpool.core.query.RelationName;
import dev.carpool.core.query.Schema;
import dev.carpool.core.query.View;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Parses GRANT and REVOKE. It accepts, and does not store, a privilege that has no operation on its object. */
final class GrantParser {
    private static final Set<String> COLUMN_PRIVILEGES = Set.of("all", "select", "insert", "update", "references");
    private static final Set<String> TABLE_PRIVILEGES =
            Set.of("all", "select", "insert", "update", "delete", "truncate", "references", "trigger");
    private static final Set<String> SCHEMA_PRIVILEGES = Set.of("all", "usage", "create");
    private static final Set<String> DATABASE_PRIVILEGES = Set.of("all", "connect", "create", "temp", "temporary");
    private static final Set<Privilege> SAVED_TABLE_PRIVILEGES =
            Set.of(Privilege.SELECT, Privilege.INSERT, Privilege.UPDATE, Privilege.DELETE, Privilege.TRUNCATE);

    private final StatementCursor cursor;
    private final RelationSet relations;
    private final RoleNames roleNames;
    private final boolean isGrant;

    /** A privilege or a role in the statement's first list. */
    private record Item(String name, List<String> columnNames) {
        Set<Privilege> selectFrom(Set<Privilege> privileges) {
            return privileges.stream()
                    .filter(privilege -> name.equals("all") || name.equalsIgnoreCase(privilege.name()))
                    .collect(Collectors.toSet());
        }
    }

    GrantParser(StatementCursor cursor, RelationSet relations, RoleNames roleNames, boolean isGrant) {
        this.cursor = cursor;
        this.relations = relations;
        this.roleNames = roleNames;
        this.isGrant = isGrant;
    }

    static RelationName readRelationName(StatementCursor cursor) {
        List<String> parts = new ArrayList<>();
        do {
            parts.add(cursor.expectLabel());
        } while (cursor.accept("."));
        return RelationName.parse(parts).orElseThrow(() -> unsupported("a reference to another database"));
    }

    /** Returns the command tag. */
    String parse(Consumer<RoleChange> changes) {
        boolean revokesAdminOption = !isGrant && cursor.accept("admin", "option", "for");
        if (!isGrant && cursor.accept("grant", "option", "for")) {
            throw unsupported("GRANT OPTION");
        }
        List<Item> items = cursor.parseList(this::readItem);
        boolean isMembership = revokesAdminOption || !cursor.accept("on");
        Supplier<List<Target>> targets = isMembership ? List::of : parseObjects(items);
        cursor.expect(isGrant ? "to" : "from");
        List<String> grantees = cursor.parseList(() -> {
            cursor.accept("group");
            return roleNames.readName();
        });
        boolean grantsAdminOption = isGrant && isMembership && cursor.accept("with", "admin", "option");
        if (cursor.accept("with", "grant", "option") || cursor.accept("granted", "by")) {
            throw unsupported("GRANT OPTION or GRANTED BY");
        }
        if (!isGrant && !cursor.accept("cascade")) {
            cursor.accept("restrict");
        }
        if (isMembership && items.stream().anyMatch(item -> !item.columnNames().isEmpty())) {
            throw fail(ErrorCode.INVALID_GRANT_OPERATION, "column names cannot be included in GRANT/REVOKE ROLE");
        }
        changes.accept(
                isMembership
                        ? new RoleChange.Membership(
                                isGrant,
                                Lists.map(items, Item::name),
                                grantees,
                                revokesAdminOption || grantsAdminOption)
                        : new RoleChange.ObjectPrivileges(isGrant, targets.get(), grantees));
        return (isGrant ? "GRANT" : "REVOKE") + (isMembership ? " ROLE" : "");
    }

    private Item readItem() {
        if (cursor.peek().isAnyOf("on", "to", "from")) {
            throw cursor.createSyntaxError();
        }
        String name = cursor.accept("all", "privileges") ? "all" : cursor.expectLabel();
        return new Item(name, cursor.peek().is("(") ? cursor.parseParenthesizedList(cursor::expectLabel) : List.of());
    }

    /** The names are resolved after the whole statement has been read, so that a syntax error comes first. */
    private Supplier<List<Target>> parseObjects(List<Item> items) {
        if (cursor.accept("all", "tables", "in", "schema")) {
            List<String> names = cursor.parseList(cursor::expectLabel);
            return () -> resolveRelations(
                    items,
                    names.stream()
                            .flatMap(name -> relations.listRelations(name).stream())
                            .distinct()
                            .toList(),
                    true);
        }
        if (cursor.peek().isAnyOf("schema", "database") && !cursor.peek(1).isAnyOf("to", "from", ",", ".")) {
            boolean isSchema = cursor.next().is("schema");
            List<String> names = cursor.parseList(cursor::expectLabel);
            return () -> names.stream()
                    .flatMap(name -> isSchema ? resolveSchema(items, name).stream() : resolveDatabase(items, name))
                    .toList();
        }
        if (!cursor.accept("table")
                && cursor.peek(1).isIdentifier()
                && !cursor.peek(1).isAnyOf("to", "from")
                && cursor.peek()
                        .isAnyOf(
                                "all",
                                "sequence",
                                "function",
                                "procedure",
                                "routine",
                                "type",
                                "domain",
                                "language",
                                "tablespace",
                                "foreign",
                                "large",
                                "parameter")) {
            throw unsupported("a privilege on anything but tables, views, schemas and the database");
        }
        List<RelationName> names = cursor.parseList(() -> readRelationName(cursor));
        return () -> resolveRelations(items, names, false);
    }

    /** With isWholeSchema, a name that two relations share stands for both. */
    private List<Target> resolveRelations(List<Item> items, List<RelationName> names, boolean isWholeSchema) {
        checkPrivileges(items, TABLE_PRIVILEGES, "relation");
        List<Target> targets = new ArrayList<>();
        for (RelationName name : names) {
            View view = relations.findRelation(name).orElse(null);
            if (view == null && !relations.isSourceTable(name)) {
                if (name.schemaName() != null && !ViewChange.isBuiltInSchema(name.schemaName())) {
                    relations.listRelations(name.schemaName());
                }
                throw fail(ErrorCode.UNDEFINED_TABLE, "relation \"%s\" does not exist", name);
            }
            if (view != null && isWholeSchema && AmbiguousNames.isAmbiguous(relations, view)) {
                items.forEach(item -> addSourceTargets(item, name, targets));
            } else if (view != null) {
                AmbiguousNames.requireUnambiguous(relations, view);
            }
            for (Item item : items) {
                if (view == null) {
                    addSourceTargets(item, name, targets);
                } else if (view.isTemporary() || !item.columnNames().isEmpty()) {
                    throw unsupported("a privilege on a temporary relation, or on a column of a view or saved table");
                } else {
                    targets.add(new Target(
                            view.isTable() ? ObjectKind.SAVED_TABLE : ObjectKind.VIEW,
                            view.id(),
                            view.name(),
                            null,
                            item.selectFrom(view.isTable() ? SAVED_TABLE_PRIVILEGES : Set.of(Privilege.SELECT))));
                }
            }
        }
        return targets;
    }

    private void addSourceTargets(Item item, RelationName name, List<Target> targets) {
        String table = name.localName();
        Set<Privilege> privileges = item.selectFrom(Set.of(Privilege.SELECT));
        if (item.columnNames().isEmpty()) {
            targets.add(new Target(ObjectKind.SOURCE_TABLE, table, table, null, privileges));
        }
        for (String column : item.columnNames()) {
            if (!relations.listSourceColumns(name).contains(column)) {
                throw fail(
                        ErrorCode.UNDEFINED_COLUMN, "column \"%s\" of relation \"%s\" does not exist", column, table);
            }
            targets.add(new Target(ObjectKind.SOURCE_TABLE, table, table, column, privileges));
        }
    }

    private Optional<Target> resolveSchema(List<Item> items, String name) {
        checkPrivileges(items, SCHEMA_PRIVILEGES, "schema");
        if (ViewChange.isBuiltInSchema(name)) {
            checkUniversalPrivilege("schema " + name);
            return Optional.empty();
        }
        Schema schema = relations
                .findSchema(name)
                .orElseThrow(() -> fail(ErrorCode.INVALID_SCHEMA_NAME, "schema \"%s\" does not exist", name));
        return Optional.of(new Target(
                ObjectKind.SCHEMA,
                schema.id(),
                name,
                null,
                items.stream()
                        .flatMap(item -> item.selectFrom(Set.of(Privilege.USAGE, Privilege.CREATE)).stream())
                        .collect(Collectors.toSet())));
    }

    private Stream<Target> resolveDatabase(List<Item> items, String name) {
        checkPrivileges(items, DATABASE_PRIVILEGES, "database");
        if (!name.equals("carpool")) {
            throw fail(ErrorCode.INVALID_CATALOG_NAME, "database \"%s\" does not exist", name);
        }
        checkUniversalPrivilege("database " + name);
        return Stream.empty();
    }

    private void checkUniversalPrivilege(String objectName) {
        if (!isGrant) {
            throw fail(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "every role has the privileges on %s, and they cannot be revoked",
                    objectName);
        }
    }

    private static void checkPrivileges(List<Item> items, Set<String> validNames, String objectKind) {
        for (Item item : items) {
            if (Stream.of(TABLE_PRIVILEGES, SCHEMA_PRIVILEGES, DATABASE_PRIVILEGES, Set.of("execute"))
                    .noneMatch(names -> names.contains(item.name()))) {
                throw fail(ErrorCode.SYNTAX_ERROR, "unrecognized privilege type \"%s\"", item.name());
            }
            boolean hasColumns = !item.columnNames().isEmpty();
            if (!validNames.contains(item.name())
                    || (hasColumns
                            && !(validNames.equals(TABLE_PRIVILEGES) && COLUMN_PRIVILEGES.contains(item.name())))) {
                throw fail(
                        ErrorCode.INVALID_GRANT_OPERATION,
                        "invalid privilege type %s for %s",
                        item.name().toUpperCase(Locale.ROOT),
                        hasColumns ? "column" : objectKind);
            }
        }
    }
}
