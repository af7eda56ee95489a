package dev.carpool.engine.table;

import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.catalog.TableSchema;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * When each date of one site's tables last changed, from startVersion to the site's head version. It is immutable, and
 * its size is bounded by the number of dates.
 *
 * @param changes by table name, with disjoint dates
 */
public record ChangedDates(long startVersion, Map<String, List<Change>> changes) {
    public static final ChangedDates UNKNOWN = startAt(Long.MAX_VALUE);

    /** Dates that did not change after a version. */
    public record Change(long version, IntRanges dates) {}

    public static ChangedDates startAt(long version) {
        return new ChangedDates(version, Map.of());
    }

    /**
     * Returns a superset of the dates that differ between a version and any later one up to the head version. A change
     * that was reported under another name of the table counts for all dates, since the date column may differ.
     */
    public IntRanges getDatesChangedAfter(Catalog catalog, String table, long version) {
        return streamOtherNames(catalog, table)
                        .allMatch(name -> getReportedDates(name, version).isEmpty())
                ? getReportedDates(table, version)
                : IntRanges.ALL;
    }

    /** Returns the names that a table had before schema changes, or has after them. A site reports under the one it knows. */
    public static Stream<String> streamOtherNames(Catalog catalog, String table) {
        CatalogSnapshot snapshot = catalog.getSnapshot();
        TableSchema schema = snapshot.getTable(table);
        return Stream.concat(snapshot.tables().stream(), snapshot.droppedTables().stream())
                .filter(other -> other.isSameTable(schema) && !other.name().equals(table))
                .map(TableSchema::name);
    }

    private IntRanges getReportedDates(String table, long version) {
        return version < startVersion
                ? IntRanges.ALL
                : changes.getOrDefault(table, List.of()).stream()
                        .filter(change -> change.version() > version)
                        .map(Change::dates)
                        .reduce(IntRanges.EMPTY, IntRanges::union);
    }

    /** Records changes between the previous head version and a new one. */
    public ChangedDates addChange(String table, long headVersion, IntRanges dates) {
        Map<String, List<Change>> updated = new HashMap<>(changes);
        updated.put(
                table,
                Stream.concat(
                                changes.getOrDefault(table, List.of()).stream()
                                        .map(change -> new Change(
                                                change.version(), change.dates().subtract(dates))),
                                Stream.of(new Change(headVersion, dates)))
                        .filter(change -> !change.dates().isEmpty())
                        .toList());
        return new ChangedDates(startVersion, Map.copyOf(updated));
    }
}
