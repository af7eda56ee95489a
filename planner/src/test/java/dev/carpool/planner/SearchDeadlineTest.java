package dev.carpool.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SearchDeadlineTest {
    @ParameterizedTest
    @CsvSource({
        "100, 99, 99, false",
        "100, 100, 100, true",
        "100, 1599, 99, false",
        "100, 1600, 0, true",
        "0, 0, 0, true"
    })
    void expiresWithItsCpuTimeOrAfterAMultipleOfItsBudget(
            long budgetNanos, long elapsedNanos, long cpuNanos, boolean isExpired) {
        AtomicLong clock = new AtomicLong(5000);
        AtomicLong cpuClock = new AtomicLong(700);
        SearchDeadline deadline = new SearchDeadline(Duration.ofNanos(budgetNanos), clock::get, cpuClock::get);

        clock.addAndGet(elapsedNanos);
        cpuClock.addAndGet(cpuNanos);

        assertThat(deadline.isExpired()).isEqualTo(isExpired);
    }
}
