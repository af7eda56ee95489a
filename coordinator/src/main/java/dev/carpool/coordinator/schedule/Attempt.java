package dev.carpool.coordinator.schedule;

import dev.carpool.coordinator.schedule.QueryScheduler.ExplainMode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.config.Membership;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.fairness.Cost;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.Reduction;
import dev.carpool.core.query.WindowPlan;
import dev.carpool.planner.QueryDemand;
import dev.carpool.protocol.Confirmation;
import dev.carpool.protocol.RunQuery;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One execution of a compiled query at one version. Identical queries are members of the same attempt. */
final class Attempt {
    final Key key;
    /** The id under which the planner knows the attempt: that of its first member. */
    final long queryId;

    final Set<PendingQuery> members = new LinkedHashSet<>();
    /** An instant before which no source that the attempt has read committed anything that the version omits. */
    long completeAtNanos;

    IntRanges unreachableSites = IntRanges.EMPTY;
    /** One slice for each fragment, once the filters are resolved. */
    List<Slice> slices = List.of();

    /** The sites of the slices that have been removed since the version. The attempt fails if there are any. */
    IntRanges removedSites = IntRanges.EMPTY;

    /** Whether a fragment or one of its filters reads a reference table. */
    boolean hasReferenceLookup;

    /** Set while the hubs execute the attempt. */
    @Nullable
    Execution execution;

    /** The membership under which the attempt was last found valid. */
    Membership membership;

    /** The members that joined after the dispatch, and so caused no bytes. */
    final Set<PendingQuery> lateMembers = new HashSet<>();

    @Nullable
    ResultHandle result;

    boolean isFinished;

    /** Whether it is in a warm window whose planner has not accepted it yet. */
    boolean isTentative;
    /** The planner's estimate of the bytes that one member would transfer alone. */
    long unsharedBytes;

    /** What each member has been charged from the hubs' reports. */
    private Cost reportedCost = Cost.ZERO;

    /** Queries with equal keys have the same answer. {@code allowsRerun} lets an outdated attempt give up. */
    record Key(
            CompiledQuery compiled,
            ExplainMode explainMode,
            boolean isSizeChecked,
            long version,
            boolean isPast,
            IntRanges excludedSites,
            long maxResultMib,
            boolean allowsRerun) {}

    /** Where an attempt runs. */
    interface Execution {
        /** Interrupts the attempt at its merge hub. Its share of the transfers remains until {@link #release}. */
        void cancel(Attempt attempt);

        void release(Attempt attempt);

        /** Returns the identifiers under which the hubs log the attempt. */
        String describeRun(Attempt attempt);
    }

    Attempt(Key key, long queryId, long chosenAtNanos, Membership membership) {
        this.membership = membership;
        this.key = key;
        this.queryId = queryId;
        completeAtNanos = chosenAtNanos;
    }

    /** Divides a cost of the running attempt among its members. */
    void chargeReportedCost(Cost cost) {
        chargeMembers(cost.divide(countChargedMembers()));
    }

    /** Charges what the reports have not covered. They lag, and the profile omits the steps that ran on other hubs. */
    void chargeProfile(RunQuery.Profile profile) {
        chargeMembers(profile.getCost(countChargedMembers()).max(reportedCost).subtract(reportedCost));
    }

    private int countChargedMembers() {
        return members.size() - lateMembers.size();
    }

    private void chargeMembers(Cost cost) {
        reportedCost = reportedCost.add(cost);
        members.stream().filter(query -> !lateMembers.contains(query)).forEach(query -> query.addCost(cost));
    }

    /** Applies the confirmation in the reply to a request that was sent at {@code sentAtNanos}. */
    void applyConfirmation(Confirmation confirmation, long sentAtNanos) {
        long confirmedNanos = sentAtNanos + confirmation.completeAtOffsetNanos();
        if (confirmedNanos - completeAtNanos < 0) {
            completeAtNanos = confirmedNanos;
        }
        unreachableSites = unreachableSites.union(confirmation.unreachableSites());
    }

    /** Returns whether the attempt's result is right under a later membership: its version has the same sites, those that it reads remain, and none that it leaves out has returned. */
    boolean isValidUnder(Membership later) {
        IntRanges absentSites = membership
                .findSites(key.version())
                .orElse(IntRanges.EMPTY)
                .intersect(later.getSitesAbsentSince(key.version()));
        return key.compiled().fragments().isEmpty()
                || (later.findSites(key.version()).equals(membership.findSites(key.version()))
                        && !later.getSites().subtract(membership.getSites()).intersects(key.excludedSites())
                        && !absentSites.intersects(slices.isEmpty() ? IntRanges.ALL : getSites()));
    }

    /** Returns the sites that the resolved slices read. */
    IntRanges getSites() {
        return slices.stream().filter(Attempt::readsData).map(Slice::sites).reduce(IntRanges.EMPTY, IntRanges::union);
    }

    /** Returns the sites on whose rows the result depends, which include site 0 if it reads a reference table. */
    IntRanges getSourceSites() {
        return hasReferenceLookup || !key.compiled().referenceColumns().isEmpty()
                ? getSites().union(IntRanges.of(SiteLink.REFERENCE_SITE_ID))
                : getSites();
    }

    /** Returns what a later leader needs to answer members with this attempt's result; null if it is no member's answer. */
    RunQuery.@Nullable Handover createHandover(long nowNanos) {
        List<PendingQuery> answered = members.stream()
                .filter(query -> query.stages.getCurrent().purpose() instanceof Stage.Answer)
                .toList();
        return answered.isEmpty()
                ? null
                : new RunQuery.Handover(
                        membership.version(),
                        answered.stream().map(query -> query.request.queryId()).toList(),
                        answered.stream()
                                .mapToLong(query -> getAgeNanos(query, nowNanos))
                                .max()
                                .orElseThrow(),
                        answered.stream().map(this::getLaggingSites).reduce(IntRanges.EMPTY, IntRanges::union),
                        key.excludedSites(),
                        indexEarlierCosts(answered));
    }

    /** The run's profile will cover what the hubs have reported for this attempt. */
    private Map<Long, Cost> indexEarlierCosts(List<PendingQuery> queries) {
        Map<Long, Cost> costs = new HashMap<>();
        for (PendingQuery query : queries) {
            Cost cost = Objects.requireNonNull(query.request.meter().cost().get())
                    .subtract(lateMembers.contains(query) ? Cost.ZERO : reportedCost)
                    .max(Cost.ZERO);
            if (!cost.equals(Cost.ZERO)) {
                costs.put(query.request.queryId(), cost);
            }
        }
        return costs;
    }

    /** Returns the age of a query's answer from this attempt, which also depends on its key queries. */
    long getAgeNanos(PendingQuery query, long nowNanos) {
        return streamWithKeyAttempts(query)
                .mapToLong(attempt -> nowNanos - attempt.completeAtNanos)
                .reduce(0, Math::max);
    }

    IntRanges getLaggingSites(PendingQuery query) {
        return streamWithKeyAttempts(query)
                .map(attempt -> attempt.unreachableSites)
                .reduce(query.retries.getLaggingSites(), IntRanges::union);
    }

    private Stream<Attempt> streamWithKeyAttempts(PendingQuery query) {
        return Stream.concat(query.stages.getKeyAttempts().stream(), Stream.of(this));
    }

    /** Returns what the planner must provide. A fragment without a site or a date reads nothing. */
    QueryDemand toDemand() {
        return new QueryDemand(
                queryId,
                slices.stream().filter(Attempt::readsData).toList(),
                key.compiled().reductions().stream()
                        .anyMatch(reduction -> reduction.basis() instanceof Reduction.TopN));
    }

    /** Returns the inputs of the residual, from the plan of {@link #toDemand}. */
    List<RunQuery.Input> createInputs(WindowPlan.QueryPlan plan) {
        List<List<Integer>> indexesByInput = Stream.<List<Integer>>generate(ArrayList::new)
                .limit(key.compiled().getInputCount())
                .toList();
        Iterator<List<Integer>> parts = plan.inputs().iterator();
        for (int index = 0; index < slices.size(); index++) {
            if (readsData(slices.get(index))) {
                indexesByInput.get(key.compiled().getInputIndex(index)).addAll(parts.next());
            }
        }
        return IntStream.range(0, indexesByInput.size())
                .mapToObj(index -> new RunQuery.Input(
                        AggregateRows.getColumns(slices.get(index).definition()), indexesByInput.get(index)))
                .toList();
    }

    static boolean readsData(Slice slice) {
        return !slice.sites().isEmpty() && !slice.dates().isEmpty();
    }
}
