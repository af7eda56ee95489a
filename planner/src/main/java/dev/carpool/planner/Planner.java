package dev.carpool.planner;

import dev.carpool.core.SharingMode;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.planner.WindowPlan.Cover;
import dev.carpool.planner.WindowPlan.FragmentPlan;
import dev.carpool.planner.WindowPlan.QueryPlan;
import dev.carpool.planner.cost.CostModel;
import dev.carpool.planner.share.Group;
import dev.carpool.planner.share.Request;
import dev.carpool.planner.share.SharingSearch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.Collectors;

/**
 * Turns the fragments of a window into one placed plan. It does no I/O. Its memory of earlier windows affects only the
 * cost of a plan, never an answer, so a new leader starts with a new instance. Not thread-safe.
 */
public final class Planner {
    private final SharingMode mode;
    private final CostModel costModel;
    private final SharingSearch search;

    public Planner(Catalog catalog, SharingMode mode) {
        this.mode = mode;
        costModel = new CostModel(catalog);
        search = new SharingSearch(catalog, mode, costModel);
    }

    /**
     * Returns a valid plan, however small the budget. A fragment without sites or dates gets a cover like any other.
     *
     * @param budget the time after which the search for shared covers stops
     */
    public WindowPlan plan(List<QueryDemand> queries, ClusterView view, Duration budget) {
        long deadlineNanos = System.nanoTime() + budget.toNanos();
        updateStatistics(view);
        List<Request> requests = new ArrayList<>();
        Map<Slice, Integer> fragmentIndexes = new HashMap<>();
        Placement placement = new Placement(view);
        List<QueryPlan> queryPlans = new ArrayList<>();
        for (QueryDemand query : queries) {
            if (mode == SharingMode.NONE) {
                fragmentIndexes.clear();
            }
            List<Integer> indexes = new ArrayList<>();
            for (Slice fragment : query.fragments()) {
                int index = fragmentIndexes.computeIfAbsent(fragment, _ -> requests.size());
                if (index == requests.size()) {
                    requests.add(search.createRequest(fragment));
                }
                requests.get(index).getQueryIds().add(query.queryId());
                indexes.add(index);
            }
            queryPlans.add(new QueryPlan(
                    query.queryId(),
                    indexes.stream().map(List::of).toList(),
                    placement.placeMerge(query.fragments(), costModel::getBytes),
                    Math.round(indexes.stream()
                            .mapToDouble(index -> requests.get(index).getOwnBytes())
                            .sum())));
        }

        List<Group> groups = search.search(requests, view, () -> System.nanoTime() - deadlineNanos > 0);
        List<Cover> covers = new ArrayList<>();
        Map<Request, Integer> coverIndexes = new HashMap<>();
        for (List<Group> sameCover : collectByCover(groups)) {
            List<Request> readers = sameCover.stream()
                    .flatMap(group -> group.requests().stream())
                    .toList();
            readers.forEach(request -> coverIndexes.put(request, covers.size()));
            covers.add(new Cover(
                    sameCover.getFirst().cover(),
                    readers.stream()
                            .flatMap(request -> request.getQueryIds().stream())
                            .distinct()
                            .sorted()
                            .toList(),
                    Math.round(sameCover.stream().mapToDouble(Group::bytes).sum())));
        }
        List<FragmentPlan> fragments = requests.stream()
                .map(request ->
                        new FragmentPlan(request.getFragment(), Objects.requireNonNull(coverIndexes.get(request))))
                .toList();
        return new WindowPlan(covers, fragments, queryPlans, placement.getSiteAssignment());
    }

    /** Returns a plan that will not run, so later plans do not count on its covers. */
    public WindowPlan explain(List<QueryDemand> queries, ClusterView view, Duration budget) {
        Runnable restoreState = search.saveState();
        try {
            return plan(queries, view, budget);
        } finally {
            restoreState.run();
        }
    }

    /** Returns the bytes that a fragment would transfer if it shared nothing, if they exceed minBytes. */
    public OptionalLong findEstimateAbove(Slice fragment, ClusterView view, long minBytes) {
        updateStatistics(view);
        // Most fragments are far below, and need no choice of where their lookups run.
        long bytes = costModel.getBytes(fragment) > minBytes
                ? Math.round(search.createRequest(fragment).getOwnBytes())
                : 0;
        return bytes > minBytes ? OptionalLong.of(bytes) : OptionalLong.empty();
    }

    /** Returns the estimated size of a fragment's own cells on the site links. */
    public double getUnsharedBytes(Slice fragment, ClusterView view) {
        updateStatistics(view);
        return costModel.getBytes(fragment);
    }

    /** Returns the bytes that the cheapest cover of a fragment lacks. */
    public double getMissingBytes(Slice fragment, ClusterView view) {
        updateStatistics(view);
        return search.getMissingBytes(fragment);
    }

    /** Calibrates the cost model with the bytes that a cover transferred. */
    public void observeTransfer(Cover cover, long actualBytes) {
        search.completeTransfer(cover.slice());
        costModel
                .getEstimate(cover.slice().definition())
                .observe((double) cover.estimatedBytes(), (double) actualBytes, (int)
                        cover.slice().sites().getSize());
    }

    /** Stops counting on a cover whose transfer may have been abandoned, unless the hubs report it. */
    public void forgetCover(Cover cover) {
        search.forgetCover(cover.slice());
    }

    /** Replaces the planner's view of what the hubs retain with their reports. */
    public void replaceRetained(List<Slice> retained) {
        search.replaceRetained(retained);
    }

    /** Stops relying on determined keys for a cover's source, after a site found rows that contradict them. */
    public void rejectDeterminedKeys(AggregateDefinition cover) {
        search.rejectDeterminedKeys(cover.source());
    }

    private void updateStatistics(ClusterView view) {
        if (costModel.updateStatistics(view.statistics())) {
            search.invalidateStatistics();
        }
    }

    private Collection<List<Group>> collectByCover(List<Group> groups) {
        return mode == SharingMode.NONE
                ? groups.stream().map(List::of).toList()
                : groups.stream()
                        .collect(Collectors.groupingBy(Group::cover, LinkedHashMap::new, Collectors.toList()))
                        .values();
    }
}
