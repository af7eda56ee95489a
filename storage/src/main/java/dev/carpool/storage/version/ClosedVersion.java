package dev.carpool.storage.version;

import dev.carpool.core.MergeIntervals;

/**
 * A site's promise that no later commit gets a version at or below the closed one.
 *
 * @param latestCommitVersion the highest durable commit version, which may exceed the closed version
 * @param completeAtNanos an instant, on System.nanoTime, before which the source committed nothing that the closed
 *     version omits
 * @param merges those of the incarnation so far, which may contain the closed version
 */
public record ClosedVersion(long incarnation, long latestCommitVersion, long completeAtNanos, MergeIntervals merges) {}
