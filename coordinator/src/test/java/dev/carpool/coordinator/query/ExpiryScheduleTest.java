package dev.carpool.coordinator.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ExpiryScheduleTest {
    @Test
    void countExpiresOnlyAfterTheRetention() {
        ExpirySchedule schedule = new ExpirySchedule(Duration.ofNanos(600));

        assertThat(schedule.observe(0, 3)).isEmpty();
        assertThat(schedule.observe(599, 8)).isEmpty();
        assertThat(schedule.observe(600, 9)).hasValue(3);
        assertThat(schedule.observe(1198, 9)).isEmpty();
        assertThat(schedule.observe(1199, 9)).hasValue(8);
    }
}
