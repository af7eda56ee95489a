package dev.carpool.core;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.carpool.core.catalog.TableSchema;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Describes the imported rows of a site's tables. The marker's directory and the hubs keep a copy, with which a site that
 * imports again shows that it has the same rows as before.
 *
 * @param tables by declared name and added version, such as {@code sales@0}
 */
public record ImportSummary(long incarnation, Map<String, Table> tables) {
    /** {@code contentHash} is comparable only if {@code layoutHash}, which covers the column names, is equal. */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    public record Table(long rowCount, int layoutHash, long contentHash) {}

    public static String createKey(TableSchema table) {
        return table.declaredName() + "@" + table.addedVersion();
    }

    /** Describes a table that has other rows than in {@code earlier}. The text has no value of a row. */
    public Optional<String> findDifference(ImportSummary earlier) {
        for (Map.Entry<String, Table> entry : new TreeMap<>(tables).entrySet()) {
            Table actual = entry.getValue();
            Table expected = earlier.tables.getOrDefault(entry.getKey(), actual);
            if (actual.rowCount != expected.rowCount
                    || (actual.layoutHash == expected.layoutHash && actual.contentHash != expected.contentHash)) {
                String name = entry.getKey().substring(0, entry.getKey().lastIndexOf('@'));
                return Optional.of("Table %s was imported again, with %s rows than the site had before."
                        .formatted(name, actual.rowCount < expected.rowCount ? "fewer" : "other"));
            }
        }
        return Optional.empty();
    }
}
