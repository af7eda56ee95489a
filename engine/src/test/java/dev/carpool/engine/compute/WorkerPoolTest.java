package dev.carpool.engine.compute;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.fairness.Share;
import dev.carpool.core.fairness.WorkOwner;
import dev.carpool.storage.Database;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class WorkerPoolTest {
    /** With the default stack size, this ends the process. */
    @Test
    void workerHasTheStackForADeepStatement() {
        String sql = "SELECT 1 AS n";
        for (int depth = 0; depth < 200; depth++) {
            sql = "SELECT * FROM (%s) UNION ALL SELECT 1".formatted(sql);
        }
        String countSql = "SELECT count(*) FROM (%s)".formatted(sql);
        try (WorkerPool workers = new WorkerPool(1);
                Database database = Database.openInMemory()) {
            assertThat(workers.call(0, () -> database.queryLong(countSql))).isEqualTo(201);
        }
    }

    private final WorkerPool workers = new WorkerPool(1);
    private final CompletableFuture<Boolean> gate = new CompletableFuture<>();
    private final long nowNanos = System.nanoTime();

    @AfterEach
    void closeWorkers() {
        gate.complete(true);
        workers.close();
    }

    @Test
    void ordersTasksByTheArrivalOfTheirQueryAndTheirCost() {
        var _ = workers.submit(0, gate::join);
        List<String> order = new CopyOnWriteArrayList<>();
        List<CompletableFuture<Boolean>> results = List.of(
                submitTask(false, 0, 100_000_000, () -> order.add("large")),
                submitTask(false, 0, 0, () -> order.add("new")),
                submitTask(false, 5, 100_000, () -> order.add("old")));

        gate.complete(true);
        results.forEach(CompletableFuture::join);

        assertThat(order).containsExactly("old", "new", "large");
    }

    @Test
    void predictedTimeReplacesEveryBaseCostButTheGreatest() {
        var _ = workers.submit(0, gate::join);
        List<String> order = new CopyOnWriteArrayList<>();
        List<CompletableFuture<Boolean>> results = List.of(
                submitPredicted(Long.MAX_VALUE, Duration.ZERO, () -> order.add("last")),
                submitPredicted(0, Duration.ofSeconds(5), () -> order.add("slow")),
                submitPredicted(1_000_000_000, Duration.ofMillis(5), () -> order.add("fast")));

        gate.complete(true);
        results.forEach(CompletableFuture::join);

        assertThat(order).containsExactly("fast", "slow", "last");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void startsATaskWhileTheOtherQueueOccupiesEveryWorker(boolean isInteractive) {
        var _ = submitTask(!isInteractive, 0, 0, gate::join);
        CompletableFuture<Boolean> queued = submitTask(!isInteractive, 0, 0, () -> true);

        assertThat(submitTask(isInteractive, 0, 0, () -> true).join()).isTrue();
        assertThat(queued).isNotDone();
        gate.complete(true);
        assertThat(queued.join()).isTrue();
    }

    @Test
    void planAndSmallResidualOfABurstDoNotWaitForItsScans() {
        var _ = workers.submit(0, gate::join);

        assertThat(workers.callEach(List.of("plan"), 1, String::length)).containsExactly(4);
        assertThat(workers.callUnbounded(100, () -> "residual")).isEqualTo("residual");
    }

    @Test
    void onlyTheTasksOfAUsersBurstCountAsABurst() {
        Duration window = Duration.ofHours(1);
        WorkOwner user = new WorkOwner(Share.forUser("analyst", Share.DEFAULT_WEIGHT));
        submitTask(false, 0, 0, () -> true).join();
        user.call(() -> submitTask(true, 0, 0, () -> true)).join();
        assertThat(workers.hasBurstTaskWithin(window)).isFalse();

        user.call(() -> submitTask(false, 0, 0, () -> true)).join();

        assertThat(workers.hasBurstTaskWithin(window)).isTrue();
    }

    private CompletableFuture<Boolean> submitPredicted(long baseRowCount, Duration cpuTime, Supplier<Boolean> work) {
        return WorkerPool.callWithPriority(
                new WorkerPool.Priority(false, nowNanos, baseRowCount),
                () -> workers.submitPredicted(cpuTime.toNanos(), work));
    }

    private CompletableFuture<Boolean> submitTask(
            boolean isInteractive, long ageSeconds, long rowCount, Supplier<Boolean> work) {
        return WorkerPool.callWithPriority(
                new WorkerPool.Priority(isInteractive, nowNanos - TimeUnit.SECONDS.toNanos(ageSeconds), rowCount),
                () -> workers.submit(0, work));
    }
}
