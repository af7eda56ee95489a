package dev.carpool.coordinator.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.coordinator.schedule.ResultHandle;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class PageReaderTest {
    private static final ResultHandle RESULT = new ResultHandle("result", List.of("hub-1"), 1, 1, 0);
    private static final List<List<String>> ROWS = List.of(List.of("1"));

    private final AtomicLong nowNanos = new AtomicLong();
    private final AtomicInteger attemptCount = new AtomicInteger();

    @Test
    void readSurvivesAPauseThatClosesTheHubConnections() {
        assertThat(createReader(Duration.ofSeconds(30), 1).readPage(RESULT, 0)).isEqualTo(ROWS);
    }

    @Test
    void readFailsAfterFiveSecondsWithoutAHub() {
        PageReader reader = createReader(Duration.ofSeconds(1), Integer.MAX_VALUE);

        assertThatThrownBy(() -> reader.readPage(RESULT, 0)).hasMessage("Lost the connection");
        assertThat(attemptCount).hasValue(6);
    }

    private PageReader createReader(Duration attemptDuration, int failureCount) {
        return new PageReader(
                (_, _) -> {
                    nowNanos.addAndGet(attemptDuration.toNanos());
                    return attemptCount.incrementAndGet() > failureCount
                            ? CompletableFuture.completedFuture(ROWS)
                            : CompletableFuture.failedFuture(
                                    new CarpoolException(ErrorCode.CONNECTION_FAILURE, "Lost the connection"));
                },
                nowNanos::get);
    }
}
