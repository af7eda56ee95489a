package dev.carpool.site.scan;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScanWarmUpTest {
    @Test
    void runsItsScansInSharedPassesOnceAndOnlyWhileTheSiteIsIdle(@TempDir Path directory) {
        try (TestingScanSite site = new TestingScanSite(directory)) {
            site.runMaintenance();
            ScanWarmUp warmUp = site.createWarmUp();

            assertThat(warmUp.runScans(site.getIncarnation(), "sales", () -> true))
                    .isZero();
            assertThat(warmUp.runScans(site.getIncarnation(), "sales", () -> false))
                    .as("All of 49 batches of 40 scans, and the scans of the keys")
                    .isGreaterThan(49 * 40);
            assertThat(warmUp.runScans(site.getIncarnation(), "sales", () -> false))
                    .isZero();
        }
    }
}
