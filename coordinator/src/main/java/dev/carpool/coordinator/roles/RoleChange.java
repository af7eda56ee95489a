package dev.carpool.coordinator.roles;

import dev.carpool.coordinator.roles.Permission.ObjectKind;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A change of roles or grants. A transaction applies it to its own copy of the roles, and again to the latest at commit. */
public sealed interface RoleChange {
    record Create(String name, List<RoleOption> options) implements RoleChange {}

    record Alter(String name, List<RoleOption> options) implements RoleChange {}

    record Drop(List<String> names, boolean allowsMissing) implements RoleChange {}

    /** With hasAdminOption, GRANT adds that option too, and REVOKE removes only that option. */
    record Membership(boolean isGrant, List<String> roleNames, List<String> memberNames, boolean hasAdminOption)
            implements RoleChange {}

    /** GRANT or REVOKE on objects. */
    record ObjectPrivileges(boolean isGrant, List<Target> targets, List<String> grantees) implements RoleChange {}

    /** Revokes every privilege on an object from the roles, for DROP OWNED. */
    record RevokeAll(List<String> roleNames) implements RoleChange {}

    /** Ends the ownership of a view, a saved table or a schema that is given away. */
    record Transfer(String objectId, String previousOwnerName) implements RoleChange {}

    /** Revokes every grant on the views, which a change of owner affects. */
    record RevokeViews(Set<String> viewIds) implements RoleChange {}

    /**
     * The privileges of a statement on one object.
     *
     *
     * @param column null for the whole object
     */
    record Target(
            ObjectKind kind,
            String objectId,
            String name,

            @Nullable String column,
            Set<Privilege> privileges) {}
}
