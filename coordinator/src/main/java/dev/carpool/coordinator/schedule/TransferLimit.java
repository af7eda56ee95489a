package dev.carpool.coordinator.schedule;

import dev.carpool.core.ErrorCode;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.config.Settings;
import dev.carpool.planner.ClusterView;
import dev.carpool.planner.Planner;
import dev.carpool.planner.protocol.Failure;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** Refuses a query by its estimated bytes, before any site scans for it. Sites and hubs also limit the actual bytes. */
record TransferLimit(long maxSiteMib, long maxFragmentMib, long maxResultMib) {
    /** A result counts each value as its text plus 4, which is more than this many times its compressed size. */
    private static final int RESULT_EXPANSION = 4;

    /** The selectivity of a predicate can be a guess, so such an estimate must exceed a limit by this factor. */
    private static final int PREDICATE_MARGIN = 30;

    static TransferLimit from(Settings settings) {
        return new TransferLimit(
                settings.getLong("query.max_site_transfer_mib", 128),
                settings.getLong("hub.max_fragment_mib", 512),
                settings.getLong("result.max_mib", 256));
    }

    /** Runs on the planner's thread. A derived source, such as the first rows of each site, has no usable estimate. */
    Optional<Failure> findRefusal(List<Slice> fragments, boolean returnsEveryCell, Planner planner, ClusterView view) {
        return fragments.stream()
                .filter(fragment -> fragment.definition().source() instanceof Source.Table)
                .flatMap(fragment -> findRefusal(fragment, returnsEveryCell, planner, view).stream())
                .findFirst();
    }

    private Optional<Failure> findRefusal(Slice fragment, boolean returnsEveryCell, Planner planner, ClusterView view) {
        long siteLimit = (maxSiteMib << 20) * fragment.sites().getSize();
        long hubLimit = (maxFragmentMib << 20) * view.topology().hubs().size();
        long resultLimit = returnsEveryCell ? (maxResultMib << 20) / RESULT_EXPANSION : Long.MAX_VALUE;
        long limit = Math.min(siteLimit, Math.min(hubLimit, resultLimit));
        OptionalLong estimate = planner.findEstimateAbove(
                fragment, view, fragment.definition().predicate().isEmpty() ? limit : limit * PREDICATE_MARGIN);
        if (estimate.isEmpty()) {
            return Optional.empty();
        }
        String setting = limit == resultLimit
                ? "result.max_mib=" + maxResultMib
                : limit == siteLimit
                        ? "query.max_site_transfer_mib=" + maxSiteMib
                        : "hub.max_fragment_mib=" + maxFragmentMib;
        return Optional.of(Failure.of(
                ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                "The query would transfer an estimated %d MiB of compressed rows, and exceed %s; add a filter, an aggregate or a LIMIT"
                        .formatted(estimate.getAsLong() >> 20, setting)));
    }
}
