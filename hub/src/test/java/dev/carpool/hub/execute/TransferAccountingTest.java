package dev.carpool.hub.execute;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.query.WindowPlan.FragmentPlan;
import dev.carpool.core.query.WindowPlan.SharedAggregate;
import dev.carpool.hub.link.Freshness;
import dev.carpool.protocol.FragmentGroup;
import dev.carpool.protocol.FragmentGroupCodec;
import dev.carpool.protocol.PartialResult;
import dev.carpool.protocol.RunQuery.InputProfile;
import java.util.List;
import org.junit.jupiter.api.Test;

class TransferAccountingTest {
    private static final IntRanges BOTH_SITES = IntRanges.of(1, 2);

    /** Query 7 reads the shared aggregate at site 1 and at both sites, and query 8 only at site 1. */
    private static final FragmentGroup GROUP = new FragmentGroup(
            0,
            new SharedAggregate(createSlice(BOTH_SITES), List.of(7L, 8L), 0),
            List.of(
                    new FragmentGroup.Task(
                            0, new FragmentPlan(createSlice(IntRanges.of(1)), 0), List.of(), List.of(8L, 7L)),
                    new FragmentGroup.Task(1, new FragmentPlan(createSlice(BOTH_SITES), 0), List.of(), List.of(7L))));

    @Test
    void chargesASitesTransferToTheQueriesThatReadIt() {
        FragmentGroup decoded = FragmentGroupCodec.decode(List.of(FragmentGroupCodec.encode(List.of(GROUP))))
                .getFirst();

        assertThat(decoded).isEqualTo(GROUP);

        assertThat(TransferAccounting.getQueryIds(decoded, 1)).containsExactly(7L, 8L);
        assertThat(TransferAccounting.getQueryIds(decoded, 2)).containsExactly(7L);
    }

    @Test
    void chargesAQueryOnceForEachSiteOfASharedAggregate() {
        WindowFragments fragments = new WindowFragments();
        fragments.addGroups(List.of(GROUP));
        List<InputProfile> profiles = TransferAccounting.summarizeInputs(
                fragments,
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
