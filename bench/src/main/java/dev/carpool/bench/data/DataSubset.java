package dev.carpool.bench.data;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** Some days of some site tables at some sites. A day index counts from the chain's first date. */
public final class DataSubset {
    private record SiteTable(String table, int siteId) {}

    private final Map<SiteTable, BitSet> dayIndexesByTable = new HashMap<>();

    /** The rows of one table on the given days at each of the given sites. A table without dates has all days. */
    public record Slice(String table, BitSet siteIds, BitSet dayIndexes) {}

    public void add(Slice slice) {
        slice.siteIds.stream()
                .forEach(siteId -> dayIndexesByTable
                        .computeIfAbsent(new SiteTable(slice.table, siteId), _ -> new BitSet())
                        .or(slice.dayIndexes));
    }

    /** Returns a copy of the included days of a table at a site. */
    public BitSet getDayIndexes(String table, int siteId) {
        BitSet dayIndexes = dayIndexesByTable.get(new SiteTable(table, siteId));
        return dayIndexes == null ? new BitSet() : (BitSet) dayIndexes.clone();
    }
}
