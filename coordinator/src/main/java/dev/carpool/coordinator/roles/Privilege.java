package dev.carpool.coordinator.roles;

/** What a grant allows. */
public enum Privilege {
    SELECT,
    INSERT,
    UPDATE,
    DELETE,
    TRUNCATE,
    /** Uses the grants on the relations of a schema. */
    USAGE,
    /** Creates relations in a schema. */
    CREATE,
    /** Membership in a role, from GRANT. */
    MEMBER,
    /** Membership in a role, from an LDAP group. */
    LDAP_MEMBER,
    /** Grants and revokes membership in a role. */
    ADMIN
}
