package dev.carpool.protocol;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a hub knows of its sites' copies of their sources.
 *
 * @param newCopyIds by site id, the copies for which the hub's order has no barrier
 * @param storedOrder the hub's order; null if it has the revision that the leader expected
 */
public record CopyReport(
        Map<Integer, Long> newCopyIds, @Nullable CopyOrder storedOrder) {
    public static final CopyReport EMPTY = new CopyReport(Map.of(), null);
}
