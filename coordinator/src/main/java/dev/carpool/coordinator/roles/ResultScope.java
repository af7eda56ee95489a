package dev.carpool.coordinator.roles;

import dev.carpool.core.IntRanges;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The rights on which a query's result depends, beside those of its user. It is readable until one of them is lost.
 *
 * @param roleName the role of SET ROLE; null for the user itself
 * @param siteLimit the limit of the memberships through which the user has set roleName
 * @param objectIdsByRole the views and saved tables that each role has read, including the owners of granted views
 */
public record ResultScope(@Nullable String roleName, IntRanges siteLimit, Map<String, Set<String>> objectIdsByRole) {
    /** The scope of a result that no client may read under its own query id. No role has an empty name. */
    public static final ResultScope INTERNAL = new ResultScope("", IntRanges.ALL, Map.of());
}
