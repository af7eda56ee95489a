package dev.carpool.coordinator.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.coordinator.query.AdmissionController.Load;
import dev.carpool.core.config.Settings;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Runs the controller against a first-in, first-out queue on virtual time. */
class AdmissionControllerTest {
    private final Map<String, Integer> activeSlots = new HashMap<>();
    private final Deque<String> queue = new ArrayDeque<>();
    private final AdmissionController admission =
            new AdmissionController(Settings.EMPTY, () -> activeSlots, new Load(0, 0, 0));
    private long elapsedSeconds;
    private long finishedCount;
    private int blockedCount;

    @Test
    void coldBurstAndTheLoadAfterItAreAdmittedWhileNothingFinishes() {
        for (int second = 0; second < 4; second++) {
            assertThat(submitQueries("dashboards", 500)).isEqualTo(500);
            runSecond(0);
        }
        for (int second = 0; second < 120; second++) {
            assertThat(submitQueries("dashboards", 7)).isEqualTo(7);
            runSecond(second < 60 ? 0 : 50);
        }
    }

    @Test
    void largeBurstIsAdmittedByAFastCluster() {
        for (int second = 0; second < 4; second++) {
            assertThat(submitQueries("dashboards", 2500)).isEqualTo(2500);
            runSecond(1000);
        }
    }

    @Test
    void tenfoldLoadKeepsTheQueueShortAndTheOtherUserAdmitted() {
        for (int second = 0; second < 180; second++) {
            submitQueries("heavy", 600);
            assertThat(submitQueries("light", 2)).isEqualTo(2);
            assertThat(queue).hasSizeBetween(60, second < 90 ? 4000 : 600);
            runSecond(60);
        }
        for (int second = 0; second < 30; second++) {
            runSecond(60);
        }
        assertThat(submitQueries("heavy", 2000)).isEqualTo(2000);
    }

    @Test
    void fewExpensiveQueriesAreAnOverloadToo() {
        for (int second = 0; second < 300; second++) {
            submitQueries("heavy", 20);
            assertThat(queue).hasSizeLessThan(1000);
            runSecond(2);
        }
    }

    @Test
    void queriesThatWaitForAnOfflineSiteAreNoBacklog() {
        for (int second = 0; second < 300; second++) {
            assertThat(submitQueries("dashboards", 20)).isEqualTo(20);
            blockedCount += 20;
            runSecond(0);
        }
        assertThat(admission.getBacklog()).isZero();
    }

    @Test
    void burstIsNotAnOverloadWhileItsReservationsAreBeingReleased() {
        admission.reserve("dashboards", 1800);
        activeSlots.put("dashboards", 1800);
        for (int second = 0; second < 25; second++) {
            runSecond(0);
        }
        admission.release("dashboards", 1800);
        assertThat(submitQueries("dashboards", 200)).isEqualTo(200);
    }

    @Test
    void oneUserCannotFillEverySlot() {
        assertThat(submitQueries("heavy", 30_000)).isEqualTo(20_000);
        assertThat(submitQueries("other", 30_000)).isEqualTo(5_000);
    }

    private void runSecond(int capacity) {
        for (int count = 0; count < capacity && !queue.isEmpty(); count++) {
            activeSlots.merge(queue.removeFirst(), -1, Integer::sum);
            finishedCount++;
        }
        admission.observeLoad(new Load(Duration.ofSeconds(++elapsedSeconds).toNanos(), finishedCount, blockedCount));
    }

    /** Returns the number of queries that were admitted. */
    private int submitQueries(String userName, int attemptCount) {
        for (int count = 0; count < attemptCount; count++) {
            try {
                admission.reserve(userName, 1);
            } catch (OverloadException e) {
                assertThat(e.getRetryAfterSeconds()).isBetween(1L, 30L);
                return count;
            }
            activeSlots.merge(userName, 1, Integer::sum);
            queue.addLast(userName);
            admission.release(userName, 1);
        }
        return attemptCount;
    }
}
