package dev.carpool.protocol;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The cells of one of a window's fragments at some of its sites.
 *
 * @param hub the hub that computes them, unless the leader has reassigned its sites
 * @param partition null for all cells
 */
public record Part(
        String hub,
        int fragmentIndex,
        IntRanges sites,
        @Nullable Partition partition) {
    /**
     * The cells whose values in the columns {@code keyIndexes} hash to {@code index}, of {@code count} partitions.
     *
     * @param readIndexes the columns that must keep their values
     */
    public record Partition(List<Integer> keyIndexes, List<Integer> readIndexes, int index, int count) {
        public Partition withIndex(int newIndex) {
            return new Partition(keyIndexes, readIndexes, newIndex, count);
        }
    }

    public Part withPartition(@Nullable Partition newPartition) {
        return new Part(hub, fragmentIndex, sites, newPartition);
    }

    /** Returns the parts of the hubs among which {@code siteAssignment} divides this one. It throws if a site would be left out. */
    public List<Part> splitAmong(Map<String, IntRanges> siteAssignment) {
        List<Part> parts = new ArrayList<>();
        siteAssignment.forEach((name, assigned) -> {
            if (assigned.intersects(sites)) {
                parts.add(new Part(name, fragmentIndex, sites.intersect(assigned), partition));
            }
        });
        if (parts.stream().mapToLong(part -> part.sites.getSize()).sum() != sites.getSize()) {
            throw new CarpoolException(
                    ErrorCode.CANNOT_CONNECT_NOW,
                    "Some sites have no hub: sites=%s, site_assignment=%s".formatted(sites, siteAssignment));
        }
        return parts;
    }
}
