package dev.carpool.storage.version;

import static dev.carpool.storage.version.TestingStore.upsertSale;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class StartClockTest {
    @Test
    @ExpectedToFail(value = "fast_clock_at_start_stalls_site", withExceptions = AssertionError.class)
    void servesACommitFromAStartWithAFastClockOnceTheClockIsCorrected(@TempDir Path directory) {
        try (TestingStore site = new TestingStore(directory, TableLoader.EMPTY)) {
            site.stepWallClock(Duration.ofDays(1));
            site.restart();
            site.commit(upsertSale(1, 1, "2029-12-31", "1.00"));
            site.stepWallClock(Duration.ofDays(-1));
            site.restart();
            site.store.synchronizeClock(0, site.getWallVersion());
            site.advanceClock(Duration.ofMinutes(1));

            assertThat(site.readRows("sales", site.getWallVersion())).hasSize(1);
        }
    }
}
