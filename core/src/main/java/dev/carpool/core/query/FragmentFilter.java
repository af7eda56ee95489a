package dev.carpool.core.query;

import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expressions;
import java.util.List;
import java.util.stream.Stream;

/** The {@link Fragment#siteFilter} or the {@link Fragment#dateFilter} of a fragment. */
public record FragmentFilter(Domain domain, List<Expression> conjuncts) {
    /** What a filter selects. */
    public enum Domain {
        SITES,
        DATES
    }

    public Stream<Expression.Lookup> streamLookups() {
        return conjuncts.stream().flatMap(Expressions::streamLookups);
    }

    /** Returns whether the result depends on the version. */
    public boolean readsReferenceTables() {
        return streamLookups().findAny().isPresent();
    }
}
