package dev.carpool.site.scan;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.storage.columnar.LookupTables;
import dev.carpool.transport.protocol.TransferKey;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Remembers the ranges of versions in which a looked-up column was constant. A request names only the last change up to
 * its later version, and the engine's code maps of the earlier version are found by the change before that.
 */
final class LookupVersions {
    private static final int MAX_HISTORY_COUNT = 16;
    private static final int MAX_COLUMN_COUNT = 1024;
    private static final int MAX_RANGE_COUNT = 1024;

    private final AtomicLong lastHistoryId = new AtomicLong();

    /** The engine knows each history by an id that is never reused. */
    private final Cache<History, Long> historyIds = Caffeine.newBuilder()
            .maximumSize(MAX_HISTORY_COUNT)
            .executor(Runnable::run)
            .build();

    /** For each column, the last version of each range by its first. The map's monitor guards it. */
    private final Cache<ColumnKey, NavigableMap<Long, Long>> ranges = Caffeine.newBuilder()
            .maximumSize(MAX_COLUMN_COUNT)
            .executor(Runnable::run)
            .build();

    /** The histories of the site and of the reference tables. Within them, a version identifies the content of a table. */
    record History(long incarnation, long referenceIncarnation, long referenceEpoch) {
        static History of(ScanInputs inputs, TransferKey key) {
            return new History(
                    inputs.reader().getIncarnation(),
                    key.stamp().incarnation(),
                    inputs.references().epoch());
        }
    }

    private record ColumnKey(long historyId, String table, String column) {}

    /** Returns a transfer's looked-up tables at one of its two versions. */
    LookupTables createTables(ScanInputs inputs, TransferKey key, long version) {
        long historyId = historyIds.get(History.of(inputs, key), _ -> lastHistoryId.incrementAndGet());
        return new LookupTables() {
            @Override
            public String getRelationSql(String table) {
                return inputs.getTableSql(table, version);
            }

            @Override
            public boolean hasColumn(String table, String column) {
                return inputs.references().hasColumn(table, column);
            }

            @Override
            public long getLastChangeVersion(String table, String column) {
                long lastChangeVersion = inputs.catalog().getTable(table).isReference()
                        ? inputs.references().getLastChangeVersion(table, column)
                        : inputs.reader().getLastChangeVersion(table);
                return findRangeStart(
                        new ColumnKey(historyId, table, column), lastChangeVersion, key.getLaterVersion(), version);
            }

            @Override
            public long getIncarnation() {
                return historyId;
            }
        };
    }

    /** Records a range, and joins it with those that it overlaps. A version outside all known ranges identifies its content by itself. */
    private long findRangeStart(ColumnKey key, long firstVersion, long lastVersion, long version) {
        NavigableMap<Long, Long> known = ranges.get(key, _ -> new TreeMap<>());
        synchronized (known) {
            if (firstVersion <= lastVersion) {
                Map.Entry<Long, Long> previous = known.floorEntry(firstVersion);
                long start = previous != null && previous.getValue() >= firstVersion ? previous.getKey() : firstVersion;
                NavigableMap<Long, Long> overlapped = known.subMap(start, true, lastVersion, true);
                long end = overlapped.values().stream().reduce(lastVersion, Math::max);
                overlapped.clear();
                known.put(start, end);
            }
            if (known.size() > MAX_RANGE_COUNT) {
                known.pollFirstEntry();
            }
            Map.Entry<Long, Long> range = known.floorEntry(version);
            return range != null && range.getValue() >= version ? range.getKey() : version;
        }
    }
}
