package dev.carpool.coordinator.roles;

import org.jspecify.annotations.Nullable;

/**
 * One privilege of a role on one object.
 *
 * @param objectId the name of a role, the declared name of a source table, or the id of any other object
 * @param column a column of a source table; null for the whole object
 */
public record Permission(
        String grantee,
        ObjectKind kind,
        String objectId,
        @Nullable String column,
        Privilege privilege) {
    /** The grantee that stands for every role. */
    public static final String PUBLIC = "public";

    /** The kinds of objects that have privileges. */
    public enum ObjectKind {
        ROLE,
        /** A site table or a reference table. */
        SOURCE_TABLE,
        VIEW,
        SAVED_TABLE,
        SCHEMA
    }

    static Permission ofRole(String memberName, String roleName, Privilege privilege) {
        return new Permission(memberName, ObjectKind.ROLE, roleName, null, privilege);
    }

    public boolean isMembership() {
        return privilege == Privilege.MEMBER || privilege == Privilege.LDAP_MEMBER;
    }

    /** Returns whether the object is a view, a saved table or a schema. */
    public boolean hasOwnedObject() {
        return kind != ObjectKind.ROLE && kind != ObjectKind.SOURCE_TABLE;
    }

    /** Returns whether its loss closes all of a role's results, which do not record the roles and source tables that they used. */
    boolean affectsAllResults() {
        return isMembership() || kind == ObjectKind.SOURCE_TABLE;
    }

    boolean refersToRole(String name) {
        return grantee.equals(name) || (kind == ObjectKind.ROLE && objectId.equals(name));
    }
}
