package dev.carpool.hub.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.Slice;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads an aggregate that needs a diff at each version. */
class PrefetchTest {
    private static final IntRanges SITE = IntRanges.of(1);
    private static final Slice SLICE = new Slice(TestingDefinitions.DAILY_MAX, SITE, IntRanges.ALL);

    private final TestingSources sources = new TestingSources(1, TestingHub.SITES, 400);

    @TempDir
    private Path directory;

    @Test
    void readOfEveryVersionNeedsNoSiteAndItsPrefetchEndsWithIt() {
        try (TestingHub hub = new TestingHub(sources, TestingHub.AGGREGATES, directory)) {
            for (int round = 0; round < 6; round++) {
                hub.verifyRead(SLICE, announceVersion(hub));
            }
            long version = announceVersion(hub);
            hub.gateway.connectedSites = IntRanges.EMPTY;
            hub.verifyRead(SLICE, version);
            assertThat(hub.gateway.fetches).hasSize(7);

            hub.gateway.connectedSites = SITE;
            for (int round = 0; round < 6; round++) {
                announceVersion(hub);
            }
            assertThat(hub.gateway.fetches).hasSize(9);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void rarerReadIsNotPrefetched(int period) {
        try (TestingHub hub = new TestingHub(sources, TestingHub.AGGREGATES, directory)) {
            for (int round = 0; round < 12; round++) {
                long version = announceVersion(hub);
                if (round % period == 0) {
                    hub.verifyRead(SLICE, version);
                }
            }
            assertThat(hub.gateway.fetches).hasSize(12 / period);
        }
    }

    private long announceVersion(TestingHub hub) {
        long version = sources.insert(1, 3);
        hub.store.advanceSites(SITE, version).orTimeout(60, TimeUnit.SECONDS).join();
        return version;
    }
}
