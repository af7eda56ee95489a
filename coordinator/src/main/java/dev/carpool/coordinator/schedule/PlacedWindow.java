package dev.carpool.coordinator.schedule;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.carpool.coordinator.loop.EventLoop;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.query.FragmentUse;
import dev.carpool.core.query.PartitionedResidual;
import dev.carpool.core.query.WindowPlan;
import dev.carpool.core.query.WindowPlan.QueryPlan;
import dev.carpool.core.query.WindowPlan.SharedAggregate;
import dev.carpool.protocol.FragmentGroup;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/** A window's plan, indexed for dispatch and for reports. Any thread may read it. */
final class PlacedWindow {
    final long windowId;
    final long version;
    final Window.Kind kind;
    final WindowPlan plan;
    final Catalog catalog;
    final List<Long> reusedQueryIds;

    final boolean isPast;
    final boolean isBurst;
    private final long closedAtMs;
    private final double planningMs;
    private final int queryCount;
    private final Map<String, IntRanges> siteAssignment;
    private final Map<Long, QueryPlan> queryPlans = new HashMap<>();
    private final Map<Long, List<Long>> memberIds = new HashMap<>();
    private final Map<Integer, FragmentUse> usesByFragment = new HashMap<>();
    private final AtomicLongArray actualBytes;
    private final BitSet claimedSharedAggregates = new BitSet();

    /**
     * An entry of {@code GET /v1/windows}.
     *
     * @param transferCount the shared aggregates that cross site links; the hubs already hold the others
     * @param estimatedUnsharedBytes the transfers if each planned query ran alone, without queries that reused a result
     */
    record Summary(
            long windowId,
            long snapshotVersion,
            long closedAtMs,
            int queryCount,
            int distinctQueryCount,
            int fragmentCount,
            @JsonProperty("cover_count") int sharedAggregateCount,
            long transferCount,
            double planningMs,
            long estimatedBytes,
            long actualBytes,
            long estimatedUnsharedBytes) {}

    PlacedWindow(long windowId, Window window, WindowPlan plan, Catalog catalog, EventLoop loop) {
        this.windowId = windowId;
        this.plan = plan;
        this.catalog = catalog;
        version = window.version();
        kind = window.kind();
        isPast = window.isPast();
        isBurst = window.isBurst();
        planningMs = TimeUnit.NANOSECONDS.toMicros(loop.getNanos() - window.closedAtNanos()) / 1000.0;
        closedAtMs = loop.getEpochMicros() / 1000 - (long) planningMs;
        siteAssignment = new TreeMap<>(plan.siteAssignment());
        actualBytes = new AtomicLongArray(plan.sharedAggregates().size());
        plan.queries().forEach(query -> queryPlans.put(query.queryId(), query));
        for (Attempt attempt : window.attempts()) {
            addFragmentUses(attempt);
            memberIds.put(
                    attempt.queryId,
                    attempt.members.stream()
                            .map(member -> member.request.queryId())
                            .toList());
        }
        reusedQueryIds = window.reusedQueryIds();
        queryCount = reusedQueryIds.size()
                + memberIds.values().stream().mapToInt(List::size).sum();
    }

    QueryPlan getQueryPlan(long queryId) {
        return Objects.requireNonNull(queryPlans.get(queryId), "The plan omits a query");
    }

    /** Returns the ids of the queries that the given planned queries stand for. */
    List<Long> expandQueryIds(List<Long> plannedIds) {
        return plannedIds.stream()
                .flatMap(queryId -> memberIds.getOrDefault(queryId, List.of(queryId)).stream())
                .toList();
    }

    int getSharedAggregateIndex(int fragmentIndex) {
        return plan.fragments().get(fragmentIndex).sharedAggregateIndex();
    }

    /** Returns the sites of a slice that each hub reads, omitting the hubs that read none. */
    Map<String, IntRanges> assignSites(Slice slice) {
        Map<String, IntRanges> assigned = new LinkedHashMap<>();
        siteAssignment.forEach((hub, sites) -> {
            IntRanges common = sites.intersect(slice.sites());
            if (!common.isEmpty()) {
                assigned.put(hub, common);
            }
        });
        return assigned;
    }

    /** Returns the plan's shared aggregates by index, each with its fragments. */
    List<FragmentGroup> createFragmentGroups() {
        BitSet unevenSharedAggregates = new BitSet();
        List<FragmentGroup> groups = new ArrayList<>();
        for (SharedAggregate sharedAggregate : plan.sharedAggregates()) {
            groups.add(new FragmentGroup(
                    groups.size(),
                    new SharedAggregate(
                            sharedAggregate.slice(),
                            expandQueryIds(sharedAggregate.queryIds()),
                            sharedAggregate.estimatedBytes()),
                    new ArrayList<>()));
        }
        List<FragmentGroup.Task> tasks = new ArrayList<>();
        for (WindowPlan.FragmentPlan fragment : plan.fragments()) {
            FragmentGroup group = groups.get(fragment.sharedAggregateIndex());
            tasks.add(new FragmentGroup.Task(
                    tasks.size(),
                    fragment.withUse(usesByFragment.getOrDefault(tasks.size(), FragmentUse.ALL_ROWS)),
                    new ArrayList<>(),
                    new ArrayList<>()));
            group.tasks().add(tasks.getLast());
            if (!fragment.slice()
                    .sites()
                    .containsAll(group.sharedAggregate().slice().sites())) {
                unevenSharedAggregates.set(fragment.sharedAggregateIndex());
            }
        }
        for (QueryPlan query : plan.queries()) {
            for (int index : query.getFragmentIndexes()) {
                FragmentGroup.Task task = tasks.get(index);
                if (!task.mergeHubs().contains(query.mergeHub())) {
                    task.mergeHubs().add(query.mergeHub());
                }
                if (unevenSharedAggregates.get(getSharedAggregateIndex(index))) {
                    task.queryIds().addAll(expandQueryIds(List.of(query.queryId())));
                }
            }
        }
        return groups;
    }

    /** Returns the estimates of a query's shared aggregates that no earlier call has returned. Only the event loop calls it. */
    long claimEstimatedBytes(long queryId) {
        long byteCount = 0;
        for (int fragmentIndex : getQueryPlan(queryId).getFragmentIndexes()) {
            int sharedAggregateIndex = getSharedAggregateIndex(fragmentIndex);
            byteCount += claimedSharedAggregates.get(sharedAggregateIndex)
                    ? 0
                    : plan.sharedAggregates().get(sharedAggregateIndex).estimatedBytes();
            claimedSharedAggregates.set(sharedAggregateIndex);
        }
        return byteCount;
    }

    void addActualBytes(int sharedAggregateIndex, long byteCount) {
        actualBytes.addAndGet(sharedAggregateIndex, byteCount);
    }

    /** Returns the bytes that crossed site links for a shared aggregate. They are known once the shared aggregate is released. */
    long getActualBytes(int sharedAggregateIndex) {
        return actualBytes.get(sharedAggregateIndex);
    }

    private void addFragmentUses(Attempt attempt) {
        PartitionedResidual residual = attempt.key.compiled().partitioning();
        Iterator<List<Integer>> inputs = getQueryPlan(attempt.queryId).inputs().iterator();
        for (int index = 0; index < attempt.slices.size(); index++) {
            Slice slice = attempt.slices.get(index);
            if (Attempt.readsData(slice)) {
                FragmentUse inputUse = residual == null
                        ? FragmentUse.ALL_ROWS
                        : residual.findUse(attempt.key.compiled().getInputIndex(index), slice.definition());
                List<Integer> fragmentIndexes = inputs.next();
                FragmentUse use = (fragmentIndexes.size() == 1
                                && attempt.key.compiled().edgeInputs().isEmpty())
                        ? inputUse
                        : inputUse.toPartial();
                fragmentIndexes.forEach(fragmentIndex -> usesByFragment.merge(fragmentIndex, use, FragmentUse::merge));
            }
        }
    }

    Summary summarize() {
        return new Summary(
                windowId,
                version,
                closedAtMs,
                queryCount,
                plan.queries().size(),
                plan.fragments().size(),
                plan.sharedAggregates().size(),
                IntStream.range(0, actualBytes.length())
                        .filter(index ->
                                plan.sharedAggregates().get(index).estimatedBytes() > 0 || actualBytes.get(index) > 0)
                        .count(),
                planningMs,
                plan.sharedAggregates().stream()
                        .mapToLong(SharedAggregate::estimatedBytes)
                        .sum(),
                IntStream.range(0, actualBytes.length())
                        .mapToLong(actualBytes::get)
                        .sum(),
                plan.queries().stream()
                        .mapToLong(query -> query.unsharedBytes()
                                * expandQueryIds(List.of(query.queryId())).size())
                        .sum());
    }

    boolean containsQuery(long queryId) {
        return memberIds.values().stream().anyMatch(ids -> ids.contains(queryId));
    }
}
