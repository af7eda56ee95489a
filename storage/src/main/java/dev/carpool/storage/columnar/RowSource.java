package dev.carpool.storage.columnar;

import dev.carpool.core.IntRanges;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one input of a row plan.
 *
 * @param dateName the column that the blocks' {@link DateRuns} describe, if any
 * @param clusterName a column whose values are likely to have disjoint ranges in different blocks, if any
 */
public record RowSource(
        List<Part> parts,
        @Nullable String dateName,
        @Nullable String clusterName) {
    /** The rows of a block on some dates. */
    public record Part(Block block, IntRanges dates) {
        public int countRows() {
            return block.getDateRuns().countRows(dates);
        }
    }

    /** Returns all rows of a block. */
    public static RowSource of(Block block) {
        return new RowSource(List.of(new Part(block, IntRanges.ALL)), null, null);
    }

    long countRows() {
        long rowCount = 0;
        for (Part part : parts) {
            rowCount += part.countRows();
        }
        return rowCount;
    }

    /** Returns a source of those of newParts that have rows. */
    RowSource withParts(List<Part> newParts) {
        return new RowSource(
                newParts.stream().filter(part -> part.countRows() > 0).toList(), dateName, clusterName);
    }
}
