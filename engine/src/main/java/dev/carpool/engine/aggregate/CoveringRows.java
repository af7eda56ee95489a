package dev.carpool.engine.aggregate;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.engine.compute.SiteRows;
import dev.carpool.engine.scan.CachedBlock;
import dev.carpool.engine.scan.ComputeCaches;
import dev.carpool.engine.scan.GatheredBlock;
import dev.carpool.storage.columnar.Sized;
import dev.carpool.storage.columnar.UnsupportedAggregationException;
import dev.carpool.storage.segment.Segment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * The rows of an additive aggregate that covers a definition. A popular key has far fewer of them than rows of the table.
 *
 * @param parts returns the aggregate's rows in parts with disjoint dates
 */
public record CoveringRows(AggregateDefinition aggregate, Supplier<List<SiteRows>> parts) {
    /** A block's cached rows start again from this many keys, which bounds the size of an entry. */
    private static final int MAX_CACHED_KEY_COUNT = 512;

    private record BlockKey(Object blockId, String columnName) {}

    /** The rows of a block that have some keys. Keys that were searched together share their rows. */
    private record KeyRows(Map<String, GatheredBlock> rowsByValue) implements Sized {
        @Override
        public long getByteCount() {
            return 64L * rowsByValue.size()
                    + rowsByValue.values().stream()
                            .distinct()
                            .mapToLong(GatheredBlock::getByteCount)
                            .sum();
        }
    }

    /** Returns the rows of a part that have one of some keys, and possibly all rows of some other keys. */
    GatheredBlock selectKeys(ComputeCaches caches, SiteRows part, List<ChangedKeys> changedKeys) {
        ChangedKeys keys = changedKeys.getFirst();
        int keyIndex = aggregate.keys().indexOf(keys.column());
        if (changedKeys.size() > 1 || keyIndex < 0) {
            throw new UnsupportedAggregationException("The changed keys are not in one column of the aggregate");
        }
        Column column = AggregateRows.getKeyColumn(aggregate, keyIndex);
        List<GatheredBlock.Part> found = new ArrayList<>();
        long rowCount = 0;
        for (Segment segment : part.segments()) {
            for (CachedBlock block : CachedBlock.listBlocks(caches, 0, segment, part.dates(), false)) {
                for (GatheredBlock rows : getKeyRows(caches, block, column, keys)) {
                    found.add(GatheredBlock.Part.of(rows, 1));
                    rowCount += rows.getRowCount();
                }
                caches.verifyGatheredRows(rowCount);
            }
        }
        if (part.changes() != null) {
            for (CachedBlock block : CachedBlock.listBlocks(caches, 0, part.changes(), part.dates(), true)) {
                found.add(findRows(block, column, keys));
            }
        }
        return new GatheredBlock(found);
    }

    /** Returns disjoint rows. It searches the block once for all keys that are not cached. */
    private static List<GatheredBlock> getKeyRows(
            ComputeCaches caches, CachedBlock block, Column column, ChangedKeys keys) {
        BlockKey cacheKey = new BlockKey(block.getId(), column.name());
        Map<String, GatheredBlock> rowsByValue =
                caches.getKeyRows().getIfPresent(cacheKey) instanceof KeyRows(Map<String, GatheredBlock> cached)
                                && cached.size() < MAX_CACHED_KEY_COUNT
                        ? cached
                        : Map.of();
        Set<String> missingValues = new HashSet<>(keys.values());
        missingValues.removeIf(rowsByValue::containsKey);
        if (!missingValues.isEmpty()) {
            GatheredBlock rows =
                    new GatheredBlock(List.of(findRows(block, column, new ChangedKeys(keys.column(), missingValues))));
            rowsByValue = new HashMap<>(rowsByValue);
            for (String value : missingValues) {
                rowsByValue.put(value, rows);
            }
            caches.getKeyRows().put(cacheKey, new KeyRows(rowsByValue));
        }
        return keys.values().stream().map(rowsByValue::get).distinct().toList();
    }

    private static GatheredBlock.Part findRows(CachedBlock block, Column column, ChangedKeys keys) {
        return new GatheredBlock.Part(block, block.findRows(column.name(), keys.toValueSet()), 1, null);
    }
}
