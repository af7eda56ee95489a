package dev.carpool.hub.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import dev.carpool.hub.aggregate.AggregateUpdate;
import dev.carpool.hub.aggregate.RefreshStrategy;
import dev.carpool.hub.aggregate.SiteAggregates;
import dev.carpool.hub.aggregate.SiteAggregates.AggregateRowRequest;
import org.junit.jupiter.api.Test;

class SiteAggregatesTest {
    private static final AggregateRowRequest REQUEST =
            new AggregateRowRequest(TestingDefinitions.DAILY_CATEGORY, true, IntRanges.ALL, IntRanges.ALL);

    private final SiteAggregates aggregates = new SiteAggregates();

    @Test
    void onlyAReaderAtItsVersionStartsTheFirstFetch() {
        AggregateUpdate newer = openUpdate(20);
        AggregateUpdate older = openUpdate(10);

        assertThat(older).isSameAs(newer);
        assertThat(older.addReader(10)).isFalse();
        assertThat(newer.addReader(20)).isTrue();
        assertThat(newer.addReader(20)).isFalse();
    }

    private AggregateUpdate openUpdate(long version) {
        return aggregates
                .openUpdates(REQUEST, () -> REQUEST, version, (_, _) -> new RefreshStrategy.Fetch(), 0)
                .getFirst();
    }
}
