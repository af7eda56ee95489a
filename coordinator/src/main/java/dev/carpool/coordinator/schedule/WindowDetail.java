package dev.carpool.coordinator.schedule;

import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.query.WindowPlan;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A window's global plan for the console: which transfer feeds which queries, and where each operator runs.
 *
 * @param reusedQueryIds the queries that took the answer of an identical query of an earlier window
 */
record WindowDetail(
        PlacedWindow.Summary window,
        List<Transfer> transfers,
        List<RollUp> fragments,
        List<Query> queries,
        List<String> reusedQueryIds) {
    /** A shared aggregate, which each of its sites scans, aggregates and sends to one of {@code hubs}. */
    record Transfer(
            int index,
            String definition,
            String sites,
            String dates,
            List<String> hubs,
            List<String> queryIds,
            long estimatedBytes,
            long actualBytes) {}

    /** A fragment, which {@code hubs} roll up from a transfer. */
    record RollUp(int index, int transferIndex, String definition, String sites, String dates, List<String> hubs) {}

    /** Identical queries, whose residual runs once on {@code mergeHub}. */
    record Query(List<String> queryIds, List<Integer> fragmentIndexes, String mergeHub, long estimatedUnsharedBytes) {}

    static WindowDetail from(PlacedWindow window) {
        WindowPlan plan = window.plan;
        return new WindowDetail(
                window.summarize(),
                IntStream.range(0, plan.sharedAggregates().size())
                        .mapToObj(index -> describeTransfer(window, index))
                        .toList(),
                IntStream.range(0, plan.fragments().size())
                        .mapToObj(index -> describeFragment(window, index))
                        .toList(),
                plan.queries().stream()
                        .map(query -> new Query(
                                formatQueryIds(window, List.of(query.queryId())),
                                query.getFragmentIndexes(),
                                query.mergeHub(),
                                query.unsharedBytes()))
                        .toList(),
                window.reusedQueryIds.stream().map(String::valueOf).toList());
    }

    static Transfer describeTransfer(PlacedWindow window, int sharedAggregateIndex) {
        WindowPlan.SharedAggregate sharedAggregate =
                window.plan.sharedAggregates().get(sharedAggregateIndex);
        Slice slice = sharedAggregate.slice();
        return new Transfer(
                sharedAggregateIndex,
                SliceText.formatDefinition(slice.definition()),
                SliceText.formatSites(slice.sites()),
                SliceText.formatDates(slice, window.catalog),
                List.copyOf(window.assignSites(slice).keySet()),
                formatQueryIds(window, sharedAggregate.queryIds()),
                sharedAggregate.estimatedBytes(),
                window.getActualBytes(sharedAggregateIndex));
    }

    static RollUp describeFragment(PlacedWindow window, int fragmentIndex) {
        Slice slice = window.plan.fragments().get(fragmentIndex).slice();
        return new RollUp(
                fragmentIndex,
                window.getSharedAggregateIndex(fragmentIndex),
                SliceText.formatDefinition(slice.definition()),
                SliceText.formatSites(slice.sites()),
                SliceText.formatDates(slice, window.catalog),
                List.copyOf(window.assignSites(slice).keySet()));
    }

    private static List<String> formatQueryIds(PlacedWindow window, List<Long> plannedIds) {
        return window.expandQueryIds(plannedIds).stream().map(String::valueOf).toList();
    }
}
