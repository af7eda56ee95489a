package dev.carpool.coordinator.roles;

import org.jspecify.annotations.Nullable;

/**
 * A permission that has been granted.
 *
 * @param ownerName the owner of the object at that time; null for a role or a source table
 * @param serial a random number, which tells this grant from an earlier, revoked one of the same permission
 */
public record Grant(Permission permission, @Nullable String ownerName, long serial) {
    String getRevocationKey() {
        return "role grant " + serial;
    }
}
