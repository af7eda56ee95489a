package dev.carpool.core.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.catalog.CatalogChangeAges.Age;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CatalogChangeAgesTest {
    private static final long MILLISECOND = 1_000_000;

    private long nowMillis;
    private final CatalogChangeAges ages = new CatalogChangeAges(() -> nowMillis * MILLISECOND);

    @Test
    void boundsEachVersionByTheHeartbeatsBeforeIt() {
        observeHeartbeats(0, 200, 400);
        nowMillis = 450;
        ages.addVersions(0, 2);
        nowMillis = 1000;

        Age expected = new Age(550 * MILLISECOND, 800 * MILLISECOND);
        assertThat(ages.getAges()).isEqualTo(Map.of(1L, expected, 2L, expected));
    }

    @Test
    void ignoresHeartbeatsThatQueuedDuringAPause() {
        observeHeartbeats(0, 200, 9000, 9001, 9002);
        ages.addVersions(0, 1);

        assertThat(ages.getAges()).isEqualTo(Map.of(1L, new Age(0, 8802 * MILLISECOND)));
    }

    @Test
    void hasNoUpperBoundWithoutALeader() {
        ages.addVersions(0, 1);

        assertThat(ages.getAges()).isEqualTo(Map.of(1L, new Age(0, null)));
    }

    private void observeHeartbeats(long... timesMillis) {
        for (long millis : timesMillis) {
            nowMillis = millis;
            ages.observeHeartbeat();
        }
    }
}
