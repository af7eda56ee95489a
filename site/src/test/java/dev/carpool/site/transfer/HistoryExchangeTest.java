package dev.carpool.site.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.transport.protocol.LinkProtocol.CommitReport;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HistoryExchangeTest {
    @ParameterizedTest
    @CsvSource({
        "5, 500, 500, false",
        "5, 9000, 9020, false",
        "6, 500, 500, false",
        "6, 1000, 1000, true",
        "5, 250, 180000, true",
        "5, 250, -180000, true"
    })
    void reportsAClockStepAtOnceAndACommitEverySecond(
            long commitVersion, long elapsedMs, long wallElapsedMs, boolean isDue) {
        HistoryExchange.SentReport sent =
                new HistoryExchange.SentReport(new CommitReport(1, 5, 0, 0), 0, TimeUnit.SECONDS.toNanos(1));
        CommitReport current = new CommitReport(1, commitVersion, TimeUnit.MILLISECONDS.toMicros(wallElapsedMs), 0);

        assertThat(sent.isSupersededBy(current, TimeUnit.MILLISECONDS.toNanos(elapsedMs)))
                .isEqualTo(isDue);
    }
}
