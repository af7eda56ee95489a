package dev.carpool.hub.link;

import dev.carpool.core.IntRanges;
import org.jspecify.annotations.Nullable;

/**
 * How current a snapshot version is at some sites.
 *
 * @param completeAtNanos an instant, on this hub's System.nanoTime, before which the sites committed nothing that the
 *     version omits
 * @param latestCommitVersion the highest commit version that the sites reported
 * @param unreachableSites the sites whose data was read from a hub's copy while they were unreachable
 * @param copiedAtNanos an instant after the latest copy of a site's source; null if there was none recently
 */
public record Freshness(
        long completeAtNanos,
        long latestCommitVersion,
        IntRanges unreachableSites,
        @Nullable Long copiedAtNanos) {
    public Freshness(long completeAtNanos, long latestCommitVersion, IntRanges unreachableSites) {
        this(completeAtNanos, latestCommitVersion, unreachableSites, null);
    }

    public Freshness addUnreachableSites(IntRanges sites) {
        return new Freshness(completeAtNanos, latestCommitVersion, unreachableSites.union(sites), copiedAtNanos);
    }

    public Freshness merge(Freshness other) {
        return new Freshness(
                        completeAtNanos - other.completeAtNanos < 0 ? completeAtNanos : other.completeAtNanos,
                        Math.max(latestCommitVersion, other.latestCommitVersion),
                        unreachableSites.union(other.unreachableSites),
                        copiedAtNanos)
                .withCopy(other.copiedAtNanos);
    }

    /** Keeps the later of {@code nanos} and {@link #copiedAtNanos}. */
    public Freshness withCopy(@Nullable Long nanos) {
        return nanos == null || (copiedAtNanos != null && copiedAtNanos - nanos >= 0)
                ? this
                : new Freshness(completeAtNanos, latestCommitVersion, unreachableSites, nanos);
    }

    /** A copy has lost the min_version of its rows, which can name any commit that another site made before it. */
    public boolean mayOmitCommitBeforeCopy() {
        return copiedAtNanos != null && completeAtNanos - copiedAtNanos < 0;
    }
}
