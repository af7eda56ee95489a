package dev.carpool.planner.share;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.planner.cost.ScanPrice;
import dev.carpool.planner.cost.SizeEstimate;
import dev.carpool.planner.cost.TableProfile;
import dev.carpool.planner.cost.TableProfile.SiteVolume;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** A distinct fragment of a window, or some of its dates. Instances compare by identity. */
public final class Request {
    final Slice fragment;
    /** The fully pushed-down shared aggregate that serves this fragment alone. */
    final Slice ownSharedAggregate;

    final double ownBytes;
    final SiteVolume volume;
    final BitSet days;
    final int dayCount;

    private final TableProfile profile;
    private final SizeEstimate ownEstimate;
    private final List<Long> queryIds;
    private final List<Request> parts = new ArrayList<>();

    Request(
            Slice fragment,
            Slice ownSharedAggregate,
            TableProfile profile,
            SizeEstimate ownEstimate,
            List<Long> queryIds) {
        this.fragment = fragment;
        this.ownSharedAggregate = ownSharedAggregate;
        this.profile = profile;
        this.ownEstimate = ownEstimate;
        this.queryIds = queryIds;
        volume = profile.getVolume(fragment.sites());
        days = profile.toDayIndexes(fragment.dates());
        dayCount = days.cardinality();
        ownBytes = ownEstimate.getBytes(volume, dayCount);
    }

    double getOwnCost(ScanPrice scanPrice) {
        return ownEstimate.getCost(volume, dayCount, scanPrice);
    }

    /** Returns the cost of the own shared aggregate on some of the dates. */
    double getOwnCost(IntRanges dates) {
        return ownEstimate.getCost(volume, profile.countDays(dates));
    }

    double getOwnBytes(IntRanges dates) {
        return ownEstimate.getBytes(volume, profile.countDays(dates));
    }

    /** Returns the request for some of the dates. The caller creates parts until they partition the dates. */
    Request createPart(IntRanges dates) {
        if (dates.equals(fragment.dates())) {
            return this;
        }
        parts.add(new Request(
                new Slice(fragment.definition(), fragment.sites(), dates),
                new Slice(ownSharedAggregate.definition(), fragment.sites(), dates),
                profile,
                ownEstimate,
                queryIds));
        return parts.getLast();
    }

    /** Returns the requests that have covers: this one, unless it was split. */
    public List<Request> getParts() {
        if (parts.isEmpty()) {
            return List.of(this);
        }
        IntRanges remaining = fragment.dates();
        for (Request part : parts) {
            if (!remaining.containsAll(part.fragment.dates())) {
                throw new IllegalStateException("The parts of a fragment overlap: dates=" + part.fragment.dates());
            }
            remaining = remaining.subtract(part.fragment.dates());
        }
        if (!remaining.isEmpty()) {
            throw new IllegalStateException("The parts of a fragment omit dates=" + remaining);
        }
        return parts;
    }

    public Slice getFragment() {
        return fragment;
    }

    public double getOwnBytes() {
        return ownBytes;
    }

    public List<Long> getQueryIds() {
        return queryIds;
    }
}
