package dev.carpool.planner.share;

import dev.carpool.core.IntRanges;
import dev.carpool.core.SharingMode;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.config.SiteLink;
import dev.carpool.planner.ClusterView;
import dev.carpool.planner.cost.CostModel;
import dev.carpool.planner.share.Need.Family;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** Assigns covers to every fragment of a window: match what is retained, invest, then share within the window. */
public final class SharingSearch {
    /** A few scans do not load a site, so a small window minimizes bytes alone, and a burst also counts its scans. */
    private static final int FREE_SCAN_COUNT = 20;

    private static final int FULL_PRICE_SCAN_COUNT = 200;

    /** The dearest requests of a window decide most of its bytes, so they may buy even after the deadline. */
    private static final int MIN_PURCHASE_TRIAL_COUNT = 8;

    private static final int MIN_BURST_REQUEST_COUNT = 20;
    private static final double MAX_REPEATED_MISS_SHARE = 0.1;

    private final Catalog catalog;
    private final SharingMode mode;
    private final Set<Mechanism> mechanisms;
    private final CostModel costModel;
    private final PushDown pushDown;
    private final NeedAnalyzer analyzer;
    private final CandidateGenerator generator;
    private final RetainedIndex retained;
    private final Investor investor;
    private final GroupMerger merger;
    private Budget budget = Budget.EMPTY;

    public SharingSearch(Catalog catalog, SharingMode mode, Set<Mechanism> mechanisms, CostModel costModel) {
        this.catalog = catalog;
        this.mode = mode;
        this.mechanisms = mechanisms;
        this.costModel = costModel;
        pushDown = new PushDown(catalog, costModel);
        analyzer = new NeedAnalyzer(costModel, pushDown);
        generator = new CandidateGenerator(catalog, costModel, pushDown, analyzer);
        retained = new RetainedIndex(catalog, costModel);
        investor = new Investor(new Market.Context(catalog, costModel, generator, retained));
        merger = new GroupMerger(catalog, costModel, pushDown);
    }

    public Request createRequest(Slice fragment) {
        return pushDown.createRequest(fragment);
    }

    /** Returns the bytes that a fragment would transfer now, if it were alone in its window and made no investment. */
    public double getMissingBytes(Slice fragment) {
        retained.refresh();
        return match(pushDown.createRequest(fragment, fragment.definition()), IntRanges.ALL, true)
                .getBytes();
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
    }

    /** Returns an action that takes back the covers and the credit of the searches that follow. */
    public Runnable saveState() {
        Budget savedBudget = budget;
        int plannedCount = retained.getPlannedCount();
        return () -> {
            budget = savedBudget;
            retained.truncatePlanned(plannedCount);
        };
    }

    public void forgetCover(Slice cover) {
        retained.removePlanned(cover);
    }

    public void rejectDeterminedKeys(Source source) {
        analyzer.rejectDeterminedKeys(source);
        retained.rejectDeterminedKeys(source);
    }

    /**
     * Returns a partition of the requests' parts into groups. Once isExpired holds, the requests that nothing retained
     * serves stay unshared.
     */
    public List<Group> search(List<Request> requests, ClusterView view, BooleanSupplier isExpired) {
        if (mode == SharingMode.NONE) {
            return requests.stream().map(Group::ofOwnCover).toList();
        }
        retained.refresh();
        Window window = new Window(view, isExpired);
        if (mode == SharingMode.WINDOW) {
            return window.share(requests);
        }
        List<Group> groups = window.shareWithRetained(requests);
        budget = budget.add(
                requests.stream()
                        .mapToDouble(request ->
                                request.ownBytes * request.getQueryIds().size())
                        .sum(),
                groups.stream().mapToDouble(Group::bytes).sum(),
                requests.size());
        return groups;
    }

    private Match match(Request request, IntRanges connectedSites, boolean allowsLookups) {
        List<Holding> holdings = retained.findCovering(request.fragment.definition());
        if (!allowsLookups) {
            holdings.removeIf(holding -> holding.hasLookup);
        }
        IntRanges sites = request.fragment.sites();
        IntRanges offlineSites = connectedSites.containsAll(sites) ? IntRanges.EMPTY : sites.subtract(connectedSites);
        return new Match(request, holdings, offlineSites, mechanisms.contains(Mechanism.SPLITTING));
    }

    /** The search of one window. */
    private final class Window {
        private final Market.Terms terms;
        private final BooleanSupplier isExpired;
        private final List<Group> groups = new ArrayList<>();
        private final List<Request> unserved = new ArrayList<>();

        /** This window's own savings are not included, so a cold burst does not wait for speculation. */
        private double creditBytes = budget.getCreditBytes();

        Window(ClusterView view, BooleanSupplier isExpired) {
            this.isExpired = isExpired;
            terms = new Market.Terms(
                    budget.getRentMultiplier(),
                    WaitLimit.forTopology(view.topology()),
                    view.connectedSites().values().stream().reduce(IntRanges.EMPTY, IntRanges::union));
        }

        List<Group> shareWithRetained(List<Request> requests) {
            // All rent is charged before the first purchase, which then reflects the whole window.
            List<Match> misses = new ArrayList<>();
            for (Request request : requests) {
                Match match = match(request, terms.connectedSites(), allowsLookups(request));
                Optional<Need> need =
                        match.getCost() > 0 && !match.hasOfflineSite() ? findInvestableNeed(request) : Optional.empty();
                if (need.isPresent()) {
                    investor.charge(need.get(), request.fragment.sites(), match.gap, match.getCost());
                    misses.add(match);
                } else {
                    rent(match);
                }
            }
            // A burst that is almost all held repeats an earlier one, so the rent of that one will not recur.
            boolean isRepeatedBurst = requests.size() >= MIN_BURST_REQUEST_COUNT
                    && misses.stream().filter(miss -> miss.getBytes() > 0).count()
                            < MAX_REPEATED_MISS_SHARE * requests.size();
            misses.sort(Comparator.comparingDouble(match -> -match.getCost()));
            int plannedCount = retained.getPlannedCount();
            for (int index = 0; index < misses.size(); index++) {
                Match miss = misses.get(index);
                Match match = retained.getPlannedCount() == plannedCount
                        ? miss
                        : match(miss.request, terms.connectedSites(), true);
                if (isRepeatedBurst || (index >= MIN_PURCHASE_TRIAL_COUNT && isExpired.getAsBoolean()) || !buy(match)) {
                    rent(match);
                }
            }
            share(unserved).forEach(group -> addGroup(group.cover(), group.requests()));
            return groups;
        }

        List<Group> share(List<Request> requests) {
            if (!mechanisms.contains(Mechanism.WINDOW_SHARING)) {
                return requests.stream().map(Group::ofOwnCover).toList();
            }
            double scanWeight = Math.clamp(
                    (double) (requests.size() - FREE_SCAN_COUNT) / (FULL_PRICE_SCAN_COUNT - FREE_SCAN_COUNT), 0, 1);
            List<Group> shared = new ArrayList<>();
            List<Group> withoutLookups = new ArrayList<>();
            Map<Family, Map<Request, Need>> families = new LinkedHashMap<>();
            for (Request request : requests) {
                Optional<Need> need = isExpired.getAsBoolean() ? Optional.empty() : analyzer.findNeed(request);
                if (!allowsLookups(request)) {
                    withoutLookups.add(Group.ofOwnCover(request));
                } else if (need.isEmpty()) {
                    shared.add(Group.ofOwnCover(request));
                } else {
                    families.computeIfAbsent(need.get().family(), _ -> new LinkedHashMap<>())
                            .put(request, need.get());
                }
            }
            families.forEach((family, needs) -> shared.addAll(
                    new WindowCoverSearch(catalog, costModel, analyzer, terms.waitLimit(), scanWeight, family, needs)
                            .search(generator, isExpired)));
            withoutLookups.addAll(merger.merge(shared, scanWeight, isExpired));
            return withoutLookups;
        }

        /** While site 0 is offline, a cover with a lookup would make a fragment without one stale. */
        private boolean allowsLookups(Request request) {
            return terms.connectedSites().contains(SiteLink.REFERENCE_SITE_ID)
                    || Holding.hasLookup(request.fragment.definition());
        }

        private Optional<Need> findInvestableNeed(Request request) {
            return mechanisms.contains(Mechanism.INVESTMENT) && allowsLookups(request)
                    ? analyzer.findNeed(request)
                    : Optional.empty();
        }

        /** A request that needs no transfer does not wait for a purchase. */
        private boolean buy(Match match) {
            if (match.getBytes() == 0 || creditBytes <= 0) {
                return false;
            }
            double budgetBytes = creditBytes + match.getBytes();
            Optional<Slice> purchase = findInvestableNeed(match.request)
                    .filter(_ -> !match.gap.isEmpty())
                    .flatMap(need ->
                            investor.getMarket(need.family(), isExpired).findPurchase(need, match, terms, budgetBytes));
            purchase.ifPresent(cover -> {
                match.assignHeldDates(match.gap, groups::add);
                creditBytes -= Math.max(
                        0, addGroup(cover, List.of(match.request.createPart(cover.dates()))) - match.getBytes());
                IntRanges rentedDates = match.gap.subtract(cover.dates());
                if (!rentedDates.isEmpty()) {
                    unserved.add(match.request.createPart(rentedDates));
                }
            });
            return purchase.isPresent();
        }

        private void rent(Match match) {
            Match.Rental rental = match.rental;
            match.assignHeldDates(rental == null ? IntRanges.EMPTY : rental.dates(), groups::add);
            if (rental != null) {
                Request part = match.request.createPart(rental.dates());
                Holding holding = rental.holding();
                if (holding == null) {
                    unserved.add(part);
                } else {
                    addGroup(PushDown.withDefinition(part.fragment, holding.definition), List.of(part));
                }
            }
        }

        /** Returns the bytes that the cover adds to what is retained. */
        private double addGroup(Slice cover, List<Request> requests) {
            groups.add(new Group(cover, requests, retained.add(cover)));
            return groups.getLast().bytes();
        }
    }
}
