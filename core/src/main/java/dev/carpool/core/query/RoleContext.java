package dev.carpool.core.query;

import dev.carpool.core.IntRanges;
import dev.carpool.core.config.Privileges;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a query needs to know about roles beyond its reader's {@link Namespace#privileges}, whose sites then bound those
 * of all roles in it.
 *
 * @param ownersByName the owners with whose rights the query's granted views run
 * @param hiddenNames the views and saved tables that only such views may read
 * @param currentUser null unless the query or one of its views refers to it, so that equal rights share a compilation
 * @param sessionUser likewise
 */
public record RoleContext(
        Reader reader,
        Map<String, Reader> ownersByName,
        Set<String> hiddenNames,
        @Nullable String currentUser,
        @Nullable String sessionUser) {
    /**
     * The rights with which one role reads a part of the query.
     *
     * @param sitesByTable by declared name, the site tables that it reads at fewer sites than the whole query does
     * @param grantedViewNames the views that it reads with their owners' rights
     */
    public record Reader(Privileges privileges, Map<String, IntRanges> sitesByTable, Set<String> grantedViewNames) {}
}
