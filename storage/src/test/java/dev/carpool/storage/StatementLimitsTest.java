package dev.carpool.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What stops a running statement. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StatementLimitsTest {
    private static final long GIB = 1 << 30;
    private static final String ENDLESS_SQL = "SELECT max(hash(range)) FROM range(1000000000000000)";

    private final Database database = Database.openInMemory();
    private final AtomicLong nativeBytes = new AtomicLong();
    private final AtomicInteger runCount = new AtomicInteger();

    @AfterEach
    void closeDatabase() {
        database.close();
    }

    @Test
    void cancellingAnEnclosingScopeInterruptsAStatement() {
        assertFails(
                () -> CancellationScope.call(
                        () -> true, () -> CancellationScope.call(() -> false, () -> runQuery(ENDLESS_SQL))),
                ErrorCode.QUERY_CANCELED);
    }

    @Test
    void statementDuringWhichMemoryGrowsTwiceIsRefused() {
        NativeMemoryGuard guard = new NativeMemoryGuard(2 * GIB, () -> nativeBytes.addAndGet(GIB));

        assertFails(() -> guard.call(() -> runQuery(ENDLESS_SQL)), ErrorCode.PROGRAM_LIMIT_EXCEEDED);

        assertThat(runCount).hasValue(2);
    }

    @Test
    void eachRunStartsWithoutTheMemoryThatTheLastOneFreed() {
        NativeMemoryGuard guard =
                new NativeMemoryGuard(4 * GIB, () -> nativeBytes.addAndGet(GIB), () -> nativeBytes.set(0));
        List<Long> startBytes = new ArrayList<>();

        for (int index = 0; index < 2; index++) {
            assertFails(
                    () -> guard.call(() -> {
                        startBytes.add(nativeBytes.get());
                        return runQuery(ENDLESS_SQL);
                    }),
                    ErrorCode.PROGRAM_LIMIT_EXCEEDED);
        }

        assertThat(startBytes).hasSize(4).allMatch(byteCount -> byteCount <= GIB);
    }

    @Test
    void statementBesideTheCauseIsRepeated() {
        NativeMemoryGuard guard =
                new NativeMemoryGuard(2 * GIB, () -> runCount.get() == 1 ? nativeBytes.addAndGet(GIB) : 0);

        assertThat(guard.call(() -> runQuery(runCount.get() == 0 ? ENDLESS_SQL : "SELECT 7")))
                .isEqualTo("7");
    }

    @Test
    void repetitionBesideAnotherStatementIsNotRefused() {
        NativeMemoryGuard guard =
                new NativeMemoryGuard(2 * GIB, () -> runCount.get() <= 2 ? nativeBytes.addAndGet(GIB) : 0);
        CompletableFuture<Boolean> otherStart = new CompletableFuture<>();
        CompletableFuture<Boolean> otherEnd = new CompletableFuture<>();
        Thread.startVirtualThread(() -> guard.call(() -> otherStart.complete(true) && otherEnd.join()));
        otherStart.join();

        String result = guard.call(() -> {
            try {
                return runQuery(runCount.get() < 2 ? ENDLESS_SQL : "SELECT 7");
            } finally {
                if (runCount.get() == 2) {
                    otherEnd.complete(true);
                }
            }
        });

        assertThat(result).isEqualTo("7");
    }

    @Test
    void olderStatementOutlastsAnOversizedOne() {
        nativeBytes.set(2 * GIB);
        CompletableFuture<Boolean> firstPoll = new CompletableFuture<>();
        NativeMemoryGuard guard = new NativeMemoryGuard(2 * GIB, () -> {
            long byteCount = nativeBytes.get();
            firstPoll.complete(true);
            return byteCount;
        });
        AtomicBoolean isCancelled = new AtomicBoolean();
        CompletableFuture<String> older = CompletableFuture.supplyAsync(
                () -> CancellationScope.call(isCancelled::get, () -> guard.call(() -> runQuery(ENDLESS_SQL))),
                task -> Thread.ofPlatform().start(task));
        firstPoll.join();

        assertFails(
                () -> guard.call(() -> {
                    // The allocator keeps what an interrupted run has freed.
                    nativeBytes.addAndGet(GIB / 2);
                    return CancellationScope.callDatabase(
                            database, connection -> Database.query(connection, ENDLESS_SQL, _ -> true));
                }),
                ErrorCode.PROGRAM_LIMIT_EXCEEDED);
        isCancelled.set(true);

        assertFails(() -> CarpoolException.joinOrThrow(older), ErrorCode.QUERY_CANCELED);
        assertThat(runCount).hasValue(1);
    }

    @Test
    void olderStatementIsInterruptedFarAboveTheLimitWhileANewerOneStops() {
        AtomicBoolean isGrowing = new AtomicBoolean();
        NativeMemoryGuard guard =
                new NativeMemoryGuard(2 * GIB, () -> nativeBytes.addAndGet(isGrowing.get() ? GIB : 0));
        CompletableFuture<Boolean> newerEnd = new CompletableFuture<>();

        guard.call(() -> {
            if (runCount.get() > 0) {
                return "repeated";
            }
            Thread.startVirtualThread(() -> guard.call(() -> !isGrowing.getAndSet(true) && newerEnd.join()));
            return runQuery(ENDLESS_SQL);
        });
        long peakBytes = nativeBytes.get();
        newerEnd.complete(true);

        assertThat(peakBytes).isLessThanOrEqualTo(6 * GIB);
    }

    @Test
    void memoryLimitIsNotLoweredDuringAStatement(@TempDir Path directory) {
        try (Database stored = Database.open(new Database.Options(directory.resolve("test.duckdb"), 1, 512, null))) {
            stored.execute("CREATE TABLE t AS SELECT hash(range) AS h FROM range(6000000); CHECKPOINT");
            stored.execute("SELECT bit_xor(h) FROM t");
            String usageSql = "SELECT sum(memory_usage_bytes)::BIGINT FROM duckdb_memory()";

            stored.run(_ -> CompletableFuture.runAsync(stored::releaseCachedMemory, Thread::startVirtualThread)
                    .join());
            assertThat(stored.queryLong(usageSql)).isGreaterThan(32 << 20);

            stored.releaseCachedMemory();
            assertThat(stored.queryLong(usageSql)).isLessThanOrEqualTo(32 << 20);
        }
    }

    @Test
    void memoryThatStaysAboveTheLimitStopsNothing() {
        AtomicInteger pollCount = new AtomicInteger();
        NativeMemoryGuard guard = new NativeMemoryGuard(2 * GIB, () -> 3 * GIB + pollCount.incrementAndGet());

        assertFails(
                () -> CancellationScope.call(() -> pollCount.get() > 3, () -> guard.call(() -> runQuery(ENDLESS_SQL))),
                ErrorCode.QUERY_CANCELED);

        assertThat(runCount).hasValue(1);
    }

    private String runQuery(String sql) {
        runCount.incrementAndGet();
        return CancellationScope.callDatabase(
                        database, connection -> Database.query(connection, sql, row -> row.getString(1)))
                .getFirst();
    }

    private static void assertFails(ThrowingCallable call, ErrorCode code) {
        assertThatThrownBy(call)
                .isInstanceOfSatisfying(
                        CarpoolException.class,
                        error -> assertThat(error.getCode()).isEqualTo(code));
    }
}
