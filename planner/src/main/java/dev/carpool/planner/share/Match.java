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
 * The cheapest way to serve a request from aggregates. Dated aggregates supply the dates that they have. One more
 * cover, the gap shared aggregate, supplies the rest.
 */
final class Match {
    /** The expected link bytes for each site of a read that may need an aggregate row diff. */
    private static final double DIFF_BYTES = 30;

    /**
     * Exceeds any transfer, since a shared aggregate that lacks an offline site's aggregate rows cannot answer at an
     * older version.
     */
    private static final double OFFLINE_COST = 1e15;

    final Request request;
    private final List<RetainedAggregate> aggregates;

    /** The dates that the dated aggregates do not supply. */
    private final IntRanges gap;

    private final boolean isSplittable;

    /** Null if the dated aggregates are the cheapest source of all dates. */
    final @Nullable GapSharedAggregate gapSharedAggregate;

    private final IntRanges offlineSites;
    private final boolean awaitsTransfer;
    private final List<HeldRange> heldRanges = new ArrayList<>();

    /**
     * A shared aggregate for some of the request's dates, among them the whole gap.
     *
     * @param aggregate null for a new transfer of the request's own shared aggregate
     * @param cost includes the expected diffs
     */
    record GapSharedAggregate(
            @Nullable RetainedAggregate aggregate, IntRanges dates, double bytes, double cost, double size) {}

    private record HeldRange(RetainedAggregate aggregate, IntRanges dates) {}

    /**
     * Finds the match.
     *
     * @param aggregates those that can compute the request
     * @param offlineSites those of the request's sites that no live hub reaches
     */
    Match(Request request, List<RetainedAggregate> aggregates, IntRanges offlineSites, boolean allowsSplit) {
        this.offlineSites = offlineSites;
        this.request = request;
        this.aggregates = aggregates;
        isSplittable = allowsSplit && isSplittable(request.fragment.definition());
        IntRanges dates = request.fragment.dates();
        IntRanges missingDates = dates;
        IntRanges awaitedDates = dates;
        for (RetainedAggregate aggregate : aggregates) {
            if (aggregate.isDated) {
                IntRanges heldDates = aggregate.getCompleteDates(request.fragment.sites());
                heldDates = offlineSites.isEmpty()
                        ? heldDates
                        : heldDates.subtract(aggregate.getAwaitedDates(offlineSites));
                if (isSplittable || heldDates.containsAll(dates)) {
                    heldRanges.add(new HeldRange(aggregate, heldDates));
                    missingDates = missingDates.subtract(heldDates);
                    awaitedDates = awaitedDates.subtract(heldDates.subtract(aggregate.inFlightDates));
                }
            }
        }
        gap = missingDates;
        awaitsTransfer = !awaitedDates.isEmpty();
        gapSharedAggregate = findGapSharedAggregate();
    }

    /** Distinct counts, and the rows of a site-local query, need not add across dates. */
    private static boolean isSplittable(AggregateDefinition fragment) {
        return fragment.source() instanceof Source.Table
                && fragment.measures().stream().noneMatch(measure -> measure.kind() == Measure.Kind.COUNT_DISTINCT);
    }

    double getBytes() {
        return gapSharedAggregate == null ? 0 : gapSharedAggregate.bytes;
    }

    /** Assigns all dates but the excluded ones, which contain the gap, to as few dated aggregates as it can. */
    void assignHeldDates(IntRanges excludedDates, Consumer<RequestGroup> output) {
        IntRanges remaining = request.fragment.dates().subtract(excludedDates);
        while (!remaining.isEmpty()) {
            HeldRange best = new HeldRange(heldRanges.getFirst().aggregate, IntRanges.EMPTY);
            for (HeldRange range : heldRanges) {
                IntRanges dates = range.dates.intersect(remaining);
                if (dates.getSize() > best.dates.getSize()
                        || (dates.getSize() == best.dates.getSize()
                                && isReadSooner(range.aggregate, best.aggregate, dates))) {
                    best = new HeldRange(range.aggregate, dates);
                }
            }
            Slice sharedAggregate = new Slice(best.aggregate.definition, request.fragment.sites(), best.dates);
            output.accept(new RequestGroup(sharedAggregate, List.of(request.createPart(best.dates)), 0));
            remaining = remaining.subtract(best.dates);
        }
    }

    private boolean isReadSooner(RetainedAggregate aggregate, RetainedAggregate other, IntRanges dates) {
        boolean isHeld = aggregate.inFlightDates.intersect(dates).isEmpty();
        return isHeld == other.inFlightDates.intersect(dates).isEmpty() ? getSize(aggregate) < getSize(other) : isHeld;
    }

    private @Nullable GapSharedAggregate findGapSharedAggregate() {
        IntRanges dates = request.fragment.dates();
        GapSharedAggregate best = null;
        if (!gap.isEmpty() || dates.isEmpty()) {
            double cost = request.getOwnCost(gap) + (offlineSites.isEmpty() ? 0 : OFFLINE_COST);
            best = new GapSharedAggregate(
                    null, gap, request.getOwnBytes(gap), cost + getDiffCost(), Double.POSITIVE_INFINITY);
        }
        for (RetainedAggregate aggregate : aggregates) {
            if (aggregate.isDated) {
                best = gap.isEmpty() ? best : chooseCheaper(best, aggregate, gap);
            } else if (gap.isEmpty() || !isSplittable) {
                best = aggregate.getDateSets().contains(dates) ? chooseCheaper(best, aggregate, dates) : best;
            } else {
                for (IntRanges heldDates : aggregate.getDateSets()) {
                    if (heldDates.containsAll(gap) && dates.containsAll(heldDates)) {
                        best = chooseCheaper(best, aggregate, heldDates);
                    }
                }
            }
        }
        return best;
    }

    /** Among complete shared aggregates, the smallest is the cheapest to roll up. A null best stands for the dated aggregates. */
    private @Nullable GapSharedAggregate chooseCheaper(
            @Nullable GapSharedAggregate best, RetainedAggregate aggregate, IntRanges dates) {
        RetainedAggregate.Missing missing = aggregate.getMissing(request.fragment.sites(), dates);
        // The diffs of a dated aggregate serve all of its readers.
        double cost = missing.cost() + (aggregate.requiresDiffs && !aggregate.isDated ? getDiffCost() : 0);
        if (!offlineSites.isEmpty()
                && (aggregate.getMissing(offlineSites, dates).bytes() > 0
                        || !aggregate
                                .getAwaitedDates(offlineSites)
                                .intersect(dates)
                                .isEmpty())) {
            cost += OFFLINE_COST;
        }
        // A shared aggregate that is already held is worth a diff, if the dated aggregates would wait for a transfer.
        double bestCost = best != null ? best.cost : awaitsTransfer ? getDiffCost() : 0;
        if (cost > bestCost) {
            return best;
        }
        double size = getSize(aggregate);
        double bestSize = best == null
                ? heldRanges.stream()
                        .mapToDouble(range -> getSize(range.aggregate))
                        .min()
                        .orElse(0)
                : best.size;
        return cost < bestCost || size < bestSize
                ? new GapSharedAggregate(aggregate, dates, missing.bytes(), cost, size)
                : best;
    }

    private double getDiffCost() {
        return DIFF_BYTES * request.volume.siteCount();
    }

    private double getSize(RetainedAggregate aggregate) {
        return aggregate.getEstimate().getBytes(request.volume, request.dayCount);
    }
}
