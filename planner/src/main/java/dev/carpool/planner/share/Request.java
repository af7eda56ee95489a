package dev.carpool.planner.share;

import dev.carpool.core.aggregate.Slice;
import dev.carpool.planner.cost.CostModel;
import dev.carpool.planner.cost.TableProfile;
import dev.carpool.planner.cost.TableProfile.SiteVolume;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** A distinct fragment of a window, and the cover that the search has assigned to it so far. */
public final class Request {
    final Slice fragment;
    final List<Long> queryIds = new ArrayList<>();
    /** The fully pushed-down cover that serves this fragment alone. */
    final Slice ownCover;

    final double ownBytes;
    final SiteVolume volume;
    final BitSet days;

    Request(Slice fragment, Slice ownCover, CostModel costModel) {
        TableProfile profile = costModel.getProfile(fragment.definition().source());
        this.fragment = fragment;
        this.ownCover = ownCover;
        this.volume = profile.getVolume(fragment.sites());
        this.days = profile.toDayIndexes(fragment.dates());
        this.ownBytes = costModel.getEstimate(ownCover.definition()).getBytes(volume, days.cardinality());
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
