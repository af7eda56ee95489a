package dev.carpool.protocol;

import dev.carpool.core.IntRanges;

/**
 * How current a snapshot version is at some sites, in a form that needs no common clock.
 *
 * @param completeAtOffsetNanos an instant, relative to the arrival of the request or the dispatch of the window, before which the sites committed
 *     nothing that the version omits. Adding it to the time at which the request was sent overestimates the age.
 * @param unreachableSites the sites whose data was read from a hub's copy while they were unreachable
 */
public record Confirmation(long completeAtOffsetNanos, long latestCommitVersion, IntRanges unreachableSites) {}
