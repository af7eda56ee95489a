package dev.carpool.protocol;

import java.util.List;

/**
 * Delivers partial results of any windows to a hub that needs them, possibly before that hub has its tasks. A large one is only
 * announced, and is then read with {@link ReadPartialResult}. A repeated delivery is ignored.
 */
public record PushPartialResults(List<Delivery> deliveries) {
    /** One partial result, or the failure of its computation. */
    public record Delivery(long term, long windowId, PartialResult partialResult, PartialResultReply reply) {}
}
