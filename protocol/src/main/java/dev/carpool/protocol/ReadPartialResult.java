package dev.carpool.protocol;

/** Pulls the next chunks of a large partial result. All calls with one {@code readId} get chunks of the same computation. */
public record ReadPartialResult(
        long term, long windowId, PartialResult partialResult, long readId, int firstChunkIndex) {}
