package dev.carpool.protocol;

import java.util.List;
import java.util.Map;

/**
 * Interrupts the queries with {@code resultIds}, and frees the shared aggregates and fragments that no query of a window needs
 * any more. {@code isLast} closes the window. A short window without transfers needs no release, since a heartbeat closes it.
 */
public record ReleaseWindow(
        long term,
        long windowId,
        List<String> resultIds,
        List<Integer> sharedAggregateIndexes,
        List<Integer> fragmentIndexes,
        boolean isLast) {
    /** The bytes that crossed this hub's site links, by the index of each released shared aggregate that the hub held. */
    public record Reply(Map<Integer, Long> transferredBytes) {}
}
