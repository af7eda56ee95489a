package dev.carpool.protocol;

/** Pulls the next chunks of a large part. All calls with one {@code readId} get chunks of the same computation. */
public record ReadPart(long term, long windowId, Part part, long readId, int firstChunkIndex) {}
