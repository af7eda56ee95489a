package dev.carpool.coordinator.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.config.Settings;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class AdmissionControllerTest {
    private final Map<String, Integer> activeSlots = new HashMap<>();
    private final AdmissionController admission = new AdmissionController(Settings.EMPTY, () -> activeSlots);

    @Test
    void burstFromOneUserIsAdmittedDespiteItsBacklog() {
        admission.observeBacklog(Duration.ofMinutes(10), 0);
        admission.observeBacklog(Duration.ofMinutes(10), TimeUnit.SECONDS.toNanos(5));

        assertThat(countAdmitted("dashboards", 10_000)).isEqualTo(10_000);
    }

    @Test
    void sustainedBacklogRefusesOnlyUsersAboveTheirShare() {
        activeSlots.putAll(Map.of("heavy", 980, "light", 20));
        admission.observeBacklog(Duration.ofMinutes(10), 0);
        admission.observeBacklog(Duration.ofMinutes(10), TimeUnit.SECONDS.toNanos(20));

        assertThat(countAdmitted("heavy", 1)).isZero();
        assertThat(countAdmitted("light", 100)).isBetween(25, 40);
        assertThat(countAdmitted("new", 1)).isEqualTo(1);

        admission.observeBacklog(Duration.ofSeconds(50), TimeUnit.SECONDS.toNanos(30));
        assertThat(countAdmitted("heavy", 1)).isEqualTo(1);
    }

    @Test
    void oneUserCannotFillEverySlot() {
        assertThat(countAdmitted("heavy", 30_000)).isEqualTo(20_000);
        assertThat(countAdmitted("other", 30_000)).isEqualTo(5_000);

        admission.release("other", 1);
        assertThat(countAdmitted("other", 2)).isEqualTo(1);
    }

    private int countAdmitted(String userName, int attemptCount) {
        for (int count = 0; count < attemptCount; count++) {
            try {
                admission.reserve(userName, 1);
            } catch (OverloadException e) {
                assertThat(e.getRetryAfterSeconds()).isBetween(1L, 30L);
                return count;
            }
        }
        return attemptCount;
    }
}
