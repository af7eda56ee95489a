package dev.carpool.planner.protocol;

import dev.carpool.core.IntRanges;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expressions;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Evaluates site filters and date filters on the reference tables and the sites of a snapshot. */
public record ResolveFilters(long version, IntRanges sites, List<Filter> filters) {
    /** The {@link Fragment#siteFilter} or the {@link Fragment#dateFilter} of a fragment. */
    public record Filter(Domain domain, List<Expression> conjuncts) {
        public Stream<Expression.Lookup> streamLookups() {
            return conjuncts.stream().flatMap(Expressions::streamLookups);
        }

        /** Returns whether the result depends on the version. */
        public boolean readsReferenceTables() {
            return streamLookups().findAny().isPresent();
        }
    }

    /** What a filter selects. */
    public enum Domain {
        SITES,
        DATES
    }

    /** The site ids or the dates that pass one filter, unless its evaluation failed. */
    public record Selection(IntRanges values, @Nullable Failure failure) {}

    /** One selection for each filter. {@code confirmation} is site 0's, and null if no reference table was read. */
    public record Reply(
            List<Selection> selections, @Nullable Confirmation confirmation) {}
}
