package dev.carpool.gateway;

import static dev.carpool.gateway.TestingSessions.execute;
import static dev.carpool.gateway.TestingSessions.getSqlState;
import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A session runs a query again if it would refuse the answer, and only the query's own delay has made that stale. */
class DelayedAnswerTest {
    private static TestingCoordinators cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = new TestingCoordinators(directory, 1, Map.of());
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    /** Each run gets the next of agesSeconds. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            on_stale = 'error'     | false | 90 1           | 2 | 00000
            on_stale = 'error'     | false | 200 120 70 1   | 4 | 00000
            on_stale = 'error'     | false | 70 65 1        | 2 | 72000
            on_stale = 'error'     | true  | 90 1           | 1 | 72000
            on_stale = 'warning'   | false | 90 1           | 1 | 00000
            max_staleness = '2min' | false | 90 1           | 1 | 00000
            max_staleness = '10s'  | false | 20 1           | 1 | 72000
            """)
    void repeatsWhileTheAgeFalls(
            String setting, boolean hasLaggingSite, String agesSeconds, int expectedRunCount, String expectedState)
            throws SQLException {
        TestingScheduler scheduler = cluster.scheduler;
        scheduler.laggingSites = hasLaggingSite ? IntRanges.of(7) : IntRanges.EMPTY;
        scheduler.executionHooks.clear();
        String[] ages = agesSeconds.split(" ", -1);
        try (Connection connection = cluster.connect(0, "")) {
            execute(connection, "SET carpool." + setting);
            for (String age : ages) {
                scheduler.executionHooks.add(() -> scheduler.stalenessMs =
                        Duration.ofSeconds(Long.parseLong(age)).toMillis());
            }

            assertThat(getSqlState(connection, "SELECT count(*) FROM items")).isEqualTo(expectedState);
            assertThat(ages.length - scheduler.executionHooks.size()).isEqualTo(expectedRunCount);
        }
    }
}
