package dev.carpool.sql;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Fragment;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.expression.Conditions;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.query.CompiledQuery;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Limits a compiled query to a user's sites. Site tables are read only through fragments, and a fragment is a union over
 * sites. With every fragment limited, the query runs as if the other sites did not exist: none of its expressions is
 * evaluated on their rows, so no error can quote them, whatever the optimizer has reordered.
 */
final class SiteRestriction {
    private SiteRestriction() {}

    /** {@code sites} is null for all sites. */
    static CompiledQuery restrictQuery(CompiledQuery query, @Nullable IntRanges sites) {
        if (sites == null) {
            return query;
        }
        // The reference site holds no site table. It keeps the list from being empty.
        Expression condition = Conditions.createIn(
                AggregateRows.SITE,
                sites.union(IntRanges.of(SiteLink.REFERENCE_SITE_ID)).stream()
                        .mapToObj(siteId -> new Expression.Literal(Integer.toString(siteId), AggregateRows.SITE.type()))
                        .toList());
        return query.mapAllFragments(fragment -> new Fragment(
                fragment.definition(),
                Stream.concat(fragment.siteFilter().stream(), Stream.of(condition))
                        .toList(),
                fragment.dates(),
                fragment.dateFilter()));
    }
}
