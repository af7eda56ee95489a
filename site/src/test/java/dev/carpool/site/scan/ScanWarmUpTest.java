package dev.carpool.site.scan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.site.scan.TestingScanSite.Task;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScanWarmUpTest {
    @Test
    void runsItsScansInSharedPassesOnceAndOnlyWhileTheSiteIsIdle(@TempDir Path directory) {
        try (TestingScanSite site = new TestingScanSite(directory)) {
            site.runMaintenance();
            List<Task> tasks = new ArrayList<>();
            ScanWarmUp warmUp = site.createWarmUp(tasks);

            warmUp.runScans(site.getIncarnation(), "sales", () -> true);
            assertThat(tasks).isEmpty();

            warmUp.runScans(site.getIncarnation(), "sales", () -> false);
            assertThat(tasks)
                    .as("All of 49 batches of 40 scans, and the scans of the keys")
                    .hasSizeGreaterThan(49 * 40)
                    .allMatch(task -> task.isShared);

            tasks.clear();
            warmUp.runScans(site.getIncarnation(), "sales", () -> false);
            assertThat(tasks).isEmpty();
        }
    }

    @Test
    void scansAndDiffsAfterTheWarmUpEqualSql(@TempDir Path directory) {
        try (TestingScanSite site = new TestingScanSite(directory)) {
            long earlier = site.commitChanges(100);
            site.runMaintenance();
            site.createWarmUp(new ArrayList<>()).runScans(site.getIncarnation(), "sales", () -> false);
            long later = site.moveProduct(1, 100);
            List<Task> tasks = Stream.of(0L, earlier)
                    .flatMap(from -> Stream.generate(
                                    () -> site.createTask(site.chooseDefinition(), site.chooseDates(), from, later))
                            .limit(20))
                    .toList();

            site.runTasks(tasks);

            tasks.forEach(site::verifyAggregateRows);
        }
    }
}
