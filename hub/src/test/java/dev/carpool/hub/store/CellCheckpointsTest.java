package dev.carpool.hub.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CellCheckpointsTest {
    @Test
    void runsOnlyAfterMemoryOrTheFileHasGrown(@TempDir Path directory) {
        StoreSettings settings =
                new StoreSettings(true, 2, Long.MAX_VALUE, 0, Duration.ZERO, Duration.ZERO, 1, Duration.ZERO, 4 << 20);
        try (TestingHub hub = new TestingHub(new TestingSources(1, TestingHub.SITES, 1), settings, directory)) {
            CellCheckpoints checkpoints = new CellCheckpoints(hub.context);
            createTable(hub, "tiny", 10);
            assertThat(checkpoints.runIfDue()).isFalse();
            for (int index = 0; index < 8; index++) {
                createTable(hub, "small_" + index, 100_000);
            }
            assertThat(checkpoints.runIfDue()).isTrue();
            assertThat(checkpoints.runIfDue()).isFalse();
            createTable(hub, "large", 8 * 122_880);
            assertThat(checkpoints.runIfDue()).isTrue();
            assertThat(checkpoints.runIfDue()).isFalse();
        }
    }

    private static void createTable(TestingHub hub, String name, int rowCount) {
        hub.context.database.execute("CREATE TABLE %s.%s AS SELECT hash(range) FROM range(%d)"
                .formatted(StoreContext.SCHEMA, name, rowCount));
    }
}
