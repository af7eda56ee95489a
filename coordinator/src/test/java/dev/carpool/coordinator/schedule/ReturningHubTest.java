package dev.carpool.coordinator.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.coordinator.schedule.TestingSimulation.Sites;
import dev.carpool.coordinator.schedule.TestingSimulation.Submission;
import dev.carpool.core.IntRanges;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The primary hub of an offline site returns, while its standby can serve that site. It runs on virtual time. */
class ReturningHubTest {
    private static final int OFFLINE_SITE_ID = 2;
    private static final String PRIMARY_HUB = "hub-1";

    private final TestingSimulation simulation = new TestingSimulation(1, 2, Map.of());

    @BeforeEach
    void stopSiteAndPrimary() {
        simulation.submit("SELECT 1", Sites.ALL);
        simulation.runFor(Duration.ofSeconds(1));
        simulation.hubs.setSiteOffline(OFFLINE_SITE_ID, true);
        simulation.hubs.stopHub(PRIMARY_HUB);
        simulation.runFor(Duration.ofMinutes(1));
    }

    @Test
    void siteIsServedWhileItsPrimaryIsDown() {
        verifySiteIsServed();
    }

    @Test
    void siteIsServedAfterItsPrimaryReturns() {
        simulation.hubs.recoverHub(PRIMARY_HUB);

        verifySiteIsServed();
    }

    private void verifySiteIsServed() {
        simulation.runFor(Duration.ofSeconds(5));
        Submission submission = simulation.submit("SELECT 2", Sites.ALL);
        simulation.runFor(TestingSimulation.REQUESTED_TIMEOUT);

        assertThat(submission.outcome).isCompleted();
        assertThat(submission.outcome.resultNow().laggingSites()).isEqualTo(IntRanges.of(OFFLINE_SITE_ID));
    }
}
