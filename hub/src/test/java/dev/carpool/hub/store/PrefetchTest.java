package dev.carpool.hub.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.Slice;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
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

    /** The virtual clock stands still, so the gate never opens by itself. */
    @Test
    @Timeout(120)
    void aQueryThatJoinsAPrefetchOfColumnsPassesTheGateWithItsOwnPriority() throws InterruptedException {
        try (TestingHub hub = new TestingHub(sources, TestingHub.COLUMNS, directory)) {
            Slice slice = new Slice(
                    TestingDefinitions.define(
                            List.of(TestingDefinitions.DAY, TestingDefinitions.PRODUCT), TestingDefinitions.MAX),
                    SITE,
                    IntRanges.ALL);
            hub.gateway.columnGate =
                    CompletableFuture.failedFuture(new CarpoolException(ErrorCode.IO_ERROR, "Injected failure"));
            for (int round = 0; round < 5; round++) {
                hub.verifyRead(slice, announceVersion(hub));
            }
            assertThat(hub.gateway.columnRequests).as("copying is suspended").isEmpty();
            hub.gateway.columnGate = CompletableFuture.completedFuture(true);
            hub.gateway.columnQueryIds.clear();
            hub.nanos.addAndGet(TimeUnit.SECONDS.toNanos(31));
            IntStream.range(0, 2000).forEach(index -> sources.insert(1, index % TestingSources.DAY_COUNT));
            hub.store.setBurstRunning(true);
            CompletableFuture<?> prefetch = hub.store.advanceSites(SITE, sources.getVersion());
            while (hub.store.getSites().getSite(1).materializer().getPendingBytes() == 0) {
                assertThat(prefetch).isNotDone();
                Thread.sleep(1);
            }

            hub.verifyRead(slice, sources.getVersion());

            assertThat(hub.gateway.columnQueryIds).isNotEmpty().allMatch(List.of(1L)::equals);
            prefetch.join();
        }
    }

    private long announceVersion(TestingHub hub) {
        long version = sources.insert(1, 3);
        hub.store.advanceSites(SITE, version).orTimeout(60, TimeUnit.SECONDS).join();
        return version;
    }
}
