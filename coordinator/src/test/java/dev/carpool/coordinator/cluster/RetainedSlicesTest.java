package dev.carpool.coordinator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.aggregate.Source;
import dev.carpool.protocol.GetInventory;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RetainedSlicesTest {
    private static final long INTERVAL_NANOS = GetInventory.RETAINED_INTERVAL.toNanos();
    private static final AggregateDefinition DEFINITION =
            new AggregateDefinition(new Source.Table("facts"), List.of(), List.of(), List.of());

    private final Set<String> liveHubs = new HashSet<>(Set.of("hub-1", "hub-2"));
    private final RetainedSlices slices = new RetainedSlices(liveHubs::contains);

    @Test
    void mergesTheSitesOfLiveHubs() {
        report("hub-1", true, createSlice(IntRanges.of(1), 10));
        report("hub-2", true, createSlice(IntRanges.of(2), 10));
        assertThat(slices.getSlices(0)).containsExactly(createSlice(IntRanges.range(1, 3), 10));

        liveHubs.remove("hub-2");
        slices.handleLivenessChange();
        assertThat(slices.getSlices(1)).containsExactly(createSlice(IntRanges.of(1), 10));
    }

    @Test
    void publishesChangesOnceForEachInterval() {
        report("hub-1", true, createSlice(IntRanges.of(1), 10));
        List<Slice> first = slices.getSlices(0);
        report("hub-1", false, createSlice(IntRanges.EMPTY, 10), createSlice(IntRanges.of(1), 20));

        assertThat(slices.getSlices(INTERVAL_NANOS - 1)).isSameAs(first);
        assertThat(slices.getSlices(INTERVAL_NANOS)).containsExactly(createSlice(IntRanges.of(1), 20));
        assertThat(slices.getSliceCount("hub-1")).isEqualTo(1);
    }

    @Test
    void forgetsWhatARestartedHubHeld() {
        report("hub-1", true, createSlice(IntRanges.of(1), 10));
        report("hub-2", true, createSlice(IntRanges.of(2), 20));
        assertThat(slices.getSlices(0)).hasSize(2);

        report("hub-1", true);
        assertThat(slices.getSlices(1)).containsExactly(createSlice(IntRanges.of(2), 20));
        assertThat(slices.getSliceCount("hub-1")).isZero();
    }

    private void report(String hub, boolean isComplete, Slice... reported) {
        slices.applyReport(hub, new GetInventory.Retained(isComplete, List.of(reported)));
    }

    private static Slice createSlice(IntRanges sites, int date) {
        return new Slice(DEFINITION, sites, IntRanges.of(date));
    }
}
