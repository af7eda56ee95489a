package dev.carpool.bench.data;

import dev.carpool.bench.data.DataSubset.Slice;
import java.time.LocalDate;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Which sites and days each generated site table covers, and about how many rows they have. */
public final class TableExtents {
    private final Chain chain;
    private final ChainSpec spec;

    TableExtents(Chain chain) {
        this.chain = chain;
        spec = chain.getSpec();
    }

    /** Estimates the rows of all site tables. */
    public long estimateRowCount() {
        return getWholeTables().stream()
                .mapToLong(slice -> estimateMissingRows(slice, new DataSubset()))
                .sum();
    }

    /** Estimates the rows of a slice that a subset lacks. */
    public long estimateMissingRows(Slice slice, DataSubset subset) {
        double rowCount = 0;
        for (Site site : chain.getSites()) {
            if (slice.siteIds().get(site.id())) {
                BitSet dayIndexes = (BitSet) slice.dayIndexes().clone();
                dayIndexes.andNot(subset.getDayIndexes(slice.table(), site.id()));
                dayIndexes.clear(0, getFirstDayIndex(slice.table()));
                rowCount +=
                        dayIndexes.isEmpty() ? 0 : dayIndexes.cardinality() * estimateRowsPerDay(slice.table(), site);
            }
        }
        return (long) Math.ceil(rowCount);
    }

    public boolean hasAllStores(Slice slice) {
        return slice.siteIds().nextClearBit(1) > spec.storeCount();
    }

    /** Returns all site tables on the latest days, as many as have about maxRowCount rows. */
    public DataSubset createLatestSubset(long maxRowCount) {
        double rowsPerDay = (double) estimateRowCount() / spec.dayCount();
        int dayCount = Math.clamp((long) (maxRowCount / rowsPerDay), 1, spec.dayCount());
        DataSubset subset = new DataSubset();
        for (Slice slice : getWholeTables()) {
            BitSet dayIndexes = new BitSet();
            dayIndexes.set(spec.dayCount() - dayCount, spec.dayCount());
            subset.add(new Slice(slice.table(), slice.siteIds(), dayIndexes));
        }
        return subset;
    }

    /** Estimates the share of a table's rows that a subset has. It has all rows of a reference table. */
    public double estimateShare(String table, DataSubset subset) {
        return getWholeTables().stream()
                .filter(slice -> slice.table().equals(table))
                .mapToDouble(slice -> 1
                        - (double) estimateMissingRows(slice, subset)
                                / Math.max(1, estimateMissingRows(slice, new DataSubset())))
                .findAny()
                .orElse(1);
    }

    DataSubset createWholeSubset() {
        DataSubset subset = new DataSubset();
        getWholeTables().forEach(subset::add);
        return subset;
    }

    /** Returns the dates of a subset on which a site's table has rows. */
    List<LocalDate> getDates(String table, Site site, DataSubset subset) {
        return subset.getDayIndexes(table, site.id()).stream()
                .filter(dayIndex -> dayIndex >= getFirstDayIndex(table))
                .mapToObj(spec.getFirstDate()::plusDays)
                .toList();
    }

    /** The current stock counts as the rows of the last day. */
    int getFirstDayIndex(String table) {
        int dayCount = switch (table) {
            case "sales" -> spec.dayCount();
            case "stock" -> 1;
            case "stock_daily" -> DataGenerator.STOCK_HISTORY_DAYS;
            default -> spec.shipmentDayCount();
        };
        return Math.max(0, spec.dayCount() - dayCount);
    }

    double estimateRowsPerDay(String table, Site site) {
        return switch (table) {
            case "sales" -> spec.linesPerDay() * site.size();
            case "stock", "stock_daily" -> spec.productCount();
            default ->
                table.equals("deliveries") != site.isStore()
                        ? 0
                        : getSuppliedStores(site).stream()
                                .mapToDouble(store -> Shipment.getMeanLinesPerDay(chain, store))
                                .sum();
        };
    }

    /** Returns a warehouse's stores, or a store itself. */
    List<Site> getSuppliedStores(Site site) {
        return site.isStore()
                ? List.of(site)
                : chain.getStores().stream()
                        .filter(store -> Objects.equals(store.warehouseId(), site.id()))
                        .toList();
    }

    private List<Slice> getWholeTables() {
        BitSet siteIds = new BitSet();
        siteIds.set(1, spec.getLastSiteId() + 1);
        BitSet dayIndexes = new BitSet();
        dayIndexes.set(0, spec.dayCount());
        return Stream.of("sales", "stock", "stock_daily", "deliveries", "shipments")
                .map(table -> new Slice(table, siteIds, dayIndexes))
                .toList();
    }
}
