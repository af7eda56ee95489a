package dev.carpool.planner;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.Slice;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.ToDoubleFunction;

/** Chooses the hub that merges each query. */
final class Placement {
    /** The fixed work of one residual query, and the rate at which a hub merges encoded aggregate rows. */
    private static final double RESIDUAL_SECONDS = 0.003;

    private static final double MERGE_BYTES_PER_SECOND = 50e6;

    /** Up to this multiple of the least loaded hub's work, a hub's work does not count against it. */
    private static final double TOLERATED_LOAD_RATIO = 1.5;

    private final Map<String, IntRanges> siteAssignment;
    private final Map<String, Double> loadSeconds = new HashMap<>();
    private final SiteShares siteShares;
    private final double backboneBytesPerSecond;

    Placement(ClusterView view, SiteShares siteShares) {
        this.siteShares = siteShares;
        backboneBytesPerSecond = view.topology().backboneMbit() * 1e6 / 8;
        siteAssignment = view.siteAssignment();
    }

    /** Returns the hub at which the query finishes first, given the backbone transfers and the work placed so far. A query on one hub's sites stays there. */
    String placeMerge(List<Slice> fragments, ToDoubleFunction<Slice> getFragmentBytes) {
        Map<String, Double> localBytes = new HashMap<>();
        double totalBytes = 0;
        for (Slice fragment : fragments) {
            double bytes = getFragmentBytes.applyAsDouble(fragment);
            totalBytes += bytes;
            siteShares
                    .getShares(fragment.sites())
                    .forEach((hub, share) -> localBytes.merge(hub, bytes * share, Double::sum));
        }
        List<String> hubs = new ArrayList<>(localBytes.size() == 1 ? localBytes.keySet() : siteAssignment.keySet());
        // Ties rotate with the fragments, which spreads small windows, and brings a repeated query to the hub that has
        // cached its result.
        Collections.rotate(hubs, new SplittableRandom(fragments.hashCode()).nextInt(hubs.size()));
        double toleratedSeconds = TOLERATED_LOAD_RATIO
                * hubs.stream()
                        .mapToDouble(hub -> loadSeconds.getOrDefault(hub, 0.0))
                        .min()
                        .orElseThrow();
        double allBytes = totalBytes;
        String best = Collections.min(
                hubs,
                Comparator.comparingDouble(hub -> Math.max(toleratedSeconds, loadSeconds.getOrDefault(hub, 0.0))
                        + (allBytes - localBytes.getOrDefault(hub, 0.0)) / backboneBytesPerSecond));
        loadSeconds.merge(best, RESIDUAL_SECONDS + totalBytes / MERGE_BYTES_PER_SECOND, Double::sum);
        return best;
    }
}
