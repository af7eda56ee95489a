package dev.carpool.coordinator.schedule;

import dev.carpool.core.SqlText;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expressions;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.PartitionedResidual;
import dev.carpool.core.query.Reduction;
import dev.carpool.core.query.ResultColumn;
import dev.carpool.core.query.TimestampBounds;
import dev.carpool.core.query.WindowPlan;
import dev.carpool.planner.ReductionAdvisor;
import dev.carpool.protocol.RunQuery;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The answer of EXPLAIN. Every expression, site and date in it comes from the query's own slices, never from the
 * window's plan: covers, and the parts into which they split a slice, contain the constants of other users' queries.
 */
final class ExplainText {
    private static final int MAX_LISTED_QUERIES = 20;

    private ExplainText() {}

    /** Returns a query whose rows are an attempt's plan, so that it is stored and read like any other result. */
    static CompiledQuery createQuery(PlacedWindow window, Attempt attempt, RunQuery.@Nullable Completed completed) {
        String lines = formatLines(window, attempt, completed).stream()
                .map(SqlText::quoteLiteral)
                .collect(Collectors.joining(", "));
        return new CompiledQuery(
                List.of(),
                "SELECT unnest([" + lines + "])",
                Map.of(),
                List.of(new ResultColumn("QUERY PLAN", SqlType.TEXT)));
    }

    static String formatKeyQuery(ReductionAdvisor.Choice choice) {
        Reduction reduction = choice.reduction();
        String purpose = switch (reduction.basis()) {
            case Reduction.TopN topN ->
                "the candidates for the first %d groups, from the best %d of each site"
                        .formatted(topN.rowCount(), topN.siteRowCount());
            case Reduction.SemiJoin semiJoin ->
                semiJoin.findsDates()
                        ? "the dates of the rows that the join matches"
                        : "the keys of the join's other input";
        };
        return "Key query: restricts %s in fragments %s to %s (estimated_bytes=%d, unreduced_bytes=%d)"
                .formatted(
                        SliceText.formatExpression(reduction.key()),
                        reduction.fragmentIndexes(),
                        purpose,
                        choice.estimatedBytes(),
                        choice.unreducedBytes());
    }

    static String formatDayQuery(TimestampBounds bounds) {
        return "Day query: selects the dates of fragment %d by %s"
                .formatted(
                        bounds.fragmentIndex(),
                        bounds.conjuncts().stream()
                                .map(SliceText::formatExpression)
                                .collect(Collectors.joining(" AND ")));
    }

    private static List<String> formatLines(
            PlacedWindow window, Attempt attempt, RunQuery.@Nullable Completed completed) {
        WindowPlan.QueryPlan query = window.getQueryPlan(attempt.queryId);
        PlacedWindow.Summary summary = window.summarize();
        List<String> lines = new ArrayList<>();
        attempt.members.stream().limit(1).forEach(member -> lines.addAll(member.stages.getNotes()));
        lines.add("Residual on " + query.mergeHub()
                + (completed == null
                        ? ""
                        : String.format(
                                Locale.ROOT,
                                " (rows=%d, input_wait_ms=%.1f, run_ms=%.1f)",
                                completed.rowCount(),
                                completed.profile().inputWaitNanos() / 1e6,
                                completed.profile().residualNanos() / 1e6)));
        Set<String> referenceTables =
                new TreeSet<>(attempt.key.compiled().referenceColumns().keySet());
        if (!referenceTables.isEmpty()) {
            lines.add("  Reference tables: " + String.join(", ", referenceTables));
        }
        Iterator<List<Integer>> inputs = query.inputs().iterator();
        for (int index = 0; index < attempt.slices.size(); index++) {
            if (Attempt.readsData(attempt.slices.get(index))) {
                // The profile of an input includes its edges.
                RunQuery.InputProfile profile =
                        completed == null || index >= attempt.key.compiled().getInputCount()
                                ? null
                                : completed.profile().inputs().get(index);
                lines.addAll(formatFragment(window, attempt, index, inputs.next(), profile));
            } else {
                lines.add(String.format(
                        Locale.ROOT, "  -> Fragment %d selects no site or no date, and reads nothing", index));
            }
        }
        lines.addAll(formatSteps(attempt, completed));
        lines.add(String.format(
                Locale.ROOT,
                "Window:  snapshot_version=%d, query_count=%d, transfer_count=%d, planning_ms=%.1f",
                window.version,
                summary.queryCount(),
                summary.transferCount(),
                summary.planningMs()));
        return lines;
    }

    /** The merge hub decides on the partitioned steps from the actual aggregate rows, so only ANALYZE shows them. */
    private static List<String> formatSteps(Attempt attempt, RunQuery.@Nullable Completed completed) {
        PartitionedResidual residual = attempt.key.compiled().partitioning();
        if (residual == null || completed == null) {
            return List.of();
        }
        List<RunQuery.InputProfile> profiles = completed.profile().inputs();
        int inputCount = attempt.key.compiled().getInputCount();
        return IntStream.range(inputCount, profiles.size())
                .mapToObj(index -> String.format(
                        Locale.ROOT,
                        "  -> Partitioned step over fragments %s, on their hubs (rows=%d)",
                        residual.steps().get(index - inputCount).inputs().stream()
                                .map(PartitionedResidual.Input::fragmentIndex)
                                .toList(),
                        profiles.get(index).aggregateRowCount()))
                .toList();
    }

    private static List<String> formatFragment(
            PlacedWindow window,
            Attempt attempt,
            int index,
            List<Integer> partIndexes,
            RunQuery.@Nullable InputProfile profile) {
        Slice slice = attempt.slices.get(index);
        Set<String> hubs = new TreeSet<>();
        Set<String> hubJoins = new TreeSet<>();
        List<String> transferLines = new ArrayList<>();
        for (int partIndex : partIndexes) {
            WindowDetail.RollUp part = WindowDetail.describeFragment(window, partIndex);
            Set<String> sharedAggregateJoins = findJoinedTables(window.plan
                    .sharedAggregates()
                    .get(part.transferIndex())
                    .slice()
                    .definition());
            Set<String> siteJoins = new TreeSet<>();
            findJoinedTables(slice.definition())
                    .forEach(table -> (sharedAggregateJoins.contains(table) ? siteJoins : hubJoins).add(table));
            hubs.addAll(part.hubs());
            // The profile is that of all parts together, and is shown with the first.
            transferLines.addAll(formatTransfer(
                    WindowDetail.describeTransfer(window, part.transferIndex()),
                    attempt,
                    siteJoins,
                    transferLines.isEmpty() ? profile : null));
        }
        List<String> lines = new ArrayList<>();
        lines.add(String.format(
                        Locale.ROOT,
                        "  -> Fragment %d: roll up%s on %s",
                        index,
                        formatJoins(hubJoins),
                        String.join(", ", hubs))
                + (profile == null
                        ? ""
                        : String.format(
                                Locale.ROOT,
                                " (cells=%d, backbone_bytes=%d)",
                                profile.aggregateRowCount(),
                                profile.backboneBytes())));
        lines.add("       " + SliceText.formatDefinition(slice.definition()));
        lines.add("       Sites: %s; dates: %s"
                .formatted(SliceText.formatSites(slice.sites()), SliceText.formatDates(slice, window.catalog)));
        lines.addAll(transferLines);
        return lines;
    }

    private static List<String> formatTransfer(
            WindowDetail.Transfer transfer,
            Attempt attempt,
            Set<String> siteJoins,
            RunQuery.@Nullable InputProfile profile) {
        List<String> otherIds = transfer.queryIds().stream()
                .filter(queryId -> !queryId.equals(Long.toString(attempt.queryId)))
                .toList();
        return List.of(
                String.format(
                        Locale.ROOT,
                        "       -> Transfer %d: scan, filter, aggregate%s at the sites (estimated_bytes=%d%s)",
                        transfer.index(),
                        formatJoins(siteJoins),
                        transfer.estimatedBytes(),
                        profile == null ? "" : ", actual_bytes=" + profile.siteLinkBytes()),
                "            Shared with " + otherIds.size() + " other queries of the window"
                        + (otherIds.isEmpty() ? "" : ": ")
                        + otherIds.stream().limit(MAX_LISTED_QUERIES).collect(Collectors.joining(", "))
                        + (otherIds.size() > MAX_LISTED_QUERIES ? ", ..." : ""));
    }

    private static Set<String> findJoinedTables(AggregateDefinition definition) {
        return definition
                .streamExpressions()
                .flatMap(Expressions::streamLookups)
                .map(Expression.Lookup::table)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private static String formatJoins(Set<String> tables) {
        return tables.isEmpty() ? "" : " and join " + String.join(", ", tables);
    }
}
