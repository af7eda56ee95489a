package dev.carpool.protocol;

import dev.carpool.core.IntRanges;
import dev.carpool.core.query.FragmentFilter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates site filters and date filters on the reference tables and the sites of a snapshot. */
public record ResolveFilters(long version, IntRanges sites, List<FragmentFilter> filters) {

    /** The site ids or the dates that pass one filter, unless its evaluation failed. */
    public record Selection(IntRanges values, @Nullable Failure failure) {}

    /** One selection for each filter. {@code confirmation} is site 0's, and null if no reference table was read. */
    public record Reply(
            List<Selection> selections, @Nullable Confirmation confirmation) {}
}
