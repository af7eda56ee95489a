package dev.carpool.planner.share;

import dev.carpool.core.IntRanges;
import dev.carpool.core.SharingMode;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.config.Topology;
import dev.carpool.planner.ClusterView;
import dev.carpool.planner.cost.CostModel;
import dev.carpool.planner.cost.ScanPrice;
import dev.carpool.planner.share.AccessPattern.CandidateGroup;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** Assigns shared aggregates to every fragment of a window: match what is retained, then share within the window. */
public final class SharingSearch {
    private final Catalog catalog;
    private final SharingMode mode;
    private final Set<Mechanism> mechanisms;
    private final CostModel costModel;
    private final PushDown pushDown;
    private final AccessPatternAnalyzer analyzer;
    private final CandidateGenerator generator;
    private final RetainedIndex retained;
    private final HeldColumnIndex heldColumns;
    private final RequestGroupMerger merger;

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
        merger = new RequestGroupMerger(catalog, costModel, pushDown);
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

    public void completeTransfer(Slice sharedAggregate) {
        retained.complete(sharedAggregate);
    }

    public void replaceRetained(List<Slice> slices) {
        retained.replace(slices);
    }

    /** Returns an action that takes back the shared aggregates of the searches that follow. */
    public Runnable saveState() {

        int plannedCount = retained.getPlannedCount();
        return () -> retained.truncatePlanned(plannedCount);
    }

    public void forgetSharedAggregate(Slice sharedAggregate) {
        retained.removePlanned(sharedAggregate);
    }

    public void rejectDeterminedKeys(Source source) {
        analyzer.rejectDeterminedKeys(source);
        retained.rejectDeterminedKeys(source);
    }

    /**
     * Returns a partition of the requests' parts into groups. Once isExpired holds, the requests that nothing retained
     * serves stay unshared.
     */
    public List<RequestGroup> search(List<Request> requests, ClusterView view, BooleanSupplier isExpired) {
        if (mode == SharingMode.NONE) {
            return requests.stream().map(RequestGroup::ofOwnSharedAggregate).toList();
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
        private final Topology topology;
        private final IntRanges connectedSites;
        private final BooleanSupplier isExpired;
        private final List<RequestGroup> groups = new ArrayList<>();
        private final List<Request> unserved = new ArrayList<>();

        WindowSearch(ClusterView view, BooleanSupplier isExpired) {
            this.isExpired = isExpired;
            topology = view.topology();
            connectedSites = IntRanges.unionAll(view.connectedSites().values());
        }

        List<RequestGroup> shareWithRetained(List<Request> requests) {
            for (Request request : requests) {
                if (isHeld(request.fragment)) {
                    // A hub fetches the shared aggregate only if it has lost the columns since its report.
                    groups.add(new RequestGroup(request.ownSharedAggregate, List.of(request), 0));
                } else {
                    assignMatch(findMatch(request, connectedSites, allowsLookups(request)));
                }
            }
            share(unserved).forEach(group -> addGroup(group.sharedAggregate(), group.requests()));
            return groups;
        }

        List<RequestGroup> share(List<Request> requests) {
            if (requests.isEmpty() || !mechanisms.contains(Mechanism.WINDOW_SHARING)) {
                return requests.stream().map(RequestGroup::ofOwnSharedAggregate).toList();
            }
            WaitLimit waitLimit = WaitLimit.forTopology(topology);
            ScanPrice scanPrice = ScanPrice.forWindow(
                    requests.size(),
                    retained.getPlannedCount(),
                    requests.stream().mapToDouble(Request::getOwnBytes).sum()
                            / Math.max(
                                    1,
                                    requests.stream()
                                            .mapToLong(request -> request.volume.siteCount())
                                            .sum()));
            List<RequestGroup> shared = new ArrayList<>();
            List<RequestGroup> withoutLookups = new ArrayList<>();
            Map<CandidateGroup, Map<Request, AccessPattern>> candidateGroups = new LinkedHashMap<>();
            for (Request request : requests) {
                Optional<AccessPattern> pattern =
                        isExpired.getAsBoolean() ? Optional.empty() : analyzer.findPattern(request);
                if (!allowsLookups(request)) {
                    withoutLookups.add(RequestGroup.ofOwnSharedAggregate(request));
                } else if (pattern.isEmpty()) {
                    shared.add(RequestGroup.ofOwnSharedAggregate(request));
                } else {
                    candidateGroups
                            .computeIfAbsent(pattern.get().candidateGroup(), _ -> new LinkedHashMap<>())
                            .put(request, pattern.get());
                }
            }
            candidateGroups.forEach((candidateGroup, patterns) -> shared.addAll(
                    new SetCoverSearch(catalog, costModel, analyzer, waitLimit, scanPrice, candidateGroup, patterns)
                            .search(generator, isExpired)));
            withoutLookups.addAll(merger.merge(shared, scanPrice, isExpired));
            return withoutLookups;
        }

        /** While site 0 is offline, a shared aggregate with a lookup would make a fragment without one stale. */
        private boolean allowsLookups(Request request) {
            return connectedSites.contains(SiteLink.REFERENCE_SITE_ID)
                    || RetainedAggregate.hasLookup(request.fragment.definition());
        }

        private void assignMatch(Match match) {
            Match.GapSharedAggregate gapSharedAggregate = match.gapSharedAggregate;
            match.assignHeldDates(
                    gapSharedAggregate == null ? IntRanges.EMPTY : gapSharedAggregate.dates(), groups::add);
            if (gapSharedAggregate != null) {
                Request part = match.request.createPart(gapSharedAggregate.dates());
                RetainedAggregate aggregate = gapSharedAggregate.aggregate();
                if (aggregate == null) {
                    unserved.add(part);
                } else {
                    addGroup(PushDown.withDefinition(part.fragment, aggregate.definition), List.of(part));
                }
            }
        }

        private void addGroup(Slice sharedAggregate, List<Request> requests) {
            groups.add(new RequestGroup(sharedAggregate, requests, retained.add(sharedAggregate)));
        }
    }
}
