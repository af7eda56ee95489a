package dev.carpool.hub.store;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.core.IntRanges;
import dev.carpool.hub.memory.HeapShare;
import dev.carpool.storage.columnar.ColumnBlock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Applies patches to their bases, for the roll-ups that cannot add signed rows. Only the dates that a patch has rows for
 * are merged, and the result is cached by its segments, so a new patch repeats the work for its own dates alone.
 */
final class PatchedCells {
    private static final int ENTRY_OVERHEAD_BYTES = 512;

    private final StoreContext store;
    private final Cache<DateGroup, List<ColumnBlock>> cache;

    /** Dates of one site, and the segments that have rows for them, in the order in which they apply. */
    private record DateGroup(CellTable table, IntRanges dates, List<Segment> segments) {}

    PatchedCells(StoreContext store) {
        this.store = store;
        this.cache = Caffeine.newBuilder()
                .maximumWeight(store.settings.getCacheBytes(HeapShare.PATCHED_CELL_CACHE))
                .<DateGroup, List<ColumnBlock>>weigher((_, blocks) -> (int) Math.min(
                        Integer.MAX_VALUE,
                        ENTRY_OVERHEAD_BYTES
                                + blocks.stream()
                                        .mapToLong(ColumnBlock::getByteCount)
                                        .sum()))
                .expireAfterAccess(Duration.ofMinutes(5))
                .executor(Runnable::run)
                .build();
    }

    /** Returns one row for each site and key that exists on some dates. It belongs on a worker thread. */
    List<BlockRange> selectCells(CellTable table, List<Segment> segments, IntRanges dates) {
        List<BlockRange> ranges = new ArrayList<>();
        for (List<Segment> siteSegments : segments.stream()
                .collect(Collectors.groupingBy(Segment::siteId))
                .values()) {
            for (DateGroup group : groupDates(table, siteSegments)) {
                IntRanges readDates = group.dates().intersect(dates);
                if (group.segments().stream().allMatch(Segment::isBase)) {
                    ranges.addAll(table.selectRows(group.segments(), readDates));
                } else if (!readDates.isEmpty()) {
                    getBlocks(group).forEach(block -> ranges.add(new BlockRange(block, readDates)));
                }
            }
        }
        return ranges;
    }

    /** Divides all dates by the patches that have rows for them. */
    private static List<DateGroup> groupDates(CellTable table, List<Segment> segments) {
        List<DateGroup> groups = List.of(new DateGroup(
                table, IntRanges.ALL, segments.stream().filter(Segment::isBase).toList()));
        for (Segment patch : segments) {
            if (!patch.isBase()) {
                IntRanges patchDates = table.getDates(List.of(patch));
                groups = groups.stream()
                        .flatMap(group -> Stream.of(
                                new DateGroup(table, group.dates().subtract(patchDates), group.segments()),
                                new DateGroup(
                                        table,
                                        group.dates().intersect(patchDates),
                                        Stream.concat(group.segments().stream(), Stream.of(patch))
                                                .toList())))
                        .filter(group -> !group.dates().isEmpty())
                        .toList();
            }
        }
        return groups;
    }

    /** Two readers may both compute a missing entry, since neither should hold the cache's lock meanwhile. */
    private List<ColumnBlock> getBlocks(DateGroup group) {
        List<ColumnBlock> blocks = cache.getIfPresent(group);
        if (blocks == null) {
            int siteId = group.segments().getFirst().siteId();
            blocks = CellMerges.mergeSegments(store, group.table(), group.segments(), group.dates(), false).stream()
                    .map(batch -> group.table().layout.createBlock(siteId, batch))
                    .toList();
            cache.put(group, blocks);
        }
        return blocks;
    }
}
