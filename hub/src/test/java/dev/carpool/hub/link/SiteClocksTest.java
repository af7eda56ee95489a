package dev.carpool.hub.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class SiteClocksTest {
    private final AtomicLong nanos = new AtomicLong();
    private final SiteClocks clocks = new SiteClocks(nanos::get);

    @Test
    void delayedReportDoesNotSetAClockBack() {
        clocks.addReport(1, 60_000_000, 0);
        nanos.addAndGet(TimeUnit.SECONDS.toNanos(7));
        clocks.addReport(1, 61_000_000, 0);

        assertThat(clocks.getLatestMicros(IntRanges.ALL, Long.MAX_VALUE)).isEqualTo(67_000_000 - 7000);
    }

    @Test
    void followsTheLatestReportOfEachSiteUpToTheLimit() {
        clocks.addReport(1, 900, 1);
        clocks.addReport(1, 100, 0);
        clocks.addReport(2, 5000, 0);
        nanos.addAndGet(7000);

        assertThat(clocks.getLatestMicros(IntRanges.ALL, 1000)).isEqualTo(107);
        assertThat(clocks.getLatestMicros(IntRanges.ALL, 10_000)).isEqualTo(5007);
    }

    @Test
    void selectsTheSitesWhoseExtrapolatedClockHasReachedATime() {
        clocks.addReport(1, 99, 0);
        clocks.addReport(2, 100, 0);
        clocks.addReport(3, 100, 0);
        nanos.addAndGet(7000);

        assertThat(clocks.selectSitesFrom(IntRanges.of(1, 2, 4), 107)).isEqualTo(IntRanges.of(2));
    }

    @Test
    void ignoresASiteThatUsesOtherHubs() {
        clocks.addReport(1, 100, 0);
        clocks.addReport(2, 5000, 0);
        nanos.addAndGet(SiteClocks.EXPIRY.toNanos());

        assertThat(clocks.getLatestMicros(IntRanges.of(1), Long.MAX_VALUE))
                .isEqualTo(100 + TimeUnit.MICROSECONDS.convert(SiteClocks.EXPIRY));
    }
}
