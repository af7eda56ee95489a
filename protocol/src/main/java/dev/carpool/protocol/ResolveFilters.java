package dev.carpool.protocol;

import dev.carpool.core.IntRanges;
import dev.carpool.core.query.FragmentFilter;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates site filters and date filters on the reference tables and the sites of a snapshot.
 *
 * @param columns the reference columns whose last changes the reply reports. They include all that the filters read.
 */
public record ResolveFilters(
        long version, IntRanges sites, List<FragmentFilter> filters, List<ReferenceColumn> columns) {
    /** Requests the last changes of only those columns that {@code filters} read. */
    public ResolveFilters(long version, IntRanges sites, List<FragmentFilter> filters) {
        this(
                version,
                sites,
                filters,
                filters.stream().flatMap(ReferenceColumn::streamFrom).distinct().toList());
    }

    /** A column of a reference table. */
    public record ReferenceColumn(String table, String column) {
        public static Stream<ReferenceColumn> streamFrom(FragmentFilter filter) {
            return filter.streamLookups().map(lookup -> new ReferenceColumn(lookup.table(), lookup.column()));
        }
    }

    /** The site ids or the dates that pass one filter, unless its evaluation failed. */
    public record Selection(IntRanges values, @Nullable Failure failure) {}

    /** The last version, at most the request's, that may have changed a column or its table's set of keys. */
    public record LastChange(ReferenceColumn column, long version) {}

    /**
     * One selection for each filter.
     *
     * @param lastChanges one for each of the request's columns that is readable at the version
     * @param confirmation site 0's; null if no reference table was read
     */
    public record Reply(
            List<Selection> selections,
            List<LastChange> lastChanges,
            @Nullable Confirmation confirmation) {}
}
