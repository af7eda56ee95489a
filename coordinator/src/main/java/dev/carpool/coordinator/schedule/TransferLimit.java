package dev.carpool.coordinator.schedule;

import dev.carpool.core.ErrorCode;
import dev.carpool.core.SqlText;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Fragment;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.config.HubComputeSettings;
import dev.carpool.core.config.QuerySettings;
import dev.carpool.core.config.SchedulerSettings;
import dev.carpool.core.config.Settings;
import dev.carpool.core.fairness.ResultLimit;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.planner.ClusterView;
import dev.carpool.planner.Planner;
import dev.carpool.protocol.Failure;
import dev.carpool.protocol.ResultPage;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Stops a query that is too large before any site encodes its rows. The selectivity of a predicate can be a guess, so a
 * filtered fragment is never refused by its estimate alone. Sites and hubs also limit the actual bytes.
 */
record TransferLimit(long maxSiteMib, long maxFragmentMib, long maxResultMib) {

    /** Rows are counted first once their compressed size may be this share of the largest result. */
    private static final int COUNT_THRESHOLD_DIVISOR = 16;

    /** From this share of the largest result, a query needs one of the {@link LargeResultSlots}. */
    private static final int SLOT_THRESHOLD_DIVISOR = 1024;

    static TransferLimit from(Settings settings) {
        return new TransferLimit(
                settings.get(SchedulerSettings.QUERY_MAX_SITE_TRANSFER_MIB),
                settings.get(HubComputeSettings.HUB_MAX_FRAGMENT_MIB),
                settings.get(QuerySettings.RESULT_MAX_MIB));
    }

    /** Runs on the planner's thread. A derived source, such as the first rows of each site, has no usable estimate. */
    Optional<PlanDecision> findDecision(
            CompiledQuery query, long userResultMib, List<Slice> fragments, Planner planner, ClusterView view) {
        ResultLimit resultLimit = ResultLimit.choose(maxResultMib, userResultMib);
        for (Slice fragment : fragments) {
            if (!(fragment.definition().source() instanceof Source.Table)) {
                continue;
            }
            if (query.returnsEveryRow()
                    && planner.findEstimateAbove(fragment, view, resultLimit.getBytes() / COUNT_THRESHOLD_DIVISOR)
                            .isPresent()) {
                return Optional.of(createCountFirst(query, resultLimit));
            }
            long siteLimit = (maxSiteMib << 20) * fragment.sites().getSize();
            long hubLimit = (maxFragmentMib << 20) * view.topology().hubs().size();
            OptionalLong estimate = fragment.definition().predicate().isEmpty()
                    ? planner.findEstimateAbove(fragment, view, Math.min(siteLimit, hubLimit))
                    : OptionalLong.empty();
            if (estimate.isPresent()) {
                return Optional.of(new PlanDecision.Refuse(Failure.of(
                        ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                        "The query would transfer an estimated %d MiB from the sites, and exceed %s; add a filter or an aggregate"
                                .formatted(
                                        estimate.getAsLong() >> 20,
                                        siteLimit < hubLimit
                                                ? "query.max_site_transfer_mib=" + maxSiteMib
                                                : "hub.max_fragment_mib=" + maxFragmentMib))));
            }
        }
        boolean hasLargeResult = query.returnsEveryRow()
                && fragments.stream()
                        .anyMatch(fragment -> planner.findEstimateAbove(
                                        fragment, view, (maxResultMib << 20) / SLOT_THRESHOLD_DIVISOR)
                                .isPresent());
        return hasLargeResult ? Optional.of(new PlanDecision.AwaitSlot()) : Optional.empty();
    }

    private static PlanDecision createCountFirst(CompiledQuery query, ResultLimit resultLimit) {
        List<Fragment> counts = query.fragments().stream()
                .map(rows -> rows.withDefinition(new AggregateDefinition(
                        rows.definition().source(), rows.definition().predicate(), List.of(), List.of())))
                .toList();
        String sql = """
                SELECT CASE WHEN sum(%1$s) > %2$d THEN error('%3$s: The result would have ' || sum(%1$s) \
                || ' rows, and exceed %4$s') ELSE '' END FROM %5$s""".formatted(
                        AggregateRows.ROW_COUNT.name(),
                        resultLimit.getBytes()
                                / ResultPage.VALUE_OVERHEAD_BYTES
                                / query.columns().size(),
                        ErrorCode.PROGRAM_LIMIT_EXCEEDED.getSqlState(),
                        resultLimit.formatSetting() + "; " + ResultLimit.ADVICE,
                        SqlText.quoteIdentifier(CompiledQuery.getFragmentName(0)));
        return new PlanDecision.CountFirst(new CompiledQuery(
                counts,
                sql,
                Map.of(),
                query.columns().subList(0, 1),
                false,
                List.of(),
                null,
                List.of(),
                query.edgeInputs()));
    }
}
