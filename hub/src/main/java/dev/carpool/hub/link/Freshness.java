package dev.carpool.hub.link;

import dev.carpool.core.IntRanges;

/**
 * How current a snapshot version is at some sites.
 *
 * @param completeAtNanos an instant, on this hub's System.nanoTime, before which the sites committed nothing that the
 *     version omits
 * @param latestCommitVersion the highest commit version that the sites reported
 * @param unreachableSites the sites whose data was read from a hub's copy while they were unreachable
 */
public record Freshness(long completeAtNanos, long latestCommitVersion, IntRanges unreachableSites) {

    public Freshness addUnreachableSites(IntRanges sites) {
        return new Freshness(completeAtNanos, latestCommitVersion, unreachableSites.union(sites));
    }

    public Freshness merge(Freshness other) {
        return new Freshness(
                completeAtNanos - other.completeAtNanos < 0 ? completeAtNanos : other.completeAtNanos,
                Math.max(latestCommitVersion, other.latestCommitVersion),
                unreachableSites.union(other.unreachableSites));
    }
}
