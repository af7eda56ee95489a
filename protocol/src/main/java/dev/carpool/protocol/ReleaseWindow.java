package dev.carpool.protocol;

import java.util.List;
import java.util.Map;

/** Frees the shared aggregates and fragments that no query of a window needs any more. {@code isLast} closes the window. */
public record ReleaseWindow(
        long term, long windowId, List<Integer> sharedAggregateIndexes, List<Integer> fragmentIndexes, boolean isLast) {
    /** The bytes that crossed this hub's site links, by the index of each released shared aggregate that the hub held. */
    public record Reply(Map<Integer, Long> transferredBytes) {}
}
