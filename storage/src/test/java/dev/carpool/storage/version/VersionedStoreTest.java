package dev.carpool.storage.version;

import static dev.carpool.storage.TestingErrors.assertFails;
import static dev.carpool.storage.version.TestingStore.deleteSale;
import static dev.carpool.storage.version.TestingStore.upsertSale;
import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.statistics.TableStatistics;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VersionedStoreTest {
    private static final String DAY = "2029-12-31";

    private TestingStore site;

    @BeforeEach
    void openStore(@TempDir Path directory) {
        site = new TestingStore(directory, TableLoader.EMPTY);
    }

    @AfterEach
    void closeStore() {
        site.close();
    }

    @Test
    void matchesModelAtEveryVersionAcrossBatchesAndRestarts() {
        Random random = new Random(1);
        Map<String, String> model = new HashMap<>();
        TreeMap<Long, Set<String>> snapshots = new TreeMap<>(Map.of(1L, Set.of()));
        for (int index = 0; index < 150; index++) {
            List<Change> changes = new ArrayList<>();
            for (int count = random.nextInt(8); count > 0; count--) {
                int receiptId = random.nextInt(5 + index / 5) - 3;
                int line = random.nextInt(2);
                int choice = random.nextInt(100);
                if (choice == 0) {
                    changes.add(new Change("sales", Change.Operation.TRUNCATE, List.of()));
                    model.clear();
                } else if (choice < 30) {
                    changes.add(deleteSale(receiptId, line));
                    model.remove(receiptId + "/" + line);
                } else {
                    Change change =
                            upsertSale(receiptId, line, "2029-12-1" + random.nextInt(10), random.nextInt(1000) + ".50");
                    changes.add(change);
                    model.put(receiptId + "/" + line, String.join("|", change.values()));
                }
            }
            snapshots.put(site.commit(changes.toArray(Change[]::new)), Set.copyOf(model.values()));
            if (index % 50 == 30) {
                site.restart();
            } else if (random.nextInt(6) == 0) {
                site.store.flush();
            }
        }
        snapshots.forEach((version, rows) ->
                assertThat(site.readRows("sales", version)).containsExactlyInAnyOrderElementsOf(rows));

        List<Long> versions = List.copyOf(snapshots.keySet());
        try (StoreReader reader = site.store.openReader(1)) {
            for (int index = 0; index < 30; index++) {
                long from = versions.get(random.nextInt(versions.size()));
                long to = versions.get(random.nextInt(versions.size()));
                assertThat(applySignedRows(
                                reader.getSnapshotSql("sales", from), reader.getDifferenceSql("sales", from, to)))
                        .containsExactlyInAnyOrderElementsOf(snapshots.get(to));
                assertThat(applySignedRows(
                                reader.getSnapshotSql("sales", 1),
                                "(FROM %s WHERE \"$version\" <= %d)"
                                        .formatted(reader.getChangesSql("sales", 1, versions.getLast()), to)))
                        .containsExactlyInAnyOrderElementsOf(snapshots.get(to));
            }
        }
    }

    @Test
    void keepsSnapshotsAtomicUnderConcurrentCommits() throws Exception {
        Set<Long> versions = new ConcurrentSkipListSet<>();
        Map<Long, Integer> rowCounts = new HashMap<>();
        try (ExecutorService executor = Executors.newFixedThreadPool(4)) {
            List<Future<?>> writers = IntStream.range(0, 4)
                    .<Future<?>>mapToObj(writer -> executor.submit(() -> {
                        for (int index = 0; index < 200; index++) {
                            versions.add(site.commit(
                                    upsertSale(index, writer, DAY, "1.00"),
                                    upsertSale(-1 - index, writer, DAY, "1.00")));
                        }
                    }))
                    .toList();
            do {
                long version = site.store.getLatestCommitVersion() + 2;
                rowCounts.put(version, site.readRows("sales", version).size());
            } while (!writers.stream().allMatch(Future::isDone));
            for (Future<?> writer : writers) {
                writer.get();
            }
        }
        assertThat(versions).hasSize(800);
        rowCounts.forEach((version, rowCount) -> assertThat((long) rowCount)
                .isEqualTo(2
                        * versions.stream().filter(commit -> commit <= version).count()));
    }

    @Test
    void neverCommitsAtOrBelowClosedVersionAfterRestartWithEarlierClock() {
        long closedVersion = site.getWallVersion() + Duration.ofMinutes(20).toNanos() / 1000;
        site.store.closeVersion(closedVersion);
        site.advanceClock(Duration.ofDays(-2));
        site.restart();
        assertThat(site.commit(upsertSale(1, 1, DAY, "1.00"))).isGreaterThan(closedVersion);
        assertThat(site.readRows("sales", closedVersion)).isEmpty();
    }

    @Test
    void honoursMinVersionWithinClockSkewLimit() {
        long skewedVersion = site.getWallVersion() + Duration.ofMinutes(30).toNanos() / 1000;
        assertThat(site.store.getCommitter().commit(new Transaction(null, skewedVersion, List.of())))
                .isEqualTo(skewedVersion + 1);
        assertFails(
                ErrorCode.INVALID_PARAMETER_VALUE,
                "min_version",
                () -> site.store.getCommitter().commit(new Transaction(null, Long.MAX_VALUE, List.of())));
        assertFails(ErrorCode.INVALID_PARAMETER_VALUE, "ahead", () -> site.store.closeVersion(Long.MAX_VALUE));
    }

    @Test
    void retainsLatestIdempotencyKeysAcrossRestarts() {
        long appliedVersion =
                site.store.getCommitter().commit(new Transaction("a", 0, List.of(upsertSale(1, 1, DAY, "1.00"))));
        site.store.flush();
        long loggedVersion = site.store.getCommitter().commit(new Transaction("b", 0, List.of(deleteSale(1, 1))));
        site.restart();
        assertThat(site.store.getCommitter().commit(new Transaction("b", 0, List.of(deleteSale(1, 1)))))
                .isEqualTo(loggedVersion);
        assertThat(site.store.getCommitter().commit(new Transaction("a", 0, List.of(upsertSale(1, 1, DAY, "1.00")))))
                .isEqualTo(appliedVersion);
        for (String key : List.of("a", "b")) {
            Transaction other = new Transaction(key, 0, List.of(upsertSale(2, 1, DAY, "1.00")));
            assertFails(
                    ErrorCode.UNIQUE_VIOLATION,
                    "other changes",
                    () -> site.store.getCommitter().commit(other));
        }
        assertThat(site.readRows("sales", loggedVersion + 10)).isEmpty();

        IntStream.range(0, 99)
                .forEach(index -> site.store.getCommitter().commit(new Transaction("key" + index, 0, List.of())));
        site.store.flush();
        site.advanceClock(IdempotencyKeys.MIN_RETENTION.plusSeconds(1));
        site.store.purgeHistory();
        assertThat(site.database.queryLong("SELECT count(*) FROM store.idempotency_keys"))
                .isEqualTo(100);
        site.restart();
        assertThat(site.store.getCommitter().commit(new Transaction("b", 0, List.of(deleteSale(1, 1)))))
                .isEqualTo(loggedVersion);
        assertThat(site.store.getCommitter().commit(new Transaction("a", 0, List.of())))
                .isGreaterThan(loggedVersion);
    }

    @Test
    void keepsRecentHistoryWhileTheClockIsAhead() {
        long version = site.commit(upsertSale(1, 1, DAY, "1.00"));
        site.store.closeVersion(site.commit(upsertSale(1, 1, DAY, "2.00")));
        site.stepWallClock(Duration.ofDays(9));
        site.store.purgeHistory();
        site.stepWallClock(Duration.ofDays(-9));

        assertThat(site.readRows("sales", version)).containsExactly("7|1|1|2029-12-31|1.00");
    }

    @Test
    void commitIgnoresAJumpOfTheClockUntilTheClusterClosesSuchAVersion() {
        long first = site.commit(upsertSale(1, 1, DAY, "1.00"));
        site.advanceClock(Duration.ofSeconds(5));
        site.stepWallClock(Duration.ofDays(1));
        assertThat(site.commit(upsertSale(1, 2, DAY, "1.00"))).isEqualTo(first + 5_000_000);

        long nextDay = first + TimeUnit.DAYS.toMicros(1);
        site.store.closeVersion(nextDay);
        assertThat(site.commit(upsertSale(1, 3, DAY, "1.00"))).isEqualTo(nextDay + 5_000_000);
    }

    @Test
    void commitFollowsTheHubIfTheClockWasFarAheadAtTheStart() {
        long first = site.commit(upsertSale(1, 1, DAY, "1.00"));
        site.stepWallClock(Duration.ofDays(1));
        site.restart();
        site.store.synchronizeClock(0, first + 5_000_000);

        assertThat(site.commit(upsertSale(1, 2, DAY, "1.00"))).isEqualTo(first + 5_000_000);
    }

    @Test
    void purgesExpiredHistoryUnlessPinned() {
        long first = site.commit(upsertSale(1, 1, DAY, "1.00"));
        long second = site.commit(upsertSale(1, 1, DAY, "2.00"));
        site.store.closeVersion(second);
        site.advanceClock(Duration.ofDays(9));
        try (StoreReader reader = site.store.openReader(first)) {
            site.store.purgeHistory();
            assertThat(site.queryRows(reader.getSnapshotSql("sales", first))).containsExactly("7|1|1|2029-12-31|1.00");
        }
        site.store.purgeHistory();
        site.restart();
        assertFails(ErrorCode.SNAPSHOT_TOO_OLD, "oldestVersion=" + second, () -> site.store.openReader(first));
        assertThat(site.database.queryLong("SELECT count(*) FROM history.sales"))
                .isZero();
        assertThat(site.readRows("sales", second)).containsExactly("7|1|1|2029-12-31|2.00");
    }

    @Test
    void reportsChangedDates() {
        long first = site.commit(
                upsertSale(1, 1, "1970-01-03", "1.00"),
                new Change("notes", Change.Operation.UPSERT, Arrays.asList("7", "1.50", null, "x")));
        long second = site.commit(upsertSale(1, 1, "1970-01-06", "1.00"));
        long third = site.commit(
                new Change("notes", Change.Operation.UPSERT, List.of("7", "1.5", "new", "x")), deleteSale(9, 9));
        site.store.closeVersion(third);
        try (StoreReader reader = site.store.openReader(1)) {
            assertThat(reader.findChangedDates(first, second)).isEqualTo(Map.of("sales", IntRanges.of(2, 5)));
            assertThat(reader.findChangedDates(third, second)).isEqualTo(Map.of("notes", IntRanges.ALL));
            assertFails(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "not closed",
                    () -> reader.getSnapshotSql("sales", third + 1));
        }
    }

    @Test
    void boundsTimeOfOldestOmittedCommit() {
        long first = site.commit();
        long beforeNanos = System.nanoTime();
        assertThat(site.store.closeVersion(first).completeAtNanos()).isGreaterThanOrEqualTo(beforeNanos);
        long second = site.commit();
        long afterNanos = System.nanoTime();
        assertThat(site.store.closeVersion(first).completeAtNanos()).isLessThanOrEqualTo(afterNanos);
        assertThat(site.store.closeVersion(first).latestCommitVersion()).isEqualTo(second);
        site.restart();
        assertThat(site.store.closeVersion(first).completeAtNanos())
                .isBetween(beforeNanos - Duration.ofSeconds(62).toNanos(), afterNanos);
        assertThat(site.store.closeVersion(second).completeAtNanos()).isGreaterThan(afterNanos);
    }

    @Test
    void estimatesStatisticsFromSample(@TempDir Path directory) {
        TableLoader loader = (connection, table) -> {
            if (table.getSchema().name().equals("sales")) {
                table.insertInitialRows(connection, """
                        (SELECT 7 AS site_id, i // 4 AS receipt_id, i % 4 AS line, DATE '1970-01-01' + CAST(i // 4000 AS INTEGER) AS day,
                                nullif(hash(i) % 8, 0) AS amount FROM range(400000) t(i))""");
            }
        };
        try (TestingStore loaded = new TestingStore(directory, loader)) {
            TableStatistics statistics = loaded.store.getStatistics().get("sales");
            assertThat(statistics.rowCount()).isEqualTo(400_000);
            assertThat(statistics.dates()).isEqualTo(IntRanges.range(0, 100));
            assertThat(statistics.determinant()).containsExactly("receipt_id");
            assertThat(statistics.determinedColumns()).containsExactly("day");
            assertThat(statistics.columns().get("receipt_id").distinctCount()).isBetween(90_000L, 110_000L);
            assertThat(statistics.columns().get("amount").entropyBits()).isBetween(2.99, 3.01);
            assertThat(statistics.columns().get("amount").nullFraction()).isBetween(0.12, 0.13);
            assertThat(statistics.pairCounts().rowCount()).isEqualTo(4000);
            assertThat(statistics.pairCounts().getCount("receipt_id", "day")).isBetween(990L, 1010L);
            assertThat(statistics.pairCounts().getCount("line", "amount")).isEqualTo(32);
            assertThat(loaded.store.getStatistics()).isSameAs(loaded.store.getStatistics());
        }
    }

    private List<String> applySignedRows(String snapshotSql, String signedSql) {
        return site.queryRows("""
                (SELECT site_id, receipt_id, line, day, amount, nullif(sum(w), 1)
                 FROM (SELECT *, 1 AS w FROM %s UNION ALL SELECT site_id, receipt_id, line, day, amount, "$weight" FROM %s)
                 GROUP BY site_id, receipt_id, line, day, amount HAVING sum(w) <> 0)""".formatted(snapshotSql, signedSql));
    }

    @Test
    void updatesATableWhoseRowsExceedTheMemoryLimit() {
        site.database.runWithSpareMemory(
                () -> site.database.execute(
                        "INSERT INTO live.notes SELECT 7, i, repeat(md5(CAST(i AS VARCHAR)), 10000), '', 1 FROM range(600) t(i); CHECKPOINT"));
        site.restart();
        site.store.closeVersion(
                site.commit(new Change("notes", Change.Operation.UPSERT, List.of("7", "1", "small", ""))));
        assertThat(site.database.queryLong("SELECT strlen(note) FROM history.notes"))
                .isEqualTo(320_000);
        assertThat(site.store.getStatistics().get("notes").rowCount()).isEqualTo(600);
    }

    @Test
    void refusesRowsThatACheckpointCouldNotHold() {
        String text = "x".repeat(4 << 20);
        IntFunction<Change> createNote =
                index -> new Change("notes", Change.Operation.UPSERT, List.of("7", "" + index, text, ""));
        for (int index = 0; index < 12; index++) {
            site.commit(createNote.apply(index));
        }
        assertFails(
                ErrorCode.PROGRAM_LIMIT_EXCEEDED, "site.memory_limit_mib=256", () -> site.commit(createNote.apply(12)));
        site.restart();
        assertFails(
                ErrorCode.PROGRAM_LIMIT_EXCEEDED, "site.memory_limit_mib=256", () -> site.commit(createNote.apply(12)));

        long version = site.commit(new Change("notes", Change.Operation.UPSERT, List.of("7", "0", "small", "")));
        site.store.closeVersion(version);
        site.advanceClock(Duration.ofDays(9));
        site.store.purgeHistory();
        assertThat(site.commit(createNote.apply(12))).isGreaterThan(version);
    }
}
