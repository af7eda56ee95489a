package dev.carpool.core.fairness;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

/** Simulates four workers. A task is its user's name. */
class FairQueueTest {
    private static final int WORKER_COUNT = 4;

    private long nowNanos;
    private final FairQueue<String> queue = new FairQueue<>(() -> nowNanos);
    private final Queue<FairQueue<String>.Entry> running = new ArrayDeque<>();

    @Test
    void oneUserRunsOneTaskOnEachWorker() {
        addTasks("heavy", TaskClass.INTERACTIVE, 100);

        assertThat(startTasks()).hasSize(WORKER_COUNT);
    }

    @Test
    void lightUserGetsAllWorkersWhileAHeavyUsersTasksRunOn() {
        addTasks("heavy", TaskClass.INTERACTIVE, 100);
        startTasks();
        advanceClock(Duration.ofMillis(100));

        addTasks("light", TaskClass.BULK, 100);

        assertThat(startTasks()).containsExactly("light", "light", "light", "light");
    }

    @Test
    void heavyUserGetsExtraWorkersOnlyWhileNoLightUserIsActive() {
        queue.setExtraWorkerCount(8);
        queue.charge(getShare("heavy"), Duration.ofSeconds(10).toNanos());
        queue.charge(Share.MAINTENANCE, Duration.ofMillis(100).toNanos());
        addTasks("heavy", TaskClass.INTERACTIVE, 100);
        assertThat(startTasks()).hasSize(WORKER_COUNT + 8);
        finishTasks();

        queue.charge(getShare("light"), Duration.ofMillis(10).toNanos());

        assertThat(startTasks()).hasSize(WORKER_COUNT);
    }

    @Test
    void overtakenUserKeepsAQuarterOfTheWorkers() {
        addTasks("heavy", TaskClass.INTERACTIVE, 100);
        startTasks();
        advanceClock(Duration.ofSeconds(10));
        addTasks("light", TaskClass.INTERACTIVE, 100);
        startTasks();

        finishTasks();

        assertThat(startTasks()).containsExactly("light", "light", "light", "light", "heavy");
    }

    @Test
    void userWithMoreUsageStartsBesideANewFlood() {
        queue.charge(getShare("dashboards"), Duration.ofMinutes(5).toNanos());
        addTasks("flood", TaskClass.INTERACTIVE, 100);
        startTasks();

        addTasks("dashboards", TaskClass.INTERACTIVE, 1);

        assertThat(startTasks()).containsExactly("dashboards");
    }

    @Test
    void sustainedLoadsGetTheWorkersInTheRatioOfTheirWeights() {
        for (int index = 0; index < 100_000; index++) {
            queue.add(new Share(1, 20), TaskClass.INTERACTIVE, 0, "high");
            queue.add(new Share(2, 10), TaskClass.INTERACTIVE, 0, "low");
        }
        List<String> started = new ArrayList<>();
        for (int step = 0; step < 10_000; step++) {
            started.addAll(startTasks());
            advanceClock(Duration.ofMillis(10));
            finishTasks();
        }

        assertThat((double) Collections.frequency(started, "high") / Collections.frequency(started, "low"))
                .isBetween(1.9, 2.1);
    }

    @Test
    void manyUsersStayWithinTheThreadLimit() {
        for (int user = 0; user < 40; user++) {
            queue.charge(getShare("user" + user), 1L << (62 - user));
            addTasks("user" + user, TaskClass.INTERACTIVE, 10);
            startTasks();
        }

        assertThat(running).hasSize(FairQueue.getMaxRunningCount(WORKER_COUNT));
    }

    @Test
    void onlyBulkTasksWaitForMaintenance() {
        for (int index = 0; index < WORKER_COUNT; index++) {
            queue.add(Share.MAINTENANCE, TaskClass.BULK, 0, "maintenance");
        }
        startTasks();
        addTasks("bulk", TaskClass.BULK, WORKER_COUNT);
        assertThat(startTasks()).hasSize(WORKER_COUNT / 4);

        addTasks("short", TaskClass.SHORT, WORKER_COUNT / 2);
        assertThat(startTasks()).hasSize(WORKER_COUNT / 2);
    }

    @Test
    void usageIsForgotten() {
        queue.charge(getShare("earlier"), Duration.ofMinutes(5).toNanos());
        advanceClock(Duration.ofMinutes(5));
        queue.charge(getShare("recent"), Duration.ofMillis(10).toNanos());

        addTasks("recent", TaskClass.INTERACTIVE, 1);
        addTasks("earlier", TaskClass.INTERACTIVE, 1);

        assertThat(startTasks()).containsExactly("earlier", "recent");
    }

    private static Share getShare(String userName) {
        return Share.forUser(userName, Share.DEFAULT_WEIGHT);
    }

    private void addTasks(String userName, TaskClass taskClass, int count) {
        for (int index = 0; index < count; index++) {
            queue.add(getShare(userName), taskClass, 0, userName);
        }
    }

    private List<String> startTasks() {
        List<String> started = new ArrayList<>();
        for (FairQueue<String>.Entry entry; (entry = queue.findStartable(WORKER_COUNT, (_, _) -> true)) != null; ) {
            queue.start(entry);
            running.add(entry);
            started.add(entry.getTask());
        }
        return started;
    }

    private void finishTasks() {
        while (!running.isEmpty()) {
            queue.finish(running.remove());
        }
    }

    private void advanceClock(Duration duration) {
        nowNanos += duration.toNanos();
    }
}
