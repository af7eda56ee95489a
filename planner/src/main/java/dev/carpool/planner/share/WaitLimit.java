package dev.carpool.planner.share;

import dev.carpool.core.config.SiteLink;
import dev.carpool.core.config.Topology;

/** Keeps a small fragment from waiting for a huge cover, on a thin link or at a site with one core. */
record WaitLimit(double bytesPerSite) {
    private static final double MAX_TRANSFER_SECONDS = 10;
    private static final double MAX_SLOWDOWN = 4;

    /** The compressed bytes that a site of mean size may produce a second, so that a larger one needs only one core. */
    private static final double PRODUCED_BYTES_PER_SECOND = 250_000;

    static WaitLimit forTopology(Topology topology) {
        double slowestMbit = topology.sites().stream()
                .filter(site -> site.siteId() != SiteLink.REFERENCE_SITE_ID)
                .mapToDouble(SiteLink::getUsableMbit)
                .min()
                .orElse(Double.POSITIVE_INFINITY);
        return new WaitLimit(MAX_TRANSFER_SECONDS / (8 / (slowestMbit * 1e6) + 1 / PRODUCED_BYTES_PER_SECOND));
    }

    /** Returns the bytes from its own sites for which the request may wait. */
    double getMaxBytes(Request request) {
        return Math.max(
                bytesPerSite * Math.max(1, request.volume.nonEmptySiteCount()), MAX_SLOWDOWN * request.ownBytes);
    }
}
