package dev.carpool.planner.share;

import dev.carpool.core.IntRanges;
import dev.carpool.core.SharingMode;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.config.SiteLink;
import dev.carpool.planner.ClusterView;
import dev.carpool.planner.cost.CostModel;
import dev.carpool.planner.share.AccessPattern.CandidateGroup;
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
    private final AccessPatternAnalyzer analyzer;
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
        analyzer = new AccessPatternAnalyzer(costModel, pushDown);
        generator = new CandidateGenerator(catalog, costModel, pushDown, analyzer);
        retained = new RetainedIndex(catalog, costModel);
        this.heldColumns = heldColumns;
        merger = new GroupMerger(catalog, costModel, pushDown);
    }

    /** A fragment whose columns the hubs hold sends no reference column to a site, so its joins need no placement. */
    public Request createRequest(Slice fragment) {
        return isHeld(fragment) ? pushDown.createRequestWithoutPlacement(fragment) : pushDown.createRequest(fragment);
    }

    /** Returns the bytes that a fragment would transfer now, if it were alone in its window. */
    public double getMissingBytes(Slice fragment) {
        double missingShare = heldColumns.getMissingShare(fragment);
        if (missingShare == 0) {
            return 0;
        }
        return missingShare
                * findMatch(pushDown.createRequest(fragment, fragment.definition()), IntRanges.ALL, true)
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
        WindowSearch window = new WindowSearch(view, isExpired);
        return mode == SharingMode.WINDOW ? window.share(requests) : window.shareWithRetained(requests);
    }

    private boolean isHeld(Slice fragment) {
        return heldColumns.getMissingShare(fragment) == 0;
    }

    private Match findMatch(Request request, IntRanges connectedSites, boolean allowsLookups) {
        retained.refresh();
        List<RetainedAggregate> aggregates = retained.findCovering(request.fragment.definition());
        if (!allowsLookups) {
            aggregates.removeIf(aggregate -> aggregate.hasLookup);
        }
        IntRanges sites = request.fragment.sites();
        IntRanges offlineSites = connectedSites.containsAll(sites) ? IntRanges.EMPTY : sites.subtract(connectedSites);
        return new Match(request, aggregates, offlineSites, mechanisms.contains(Mechanism.SPLITTING));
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
                if (isHeld(request.fragment)) {
                    // A hub fetches the cover only if it has lost the columns since its report.
                    groups.add(new Group(request.ownCover, List.of(request), 0));
                } else {
                    assignMatch(findMatch(request, connectedSites, allowsLookups(request)));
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
            Map<CandidateGroup, Map<Request, AccessPattern>> candidateGroups = new LinkedHashMap<>();
            for (Request request : requests) {
                Optional<AccessPattern> pattern =
                        isExpired.getAsBoolean() ? Optional.empty() : analyzer.findPattern(request);
                if (!allowsLookups(request)) {
                    withoutLookups.add(Group.ofOwnCover(request));
                } else if (pattern.isEmpty()) {
                    shared.add(Group.ofOwnCover(request));
                } else {
                    candidateGroups
                            .computeIfAbsent(pattern.get().candidateGroup(), _ -> new LinkedHashMap<>())
                            .put(request, pattern.get());
                }
            }
            candidateGroups.forEach((candidateGroup, patterns) -> shared.addAll(
                    new WindowCoverSearch(catalog, costModel, analyzer, waitLimit, scanWeight, candidateGroup, patterns)
                            .search(generator, isExpired)));
            withoutLookups.addAll(merger.merge(shared, scanWeight, isExpired));
            return withoutLookups;
        }

        /** While site 0 is offline, a cover with a lookup would make a fragment without one stale. */
        private boolean allowsLookups(Request request) {
            return connectedSites.contains(SiteLink.REFERENCE_SITE_ID)
                    || RetainedAggregate.hasLookup(request.fragment.definition());
        }

        private void assignMatch(Match match) {
            Match.GapCover gapCover = match.gapCover;
            match.assignHeldDates(gapCover == null ? IntRanges.EMPTY : gapCover.dates(), groups::add);
            if (gapCover != null) {
                Request part = match.request.createPart(gapCover.dates());
                RetainedAggregate aggregate = gapCover.aggregate();
                if (aggregate == null) {
                    unserved.add(part);
                } else {
                    addGroup(PushDown.withDefinition(part.fragment, aggregate.definition), List.of(part));
                }
            }
        }

        private void addGroup(Slice cover, List<Request> requests) {
            groups.add(new Group(cover, requests, retained.add(cover)));
        }
    }
}
