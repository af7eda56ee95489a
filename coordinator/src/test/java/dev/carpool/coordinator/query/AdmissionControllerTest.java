package dev.carpool.coordinator.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.coordinator.query.AdmissionController.Load;
import dev.carpool.core.config.Settings;
import dev.carpool.core.fairness.UserLimits;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the controller against a simulated queue on virtual time. */
class AdmissionControllerTest {
    private final Map<String, Integer> activeSlots = new HashMap<>();
    private final Deque<Query> queue = new ArrayDeque<>();
    private final AdmissionController admission = new AdmissionController(
            Settings.EMPTY,
            () -> activeSlots.values().stream().mapToInt(Integer::intValue).sum(),
            () -> activeSlots,
            new Load(0, 0, 0, List.of(), Map.of()));
    private long elapsedSeconds;
    private long finishedCount;
    private int blockedCount;
    private Map<String, Double> relativeCosts = Map.of();
    private UserLimits limits = UserLimits.DEFAULT;
    private long nextQueryId = 1;

    /** Returns, for a query's id, the second at which the transfers that it needs have arrived. */
    private LongUnaryOperator getReadySecond = _ -> 0;

    private record Query(long id, String userName) {}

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

    /** A share of the queries needs only small transfers. The others become ready between the two times. */
    @ParameterizedTest
    @CsvSource({
        "2000, 7, 0, 30, 60, 100",
        "2000, 70, 0, 60, 60, 200",
        "2000, 70, 50, 60, 60, 200",
        "2000, 70, 80, 30, 60, 200",
        "2000, 7, 50, 200, 250, 100",
        "10000, 7, 0, 30, 60, 60",
        "10000, 70, 0, 60, 60, 200",
        "10000, 70, 30, 30, 60, 200",
        "0, 167, 0, 60, 60, 300",
        "2400, 167, 50, 30, 60, 300"
    })
    void coldStartIsAdmittedWhole(
            int burstSize, int queriesPerSecond, int quickPercent, int firstSecond, int lastSecond, int capacity) {
        getReadySecond = id -> id * 37 % 100 < quickPercent ? 3 : firstSecond + id % (lastSecond - firstSecond + 1);
        for (int second = 0; second < 300; second++) {
            int queryCount = queriesPerSecond + (second < 10 ? burstSize / 10 : 0);
            assertThat(submitQueries("dashboards", queryCount))
                    .as("second=%d", second)
                    .isEqualTo(queryCount);
            runSecond(capacity);
            assertThat(admission.getRunningLimit()).isEqualTo(Integer.MAX_VALUE);
        }
        assertThat(queue).isEmpty();
    }

    @Test
    void slightOverloadIsRefusedBeforeQueriesTimeOut() {
        for (int second = 0; second < 3000; second++) {
            submitQueries("heavy", 21);
            runSecond(20);
            assertThat(queue).hasSizeLessThan(20 * 60);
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
        for (int second = 0; second < 400; second++) {
            submitQueries("heavy", 600);
            assertThat(submitQueries("light", 2)).isEqualTo(2);
            assertThat(queue).hasSizeBetween(60, second < 300 ? 15_600 : 600);
            runSecond(60);
        }
        for (int second = 0; second < 30; second++) {
            runSecond(60);
        }
        assertThat(submitQueries("heavy", 2000)).isEqualTo(2000);
    }

    @Test
    void warmClusterRefusesAGrowingBacklogWithinTwentyFiveSeconds() {
        for (int second = 0; second < 25; second++) {
            submitQueries("heavy", 250);
            runSecond(100);
        }
        assertThat(submitQueries("heavy", 1)).isZero();
    }

    @ParameterizedTest
    @CsvSource({"0, false", "1000, true"})
    void constantBacklogIsAnOverloadIfSubmissionsQueueBehindIt(int reservedCount, boolean isOverloaded) {
        submitQueries("heavy", 2500);
        admission.reserve("heavy", reservedCount, UserLimits.DEFAULT);
        for (int second = 0; second < 30; second++) {
            submitQueries("heavy", 100);
            runSecond(100);
        }
        assertThat(admission.isOverloaded()).isEqualTo(isOverloaded);
    }

    @Test
    void fewExpensiveQueriesAreAnOverloadToo() {
        for (int second = 0; second < 300; second++) {
            submitQueries("heavy", 20);
            assertThat(queue).hasSizeLessThan(2000);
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
        admission.reserve("dashboards", 1800, UserLimits.DEFAULT);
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

    @Test
    void burstOfCheapQueriesIsAdmittedDuringAFloodOfFewerExpensiveOnes() {
        relativeCosts = Map.of("heavy", 10.0, "dashboards", 0.01);
        for (int second = 0; second < 120; second++) {
            submitQueries("heavy", 10);
            runSecond(1);
        }
        assertThat(admission.isOverloaded()).isTrue();

        assertThat(submitQueries("dashboards", 10_000)).isEqualTo(10_000);
        assertThat(submitQueries("heavy", 1)).isZero();
    }

    @Test
    void userAtItsOwnLimitIsRefusedByAnIdleCluster() {
        limits = UserLimits.parse(Map.of(UserLimits.MAX_ACTIVE_QUERIES, "3"));
        assertThat(submitQueries("limited", 10)).isEqualTo(3);
        runSecond(1);
        assertThat(submitQueries("limited", 10)).isEqualTo(1);
    }

    private void runSecond(int capacity) {
        // Under a running limit the scheduler starts the users' queries in turn.
        boolean isLimited = admission.getRunningLimit() < Integer.MAX_VALUE;
        Set<Query> finished = queue.stream()
                .filter(query -> getReadySecond.applyAsLong(query.id) <= elapsedSeconds)
                .sorted(Comparator.comparingInt(query -> isLimited ? activeSlots.getOrDefault(query.userName, 0) : 0))
                .limit(capacity)
                .collect(Collectors.toSet());
        queue.removeIf(finished::contains);
        finished.forEach(query -> activeSlots.merge(query.userName, -1, Integer::sum));
        finishedCount += finished.size();
        admission.observeLoad(new Load(
                Duration.ofSeconds(++elapsedSeconds).toNanos(),
                finishedCount,
                blockedCount,
                queue.stream().map(Query::id).toList(),
                relativeCosts));
    }

    /** Returns the number of queries that were admitted. */
    private int submitQueries(String userName, int attemptCount) {
        for (int count = 0; count < attemptCount; count++) {
            try {
                admission.reserve(userName, 1, limits);
            } catch (OverloadException e) {
                assertThat(e.getRetryAfterSeconds()).isBetween(1L, 30L);
                return count;
            }
            activeSlots.merge(userName, 1, Integer::sum);
            queue.addLast(new Query(nextQueryId++, userName));
            admission.release(userName, 1);
        }
        return attemptCount;
    }
}
