package dev.carpool.bench.replay;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class UnfinishedQueriesTest {
    @Test
    @Timeout(60)
    void queryWaitsForALaggingCopyOfColumns() throws Exception {
        UnfinishedQueries queries = new UnfinishedQueries(new TraceClock(1), 1000);
        queries.setCopying(true);
        Thread thread = Thread.ofPlatform().start(new FutureTask<>(() -> {
            queries.addQuery(3_600_000);
            return true;
        }));
        assertThat(thread.join(Duration.ofMillis(50))).isFalse();

        queries.setCopying(false);
        assertThat(thread.join(Duration.ofSeconds(30))).isTrue();
    }

    @Test
    @Timeout(60)
    void clockStopsUntilEveryLaggingQueryHasFinished() throws Exception {
        TraceClock clock = new TraceClock(100_000);
        UnfinishedQueries queries = new UnfinishedQueries(clock, 1000);
        queries.addQuery(0);
        queries.addQuery(0);
        queries.addQuery(1000);
        long startedAtMs = clock.toUnixTimeMs(0);
        FutureTask<Long> addition = new FutureTask<>(() -> {
            queries.addQuery(1001);
            return clock.toUnixTimeMs(0);
        });
        Thread thread = Thread.ofPlatform().start(addition);
        while (thread.getState() != Thread.State.WAITING) {
            Thread.sleep(1);
        }
        long pausedTimeMs = clock.getTraceTimeMs();

        queries.removeQuery(0);
        Thread.sleep(Duration.ofMillis(20));
        assertThat(clock.getTraceTimeMs()).isEqualTo(pausedTimeMs);
        assertThat(addition).isNotDone();

        queries.removeQuery(0);
        assertThat(addition.get(30, TimeUnit.SECONDS)).isGreaterThanOrEqualTo(startedAtMs + 20);
    }
}
