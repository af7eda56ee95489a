package dev.carpool.hub.store.policy;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The recent misses of one site, by the columns that would have avoided them. It is thread-safe. */
public final class MissHistory {

    private static final int MAX_RANGE_COUNT = 2048;

    /** A miss also costs a wait, a scan and a dependence on the site, which are valued at these bytes. */
    private static final double MISS_PENALTY_BYTES = 32 << 10;

    @GuardedBy("this")
    private final Map<ColumnRange, Cost> costsByRange = new HashMap<>();

    @GuardedBy("this")
    private final Map<String, TableTotal> totalsByTable = new HashMap<>();

    /** The size and the number of some misses. Both decay. */
    record Cost(double byteCount, double missCount) {
        Cost add(Cost other) {
            return new Cost(byteCount + other.byteCount, missCount + other.missCount);
        }

        Cost multiply(double factor) {
            return new Cost(factor * byteCount, factor * missCount);
        }

        double getPenaltyBytes() {
            return MISS_PENALTY_BYTES * missCount;
        }

        double getTotalBytes() {
            return byteCount + getPenaltyBytes();
        }
    }

    /** All columns and all dates of a table that were ever missed, and the cost of those misses. */
    record TableTotal(ColumnRange range, Cost cost) {
        TableTotal add(TableTotal other) {
            return new TableTotal(
                    new ColumnRange(
                            range.table(),
                            Stream.concat(range.columnNames().stream(), other.range.columnNames().stream())
                                    .collect(Collectors.toUnmodifiableSet()),
                            range.dates().union(other.range.dates())),
                    cost.add(other.cost));
        }
    }

    /** Records an aggregate transfer that the ranges together would have avoided. */
    public synchronized void recordMiss(Collection<ColumnRange> ranges, long byteCount) {
        Cost share = new Cost((double) byteCount, 1).multiply(1.0 / Math.max(1, ranges.size()));
        for (ColumnRange range : ranges) {
            costsByRange.merge(range, share, Cost::add);
            totalsByTable.merge(range.table(), new TableTotal(range, share), TableTotal::add);
        }
        if (costsByRange.size() > MAX_RANGE_COUNT) {
            costsByRange.entrySet().stream()
                    .sorted(Comparator.comparingDouble(entry -> entry.getValue().getTotalBytes()))
                    .limit(MAX_RANGE_COUNT / 4)
                    .map(Map.Entry::getKey)
                    .toList()
                    .forEach(costsByRange::remove);
        }
    }

    /** Forgets the ranges that the hub holds or cannot copy. Their cost still counts for their table. */
    public synchronized void removeRanges(Predicate<ColumnRange> isRemoved) {
        costsByRange.keySet().removeIf(isRemoved);
    }

    /** Forgets the columns that isCurrent rejects. Its arguments are the table name and the column name. */
    public synchronized void retainColumns(BiPredicate<String, String> isCurrent) {
        removeRanges(range -> !range.columnNames().stream().allMatch(name -> isCurrent.test(range.table(), name)));
        totalsByTable.replaceAll((table, total) -> new TableTotal(
                new ColumnRange(
                        table,
                        total.range().columnNames().stream()
                                .filter(name -> isCurrent.test(table, name))
                                .collect(Collectors.toUnmodifiableSet()),
                        total.range().dates()),
                total.cost()));
    }

    /** Lets the misses age. */
    public synchronized void advanceTime(Duration elapsed, Duration halfLife) {
        double factor = Math.pow(0.5, (double) elapsed.toMillis() / (double) halfLife.toMillis());
        costsByRange.replaceAll((_, cost) -> cost.multiply(factor));
        totalsByTable.replaceAll(
                (_, total) -> new TableTotal(total.range(), total.cost().multiply(factor)));
    }

    /** Returns all that was missed of each table of which a missed range is still missing. */
    public synchronized List<ColumnRange> getOpenRanges() {
        return costsByRange.keySet().stream()
                .map(ColumnRange::table)
                .distinct()
                .map(table -> getTotal(table).range())
                .toList();
    }

    synchronized Map<ColumnRange, Cost> getCostsByRange() {
        return Map.copyOf(costsByRange);
    }

    /** Returns the total of a table that has been missed. */
    synchronized TableTotal getTotal(String table) {
        return Objects.requireNonNull(totalsByTable.get(table), table);
    }
}
