package dev.carpool.protocol;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The aggregate rows of one of a window's fragments at some of its sites.
 *
 * @param hub the hub that computes them, unless the leader has reassigned its sites
 * @param partition null for all aggregate rows
 */
public record PartialResult(
        String hub,
        int fragmentIndex,
        IntRanges sites,
        @Nullable Partition partition) {
    /**
     * The aggregate rows whose values in the columns {@code keyIndexes} hash to {@code index}, of {@code count} partitions.
     *
     * @param readIndexes the columns that must keep their values
     * @param filter null to keep all aggregate rows
     */
    public record Partition(
            Format format,
            List<Integer> keyIndexes,
            List<Integer> readIndexes,
            @Nullable KeySource filter,
            int index,
            int count) {
        public Partition withIndex(int newIndex) {
            return new Partition(format, keyIndexes, readIndexes, filter, newIndex, count);
        }
    }

    /** What the chunks of a partition hold. */
    public enum Format {
        AGGREGATE_ROWS,
        /** Each value of the only key, with the distinct rows of the other read columns. */
        DISTINCT_VALUES,
        /** The hashes and the values of each key column. There is only one such partition. */
        KEY_HASHES,
        /** The aggregate rows that a scan for the filter's values returns, without a test of its hashes. There is only one such partition. */
        RESTRICTED_ROWS
    }

    /**
     * The key columns of another input. An aggregate row may be left out if no aggregate row of these fragments has the
     * same key.
     */
    public record KeySource(List<Integer> fragmentIndexes, List<Integer> keyIndexes) {}

    public PartialResult withPartition(@Nullable Partition newPartition) {
        return new PartialResult(hub, fragmentIndex, sites, newPartition);
    }

    /** Returns the parts of the hubs among which {@code siteAssignment} divides this one. It throws like {@link #checkCoverage}. */
    public List<PartialResult> splitAmong(Map<String, IntRanges> siteAssignment) {
        List<PartialResult> partialResults = new ArrayList<>();
        siteAssignment.forEach((name, assigned) -> {
            if (assigned.intersects(sites)) {
                partialResults.add(new PartialResult(name, fragmentIndex, sites.intersect(assigned), partition));
            }
        });
        checkCoverage(sites, partialResults);
        return partialResults;
    }

    /** Throws CANNOT_CONNECT_NOW unless {@code partialResults} have each of {@code sites} exactly once, and no other site. */
    public static void checkCoverage(IntRanges sites, List<PartialResult> partialResults) {
        IntRanges coveredSites = IntRanges.unionAll(Lists.map(partialResults, PartialResult::sites));
        long siteCount = 0;
        for (PartialResult partialResult : partialResults) {
            siteCount += partialResult.sites.getSize();
        }
        if (siteCount != sites.getSize() || !coveredSites.equals(sites)) {
            throw new CarpoolException(
                    ErrorCode.CANNOT_CONNECT_NOW,
                    "The partial results do not cover each site exactly once: sites=%s, covered_sites=%s, covered_site_count=%d"
                            .formatted(sites, coveredSites, siteCount));
        }
    }
}
