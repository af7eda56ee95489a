package dev.carpool.planner.share;

import dev.carpool.core.SharingMode;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.expression.Expressions;
import dev.carpool.planner.ClusterView;
import dev.carpool.planner.cost.CostModel;
import dev.carpool.planner.share.Need.Family;
import dev.carpool.planner.share.RetainedIndex.Holding;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Assigns a cover to every fragment of a window: match what is retained, invest, then share within the window. */
public final class SharingSearch {
    /** Speculation may exceed the savings so far by this share of the unshared bytes. */
    private static final double SPECULATION_ALLOWANCE = 0.02;

    private final Catalog catalog;
    private final SharingMode mode;
    private final CostModel costModel;
    private final PushDown pushDown;
    private final NeedAnalyzer analyzer;
    private final CandidateGenerator generator;
    private final RetainedIndex retained;
    private final Investor investor;
    private final GroupMerger merger;
    private final Set<Source> sourcesWithViolation = new HashSet<>();

    /**
     * The bytes saved so far against planning each query alone. Only savings pay for speculation, so a workload
     * without overlap costs hardly more than it would without sharing.
     */
    private double creditBytes;

    public SharingSearch(Catalog catalog, SharingMode mode, CostModel costModel) {
        this.catalog = catalog;
        this.mode = mode;
        this.costModel = costModel;
        pushDown = new PushDown(catalog, costModel);
        analyzer = new NeedAnalyzer(costModel, pushDown);
        generator = new CandidateGenerator(catalog, costModel, pushDown, analyzer);
        retained = new RetainedIndex(catalog, costModel);
        investor = new Investor(catalog, costModel, generator, retained);
        merger = new GroupMerger(catalog, costModel, pushDown);
    }

    public Request createRequest(Slice fragment) {
        return pushDown.createRequest(fragment);
    }

    public double getMissingBytes(Slice fragment) {
        return findCheapest(new Request(fragment, fragment, costModel), retained.findCovering(fragment))
                .bytes();
    }

    /** Drops what was derived from earlier statistics. */
    public void invalidateStatistics() {
        analyzer.invalidate();
    }

    public void completeTransfer(Slice cover) {
        retained.complete(cover);
    }

    public void replaceRetained(List<Slice> slices) {
        retained.replace(slices);
        sourcesWithViolation.forEach(retained::removeDetermined);
    }

    /** Returns an action that takes back the covers and the credit of the searches that follow. */
    public Runnable saveState() {
        double savedCreditBytes = creditBytes;
        int plannedCount = retained.getPlannedCount();
        return () -> {
            creditBytes = savedCreditBytes;
            retained.truncatePlanned(plannedCount);
        };
    }

    public void forgetCover(Slice cover) {
        retained.removePlanned(cover);
    }

    public void rejectDeterminedKeys(Source source) {
        sourcesWithViolation.add(source);
        analyzer.rejectDeterminedKeys(source);
        retained.removeDetermined(source);
    }

    /** Returns a partition of the requests into groups. Once isExpired holds, the remaining requests stay unshared. */
    public List<Group> search(List<Request> requests, ClusterView view, BooleanSupplier isExpired) {
        if (retained.rebuildIfOutdated()) {
            sourcesWithViolation.forEach(retained::removeDetermined);
        }
        WaitLimit waitLimit = WaitLimit.forTopology(view.topology());
        if (view.connectedSites().values().stream().anyMatch(sites -> sites.contains(SiteLink.REFERENCE_SITE_ID))) {
            return share(requests, waitLimit, isExpired);
        }
        // While site 0 is offline, a cover with a lookup would make a fragment without one stale.
        List<Group> groups = new ArrayList<>();
        List<Request> withLookups = new ArrayList<>();
        for (Request request : requests) {
            if (hasLookup(request.fragment.definition())) {
                withLookups.add(request);
            } else {
                groups.add(findCheapest(
                        request,
                        retained.findCovering(request.fragment).stream()
                                .filter(holding -> !hasLookup(holding.definition))
                                .toList()));
            }
        }
        groups.addAll(share(withLookups, waitLimit, isExpired));
        return groups;
    }

    private static boolean hasLookup(AggregateDefinition definition) {
        return definition
                .streamExpressions()
                .flatMap(Expressions::streamLookups)
                .findAny()
                .isPresent();
    }

    private List<Group> share(List<Request> requests, WaitLimit waitLimit, BooleanSupplier isExpired) {
        return switch (mode) {
            case NONE -> requests.stream().map(Group::ofOwnCover).toList();
            case WINDOW -> shareWithinWindow(requests, waitLimit, isExpired);
            case FULL -> shareWithRetained(requests, waitLimit, isExpired);
        };
    }

    private List<Group> shareWithinWindow(List<Request> requests, WaitLimit waitLimit, BooleanSupplier isExpired) {
        List<Group> groups = new ArrayList<>();
        Map<Family, Map<Request, Need>> families = new LinkedHashMap<>();
        for (Request request : requests) {
            Need need =
                    isExpired.getAsBoolean() ? null : analyzer.findNeed(request).orElse(null);
            if (need == null) {
                groups.add(Group.ofOwnCover(request));
            } else {
                families.computeIfAbsent(need.family(), _ -> new LinkedHashMap<>())
                        .put(request, need);
            }
        }
        families.forEach((family, needs) ->
                groups.addAll(new WindowCoverSearch(catalog, costModel, analyzer, waitLimit, family, needs)
                        .search(generator, isExpired)));
        return merger.merge(groups, isExpired);
    }

    private List<Group> shareWithRetained(List<Request> requests, WaitLimit waitLimit, BooleanSupplier isExpired) {
        List<Group> groups = new ArrayList<>();
        List<Request> misses = new ArrayList<>();
        for (Request request : requests) {
            creditBytes += request.ownBytes * request.queryIds.size() * (1 + SPECULATION_ALLOWANCE);
            Group match = findCheapest(
                    request, isExpired.getAsBoolean() ? List.of() : retained.findCovering(request.fragment));
            if (match.bytes() == 0) {
                groups.add(match);
            } else {
                misses.add(request);
                analyzer.findNeed(request).ifPresent(need -> investor.charge(need, request, match.bytes()));
            }
        }

        // What the misses would cost without speculation is set aside first, and returned as each one is served.
        List<Group> shared = shareWithinWindow(misses, waitLimit, isExpired);
        Map<Request, Double> reservedBytes = new HashMap<>();
        for (Group group : shared) {
            double ownBytes = group.requests().stream()
                    .mapToDouble(request -> request.ownBytes)
                    .sum();
            group.requests()
                    .forEach(request ->
                            reservedBytes.put(request, group.bytes() * request.ownBytes / Math.max(1, ownBytes)));
            creditBytes -= group.bytes();
        }

        List<Request> unserved = new ArrayList<>();
        misses.sort(Comparator.comparingDouble(request -> -request.ownBytes));
        for (Request request : misses) {
            double reserved = reservedBytes.getOrDefault(request, 0.0);
            Group group = isExpired.getAsBoolean() ? null : findRetainedCover(request, reserved, waitLimit, isExpired);
            if (group == null) {
                unserved.add(request);
            } else {
                creditBytes += reserved - group.bytes();
                retained.add(group.cover());
                groups.add(group);
            }
        }
        for (Group group :
                unserved.size() == misses.size() ? shared : shareWithinWindow(unserved, waitLimit, isExpired)) {
            retained.add(group.cover());
            groups.add(group);
        }
        return groups;
    }

    /** Returns a purchase, or the extension of a retained aggregate; null if the request is cheaper without. */
    private @Nullable Group findRetainedCover(
            Request request, double reservedBytes, WaitLimit waitLimit, BooleanSupplier isExpired) {

        List<Holding> holdings = retained.findCovering(request.fragment);
        Group cheapest = findCheapest(request, holdings);
        Need need = analyzer.findNeed(request).orElse(null);
        if (cheapest.bytes() > 0 && need != null) {
            Optional<Group> purchase = investor.getMarket(need.family(), isExpired)
                    .findPurchase(need, request, holdings, waitLimit, creditBytes + reservedBytes);
            if (purchase.isPresent()) {
                return purchase.get();
            }
        }
        return cheapest.bytes() < request.ownBytes ? cheapest : null;
    }

    /** Returns the cover with the fewest missing bytes. Among complete ones, the smallest is the cheapest to roll up. */
    private Group findCheapest(Request request, List<Holding> holdings) {
        Group best = Group.ofOwnCover(request);
        double bestSize = Double.POSITIVE_INFINITY;
        for (Holding holding : holdings) {
            double missingBytes = holding.getMissingBytes(request.fragment.sites(), request.fragment.dates());
            if (missingBytes <= best.bytes()) {
                double size =
                        costModel.getEstimate(holding.definition).getBytes(request.volume, request.days.cardinality());
                if (missingBytes < best.bytes() || size < bestSize) {
                    best = new Group(
                            PushDown.withDefinition(request.fragment, holding.definition),
                            List.of(request),
                            missingBytes);
                    bestSize = size;
                }
            }
        }
        return best;
    }
}
