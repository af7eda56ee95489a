package dev.carpool.hub.store.policy;

import dev.carpool.core.IntRanges;
import java.util.Collection;

/**
 * One column of one site's rows on some dates: the unit that the policy materializes.
 *
 * @param byteCount the estimated size of its transfer
 */
public record ColumnPartition(String table, String column, IntRanges dates, long byteCount) {
    public static long sumBytes(Collection<ColumnPartition> partitions) {
        return partitions.stream().mapToLong(ColumnPartition::byteCount).sum();
    }
}
