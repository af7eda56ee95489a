package dev.carpool.coordinator.roles;

import org.jspecify.annotations.Nullable;

/**
 * The versions of the roles and users from which a query's rights were computed. The log accepts it only at these.
 *
 * @param scope null if the result depends only on the user's own rights
 */
public record Authorization(
        long rolesVersion, long usersVersion, @Nullable ResultScope scope) {}
