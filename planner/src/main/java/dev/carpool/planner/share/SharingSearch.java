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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** Assigns covers to every fragment of a window: match what is retained, then share within the window. */
public final class SharingSearch {
    /** A few scans do not load a site, so a small window minimizes bytes alone, and a burst also counts its scans. */
    private static final int FREE_SCAN_COUNT = 20;

    private static final int FULL_COST_SCAN_COUNT = 200;

    private final Catalog catalog;
    private final SharingMode mode;
    private final Set<Mechanism> mechanisms;
    private final CostModel costModel;
    private final PushDown pushDown;
    private final NeedAnalyzer analyzer;
    private final CandidateGenerator generator;
    private final RetainedIndex retained;
    private final HeldColumnIndex heldColumns;
    private final GroupMerger merger;

    public SharingSearch(
            Catalog catalog,
            SharingMode mode,
            Set<Mechanism> mechanisms,
            CostModel costModel,
            HeldColumnIndex heldColumns) {
        this.catalog = catalog;
        this.mode = mode;
        this.mechanisms = mechanisms;
        this.costModel = costModel;
        pushDown = new PushDown(catalog, costModel);
        analyzer = new NeedAnalyzer(costModel, pushDown);
        generator = new CandidateGenerator(catalog, costModel, pushDown, analyzer);
        retained = new RetainedIndex(catalog, costModel);
        this.heldColumns = heldColumns;
        merger = new GroupMerger(catalog, costModel, pushDown);
    }

    public Request createRequest(Slice fragment) {
        return pushDown.createRequest(fragment);
    }

    /** Returns the bytes that a fragment would transfer now, if it were alone in its window. */
    public double getMissingBytes(Slice fragment) {
        double missingShare = heldColumns.getMissingShare(fragment);
        if (missingShare == 0) {
            return 0;
        }
        retained.refresh();
        return missingShare
                * match(pushDown.createRequest(fragment, fragment.definition()), IntRanges.ALL, true)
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

    /** Returns an action that takes back the covers of the searches that follow. */
    public Runnable saveState() {

        int plannedCount = retained.getPlannedCount();
        return () -> retained.truncatePlanned(plannedCount);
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
        WindowSearch window = new WindowSearch(view, isExpired);
        return mode == SharingMode.WINDOW ? window.share(requests) : window.shareWithRetained(requests);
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
    private final class WindowSearch {
        private final WaitLimit waitLimit;
        private final IntRanges connectedSites;
        private final BooleanSupplier isExpired;
        private final List<Group> groups = new ArrayList<>();
        private final List<Request> unserved = new ArrayList<>();

        WindowSearch(ClusterView view, BooleanSupplier isExpired) {
            this.isExpired = isExpired;
            waitLimit = WaitLimit.forTopology(view.topology());
            connectedSites = view.connectedSites().values().stream().reduce(IntRanges.EMPTY, IntRanges::union);
        }

        List<Group> shareWithRetained(List<Request> requests) {
            for (Request request : requests) {
                if (heldColumns.getMissingShare(request.fragment) == 0) {
                    // A hub fetches the cover only if it has lost the columns since its report.
                    groups.add(new Group(request.ownCover, List.of(request), 0));
                } else {
                    assignMatch(match(request, connectedSites, allowsLookups(request)));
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
                    (double) (requests.size() - FREE_SCAN_COUNT) / (FULL_COST_SCAN_COUNT - FREE_SCAN_COUNT), 0, 1);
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
                    new WindowCoverSearch(catalog, costModel, analyzer, waitLimit, scanWeight, family, needs)
                            .search(generator, isExpired)));
            withoutLookups.addAll(merger.merge(shared, scanWeight, isExpired));
            return withoutLookups;
        }

        /** While site 0 is offline, a cover with a lookup would make a fragment without one stale. */
        private boolean allowsLookups(Request request) {
            return connectedSites.contains(SiteLink.REFERENCE_SITE_ID)
                    || Holding.hasLookup(request.fragment.definition());
        }

        private void assignMatch(Match match) {
            Match.GapCover gapCover = match.gapCover;
            match.assignHeldDates(gapCover == null ? IntRanges.EMPTY : gapCover.dates(), groups::add);
            if (gapCover != null) {
                Request part = match.request.createPart(gapCover.dates());
                Holding holding = gapCover.holding();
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
