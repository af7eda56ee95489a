package dev.carpool.planner.share;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.planner.cost.CostModel;
import dev.carpool.planner.cost.SizeEstimate;
import dev.carpool.planner.cost.TableProfile;
import dev.carpool.planner.cost.TableProfile.SiteVolume;
import dev.carpool.planner.share.CandidateGenerator.Candidate;
import dev.carpool.planner.share.Need.Family;
import java.util.ArrayList;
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
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses widened covers for the requests of one family in one window, by lazy greedy weighted set cover. Every
 * request starts on its own cover, so the plan is valid whenever the search stops.
 */
final class WindowCoverSearch {
    private final Catalog catalog;
    private final CostModel costModel;
    private final NeedAnalyzer analyzer;
    private final WaitLimit waitLimit;
    private final Family family;
    private final Map<Request, Need> needs;
    private final Set<Request> assigned = new HashSet<>();
    private final Map<Request, BitSet> siteSets = new HashMap<>();

    WindowCoverSearch(
            Catalog catalog,
            CostModel costModel,
            NeedAnalyzer analyzer,
            WaitLimit waitLimit,
            Family family,
            Map<Request, Need> needs) {
        this.catalog = catalog;
        this.costModel = costModel;
        this.analyzer = analyzer;
        this.waitLimit = waitLimit;
        this.family = family;
        this.needs = needs;
    }

    /** Returns a partition of the requests into groups. */
    List<Group> search(CandidateGenerator generator, BooleanSupplier isExpired) {
        List<Group> groups = new ArrayList<>();
        PriorityQueue<Choice> queue = new PriorityQueue<>(
                Comparator.comparingDouble(Choice::getSaving).reversed());
        if (needs.size() > 1) {
            Map<Need, Double> weights = new LinkedHashMap<>();
            needs.forEach((request, need) -> weights.merge(need, request.ownBytes, Double::sum));
            for (Candidate candidate : generator.generate(family, weights, isExpired)) {
                if (!isExpired.getAsBoolean()) {
                    addOptions(candidate, queue);
                }
            }
        }
        while (!queue.isEmpty() && !isExpired.getAsBoolean()) {
            Choice choice = evaluate(queue.remove().option());
            if (choice == null) {
                continue;
            }
            Choice runnerUp = queue.peek();
            if (runnerUp == null || choice.getSaving() >= runnerUp.getSaving()) {
                Group group = createGroup(choice);
                if (group == null) {
                    continue;
                }
                groups.add(group);
                assigned.addAll(group.requests());
            }
            queue.add(choice);
        }
        needs.keySet().stream()
                .filter(request -> !assigned.contains(request))
                .map(Group::ofOwnCover)
                .forEach(groups::add);
        return groups;
    }

    /** A candidate is one option with the date key, and one without it for each date range that recurs. */
    private void addOptions(Candidate candidate, PriorityQueue<Choice> queue) {
        List<Request> members = needs.keySet().stream()
                .filter(request -> candidate.covers(getNeed(request).attributes()))
                .toList();
        addOption(candidate, members, true, queue);
        members.stream()
                .filter(request -> candidate.coversWithoutDate(getNeed(request).attributes()))
                .collect(Collectors.groupingBy(
                        request -> request.fragment.dates(), LinkedHashMap::new, Collectors.toList()))
                .values()
                .forEach(sameDates -> addOption(candidate, sameDates, false, queue));
    }

    private void addOption(Candidate candidate, List<Request> requests, boolean isDated, PriorityQueue<Choice> queue) {
        if (requests.size() < 2) {
            return;
        }
        Set<Measure> measures = getMeasures(requests);
        SizeEstimate estimate = candidate.getEstimate(measures, isDated);
        List<Member> ranked = new ArrayList<>();
        double totalShare = 0;
        for (Request request : requests) {
            double coverBytes = estimate.getBytes(request.volume, request.days.cardinality());
            if (waitLimit.allows(request, coverBytes)) {
                ranked.add(new Member(request, request.ownBytes / Math.max(1, coverBytes)));
                totalShare += ranked.getLast().share();
            }
        }
        // A cover is at least as large as its part for any one member, so it pays only if the shares exceed 1.
        if (totalShare <= 1) {
            return;
        }
        ranked.sort(Comparator.comparingDouble(member -> -member.share()));
        List<Request> members = ranked.stream().map(Member::request).toList();
        Choice choice = evaluate(new Option(candidate, isDated, estimate, members));
        if (choice != null) {
            queue.add(choice);
        }
    }

    /** Takes the prefix of the members that saves most, then every member that it contains at no further cost. */
    private @Nullable Choice evaluate(Option option) {
        TableProfile profile = costModel.getProfile(family.source());
        BitSet days = new BitSet();
        BitSet sites = new BitSet();
        SiteVolume volume = SiteVolume.NONE;
        double coverBytes = 0;
        List<Extent> extents = new ArrayList<>();
        List<Request> members = option.members().stream()
                .filter(request -> !assigned.contains(request))
                .toList();
        for (Request request : members) {
            if (!extents.isEmpty() && containsAll(days, request.days) && containsAll(sites, getSites(request))) {
                continue;
            }
            BitSet newSites = (BitSet) getSites(request).clone();
            newSites.andNot(sites);
            int dayCount = days.cardinality();
            days.or(request.days);
            if (!newSites.isEmpty() || days.cardinality() > dayCount) {
                sites.or(newSites);
                volume = newSites.stream()
                        .mapToObj(siteId -> SiteVolume.of(profile.getRowCount(siteId)))
                        .reduce(volume, SiteVolume::add);
                coverBytes = option.estimate().getBytes(volume, days.cardinality());
                extents.add(new Extent((BitSet) sites.clone(), (BitSet) days.clone(), coverBytes));
            }
        }
        // The extents are nested, so each member is contained in all of them from some index on.
        double[] gains = new double[extents.size() + 1];
        int[] firstExtents = new int[members.size()];
        for (int index = 0; index < members.size(); index++) {
            firstExtents[index] = findFirstContaining(extents, members.get(index));
            gains[firstExtents[index]] += members.get(index).ownBytes;
        }
        int best = -1;
        double bestSaving = 0;
        double gain = 0;
        for (int index = 0; index < extents.size(); index++) {
            gain += gains[index];
            if (gain - extents.get(index).bytes() > bestSaving) {
                best = index;
                bestSaving = gain - extents.get(index).bytes();
            }
        }
        int lastExtent = best;
        List<Request> chosen = IntStream.range(0, members.size())
                .filter(index -> firstExtents[index] <= lastExtent)
                .mapToObj(members::get)
                .toList();
        return chosen.size() < 2 ? null : new Choice(option, chosen, bestSaving);
    }

    private int findFirstContaining(List<Extent> extents, Request request) {
        int low = 0;
        int high = extents.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            Extent extent = extents.get(middle);
            if (containsAll(extent.days(), request.days) && containsAll(extent.sites(), getSites(request))) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    private static boolean containsAll(BitSet set, BitSet subset) {
        BitSet rest = (BitSet) subset.clone();
        rest.andNot(set);
        return rest.isEmpty();
    }

    /** Narrows the cover to the measures of the chosen requests. Returns null if it then saves nothing. */
    private @Nullable Group createGroup(Choice choice) {
        AggregateDefinition definition = analyzer.createDefinition(
                family,
                choice.option().candidate().keys,
                getMeasures(choice.requests()),
                choice.option().isDated());
        List<Request> requests = choice.requests().stream()
                .filter(request -> isServed(request, definition))
                .toList();
        Slice cover = new Slice(
                definition,
                requests.stream().map(request -> request.fragment.sites()).reduce(IntRanges.EMPTY, IntRanges::union),
                requests.stream().map(request -> request.fragment.dates()).reduce(IntRanges.EMPTY, IntRanges::union));
        double bytes = costModel.getBytes(cover);
        return bytes
                        < requests.stream()
                                .mapToDouble(request -> request.ownBytes)
                                .sum()
                ? new Group(cover, requests, bytes)
                : null;
    }

    private boolean isServed(Request request, AggregateDefinition cover) {
        return Rollup.fromCells(cover, request.fragment.definition(), catalog).isPresent();
    }

    private Set<Measure> getMeasures(List<Request> requests) {
        Set<Set<Measure>> visited = Collections.newSetFromMap(new IdentityHashMap<>());
        return requests.stream()
                .map(request -> getNeed(request).measures())
                .filter(visited::add)
                .flatMap(Set::stream)
                .collect(Collectors.toSet());
    }

    private Need getNeed(Request request) {
        return Objects.requireNonNull(needs.get(request));
    }

    private BitSet getSites(Request request) {
        return siteSets.computeIfAbsent(
                request, _ -> request.fragment.sites().stream().collect(BitSet::new, BitSet::set, BitSet::or));
    }

    /** A cover that might be chosen, with the requests that it can serve, those that fill most of it first. */
    private record Option(Candidate candidate, boolean isDated, SizeEstimate estimate, List<Request> members) {}

    /** {@code share} is the request's own bytes over the bytes of the cover on the request's sites and dates. */
    private record Member(Request request, double share) {}

    private record Extent(BitSet sites, BitSet days, double bytes) {}

    private record Choice(Option option, List<Request> requests, double saving) {
        double getSaving() {
            return saving;
        }
    }
}
