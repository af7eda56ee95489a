package dev.carpool.coordinator.roles;

import dev.carpool.core.IntRanges;
import dev.carpool.core.config.Revocations;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** An attribute whose latest value is in the {@link Revocations} once it has been reduced, so that a restore gives no more than that. */
enum RoleRegister {
    SITES,
    INHERIT,
    LDAP_GROUP,
    LOGIN;

    String getKey(Role role) {
        return role.getRevocationKey() + " " + name();
    }

    /** Returns the key of a defined user's {@link #INHERIT}. A backup may have no {@link Role} of that user, and so no serial. */
    static String getUserInheritKey(String userName) {
        return "user inherit " + userName;
    }

    String formatValue(Role role) {
        return switch (this) {
            case SITES ->
                role.getSiteLimit().bounds().stream().map(String::valueOf).collect(Collectors.joining(","));
            case INHERIT -> String.valueOf(role.inherits());
            case LDAP_GROUP -> role.ldapGroup() == null ? "" : Revocations.computeDigest(role.ldapGroup());
            case LOGIN -> String.valueOf(role.canLogin());
        };
    }

    /** Returns the role with only those rights of this attribute that {@code value} also has. */
    Role intersectValue(Role role, String value) {
        Role.Builder limited = role.toBuilder();
        if (!value.equals(formatValue(role))) {
            switch (this) {
                case SITES -> {
                    IntRanges sites = new IntRanges(Stream.of(value.split(",", -1))
                            .filter(bound -> !bound.isEmpty())
                            .map(Integer::valueOf)
                            .toList());
                    limited.sites = sites.equals(IntRanges.ALL) ? role.sites() : sites.intersect(role.getSiteLimit());
                }
                case INHERIT -> limited.inherits = false;
                case LDAP_GROUP -> limited.ldapGroup = null;
                case LOGIN -> limited.canLogin = false;
            }
        }
        return limited.build();
    }
}
