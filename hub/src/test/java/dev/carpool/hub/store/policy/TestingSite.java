package dev.carpool.hub.store.policy;

import dev.carpool.core.IntRanges;
import dev.carpool.engine.table.DateHistogram;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** A site with one table, whose columns have fixed sizes and arrive as soon as they are selected. */
final class TestingSite implements PolicySite {
    static final String TABLE = "sales";
    static final IntRanges DATES = IntRanges.range(0, 400);
    private static final Map<String, Integer> BITS =
            Map.of("product", 3, "amount", 1, "customer", 8, "time", 4, "receipt", 12);

    final Map<String, IntRanges> heldDates = new HashMap<>();
    LinkAccount account = LinkAccount.EMPTY;
    int transferCount;

    private final MissHistory misses = new MissHistory();
    private final DateHistogram histogram;

    TestingSite(long rowsPerDate) {
        TreeMap<Integer, Long> rowCounts = new TreeMap<>();
        DATES.stream().forEach(date -> rowCounts.put(date, rowsPerDate));
        histogram = new DateHistogram(rowCounts);
    }

    /** Reads a range for queryCount queries that would each transfer byteCount, and returns whether it was a miss. */
    boolean readRange(ColumnRange range, long byteCount, int queryCount, long version) {
        boolean isMiss = !getHeldDates(TABLE, range.columnNames()).containsAll(range.dates());
        if (isMiss) {
            account = account.addMiss(byteCount, false, version);
            misses.recordMiss(List.of(range), byteCount);
        }
        account = account.addReads(queryCount, byteCount * (queryCount - (isMiss ? 1 : 0)));
        return isMiss;
    }

    Set<String> findMissedTables() {
        misses.removeRanges(range -> getHeldDates(TABLE, range.columnNames()).containsAll(range.dates()));
        return misses.getOpenRanges().isEmpty() ? Set.of() : Set.of(TABLE);
    }

    long getCopyBytes() {
        return estimateBytes(Set.of("product", "amount", "receipt"), DATES);
    }

    @Override
    public LinkAccount getAccount() {
        return account;
    }

    @Override
    public MissHistory getMisses() {
        return misses;
    }

    @Override
    public long getPendingBytes() {
        return 0;
    }

    @Override
    public DateHistogram getHistogram(String table) {
        return histogram;
    }

    @Override
    public IntRanges getHeldDates(String table, Set<String> columnNames) {
        return columnNames.stream()
                .map(name -> heldDates.getOrDefault(name, IntRanges.EMPTY))
                .reduce(IntRanges.ALL, IntRanges::intersect);
    }

    @Override
    public double estimateRowBits(String table, Set<String> columnNames) {
        return columnNames.stream().mapToInt(BITS::get).sum();
    }

    @Override
    public List<List<ColumnPartition>> findMissingPartitions(
            String table, Set<String> columnNames, List<IntRanges> ranges) {
        return ranges.stream()
                .map(range -> columnNames.stream()
                        .flatMap(name -> Stream.of(range.subtract(getHeldDates(table, Set.of(name))))
                                .filter(dates -> !dates.isEmpty())
                                .map(dates ->
                                        new ColumnPartition(table, name, dates, estimateBytes(Set.of(name), dates))))
                        .toList())
                .toList();
    }

    @Override
    public void schedulePartitions(List<ColumnPartition> partitions) {
        partitions.forEach(partition -> heldDates.merge(partition.column(), partition.dates(), IntRanges::union));
        account = account.addCopy(TABLE, ColumnPartition.sumBytes(partitions));
        transferCount++;
    }

    private long estimateBytes(Set<String> columnNames, IntRanges dates) {
        return histogram.countRows(dates) * (long) estimateRowBits(TABLE, columnNames) / Byte.SIZE;
    }
}
