package dev.carpool.site.scan;

import static dev.carpool.site.scan.TestingScanSite.AMOUNT;
import static dev.carpool.site.scan.TestingScanSite.CATEGORY;
import static dev.carpool.site.scan.TestingScanSite.DATE;
import static dev.carpool.site.scan.TestingScanSite.HOUR;
import static dev.carpool.site.scan.TestingScanSite.SALES;
import static dev.carpool.site.scan.TestingScanSite.compare;
import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.config.RestoreDetector;
import dev.carpool.site.scan.TestingScanSite.Task;
import dev.carpool.site.segment.Partition;
import dev.carpool.site.segment.PeriodAggregates;
import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares scans with SQL while the segments are built, compacted, damaged, or belong to another history. */
class SiteSegmentsTest {
    @TempDir
    private Path directory;

    private TestingScanSite site;

    @BeforeEach
    void openSite() {
        site = new TestingScanSite(directory);
        site.runMaintenance();
    }

    @AfterEach
    void closeSite() {
        site.close();
    }

    @Test
    void restartKeepsThePartitionsAndCatchesUpWithLaterCommits() {
        site.commitChanges(50);
        site.runMaintenance();
        List<Long> ids = getSegmentIds();
        long version = site.commitChanges(50);

        site.restart();

        assertThat(verifyScans(1, version)).allMatch(task -> task.isShared);
        assertThat(getSegmentIds()).hasSize(4).isEqualTo(ids);
    }

    @Test
    void compactionRewritesOnlyThePartitionsWithManyChanges() {
        List<Long> ids = getSegmentIds();
        long version = site.addReceipts(1100);

        site.runMaintenance();

        assertThat(ids).filteredOn(getSegmentIds()::contains).isEqualTo(ids.subList(1, 4));
        assertThat(site.getSales().getPartitions()).allMatch(partition -> partition.changeCount() == 0);
        assertThat(verifyScans(1, version)).allMatch(task -> task.isShared);
    }

    /** The second partition has dates of both periods. */
    @Test
    void periodsReplaceTheirDatesUnlessTheScanTellsThemApart() {
        List<Measure> sums = List.of(Measure.of(Measure.Kind.SUM, AMOUNT));
        AggregateDefinition byCategory = new AggregateDefinition(SALES, List.of(), List.of(CATEGORY), sums);
        AggregateDefinition daily = new AggregateDefinition(SALES, List.of(), List.of(CATEGORY, DATE), sums);
        long version = site.commitChanges(50);
        site.restart();
        double dailyRowCount = countScannedRows(daily, IntRanges.ALL, version);

        assertThat(countScannedRows(byCategory, IntRanges.ALL, version)).isLessThan(0.1 * dailyRowCount);
        assertThat(countScannedRows(byCategory, IntRanges.range(1, 6), version))
                .isBetween(0.3 * dailyRowCount, 0.4 * dailyRowCount);
        assertThat(countScannedRows(
                        new AggregateDefinition(SALES, List.of(), List.of(CATEGORY, HOUR), sums),
                        IntRanges.ALL,
                        version))
                .isEqualTo(dailyRowCount);
        assertThat(countScannedRows(
                        byCategory.withPredicate(List.of(compare(DATE, "<>", "1970-01-03"))), IntRanges.ALL, version))
                .isBetween(0.5 * dailyRowCount, 0.6 * dailyRowCount);

        List<PeriodAggregates> periods = site.getSales().getPeriods();
        version = site.addReceipts(1100);
        site.runMaintenance();

        assertThat(periods)
                .hasSize(2)
                .filteredOn(site.getSales().getPeriods()::contains)
                .hasSize(1);
        assertThat(countScannedRows(byCategory, IntRanges.ALL, version)).isLessThan(0.1 * dailyRowCount);
        assertThat(countScannedRows(byCategory, IntRanges.ALL, 1)).isLessThan(0.1 * dailyRowCount);
    }

    @Test
    void bulkChangeLeavesItsDatesToTheDatabaseUntilTheyAreBuiltAgain() {
        long version = site.addReceipts(6000);
        List<Task> tasks = Stream.of(IntRanges.of(1), IntRanges.of(3))
                .map(dates -> site.createTask(site.chooseDefinition(), dates, 0, version))
                .toList();

        site.runTasks(tasks);

        tasks.forEach(site::verifyAggregateRows);
        assertThat(tasks).extracting(task -> task.isShared).containsExactly(false, true);
        assertThat(countScannedRows(
                        new AggregateDefinition(SALES, List.of(), List.of(CATEGORY), List.of()),
                        IntRanges.ALL,
                        version))
                .isPositive();
        verifyScans(1, version);
        site.runMaintenance();
        assertThat(verifyScans(version, site.commitChanges(20))).allMatch(task -> task.isShared);
        verifyScans(1, version);
    }

    /** The store then reaches later versions than the segments have, with other commits and the same incarnation. */
    @Test
    void segmentsOfALaterStateThanTheDatabaseAreDiscarded(@TempDir Path backup) throws IOException {
        long incarnation = site.getIncarnation();
        site.close();
        copyStore(directory, backup);
        site = new TestingScanSite(directory);
        site.addReceipts(1100);
        site.runMaintenance();
        site.close();
        copyStore(backup, directory);

        // An undeclared disk image has valid stamps.
        listStorePaths(directory).stream()
                .map(Path::toString)
                .filter(path -> path.endsWith(".stamp"))
                .forEach(path -> new RestoreDetector(Path.of(path.replaceFirst("\\.stamp$", ""))).confirmState());
        site = new TestingScanSite(directory);
        long version = site.commitChanges(20);
        site.runMaintenance();

        assertThat(site.getIncarnation()).isEqualTo(incarnation);
        assertThat(verifyScans(1, version)).allMatch(task -> task.isShared);
    }

    @Test
    void refilledColumnReplacesTheSegments() {
        long version = site.commitChanges(20);
        verifyScans(1, version);

        site.refillAmounts("7.00");

        verifyScans(version, version);
        site.runMaintenance();
        assertThat(verifyScans(version, version)).allMatch(task -> task.isShared);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void damagedFilesAreBuiltAgain(int seed) throws IOException {
        long version = site.commitChanges(50);
        site.runMaintenance();
        site.close();
        Random random = new Random(seed);
        try (Stream<Path> paths = Files.walk(directory.resolve("segments"))) {
            for (Path path :
                    paths.filter(file -> file.toString().endsWith(".segments")).toList()) {
                try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
                    switch (seed) {
                        case 1 -> file.setLength(file.length() > 20_000 ? 100 : file.length());
                        case 2 -> overwriteBytes(file, file.length() / 2, random);
                        default -> overwriteBytes(file, file.length() > 20_000 ? 5000 : file.length(), random);
                    }
                }
            }
        }
        site = new TestingScanSite(directory);

        assertThat(verifyScans(1, version)).anyMatch(task -> !task.isShared);
        for (int round = 0; round < 4; round++) {
            site.runMaintenance();
            verifyScans(1, version);
        }
        site.runMaintenance();
        assertThat(site.getSales().getDates()).isEqualTo(IntRanges.ALL);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void randomHistoryEqualsSql(int seed) {
        Random random = new Random(seed);
        List<Long> versions = new ArrayList<>(List.of(1L, site.makeRareProduct()));
        List<Task> slices = Stream.concat(
                        Stream.of(true, false).map(TestingScanSite::defineBaskets),
                        Stream.generate(site::chooseDefinition).skip(16L * seed).limit(16))
                .map(definition -> site.createTask(definition, site.chooseDates(), 0, 1))
                .toList();
        site.runTasks(slices);
        for (int step = 0; step < 14; step++) {
            long fromVersion =
                    random.nextInt(4) == 0 ? versions.get(random.nextInt(versions.size())) : versions.getLast();
            versions.add(
                    random.nextInt(3) == 0
                            ? site.moveProduct(random.nextBoolean() ? 30 : random.nextInt(3), random.nextInt(5))
                            : site.commitChanges(random.nextInt(6) == 0 ? 3500 : 1 + random.nextInt(100)));
            if (random.nextInt(3) == 0) {
                site.runMaintenance();
            }
            if (random.nextInt(6) == 0) {
                site.restart();
            }
            List<Task> diffs = slices.stream()
                    .map(slice ->
                            site.createTask(slice.key.definition(), slice.key.dates(), fromVersion, versions.getLast()))
                    .toList();
            site.runTasks(diffs);
            diffs.forEach(site::verifyAggregateRows);
            // These ranges cover whole periods, with and without the dates around them.
            List<Task> scans = Stream.of(IntRanges.ALL, IntRanges.range(0, 4), IntRanges.range(2, 9))
                    .map(dates -> site.createTask(site.chooseDefinition(), dates, 0, fromVersion))
                    .toList();
            site.runTasks(scans);
            scans.forEach(site::verifyAggregateRows);
        }
    }

    /** Runs random scans at the later version, and diffs between the two. */
    private List<Task> verifyScans(long earlierVersion, long laterVersion) {
        List<Task> tasks = Stream.of(0L, earlierVersion)
                .flatMap(fromVersion -> Stream.generate(() ->
                                site.createTask(site.chooseDefinition(), site.chooseDates(), fromVersion, laterVersion))
                        .limit(10))
                .toList();
        site.runTasks(tasks);
        tasks.forEach(site::verifyAggregateRows);
        return tasks;
    }

    /** Also compares the scan with SQL. */
    private double countScannedRows(AggregateDefinition definition, IntRanges dates, long version) {
        SimpleMeterRegistry registry = new SimpleMeterRegistry();
        Metrics.addRegistry(registry);
        try {
            Task task = site.createTask(definition, dates, 0, version);
            site.runTasks(List.of(task));
            site.verifyAggregateRows(task);
            return registry.counter("carpool.site.scan.rows").count();
        } finally {
            Metrics.removeRegistry(registry);
        }
    }

    private List<Long> getSegmentIds() {
        return site.getSales().getPartitions().stream()
                .map(Partition::rows)
                .map(rows -> rows.getRows().getId())
                .toList();
    }

    private static void overwriteBytes(RandomAccessFile file, long start, Random random) throws IOException {
        byte[] bytes = new byte[Math.toIntExact(file.length() - start)];
        random.nextBytes(bytes);
        file.seek(start);
        file.write(bytes);
    }

    /** Replaces everything in the target but its segments. */
    private static void copyStore(Path source, Path target) throws IOException {
        for (Path path : listStorePaths(target).stream()
                .sorted(Comparator.reverseOrder())
                .toList()) {
            Files.delete(path);
        }
        for (Path path : listStorePaths(source)) {
            Files.copy(path, target.resolve(source.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
        }
    }

    private static List<Path> listStorePaths(Path root) throws IOException {
        try (Stream<Path> paths = Files.walk(root)) {
            return paths.filter(path -> !path.equals(root) && !path.startsWith(root.resolve("segments")))
                    .toList();
        }
    }
}
