package dev.carpool.protocol;

import java.util.List;

/** Asks a hub to push partial results that the leader has not told it to push, or whose push may have been lost. */
public record RequestPartialResults(long term, long windowId, List<PartialResult> partialResults) {}
