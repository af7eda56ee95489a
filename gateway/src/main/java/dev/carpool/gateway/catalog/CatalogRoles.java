package dev.carpool.gateway.catalog;

import dev.carpool.coordinator.access.RelationSet;
import dev.carpool.coordinator.roles.Grant;
import dev.carpool.coordinator.roles.Permission;
import dev.carpool.coordinator.roles.Privilege;
import dev.carpool.coordinator.roles.Rights;
import dev.carpool.coordinator.roles.Role;
import dev.carpool.coordinator.roles.RoleDirectory;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.query.InlineTable;
import dev.carpool.core.query.RelationName;
import dev.carpool.core.query.ResultColumn;
import dev.carpool.core.query.View;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The roles, memberships and grants that one session sees, as the inline tables that the catalog's views read. An
 * operator sees all of them. Another role sees the roles that it may set, their grants, and those on its own objects.
 */
public final class CatalogRoles {
    public static final Map<String, InlineTable> EMPTY_TABLES = new CatalogRoles().toTables();

    /** Every catalog relation and function that reads these tables has one of these words in its name. */
    private static final Pattern READING_NAME = Pattern.compile("(?i)role|pg_user|userbyid|pg_auth|privilege");

    private final Map<String, List<List<@Nullable String>>> rowsByTable = new HashMap<>();

    private CatalogRoles() {}

    /** Returns the tables, without rows if sql cannot read them. */
    public static Map<String, InlineTable> createTables(String sql, Supplier<RelationSet> relations) {
        if (!READING_NAME.matcher(sql).find()) {
            return EMPTY_TABLES;
        }
        CatalogRoles tables = new CatalogRoles();
        tables.addRows(relations.get());
        return tables.toTables();
    }

    private void addRows(RelationSet relations) {
        Rights rights = relations.getRights();
        RoleDirectory directory = rights.getDirectory();
        Set<String> names = directory.listRoleNames().stream()
                .filter(rights::isMemberOf)
                .collect(Collectors.toCollection(TreeSet::new));
        for (String name : names) {
            Role role = directory.getState().rolesByName().get(name);
            addRow(
                    "roles",
                    CatalogLoader.getRoleOid(name, rights.getRoleName()),
                    name,
                    directory.findDefinedUser(name).isPresent() || (role != null && role.canLogin()),
                    role == null || role.inherits());
            Rights own = directory.getRights(name);
            directory
                    .listMemberships(name)
                    .forEach(other -> addRow(
                            "memberships", name, other, own.getGranteeNames().contains(other)));
        }
        Map<String, View> viewsById = new HashMap<>();
        for (View view : relations.listKnownRelations()) {
            viewsById.put(view.id(), view);
            Stream.of(Privilege.INSERT, Privilege.UPDATE, Privilege.DELETE, Privilege.TRUNCATE)
                    .filter(privilege -> view.isTable() && relations.hasTablePrivilege(view, privilege))
                    .forEach(privilege -> addRow("writes", view.schemaName(), view.getLocalName(), privilege));
        }
        Set<Permission> permissions = directory.getState().grants().stream()
                .map(Grant::permission)
                .collect(Collectors.toCollection(LinkedHashSet::new));
        for (Permission permission : permissions) {
            View view = permission.kind() == Permission.ObjectKind.SOURCE_TABLE
                    ? null
                    : viewsById.get(permission.objectId());
            boolean isVisible =
                    names.contains(permission.grantee()) || permission.grantee().equals(Permission.PUBLIC);
            String grantee = permission.grantee().equals(Permission.PUBLIC) ? "PUBLIC" : permission.grantee();
            if (permission.isMembership()) {
                if (isVisible) {
                    addRow(
                            "members",
                            CatalogLoader.getRoleOid(permission.objectId(), rights.getRoleName()),
                            CatalogLoader.getRoleOid(grantee, rights.getRoleName()),
                            permissions.contains(new Permission(
                                    grantee, permission.kind(), permission.objectId(), null, Privilege.ADMIN)));
                }
            } else if (permission.kind() == Permission.ObjectKind.SOURCE_TABLE && isVisible) {
                addRow(
                        "grants",
                        "carpool",
                        grantee,
                        RelationName.PUBLIC_SCHEMA,
                        permission.objectId(),
                        Objects.toString(permission.column(), ""),
                        permission.privilege());
            } else if (view != null
                    && permission.kind() != Permission.ObjectKind.ROLE
                    && (isVisible || rights.isOwner(view.ownerName()))) {
                addRow(
                        "grants",
                        view.ownerName(),
                        grantee,
                        view.schemaName(),
                        view.getLocalName(),
                        "",
                        permission.privilege());
            }
        }
    }

    private void addRow(String table, Object... values) {
        rowsByTable
                .computeIfAbsent(table, _ -> new ArrayList<>())
                .add(new ArrayList<>(Stream.of(values).map(Object::toString).toList()));
    }

    /** The values are texts, which the views cast. */
    private Map<String, InlineTable> toTables() {
        return Map.of(
                        "roles", "oid name can_login inherits",
                        "members", "role_id member_id is_admin",
                        "memberships", "member_name role_name is_inherited",
                        "grants", "grantor grantee schema_name table_name column_name privilege_name",
                        "writes", "schema_name table_name privilege_name")
                .entrySet()
                .stream()
                .collect(Collectors.toMap(
                        entry -> "pg_session_" + entry.getKey(),
                        entry -> new InlineTable(
                                Stream.of(entry.getValue().split(" "))
                                        .map(name -> new ResultColumn(name, SqlType.TEXT))
                                        .toList(),
                                rowsByTable.getOrDefault(entry.getKey(), List.of()))));
    }
}
