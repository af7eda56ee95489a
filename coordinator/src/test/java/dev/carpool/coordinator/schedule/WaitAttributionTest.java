package dev.carpool.coordinator.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.coordinator.schedule.TestingSimulation.Sites;
import dev.carpool.coordinator.schedule.TestingSimulation.Submission;
import dev.carpool.core.IntRanges;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WaitAttributionTest {
    @Test
    void readingTheWaitsOfARunningQueryDoesNotAttributeThem() throws InterruptedException {
        WaitTimer timer = new WaitTimer();
        timer.startPhase(WaitTimer.Phase.EXECUTION);
        Thread.sleep(2);
        assertThat(timer.getWaits().executionMs()).isPositive();

        timer.recordUnavailableSites(IntRanges.of(1));

        assertThat(timer.getWaits().executionMs()).isZero();
        assertThat(timer.getWaits().siteWaitMs()).isPositive();
    }

    /** The waits are in real time, so some passes at each step of the simulation. */
    @Test
    void waitForAHubIsNoTransferAlthoughBytesCrossedASiteLink() throws InterruptedException {
        TestingSimulation simulation = new TestingSimulation(1, 2, Map.of());
        simulation.hubs.inputWaitNanos = Duration.ofSeconds(23).toNanos();
        Submission submission = simulation.submit("SELECT 1", Sites.ALL);
        while (!submission.outcome.isDone()) {
            Thread.sleep(2);
            simulation.runFor(Duration.ofMillis(1));
        }

        Waits waits = submission.query.meter().waits().getWaits();
        assertThat(waits.transferMs()).isZero();
        assertThat(waits.executionMs()).isPositive();
    }
}
