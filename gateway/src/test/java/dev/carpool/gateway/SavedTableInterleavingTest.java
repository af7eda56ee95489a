package dev.carpool.gateway;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Interleaves random transactions on saved tables at several coordinators. The histories have consecutive seeds from the property
 * {@code carpool.seed}, and {@code carpool.historyCount} selects a longer run.
 */
class SavedTableInterleavingTest {
    private static final long FIRST_SEED = Long.getLong("carpool.seed", 0);
    private static final int HISTORY_COUNT = Integer.getInteger("carpool.historyCount", 12);

    /** Its history has a DELETE after two transactions have inserted one key. */
    private static final long DUPLICATE_KEY_SEED = 37;

    private static TestingCoordinators cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = new TestingCoordinators(directory, SavedTableInterleaving.COORDINATOR_COUNT, Map.of());
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @ParameterizedTest(name = "carpool.seed={0}")
    @MethodSource("listSeeds")
    void historyMatchesTheModel(long seed) throws SQLException {
        try (SavedTableInterleaving interleaving = new SavedTableInterleaving(cluster, seed)) {
            interleaving.runHistory();
        }
    }

    static LongStream listSeeds() {
        return LongStream.concat(
                        LongStream.range(FIRST_SEED, FIRST_SEED + HISTORY_COUNT), LongStream.of(DUPLICATE_KEY_SEED))
                .distinct();
    }
}
