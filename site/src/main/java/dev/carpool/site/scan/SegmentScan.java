package dev.carpool.site.scan;

import dev.carpool.core.IntRanges;
import dev.carpool.site.segment.SegmentedTable;
import dev.carpool.storage.columnar.LookupTables;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** The evaluation of one definition on a site's segments, for some dates and a version. */
record SegmentScan(Input input, IntRanges dates, long version) {
    /**
     * What a definition reads, at the versions of one transfer.
     *
     * @param tables every site table that the definition reads
     * @param table the one among them whose rows the dates select
     * @param lookups returns the looked-up tables at a version
     * @param mergesAcrossDates whether merging the aggregate rows of disjoint dates gives those of all the dates
     */
    record Input(
            ScanInputs relations,
            Map<String, SegmentedTable> tables,
            SegmentedTable table,
            LongFunction<LookupTables> lookups,
            boolean mergesAcrossDates,
            @Nullable BaseAggregateMatch match,
            BooleanSupplier isCancelled) {
        /** Returns the dates that a scan of some dates reads of one of the tables. */
        IntRanges selectDates(SegmentedTable other, IntRanges dates) {
            return other.equals(table) && other.getSchema().findDateColumn().isPresent() ? dates : IntRanges.ALL;
        }

        /** Returns whether all rows that a scan of some dates reads are in segments. */
        boolean hasDates(IntRanges dates) {
            return tables.values().stream().allMatch(other -> other.getDates().containsAll(selectDates(other, dates)));
        }
    }

    SegmentScan {
        dates = input.selectDates(input.table(), dates);
    }

    LookupTables getLookups() {
        return input.lookups().apply(version);
    }
}
