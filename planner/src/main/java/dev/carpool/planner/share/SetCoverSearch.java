package dev.carpool.planner.share;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.planner.cost.CostModel;
import dev.carpool.planner.cost.DefinitionCache;
import dev.carpool.planner.cost.ScanPrice;
import dev.carpool.planner.cost.SizeEstimate;
import dev.carpool.planner.cost.TableProfile;
import dev.carpool.planner.share.AccessPattern.CandidateGroup;
import dev.carpool.planner.share.CandidateGenerator.Candidate;
import dev.carpool.planner.share.SharedAggregateOption.Member;
import dev.carpool.planner.share.SharedAggregateOption.MemberSubset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * Chooses widened shared aggregates for the requests of one candidate group in one window, by lazy greedy weighted set
 * cover. Every request starts on its own shared aggregate, so the plan is valid whenever the search stops.
 */
final class SetCoverSearch {
    private static final int MIN_PARALLEL_MEMBER_COUNT = 200;

    private final Catalog catalog;
    private final CostModel costModel;
    private final AccessPatternAnalyzer analyzer;
    private final CandidateGroup candidateGroup;
    private final ScanPrice scanPrice;
    private final List<Member> members = new ArrayList<>();
    private final Map<AccessPattern, List<Member>> membersByPattern = new LinkedHashMap<>();
    private final Map<IntRanges, List<Member>> membersByDates = new LinkedHashMap<>();
    private final double[] siteRowCounts;

    SetCoverSearch(
            Catalog catalog,
            CostModel costModel,
            AccessPatternAnalyzer analyzer,
            WaitLimit waitLimit,
            ScanPrice scanPrice,
            CandidateGroup candidateGroup,
            Map<Request, AccessPattern> patterns) {
        this.catalog = catalog;
        this.costModel = costModel;
        this.analyzer = analyzer;
        this.candidateGroup = candidateGroup;
        this.scanPrice = scanPrice;
        TableProfile profile = costModel.getProfile(candidateGroup.source());
        Map<IntRanges, long[]> siteMasks = new HashMap<>();
        int[] siteIds = patterns.keySet().stream()
                .map(request -> request.fragment.sites())
                .distinct()
                .reduce(IntRanges.EMPTY, IntRanges::union)
                .stream()
                .toArray();
        siteRowCounts = Arrays.stream(siteIds).mapToDouble(profile::getRowCount).toArray();
        patterns.forEach((request, pattern) -> {
            long[] sites = siteMasks.computeIfAbsent(request.fragment.sites(), ranges -> {
                BitSet indexes = new BitSet();
                ranges.stream().forEach(siteId -> indexes.set(Arrays.binarySearch(siteIds, siteId)));
                return toMask(indexes, siteIds.length);
            });
            Member member = new Member(
                    request,
                    pattern,
                    sites,
                    toMask(request.days, profile.getSpanDays()),
                    scanPrice,
                    waitLimit.getMaxBytes(request));
            members.add(member);
            membersByPattern.computeIfAbsent(pattern, _ -> new ArrayList<>()).add(member);
            membersByDates
                    .computeIfAbsent(request.fragment.dates(), _ -> new ArrayList<>())
                    .add(member);
        });
        membersByDates.values().removeIf(sameDates -> sameDates.size() < 2);
    }

    /** Returns a partition of the requests into groups. */
    List<RequestGroup> search(CandidateGenerator generator, BooleanSupplier isExpired) {
        List<RequestGroup> groups = new ArrayList<>();
        PriorityQueue<MemberSubset> queue = new PriorityQueue<>(
                Comparator.comparingDouble(MemberSubset::saving).reversed());
        if (members.size() > 1) {
            queue.addAll(evaluateCandidates(generator, isExpired));
        }
        // Past the deadline, the choices already evaluated are still taken, but none is evaluated twice.
        while (!queue.isEmpty()) {
            MemberSubset choice = queue.remove().option().evaluate();
            if (choice == null) {
                continue;
            }
            MemberSubset nextChoice = queue.peek();
            boolean isLate = isExpired.getAsBoolean();
            if (nextChoice == null || choice.saving() >= nextChoice.saving() || isLate) {
                Optional<RequestGroup> group = createGroup(choice);
                group.ifPresent(groups::add);
                if (group.isEmpty() || isLate) {
                    continue;
                }
            }
            queue.add(choice);
        }
        members.stream()
                .filter(member -> !member.isAssigned)
                .forEach(member -> groups.add(RequestGroup.ofOwnSharedAggregate(member.request)));
        return groups;
    }

    private List<MemberSubset> evaluateCandidates(CandidateGenerator generator, BooleanSupplier isExpired) {
        Map<AccessPattern, Double> weights = new LinkedHashMap<>();
        membersByPattern.forEach((pattern, samePattern) -> weights.put(
                pattern,
                samePattern.stream().mapToDouble(member -> member.ownCost).sum()));
        List<SharedAggregateOption> options = new ArrayList<>();
        for (Candidate candidate : generator.generate(candidateGroup, weights, isExpired)) {
            if (!isExpired.getAsBoolean()) {
                addOptions(candidate, options);
            }
        }
        return (members.size() >= MIN_PARALLEL_MEMBER_COUNT ? options.parallelStream() : options.stream())
                .map(option -> {
                    option.rankMembers();
                    return option.evaluate();
                })
                .filter(Objects::nonNull)
                .toList();
    }

    /** A candidate is one option with the date key, and one without it for each date range that recurs. */
    private void addOptions(Candidate candidate, List<SharedAggregateOption> options) {
        List<Member> covered = new ArrayList<>();
        Set<AccessPattern> undatedPatterns = Collections.newSetFromMap(new IdentityHashMap<>());
        membersByPattern.forEach((pattern, samePattern) -> {
            if (candidate.covers(pattern.attributes())) {
                covered.addAll(samePattern);
                if (candidate.coversWithoutDate(pattern.attributes())) {
                    undatedPatterns.add(samePattern.getFirst().pattern);
                }
            }
        });
        addOption(candidate, covered, true, options);
        for (List<Member> sameDates : undatedPatterns.isEmpty() ? List.<List<Member>>of() : membersByDates.values()) {
            List<Member> undated = new ArrayList<>();
            for (Member member : sameDates) {
                if (undatedPatterns.contains(member.pattern)) {
                    undated.add(member);
                }
            }
            addOption(candidate, undated, false, options);
        }
    }

    private void addOption(
            Candidate candidate, List<Member> covered, boolean isDated, List<SharedAggregateOption> options) {
        // The estimate without measures is a lower bound that needs no new definition.
        if (covered.size() > 1
                && SharedAggregateOption.canSaveCost(candidate.getEstimate(Set.of(), isDated), covered)) {
            SizeEstimate estimate = candidate.getEstimate(getMeasures(covered), isDated);
            if (SharedAggregateOption.canSaveCost(estimate, covered)) {
                options.add(new SharedAggregateOption(candidate, isDated, estimate, covered, siteRowCounts));
            }
        }
    }

    /** Narrows the shared aggregate to the measures of the chosen requests, and assigns them if it then saves anything. */
    private Optional<RequestGroup> createGroup(MemberSubset choice) {
        AggregateDefinition definition = analyzer.createDefinition(
                candidateGroup, choice.option().candidate.keys, getMeasures(choice.members()), choice.option().isDated);
        DefinitionCache<Boolean> isServed = new DefinitionCache<>(fragment ->
                Rollup.fromAggregateRows(definition, fragment, catalog).isPresent());
        List<Member> served = choice.members().stream()
                .filter(member -> isServed.get(member.request.fragment.definition()))
                .toList();
        List<Request> requests = served.stream().map(member -> member.request).toList();
        Slice sharedAggregate =
                new Slice(definition, computeUnion(requests, Slice::sites), computeUnion(requests, Slice::dates));
        if (costModel.getCost(sharedAggregate, scanPrice)
                >= served.stream().mapToDouble(member -> member.ownCost).sum()) {
            return Optional.empty();
        }
        served.forEach(member -> member.isAssigned = true);
        return Optional.of(new RequestGroup(sharedAggregate, requests, costModel.getBytes(sharedAggregate)));
    }

    private static IntRanges computeUnion(List<Request> requests, Function<Slice, IntRanges> getRanges) {
        IntRanges union = IntRanges.EMPTY;
        for (Request request : requests) {
            IntRanges ranges = getRanges.apply(request.fragment);
            union = union.containsAll(ranges) ? union : union.union(ranges);
        }
        return union;
    }

    private static Set<Measure> getMeasures(List<Member> covered) {
        Set<AccessPattern> visited = Collections.newSetFromMap(new IdentityHashMap<>());
        Set<Measure> measures = new HashSet<>();
        for (Member member : covered) {
            if (visited.add(member.pattern)) {
                measures.addAll(member.pattern.measures());
            }
        }
        return measures;
    }

    private static long[] toMask(BitSet bits, int bitCount) {
        return Arrays.copyOf(bits.toLongArray(), Math.ceilDiv(bitCount, Long.SIZE));
    }
}
