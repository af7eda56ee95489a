package dev.carpool.planner;

import dev.carpool.core.IntRanges;
import dev.carpool.core.Lists;
import dev.carpool.core.SharingMode;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.HeapSize;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.query.WindowPlan;
import dev.carpool.core.query.WindowPlan.FragmentPlan;
import dev.carpool.core.query.WindowPlan.QueryPlan;
import dev.carpool.core.query.WindowPlan.SharedAggregate;
import dev.carpool.planner.cost.CostModel;
import dev.carpool.planner.share.HeldColumnIndex;
import dev.carpool.planner.share.Mechanism;
import dev.carpool.planner.share.Request;
import dev.carpool.planner.share.RequestGroup;
import dev.carpool.planner.share.RequestGroupMerger;
import dev.carpool.planner.share.SharingSearch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Turns the fragments of a window into one placed plan. It does no I/O. Its memory of earlier windows affects only the
 * cost of a plan, never an answer, so a new leader starts with a new instance. Not thread-safe.
 */
public final class Planner {
    private static final int MAX_OBSERVED_SHARED_AGGREGATE_COUNT = 20_000;

    private final SharingMode mode;
    private final Catalog catalog;
    private final Set<Mechanism> mechanisms;
    private CostModel costModel;
    private SharingSearch search;
    private HeldColumnIndex heldColumns;
    private List<Slice> retained = List.of();
    private SiteShares siteShares = new SiteShares(Map.of());

    /** The definitions from which the models have derived something. */
    private final Set<AggregateDefinition> seenDefinitions = Collections.newSetFromMap(new IdentityHashMap<>());

    private long seenBytes;

    /** The calibration factor with which each transfer in flight was estimated. */
    private final SequencedMap<Slice, Double> plannedFactors = new LinkedHashMap<>();

    public Planner(Catalog catalog, SharingMode mode) {
        this(catalog, mode, EnumSet.allOf(Mechanism.class));
    }

    public Planner(Catalog catalog, SharingMode mode, Set<Mechanism> mechanisms) {
        this.mode = mode;
        this.catalog = catalog;
        this.mechanisms = mechanisms;
        createModels();
    }

    /**
     * Counts the definitions that the next calls will pass. Many of the planner's memos keep each one, so it forgets all
     * earlier windows at once when their definitions exceed {@code maxBytes}. Returns whether it did.
     */
    public boolean admitDefinitions(List<AggregateDefinition> definitions, long maxBytes) {
        boolean isFull = seenBytes > maxBytes;
        if (isFull) {
            seenDefinitions.clear();
            seenBytes = 0;
            plannedFactors.clear();
            createModels();
            search.replaceRetained(retained);
        }
        for (AggregateDefinition definition : definitions) {
            seenBytes += seenDefinitions.add(definition) ? HeapSize.estimateBytes(definition) : 0;
        }
        return isFull;
    }

    private void createModels() {
        costModel = new CostModel(catalog);
        heldColumns = new HeldColumnIndex(catalog, costModel);
        search = new SharingSearch(catalog, mode, mechanisms, costModel, heldColumns);
    }

    public Catalog getCatalog() {
        return catalog;
    }

    /**
     * Returns a valid plan, however small the budget. A fragment without sites or dates gets a shared aggregate like any other.
     *
     * @param budget the CPU time for the search for shared aggregates, which starts once every fragment has its own
     */
    public WindowPlan plan(List<QueryDemand> queries, ClusterView view, Duration budget) {
        applyView(view);
        List<Request> requests = new ArrayList<>();
        Map<Slice, List<Request>> requestsByFragment = new HashMap<>();
        List<List<List<Request>>> queryRequests = new ArrayList<>();
        for (QueryDemand query : queries) {
            if (mode == SharingMode.NONE) {
                requestsByFragment = new HashMap<>();
            }
            List<List<Request>> inputs = new ArrayList<>();
            for (Slice fragment : query.fragments()) {
                inputs.add(requestsByFragment.computeIfAbsent(fragment, _ -> {
                    List<Request> created = Lists.map(splitByHeldSites(fragment), search::createRequest);
                    requests.addAll(created);
                    return created;
                }));
                inputs.getLast().forEach(request -> request.getQueryIds().add(query.queryId()));
            }
            queryRequests.add(inputs);
        }

        List<RequestGroup> groups = search.search(requests, view, SearchDeadline.start(budget)::isExpired);
        Set<Long> reducibleIds = queries.stream()
                .filter(QueryDemand::isReducible)
                .map(QueryDemand::queryId)
                .collect(Collectors.toSet());
        List<SharedAggregate> sharedAggregates = new ArrayList<>();
        List<FragmentPlan> fragments = new ArrayList<>();
        Map<Request, Integer> fragmentIndexes = new HashMap<>();
        for (RequestGroup group :
                mode == SharingMode.NONE ? groups : RequestGroupMerger.mergeContained(groups, costModel)) {
            for (Request part : group.requests()) {
                fragmentIndexes.put(part, fragments.size());
                fragments.add(createFragment(part, sharedAggregates.size(), reducibleIds));
            }
            sharedAggregates.add(createSharedAggregate(group));
        }

        if (!siteShares.getSiteAssignment().equals(view.siteAssignment())) {
            siteShares = new SiteShares(view.siteAssignment());
        }
        Placement placement = new Placement(view, siteShares);
        List<QueryPlan> queryPlans = new ArrayList<>();
        for (QueryDemand query : queries) {
            List<List<Request>> inputs = queryRequests.get(queryPlans.size());
            queryPlans.add(new QueryPlan(
                    query.queryId(),
                    inputs.stream()
                            .map(input -> input.stream()
                                    .flatMap(request -> request.getParts().stream())
                                    .map(part -> Objects.requireNonNull(fragmentIndexes.get(part)))
                                    .toList())
                            .toList(),
                    placement.placeMerge(query.fragments(), costModel::getBytes),
                    Math.round(inputs.stream()
                            .flatMap(List::stream)
                            .mapToDouble(Request::getOwnBytes)
                            .sum())));
        }
        return new WindowPlan(sharedAggregates, fragments, queryPlans, view.siteAssignment());
    }

    /** Returns a plan that will not run, so later plans do not count on its shared aggregates. */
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
        applyView(view);
        // Most fragments are far below, and need no choice of where their lookups run.
        long bytes = costModel.getBytes(fragment) > minBytes
                ? Math.round(search.createRequest(fragment).getOwnBytes())
                : 0;
        return bytes > minBytes ? OptionalLong.of(bytes) : OptionalLong.empty();
    }

    /** Returns the estimated size of a fragment's own aggregate rows on the site links. */
    public double getUnsharedBytes(Slice fragment, ClusterView view) {
        applyView(view);
        return costModel.getBytes(fragment);
    }

    /** Returns the bytes that the cheapest shared aggregate of a fragment lacks. */
    public double getMissingBytes(Slice fragment, ClusterView view) {
        applyView(view);
        return search.getMissingBytes(splitByHeldSites(fragment).getLast());
    }

    /** Divides the sites that lack some of a fragment's columns into slices whose sites lack the same dates. */
    List<Slice> findMissingParts(Slice fragment, ClusterView view) {
        applyView(view);
        return heldColumns.findMissingParts(fragment);
    }

    /** Returns the number of a fragment's sites that have rows in its table. */
    int countNonEmptySites(Slice fragment) {
        return costModel
                .getProfile(fragment.definition().source())
                .getVolume(fragment.sites())
                .nonEmptySiteCount();
    }

    /** Calibrates the cost model with the bytes that a shared aggregate transferred. */
    public void observeTransfer(SharedAggregate sharedAggregate, long actualBytes) {
        search.completeTransfer(sharedAggregate.slice());
        Double plannedFactor =
                sharedAggregate.estimatedBytes() > 0 ? plannedFactors.remove(sharedAggregate.slice()) : null;
        // Hubs fetch a shared aggregate only where they lack the columns, so its bytes say nothing once they hold some.
        if (plannedFactor != null && !heldColumns.hasAnyColumn(sharedAggregate.slice())) {
            int siteCount = (int) sharedAggregate.slice().sites().getSize();
            costModel
                    .getEstimate(sharedAggregate.slice().definition())
                    .observe((double) sharedAggregate.estimatedBytes(), plannedFactor, (double) actualBytes, siteCount);
        }
    }

    /** Stops counting on a shared aggregate whose transfer may have been abandoned, unless the hubs report it. */
    public void forgetSharedAggregate(SharedAggregate sharedAggregate) {
        search.forgetSharedAggregate(sharedAggregate.slice());
    }

    /** Replaces the planner's view of what the hubs retain with their reports. */
    public void replaceRetained(List<Slice> retained) {
        this.retained = retained;
        search.replaceRetained(retained);
    }

    /** Stops relying on determined keys for a shared aggregate's source, after a site found rows that contradict them. */
    public void rejectDeterminedKeys(AggregateDefinition sharedAggregate) {
        search.rejectDeterminedKeys(sharedAggregate.source());
    }

    /**
     * Returns the fragment, or its sites whose columns the hubs hold and then the others. Hubs drop a site's aggregates once
     * they hold its columns, so no retained aggregate would match on all sites.
     */
    private List<Slice> splitByHeldSites(Slice fragment) {
        if (heldColumns.getMissingShare(fragment) == 0 || !heldColumns.hasAnyColumn(fragment)) {
            return List.of(fragment);
        }
        IntRanges missingSites = IntRanges.unionAll(Lists.map(heldColumns.findMissingParts(fragment), Slice::sites));
        Slice held = new Slice(fragment.definition(), fragment.sites().subtract(missingSites), fragment.dates());
        return countNonEmptySites(held) == 0
                ? List.of(fragment)
                : List.of(held, new Slice(fragment.definition(), missingSites, fragment.dates()));
    }

    private void applyView(ClusterView view) {
        heldColumns.replaceColumns(view.heldColumns());
        if (costModel.updateStatistics(view.statistics())) {
            search.invalidateStatistics();
        }
    }

    /** Without sharing, a key query might have made the fragment almost free, so it counts as no saving. */
    private static FragmentPlan createFragment(Request part, int sharedAggregateIndex, Set<Long> reducibleIds) {
        double siteBytes = part.getOwnBytes()
                / (double) Math.max(1, part.getFragment().sites().getSize());
        boolean isReducible = part.getQueryIds().stream().anyMatch(reducibleIds::contains);
        return new FragmentPlan(
                part.getFragment(),
                sharedAggregateIndex,
                part.getQueryIds().size(),
                Math.round(isReducible ? Math.min(siteBytes, ReductionAdvisor.ROUND_BYTES) : siteBytes));
    }

    private SharedAggregate createSharedAggregate(RequestGroup group) {
        double missingShare = group.bytes() == 0
                ? 0
                : group.requests().stream()
                        .mapToDouble(request -> heldColumns.getMissingShare(request.getFragment()))
                        .max()
                        .orElseThrow();
        SharedAggregate sharedAggregate = new SharedAggregate(
                group.sharedAggregate(),
                group.requests().stream()
                        .flatMap(request -> request.getQueryIds().stream())
                        .distinct()
                        .sorted()
                        .toList(),
                Math.round(missingShare * group.bytes()));
        // A shared aggregate is released when its readers are done, so the bytes of sites that none reads may be
        // incomplete.
        if (sharedAggregate.estimatedBytes() > 0 && group.isReadAtAllSites()) {
            plannedFactors.put(
                    sharedAggregate.slice(),
                    costModel.getEstimate(sharedAggregate.slice().definition()).getCalibrationFactor());
            if (plannedFactors.size() > MAX_OBSERVED_SHARED_AGGREGATE_COUNT) {
                plannedFactors.pollFirstEntry();
            }
        }
        return sharedAggregate;
    }
}
