package dev.carpool.hub.execute;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.query.WindowPlan.FragmentPlan;
import dev.carpool.core.query.WindowPlan.SharedAggregate;
import dev.carpool.hub.link.Freshness;
import dev.carpool.protocol.OpenWindow;
import dev.carpool.protocol.PartialResult;
import dev.carpool.protocol.RunQuery.InputProfile;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TransferAccountingTest {
    private static final IntRanges BOTH_SITES = IntRanges.of(1, 2);

    /** Query 7 reads the shared aggregate at site 1 and at both sites, and query 8 only at site 1. */
    private static final OpenWindow.Plan PLAN = new OpenWindow.Plan(
            List.of(new SharedAggregate(createSlice(BOTH_SITES), List.of(7L, 8L), 0)),
            List.of(new FragmentPlan(createSlice(IntRanges.of(1)), 0), new FragmentPlan(createSlice(BOTH_SITES), 0)),
            Map.of(0, List.of(8L, 7L), 1, List.of(7L)));

    @Test
    void chargesASitesTransferToTheQueriesThatReadIt() {
        TransferAccounting transferAccounting =
                new TransferAccounting(new OpenWindow(1, 1, 1, false, Map.of(), PLAN.encode()).decodePlan());

        assertThat(transferAccounting.getQueryIds(0, 1)).containsExactly(7L, 8L);
        assertThat(transferAccounting.getQueryIds(0, 2)).containsExactly(7L);
    }

    @Test
    void chargesAQueryOnceForEachSiteOfASharedAggregate() {
        List<InputProfile> profiles = TransferAccounting.summarizeInputs(
                PLAN,
                List.of(
                        List.of(createAggregateRows(0, IntRanges.of(1), 100)),
                        List.of(createAggregateRows(1, BOTH_SITES, 200))));

        assertThat(profiles).extracting(InputProfile::chargedBytes).containsExactly(100L, 100L);
    }

    private static PartialResultData createAggregateRows(int fragmentIndex, IntRanges sites, long chargedBytes) {
        return PartialResultData.create(
                new PartialResult("hub-1", fragmentIndex, sites, null),
                List.of(),
                new Freshness(0, 0, IntRanges.EMPTY),
                new InputProfile(0, 0, 0, chargedBytes));
    }

    private static Slice createSlice(IntRanges sites) {
        return new Slice(
                new AggregateDefinition(new Source.Table("sales"), List.of(), List.of(), List.of()),
                sites,
                IntRanges.ALL);
    }
}
