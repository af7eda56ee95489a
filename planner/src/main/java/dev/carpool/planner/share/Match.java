package dev.carpool.planner.share;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.aggregate.Source;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The cheapest way to serve a request from aggregates. Dated holdings supply the dates that they have. One more
 * cover, the gap cover, supplies the rest.
 */
final class Match {
    /** The expected link bytes for each site of a read that may need a cell diff. */
    private static final double DIFF_BYTES = 30;

    /** Exceeds any transfer, since a cover that lacks an offline site's cells cannot answer at an older version. */
    private static final double OFFLINE_COST = 1e15;

    final Request request;
    final List<Holding> holdings;

    /** The dates that the dated holdings do not supply. */
    final IntRanges gap;

    final boolean isSplittable;

    /** Null if the dated holdings are the cheapest source of all dates. */
    final @Nullable GapCover gapCover;

    private final IntRanges offlineSites;
    private final boolean awaitsTransfer;
    private final List<Supply> supplies = new ArrayList<>();

    /**
     * A cover for some of the request's dates, among them the whole gap.
     *
     * @param holding null for a new transfer of the request's own cover
     * @param cost includes the expected diffs
     */
    record GapCover(@Nullable Holding holding, IntRanges dates, double bytes, double cost, double size) {}

    private record Supply(Holding holding, IntRanges dates) {}

    /**
     * Finds the match.
     *
     * @param holdings those that can compute the request
     * @param offlineSites those of the request's sites that no live hub reaches
     */
    Match(Request request, List<Holding> holdings, IntRanges offlineSites, boolean allowsSplit) {
        this.offlineSites = offlineSites;
        this.request = request;
        this.holdings = holdings;
        isSplittable = allowsSplit && isSplittable(request.fragment.definition());
        IntRanges dates = request.fragment.dates();
        IntRanges missingDates = dates;
        IntRanges awaitedDates = dates;
        for (Holding holding : holdings) {
            if (holding.isDated) {
                IntRanges heldDates = holding.getCompleteDates(request.fragment.sites());
                heldDates =
                        offlineSites.isEmpty() ? heldDates : heldDates.subtract(holding.getAwaitedDates(offlineSites));
                if (isSplittable || heldDates.containsAll(dates)) {
                    supplies.add(new Supply(holding, heldDates));
                    missingDates = missingDates.subtract(heldDates);
                    awaitedDates = awaitedDates.subtract(heldDates.subtract(holding.inFlightDates));
                }
            }
        }
        gap = missingDates;
        awaitsTransfer = !awaitedDates.isEmpty();
        gapCover = findGapCover();
    }

    /** Distinct counts, and the rows of a site-local query, need not add across dates. */
    static boolean isSplittable(AggregateDefinition fragment) {
        return fragment.source() instanceof Source.Table
                && fragment.measures().stream().noneMatch(measure -> measure.kind() == Measure.Kind.COUNT_DISTINCT);
    }

    boolean hasOfflineSite() {
        return !offlineSites.isEmpty();
    }

    double getCost() {
        return gapCover == null ? 0 : gapCover.cost;
    }

    double getBytes() {
        return gapCover == null ? 0 : gapCover.bytes;
    }

    /** Assigns all dates but the excluded ones, which contain the gap, to as few dated holdings as it can. */
    void assignHeldDates(IntRanges excludedDates, Consumer<Group> output) {
        IntRanges remaining = request.fragment.dates().subtract(excludedDates);
        while (!remaining.isEmpty()) {
            Supply best = new Supply(supplies.getFirst().holding, IntRanges.EMPTY);
            for (Supply supply : supplies) {
                IntRanges dates = supply.dates.intersect(remaining);
                if (dates.getSize() > best.dates.getSize()
                        || (dates.getSize() == best.dates.getSize()
                                && isReadSooner(supply.holding, best.holding, dates))) {
                    best = new Supply(supply.holding, dates);
                }
            }
            Slice cover = new Slice(best.holding.definition, request.fragment.sites(), best.dates);
            output.accept(new Group(cover, List.of(request.createPart(best.dates)), 0));
            remaining = remaining.subtract(best.dates);
        }
    }

    private boolean isReadSooner(Holding holding, Holding other, IntRanges dates) {
        boolean isHeld = holding.inFlightDates.intersect(dates).isEmpty();
        return isHeld == other.inFlightDates.intersect(dates).isEmpty() ? getSize(holding) < getSize(other) : isHeld;
    }

    private @Nullable GapCover findGapCover() {
        IntRanges dates = request.fragment.dates();
        GapCover best = null;
        if (!gap.isEmpty() || dates.isEmpty()) {
            double cost = request.getOwnCost(gap) + (offlineSites.isEmpty() ? 0 : OFFLINE_COST);
            best = new GapCover(null, gap, request.getOwnBytes(gap), cost + getDiffCost(), Double.POSITIVE_INFINITY);
        }
        for (Holding holding : holdings) {
            if (holding.isDated) {
                best = gap.isEmpty() ? best : chooseCheaper(best, holding, gap);
            } else if (gap.isEmpty() || !isSplittable) {
                best = holding.getDateSets().contains(dates) ? chooseCheaper(best, holding, dates) : best;
            } else {
                for (IntRanges heldDates : holding.getDateSets()) {
                    if (heldDates.containsAll(gap) && dates.containsAll(heldDates)) {
                        best = chooseCheaper(best, holding, heldDates);
                    }
                }
            }
        }
        return best;
    }

    /** Among complete covers, the smallest is the cheapest to roll up. A null best stands for the dated holdings. */
    private @Nullable GapCover chooseCheaper(@Nullable GapCover best, Holding holding, IntRanges dates) {
        Holding.Missing missing = holding.getMissing(request.fragment.sites(), dates);
        // The diffs of a dated holding serve all of its readers.
        double cost = missing.cost() + (holding.needsDiffs && !holding.isDated ? getDiffCost() : 0);
        if (!offlineSites.isEmpty()
                && (holding.getMissing(offlineSites, dates).bytes() > 0
                        || !holding.getAwaitedDates(offlineSites)
                                .intersect(dates)
                                .isEmpty())) {
            cost += OFFLINE_COST;
        }
        // A cover that is already held is worth a diff, if the dated holdings would wait for a transfer.
        double bestCost = best != null ? best.cost : awaitsTransfer ? getDiffCost() : 0;
        if (cost > bestCost) {
            return best;
        }
        double size = getSize(holding);
        double bestSize = best == null
                ? supplies.stream()
                        .mapToDouble(supply -> getSize(supply.holding))
                        .min()
                        .orElse(0)
                : best.size;
        return cost < bestCost || size < bestSize ? new GapCover(holding, dates, missing.bytes(), cost, size) : best;
    }

    private double getDiffCost() {
        return DIFF_BYTES * request.volume.siteCount();
    }

    private double getSize(Holding holding) {
        return holding.getEstimate().getBytes(request.volume, request.dayCount);
    }
}
