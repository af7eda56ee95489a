package dev.carpool.site.scan;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.site.scan.ScanRoute.Scope;
import dev.carpool.storage.columnar.LookupTables;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Remembers the ranges of versions in which a looked-up column was constant. A request names only the last change up to
 * its later version, and the engine's code maps of the earlier version are found by the change before that.
 */
final class LookupVersions {
    private static final int MAX_COLUMN_COUNT = 1024;
    private static final int MAX_RANGE_COUNT = 1024;

    /** For each column, the last version of each range by its first. The map's monitor guards it. */
    private final Cache<ColumnKey, NavigableMap<Long, Long>> ranges = Caffeine.newBuilder()
            .maximumSize(MAX_COLUMN_COUNT)
            .executor(Runnable::run)
            .build();

    private record ColumnKey(long incarnation, long referenceIncarnation, String table, String column) {}

    /** Returns a task's looked-up tables at one of its two versions. */
    LookupTables createTables(Scope scope, long laterVersion, ScanInputs inputs, long version) {
        return new LookupTables() {
            @Override
            public String getRelationSql(String table) {
                return inputs.getTableSql(table, version);
            }

            @Override
            public long getLastChangeVersion(String table, String column) {
                ColumnKey key = new ColumnKey(scope.incarnation(), scope.referenceIncarnation(), table, column);
                long lastChangeVersion = inputs.catalog().getTable(table).isReference()
                        ? inputs.references().getLastChangeVersion(table, column)
                        : inputs.reader().getLastChangeVersion(table);
                return findRangeStart(key, lastChangeVersion, laterVersion, version);
            }
        };
    }

    /** Records a range, unless it is empty. A version outside all known ranges identifies its content by itself. */
    private long findRangeStart(ColumnKey key, long firstVersion, long lastVersion, long version) {
        NavigableMap<Long, Long> known = ranges.get(key, _ -> new TreeMap<>());
        synchronized (known) {
            if (firstVersion <= lastVersion) {
                known.merge(firstVersion, lastVersion, Math::max);
            }
            if (known.size() > MAX_RANGE_COUNT) {
                known.pollFirstEntry();
            }
            Map.Entry<Long, Long> range = known.floorEntry(version);
            return range != null && range.getValue() >= version ? range.getKey() : version;
        }
    }
}
