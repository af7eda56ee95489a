package dev.carpool.hub.store.policy;

import dev.carpool.core.IntRanges;
import java.util.Collection;

/**
 * One column of one site's rows on some dates: the unit that the policy materializes.
 *
 * @param byteCount the estimated size of its transfer
 * @param modelledByteCount that size before its correction by finished transfers
 */
public record ColumnPartition(String table, String column, IntRanges dates, long byteCount, long modelledByteCount) {
    /** Creates a partition whose size has no correction. */
    public ColumnPartition(String table, String column, IntRanges dates, long byteCount) {
        this(table, column, dates, byteCount, byteCount);
    }

    public static long sumBytes(Collection<ColumnPartition> partitions) {
        return partitions.stream().mapToLong(ColumnPartition::byteCount).sum();
    }
}
