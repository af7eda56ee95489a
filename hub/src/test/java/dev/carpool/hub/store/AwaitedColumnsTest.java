package dev.carpool.hub.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import dev.carpool.hub.store.AwaitedColumns.Wait;
import dev.carpool.hub.store.policy.ColumnPartition;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class AwaitedColumnsTest {
    private final AtomicBoolean isSaturated = new AtomicBoolean();
    private final AwaitedColumns awaited = new AwaitedColumns(3, isSaturated::get);

    @Test
    void limitsTheRowsOfEachSiteAndOfTheHub() {
        assertThat(awaited.admitsWait(createWait(1, "amount", 2_000_001))).isFalse();

        awaited.runTransfer(createWait(1, "amount", 1_500_000), () -> {
            assertThat(awaited.admitsWait(createWait(1, "receipt", 500_000))).isTrue();
            assertThat(awaited.admitsWait(createWait(1, "receipt", 500_001))).isFalse();
            assertThat(awaited.admitsWait(createWait(2, "amount", 1_500_000))).isTrue();
            assertThat(awaited.admitsWait(createWait(2, "amount", 1_500_001))).isFalse();
        });

        assertThat(awaited.admitsWait(createWait(1, "receipt", 2_000_000))).isTrue();
    }

    @Test
    void saturatedHubAdmitsOnlyWaitsForRunningTransfersAndCountsThoseOnce() {
        Wait wait = createWait(1, "amount", 1_500_000);
        isSaturated.set(true);
        assertThat(awaited.admitsWait(wait)).isFalse();

        awaited.runTransfer(wait, () -> {
            assertThat(awaited.admitsWait(wait)).isTrue();
            awaited.runTransfer(wait, () -> assertThat(awaited.sumBytes(1)).isEqualTo(100));
        });

        assertThat(awaited.sumBytes(1)).isZero();
    }

    private static Wait createWait(int siteId, String column, long rowCount) {
        return new Wait(siteId, List.of(new ColumnPartition("sales", column, IntRanges.range(0, 9), 100)), rowCount);
    }
}
