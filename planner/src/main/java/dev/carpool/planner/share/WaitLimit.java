package dev.carpool.planner.share;

import dev.carpool.core.config.SiteLink;
import dev.carpool.core.config.Topology;

/** Keeps a small fragment from waiting for a huge cover on a thin link. */
record WaitLimit(double bytesPerSite) {
    private static final double MAX_TRANSFER_SECONDS = 10;
    private static final double MAX_SLOWDOWN = 4;

    static WaitLimit forTopology(Topology topology) {
        double slowestMbit = topology.sites().stream()
                .filter(site -> site.siteId() != SiteLink.REFERENCE_SITE_ID)
                .mapToDouble(SiteLink::bandwidthMbit)
                .min()
                .orElse(Double.POSITIVE_INFINITY);
        return new WaitLimit(slowestMbit * 1e6 / 8 * MAX_TRANSFER_SECONDS);
    }

    /** Returns whether the request may wait for coverBytes to arrive from its own sites. */
    boolean allows(Request request, double coverBytes) {
        return coverBytes <= bytesPerSite * Math.max(1, request.volume.nonEmptySiteCount())
                || coverBytes <= MAX_SLOWDOWN * request.ownBytes;
    }
}
