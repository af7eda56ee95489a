package dev.carpool.site.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.site.preaggregate.Preaggregates.OpenAggregateRows;
import dev.carpool.site.scan.TestingScanSite.Task;
import dev.carpool.storage.columnar.BlockLayout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** The cache's files have no name, so the tests reach them through the descriptors of this process. */
@EnabledOnOs(OS.LINUX)
class BlockCacheTest {
    private Path directory;
    private TestingScanSite site;

    @BeforeEach
    void openSite(@TempDir Path temporaryDirectory) throws IOException {
        directory = temporaryDirectory.toRealPath();
        site = new TestingScanSite(directory);
        site.runMaintenance();
    }

    @AfterEach
    void closeSite() {
        site.close();
    }

    @Test
    void corruptFileLeavesItsScanToSqlAndIsReplaced() throws IOException {
        AggregateDefinition total = new AggregateDefinition(
                TestingScanSite.SALES,
                List.of(),
                List.of(),
                List.of(Measure.of(Measure.Kind.SUM, TestingScanSite.AMOUNT)));
        assertThat(runScan(total, 1).isShared).isTrue();
        corruptBlockFiles();

        assertThat(runScan(total, 1).isShared).isFalse();
        assertThat(runScan(total, 1).isShared).isTrue();
    }

    @Test
    void derivedSourceReadsRowsIfTheFileIsCorrupt() throws IOException {
        runScan(TestingScanSite.TOP_PRODUCTS, 1);
        corruptBlockFiles();

        runScan(TestingScanSite.TOP_PRODUCTS, 1);
    }

    @Test
    void cachedRowsServeOnlyTheDatesThatNoCommitSeparatesFromTheirVersion() throws IOException {
        site.close();
        site = new TestingScanSite(directory, 4 << 20);
        site.runMaintenance();
        AggregateDefinition largest = new AggregateDefinition(
                TestingScanSite.SALES,
                List.of(),
                List.of(TestingScanSite.CHANNEL),
                List.of(Measure.of(Measure.Kind.MAX, TestingScanSite.AMOUNT)));
        List<Long> versions = List.of(1L, site.deleteLine(5999, 0), site.deleteLine(4500, 1));
        List<Task> tasks = new ArrayList<>();

        // The cache is first older than the versions, then lacks their changed dates, and then is newer.
        for (int round = 0; round < 3; round++) {
            tasks.clear();
            for (long version : versions) {
                tasks.add(site.createTask(largest, IntRanges.ALL, 0, version));
                Stream.generate(() -> site.createTask(site.chooseDefinition(), IntRanges.range(3, 9), 0, version))
                        .limit(6)
                        .forEach(tasks::add);
            }
            site.runTasks(tasks);
            tasks.forEach(site::verifyAggregateRows);
            assertThat(tasks.getFirst().isShared).isTrue();
            site.runMaintenance();
        }
        corruptBlockFiles();

        assertThat(runScan(largest, versions.getLast()).isShared).isFalse();
        assertThat(runScan(largest, versions.getLast()).isShared).isTrue();
    }

    @Test
    void failedLoadFreesItsDiskSpace() throws IOException {
        Path cacheDirectory = Files.createDirectory(directory.resolve("cache"));
        try (BlockCache cache = new BlockCache(cacheDirectory, 1 << 20);
                OpenAggregateRows aggregateRows = site.openSmallestPreaggregate()) {
            RowProjection projection =
                    new RowProjection(1, aggregateRows.getColumns(), List.of(aggregateRows.getDateKey()));
            BlockLayout layout = new BlockLayout(
                    aggregateRows.getColumns(),
                    projection.getKeyNames(),
                    aggregateRows.getDateKey().name());
            BlockCache.Entry entry = cache.getEntry(
                    aggregateRows.getId(),
                    () -> new BlockSource(1, projection, layout, () -> {
                        throw new CarpoolException(ErrorCode.QUERY_CANCELED, "Interrupted after the last block");
                    }));

            assertThatThrownBy(() ->
                            site.getDatabase().run(connection -> entry.load(connection, aggregateRows, IntRanges.ALL)))
                    .hasMessageContaining("Interrupted");

            assertThat(findBlockFiles(cacheDirectory))
                    .singleElement()
                    .satisfies(file -> assertThat(file).isEmptyFile());
        }
    }

    /** Runs a full scan, and verifies its aggregate rows. */
    private Task runScan(AggregateDefinition definition, long version) {
        Task task = site.createTask(definition, IntRanges.ALL, 0, version);
        site.runTasks(List.of(task));
        site.verifyAggregateRows(task);
        return task;
    }

    private void corruptBlockFiles() throws IOException {
        List<Path> files = findBlockFiles(directory);
        assertThat(files).isNotEmpty();
        for (Path file : files) {
            byte[] bytes = Files.readAllBytes(file);
            for (int index = 0; index < bytes.length; index += 16) {
                bytes[index] ^= 1;
            }
            Files.write(file, bytes, StandardOpenOption.WRITE);
        }
    }

    private static List<Path> findBlockFiles(Path cacheDirectory) throws IOException {
        String prefix = cacheDirectory.resolve("blocks").toString();
        List<Path> files = new ArrayList<>();
        try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
            for (Path descriptor : descriptors.toList()) {
                try {
                    if (Files.readSymbolicLink(descriptor).toString().startsWith(prefix)) {
                        files.add(descriptor);
                    }
                } catch (NoSuchFileException _) {
                    // Another thread closed the descriptor after the listing.
                }
            }
        }
        return files;
    }
}
