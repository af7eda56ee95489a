package dev.carpool.site.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.fairness.CostMeter;
import dev.carpool.core.fairness.Share;
import dev.carpool.core.fairness.WorkOwner;
import dev.carpool.site.reference.ReferenceView;
import dev.carpool.site.scan.ScanRoute;
import dev.carpool.site.scan.ScanTask;
import dev.carpool.site.scan.TaskScanner;
import dev.carpool.storage.Database;
import dev.carpool.storage.NativeMemoryGuard;
import dev.carpool.transport.protocol.TransferKey;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import org.duckdb.DuckDBConnection;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the queue's workers on the test's thread, with a simulated clock. A task's date is its id. */
class ScanQueueTest implements TaskScanner {
    private static final Source SOURCE = new Source.Table("sales");
    private static final ScanRoute LIGHT = new ScanRoute(null, 0);
    private static final ScanRoute HEAVY = new ScanRoute(null, 1_000_000_000);
    private static final ScanRoute SHARED = new ScanRoute(new ScanRoute.Batch(1, "sales", 0, 0, 1), 0);

    private final Database database = Database.openInMemory();
    private final ReentrantReadWriteLock statementLock = new ReentrantReadWriteLock();
    private final Queue<Runnable> workers = new ArrayDeque<>();
    private final Map<Integer, ScanRoute> routes = new HashMap<>();
    private final List<List<Integer>> runs = new ArrayList<>();
    private IntConsumer onScan = _ -> {};
    private long nowNanos;
    private ScanQueue queue;

    @BeforeEach
    void openQueue(@TempDir Path directory) {
        queue = createQueue(directory, 2, () -> false);
    }

    private ScanQueue createQueue(Path directory, int coreCount, BooleanSupplier isApplyingChanges) {
        Spool spool = new Spool(
                directory.resolve("spool"),
                new Spool.Limits(1 << 20, 1 << 20, Duration.ofHours(1)),
                InstantSource.system());
        return new ScanQueue(
                new ScanQueue.Context(
                        database,
                        statementLock,
                        this,
                        spool,
                        new ScanJournal(directory.resolve("journal"), () -> nowNanos),
                        NativeMemoryGuard.create(1024),
                        () -> nowNanos,
                        coreCount,
                        isApplyingChanges),
                workers::add,
                2);
    }

    @AfterEach
    void closeDatabase() {
        database.close();
    }

    @Test
    void cheapTasksOvertakeAHeavyOneForABoundedTime() {
        onScan = id -> {
            nowNanos += TimeUnit.SECONDS.toNanos(1);
            if (id > 0 && id < 200) {
                var _ = submit(id + 1, LIGHT);
            }
        };
        var _ = submit(0, HEAVY);
        var _ = submit(1, LIGHT);
        workers.remove().run();

        assertThat(runs.indexOf(List.of(0))).isBetween(1, 31);
    }

    @Test
    void heavyTasksLeaveAWorkerToLightOnes() {
        onScan = id -> {
            if (id == 0) {
                nowNanos += TimeUnit.HOURS.toNanos(1);
                var _ = submit(2, LIGHT);
                workers.remove().run();
            }
        };
        var _ = submit(0, HEAVY);
        var _ = submit(1, HEAVY);
        workers.remove().run();

        assertThat(runs).containsExactly(List.of(0), List.of(2), List.of(1));
    }

    @Test
    void taskOfAnotherUserOvertakesAFloodThatIsPastItsDeadline() {
        onScan = id -> {
            nowNanos += TimeUnit.MINUTES.toNanos(1);
            if (id == 0) {
                var _ = submitAs("other", 100, HEAVY);
            }
        };
        for (int id = 0; id < 5; id++) {
            var _ = submitAs("flood", id, HEAVY);
        }

        workers.remove().run();

        assertThat(runs.get(1)).containsExactly(100);
    }

    @Test
    void taskThatTwoUsersAwaitStartsAtTheEarlierTurn() {
        onScan = id -> {
            nowNanos += TimeUnit.MINUTES.toNanos(1);
            if (id == 0) {
                var _ = submitAs("other", 4, HEAVY);
            }
        };
        for (int id = 0; id < 5; id++) {
            var _ = submitAs("flood", id, HEAVY);
        }

        workers.remove().run();

        assertThat(runs).containsExactly(List.of(0), List.of(4), List.of(1), List.of(2), List.of(3));
    }

    @Test
    void cheapTasksOfABatchDoNotWaitForExpensiveOnes() {
        ScanRoute expensive = new ScanRoute(SHARED.batch(), TimeUnit.MILLISECONDS.toNanos(100));
        var _ = List.of(submit(0, expensive), submit(1, SHARED), submit(2, expensive), submit(3, SHARED));

        workers.remove().run();

        assertThat(runs).containsExactly(List.of(1, 3), List.of(0, 2));
    }

    @Test
    void orderWithinAVersionDoesNotDependOnTheArrivals() {
        var _ = submit(0, new ScanRoute(null, TimeUnit.MILLISECONDS.toNanos(2)));
        nowNanos += TimeUnit.SECONDS.toNanos(10);
        var _ = submit(1, LIGHT);
        var _ = new WorkOwner(Share.BACKGROUND, new CostMeter(), 16).call(() -> submit(2, LIGHT));

        workers.remove().run();

        assertThat(runs).containsExactly(List.of(2), List.of(1), List.of(0));
    }

    @Test
    void passesOfCheapTasksAreShort() {
        for (int id = 0; id < 20; id++) {
            var _ = submit(id, SHARED);
        }

        workers.remove().run();

        assertThat(runs).extracting(List::size).containsExactly(8, 8, 4);
    }

    @Test
    void onOneCoreAPassYieldsToChangesUntilItsDeadline(@TempDir Path directory) {
        BooleanSupplier isApplyingChanges = () -> {
            nowNanos += TimeUnit.SECONDS.toNanos(1);
            return true;
        };
        queue = createQueue(directory, 1, isApplyingChanges);
        CompletableFuture<Spool.Payload> payload = submit(0, new ScanRoute(SHARED.batch(), HEAVY.estimatedNanos()));

        workers.remove().run();

        assertThat(payload).isCompleted();
        assertThat(TimeUnit.NANOSECONDS.toSeconds(nowNanos)).isBetween(10L, 30L);
    }

    @Test
    void failedPassRunsItsTasksAloneAndFailsOnlyTheCause() {
        onScan = id -> {
            if (id == 1) {
                throw new CarpoolException(ErrorCode.DIVISION_BY_ZERO, "division by zero");
            }
        };
        List<CompletableFuture<Spool.Payload>> payloads =
                List.of(submit(0, SHARED), submit(1, SHARED), submit(2, SHARED), submit(2, SHARED));
        workers.remove().run();

        assertThat(runs).containsExactly(List.of(0, 1, 2), List.of(1), List.of(2));
        assertThat(payloads).allMatch(CompletableFuture::isDone);
        assertThat(payloads.stream().map(CompletableFuture::isCompletedExceptionally))
                .containsExactly(false, true, false, false);
    }

    @Test
    void statementThatRunsOutOfMemoryIsRepeatedExclusively() {
        onScan = _ -> {
            if (!statementLock.isWriteLocked()) {
                throw new CarpoolException(ErrorCode.OUT_OF_MEMORY, "out of memory");
            }
        };
        CompletableFuture<Spool.Payload> payload = submit(0, HEAVY);
        workers.remove().run();

        assertThat(payload).isCompleted();
        assertThat(runs).hasSize(2);
    }

    @Test
    void scanThatEndsTheProcessRunsAloneAfterTwoCrashesAndIsRefusedAfterThree(@TempDir Path directory) {
        for (int crashCount = 0; crashCount < 3; crashCount++) {
            runs.clear();
            crashDuringScan(directory);
            assertThat(runs.getFirst()).hasSize(crashCount < 2 ? 2 : 1);
        }

        CompletableFuture<Spool.Payload> refused = submit(0, SHARED);
        workers.remove().run();
        assertThat(refused).isCompletedExceptionally();
        assertThat(CarpoolException.from(refused.exceptionNow()).getCode()).isEqualTo(ErrorCode.PROGRAM_LIMIT_EXCEEDED);

        nowNanos += TimeUnit.HOURS.toNanos(2);
        CompletableFuture<Spool.Payload> later = submit(0, SHARED);
        workers.remove().run();
        assertThat(later).isCompleted();
    }

    @Test
    void completedScanIsNoLongerASuspect(@TempDir Path directory) {
        for (int crashCount = 0; crashCount < 5; crashCount++) {
            crashDuringScan(directory);
            CompletableFuture<Spool.Payload> payload = submit(0, SHARED);
            workers.remove().run();
            assertThat(payload).isCompleted();
        }
    }

    /** Replaces the queue by one that starts from the files as they were during a scan. */
    private void crashDuringScan(Path directory) {
        queue = createQueue(directory, 2, () -> false);
        List<byte[]> journals = new ArrayList<>();
        onScan = _ -> journals.add(callUnchecked(() -> Files.readAllBytes(directory.resolve("journal"))));
        var _ = List.of(submit(0, SHARED), submit(1, SHARED));
        workers.remove().run();
        workers.clear();
        onScan = _ -> {};
        callUnchecked(() -> Files.write(directory.resolve("journal"), journals.getFirst()));
        queue = createQueue(directory, 2, () -> false);
    }

    private static <T> T callUnchecked(Callable<T> action) {
        try {
            return action.call();
        } catch (Exception e) {
            throw new IllegalStateException(e);
        }
    }

    @Override
    public ScanRoute findRoute(long incarnation, TransferKey key) {
        return routes.get(key.dates().getStart(0));
    }

    @Override
    public void scanBatch(DuckDBConnection connection, ScanRoute.Batch batch, List<ScanTask> tasks) {
        runs.add(tasks.stream().map(task -> task.getKey().dates().getStart(0)).toList());
        for (ScanTask task : tasks) {
            onScan.accept(task.getKey().dates().getStart(0));
            task.yieldCore();
            task.complete(_ -> {});
        }
    }

    @Override
    public void scanAlone(DuckDBConnection connection, ScanTask task) {
        scanBatch(connection, SHARED.batch(), List.of(task));
    }

    private CompletableFuture<Spool.Payload> submit(int id, ScanRoute route) {
        routes.put(id, route);
        TransferKey key = new TransferKey(
                new AggregateDefinition(SOURCE, List.of(), List.of(), List.of()),
                IntRanges.of(id),
                0,
                1,
                TransferKey.ReferenceStamp.NONE);
        return queue.submit(
                new ScanQueue.SpoolKey(1, key), new ReferenceView(Catalog.of(List.of()), List.of()), 1, () -> false);
    }

    private CompletableFuture<Spool.Payload> submitAs(String userName, int id, ScanRoute route) {
        return new WorkOwner(Share.forUser(userName, Share.DEFAULT_WEIGHT)).call(() -> submit(id, route));
    }
}
