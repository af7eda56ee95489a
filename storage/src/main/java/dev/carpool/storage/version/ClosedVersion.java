package dev.carpool.storage.version;

/**
 * A site's promise that no later commit gets a version at or below the closed one.
 *
 * @param latestCommitVersion the highest durable commit version, which may exceed the closed version
 * @param completeAtNanos an instant, on System.nanoTime, before which the source committed nothing that the closed
 *     version omits
 * @param precedesMerge whether a later version may combine several transactions of the source, which can have committed
 *     before the closed version's time
 */
public record ClosedVersion(long incarnation, long latestCommitVersion, long completeAtNanos, boolean precedesMerge) {}
