package dev.carpool.hub.store;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.IntRanges;
import dev.carpool.core.MergeIntervals;
import dev.carpool.core.MergedVersionException;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.hub.link.SitesUnavailableException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads of a site at the versions around one of its merges. */
class MergedVersionTest {
    private static final IntRanges SITE = IntRanges.of(1);
    private static final Slice SLICE = new Slice(TestingDefinitions.FINE, SITE, IntRanges.ALL);

    private final TestingSources sources = new TestingSources(1, TestingHub.SITES, 400);
    private final long startVersion = sources.insert(1, 3);
    private final long mergedVersion = sources.insert(2, 3);
    private final long endVersion = sources.insert(1, 3);

    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void retainedDataOfAnOfflineSiteIsNotReadInsideItsMerge(boolean holdsColumns) {
        StoreSettings settings = holdsColumns ? TestingHub.COLUMNS : TestingHub.AGGREGATES;
        try (TestingHub primary = createHub(settings, "primary");
                TestingHub standby = createHub(settings, "standby")) {
            primary.verifyRead(SLICE, startVersion);
            primary.gateway.merges = MergeIntervals.of(startVersion, endVersion);
            primary.store.advanceSites(SITE, endVersion).join();
            primary.runMaintenance();
            standby.copyFrom(primary);

            verifyOfflineReads(primary);
            verifyOfflineReads(standby);
        }
        try (TestingHub restarted = createHub(settings, "primary")) {
            verifyOfflineReads(restarted);
        }
    }

    @Test
    void connectedSiteIsNotReadInsideAMergeThatPrecedesItsFirstRead() {
        for (StoreSettings settings : List.of(TestingHub.COLUMNS, TestingHub.AGGREGATES, TestingHub.NOT_RETAINING)) {
            try (TestingHub hub = createHub(settings, "primary")) {
                hub.gateway.merges = MergeIntervals.of(startVersion, endVersion);
                hub.verifyRead(SLICE, endVersion);

                verifyRefusal(hub);
                hub.verifyRead(SLICE, startVersion);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void tableIsReadOnlyBeforeAndAfterItsSuspension(boolean holdsColumns) {
        StoreSettings settings = holdsColumns ? TestingHub.COLUMNS : TestingHub.AGGREGATES;
        try (TestingHub hub = createHub(settings, "primary")) {
            hub.verifyRead(SLICE, startVersion);
            hub.gateway.merges = createTableMerges(mergedVersion + 1);

            assertThatThrownBy(() -> hub.verifyRead(SLICE, mergedVersion))
                    .isInstanceOf(SitesUnavailableException.class)
                    .hasFieldOrPropertyWithValue("readableVersion", startVersion);
            hub.verifyRead(SLICE, startVersion);

            hub.gateway.merges = createTableMerges(endVersion);
            hub.verifyRead(SLICE, endVersion);
            hub.runMaintenance();
        }
        try (TestingHub restarted = createHub(settings, "primary")) {
            restarted.gateway.connectedSites = IntRanges.EMPTY;
            verifyRefusal(restarted);
        }
    }

    @Test
    void suspensionOfAnotherTableAffectsNoRead() {
        try (TestingHub hub = createHub(TestingHub.COLUMNS, "primary")) {
            hub.gateway.merges =
                    new MergeIntervals(List.of(), Map.of("other", MergeIntervals.of(startVersion, endVersion)));

            hub.verifyRead(SLICE, mergedVersion);
        }
    }

    private MergeIntervals createTableMerges(long intervalEnd) {
        return new MergeIntervals(List.of(), Map.of("sales", MergeIntervals.of(startVersion, intervalEnd)));
    }

    private TestingHub createHub(StoreSettings settings, String name) {
        return new TestingHub(sources, settings, directory.resolve(name));
    }

    private void verifyOfflineReads(TestingHub hub) {
        hub.gateway.connectedSites = IntRanges.EMPTY;
        verifyRefusal(hub);
        hub.verifyRead(SLICE, startVersion);
    }

    private void verifyRefusal(TestingHub hub) {
        assertThatThrownBy(() -> hub.verifyRead(SLICE, mergedVersion))
                .isInstanceOf(MergedVersionException.class)
                .hasFieldOrPropertyWithValue("interval", new MergeIntervals.Interval(startVersion, endVersion));
    }
}
