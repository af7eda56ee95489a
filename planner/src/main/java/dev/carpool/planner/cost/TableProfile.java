package dev.carpool.planner.cost;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.DateRanges;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.statistics.TableStatistics;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The size of one site table across the sites, and the column statistics of its largest part. */
public final class TableProfile {
    private static final long DEFAULT_ROW_COUNT = 1_000_000;
    private static final int MAX_SPAN_DAYS = 4000;

    private final Map<Integer, Long> rowCounts = new HashMap<>();
    private final Map<IntRanges, SiteVolume> volumes = new HashMap<>();
    private final @Nullable TableStatistics largest;
    private final @Nullable Column dateColumn;

    /** The latest dates that have rows, ascending; just one without a date column or statistics. */
    private final int[] spanDates;

    TableProfile(TableSchema table, Map<Integer, Map<String, TableStatistics>> statistics) {
        TableStatistics largestPart = null;
        for (var site : new TreeMap<>(statistics).entrySet()) {
            TableStatistics part = site.getValue().get(table.name());
            rowCounts.put(site.getKey(), part == null ? 0 : part.rowCount());
            if (part != null && part.rowCount() > (largestPart == null ? 0 : largestPart.rowCount())) {
                largestPart = part;
            }
        }
        largest = largestPart;
        dateColumn = table.findDateColumn()
                .map(column -> new Column(column.name(), column.type()))
                .orElse(null);
        IntRanges dates = largestPart == null ? IntRanges.ALL : largestPart.dates();
        spanDates = dates.isEmpty() || dates.equals(IntRanges.ALL)
                ? new int[] {Integer.MIN_VALUE}
                : dates.intersect(DateRanges.selectLatest(dates, MAX_SPAN_DAYS)).stream()
                        .toArray();
    }

    public @Nullable Column getDateColumn() {
        return dateColumn;
    }

    public Optional<TableStatistics> findStatistics() {
        return Optional.ofNullable(largest);
    }

    /** Returns the number of days that have rows; 1 if the table has no date column or no statistics. */
    public int getSpanDays() {
        return spanDates.length;
    }

    /** Returns the offsets into the span of those dates that have rows. Later dates count as the last day. */
    public BitSet toDayIndexes(IntRanges dates) {
        BitSet days = new BitSet();
        for (int index = 0; index < dates.getRangeCount(); index++) {
            int start = Math.min(countDatesBefore(dates.getStart(index)), spanDates.length - 1);
            days.set(start, Math.max(start, countDatesBefore(dates.getEnd(index))));
        }
        return days;
    }

    private int countDatesBefore(int date) {
        int index = Arrays.binarySearch(spanDates, date);
        return index >= 0 ? index : -index - 1;
    }

    public int countDays(IntRanges dates) {
        return toDayIndexes(dates).cardinality();
    }

    public double getRowCount(int siteId) {
        return rowCounts.getOrDefault(siteId, largest == null ? DEFAULT_ROW_COUNT : largest.rowCount());
    }

    public SiteVolume getVolume(IntRanges sites) {
        if (volumes.size() > 100_000) {
            volumes.clear();
        }
        return volumes.computeIfAbsent(
                sites,
                _ -> sites.stream()
                        .mapToObj(siteId -> SiteVolume.of(getRowCount(siteId)))
                        .reduce(SiteVolume.NONE, SiteVolume::add));
    }

    /** A set of sites: how many, how many of them have rows, and their rows over the whole span. */
    public record SiteVolume(int siteCount, int nonEmptySiteCount, double rowCount) {
        public static final SiteVolume NONE = new SiteVolume(0, 0, 0);

        public static SiteVolume of(double rowCount) {
            return new SiteVolume(1, rowCount > 0 ? 1 : 0, rowCount);
        }

        public SiteVolume add(SiteVolume other) {
            return new SiteVolume(
                    siteCount + other.siteCount,
                    nonEmptySiteCount + other.nonEmptySiteCount,
                    rowCount + other.rowCount);
        }
    }
}
