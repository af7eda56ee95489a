package dev.carpool.storage.columnar;

import dev.carpool.core.IntRanges;
import dev.carpool.transport.codec.ColumnBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Merges blocks of one site and layout in which a newer row replaces an older row with the same key. The caller passes
 * the newest block first. Only the keys of patches occupy memory.
 */
public final class ReplacementMerger {
    private final int keyCount;

    /** For each key column, numbers the pairs of a tuple of the preceding keys and this key's code. */
    private final List<LongIndex> prefixIndexes;

    /** The batches' first keyCount columns are the key, and the next is a row count, which is 0 in a removal. */
    public ReplacementMerger(int keyCount) {
        this.keyCount = keyCount;
        this.prefixIndexes =
                Stream.generate(LongIndex::new).limit(keyCount + 1L).toList();
    }

    /**
     * Returns the rows of some dates that no earlier call has replaced.
     *
     * @param isPatch whether the rows replace those of later calls
     * @param keepsRemovals whether to return rows with a row count of 0
     */
    public ColumnBatch selectCurrentRows(ColumnBlock block, IntRanges dates, boolean isPatch, boolean keepsRemovals) {
        RowSelection selection = block.selectRows(dates);
        List<long[]> codes = new ArrayList<>();
        // The site column comes first, so that a key without columns has a tuple too.
        for (int column = 0; column <= keyCount; column++) {
            codes.add(new long[selection.count]);
            block.getCodes(column).read(selection, codes.getLast());
        }
        long[] flags = new long[selection.count];
        Arrays.setAll(flags, row -> isNewKey(codes, row, isPatch) ? 1 : 0);
        if (isPatch && !keepsRemovals) {
            long[] rowCounts = new long[selection.count];
            Objects.requireNonNull(block.findNumbers(keyCount + 1)).read(selection, rowCounts);
            Arrays.setAll(flags, row -> rowCounts[row] == 0 ? 0 : flags[row]);
        }
        selection.retainFlagged(flags);
        return block.toBatch(selection);
    }

    private boolean isNewKey(List<long[]> codes, int row, boolean shouldAdd) {
        int previousSize = prefixIndexes.getLast().size();
        int tuple = 0;
        for (int column = 0; column <= keyCount && tuple >= 0; column++) {
            long pair = LongIndex.toPairKey(tuple, (int) codes.get(column)[row]);
            LongIndex index = prefixIndexes.get(column);
            tuple = shouldAdd ? index.add(pair) : index.find(pair);
        }
        return tuple < 0 || tuple == previousSize;
    }
}
