package dev.carpool.protocol;

/** Returns as soon as one of a window's queries at this hub has an unreported outcome, or none is running. */
public record AwaitOutcomes(long term, long windowId) {}
