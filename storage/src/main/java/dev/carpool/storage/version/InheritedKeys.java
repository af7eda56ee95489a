package dev.carpool.storage.version;

import dev.carpool.core.catalog.TableSchema;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a pass of a backfill misses. A pass skips the rows that changed after it began, since they have their
 * own values. But an update with {@link Change.Unchanged} columns copies a value that may not be filled yet.
 */
public final class InheritedKeys {
    private final TableSchema table;
    private final List<Integer> columnIndexes;
    /** The keys that the running pass fills; null for all. */
    private @Nullable Set<List<@Nullable String>> passKeys;

    private Set<List<@Nullable String>> keys = new HashSet<>();

    InheritedKeys(TableSchema table, List<Integer> columnIndexes) {
        this.table = table;
        this.columnIndexes = columnIndexes;
    }

    /** Ends a pass, and returns the keys that the next one must fill. */
    public synchronized Set<List<@Nullable String>> takeKeys() {
        Set<List<@Nullable String>> taken = keys;
        passKeys = taken;
        keys = new HashSet<>();
        return taken;
    }

    synchronized void observe(Change change) {
        Change.Unchanged unchanged = change.unchanged();
        if (unchanged != null
                && change.table().equals(table.name())
                && !Collections.disjoint(unchanged.columnIndexes(), columnIndexes)) {
            List<@Nullable String> previousKey = Change.getKey(table, unchanged.previousRow());
            if (passKeys == null || passKeys.contains(previousKey) || keys.contains(previousKey)) {
                keys.add(Change.getKey(table, change.values()));
            }
        }
    }
}
