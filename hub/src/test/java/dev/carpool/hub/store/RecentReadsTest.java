package dev.carpool.hub.store;

import static dev.carpool.hub.store.TestingHub.SITES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.ColumnDemand;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.query.FragmentUse;
import dev.carpool.engine.compute.FragmentEvaluator.RowInput;
import dev.carpool.hub.standby.ColumnRead;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Restarts a hub that has saved two reads. */
class RecentReadsTest {
    private static final List<Slice> SLICES = List.of(
            new Slice(TestingDefinitions.DAILY_CATEGORY, SITES, IntRanges.ALL),
            new Slice(TestingDefinitions.TOTAL_MAX, SITES, IntRanges.range(2, 8)));

    private final TestingSources sources = new TestingSources(1, SITES, 420);

    @TempDir
    private Path directory;

    @BeforeEach
    void saveReads() {
        try (TestingHub hub = startHub()) {
            for (Slice slice : SLICES) {
                hub.verifyRead(slice, sources.getVersion());
                recordRead(hub, slice);
            }
            hub.runMaintenance();
            hub.store.getRecentReads().saveReads();
        }
    }

    @Test
    void repeatsEachReadOnceWithoutASiteAndLaterVersionsStayExact() {
        try (TestingHub hub = startHub()) {
            assertThat(repeatReads(hub)).isEqualTo(SLICES.size());
            assertThat(hub.gateway.byteCount).hasValue(0);

            sources.change(2, true);
            sources.change(1, false);
            long version = sources.moveProduct();
            SLICES.forEach(slice -> hub.verifyRead(slice, version));
            assertThat(repeatReads(hub)).isZero();
        }
        try (TestingHub hub = startHub()) {
            assertThat(repeatReads(hub)).as("after another restart").isZero();
        }
    }

    @Test
    void siteThatWasRestoredMeanwhileIsReadAgain() {
        sources.restore(1);
        long version = sources.insert(1, 4);
        try (TestingHub hub = startHub()) {
            assertThat(repeatReads(hub)).isEqualTo(SLICES.size());

            SLICES.forEach(slice -> hub.verifyRead(slice, version));
        }
    }

    @Test
    void queryEndsTheRepetition() {
        try (TestingHub hub = startHub()) {
            hub.verifyRead(SLICES.getFirst(), sources.getVersion());

            assertThat(repeatReads(hub)).isZero();
        }
    }

    @Test
    void skipsAnUnreadableLine() throws IOException {
        Files.writeString(directory.resolve("retained/recent-reads.jsonl"), "{\"slice\":", StandardOpenOption.APPEND);
        try (TestingHub hub = startHub()) {
            assertThat(repeatReads(hub)).isEqualTo(SLICES.size());
        }
    }

    private TestingHub startHub() {
        return new TestingHub(sources, TestingHub.COLUMNS, directory);
    }

    private static int repeatReads(TestingHub hub) {
        return hub.store.getRecentReads().repeatSavedReads(hub.store.createStandbyEvaluator());
    }

    /** Records a read with a fixed CPU time, since the measured one may be below the minimum. */
    private void recordRead(TestingHub hub, Slice slice) {
        long version = sources.getVersion();
        ColumnDemand demand = ColumnDemand.of(slice.definition(), hub.catalog);
        List<RowInput> rows = SITES.stream()
                .mapToObj(siteId -> hub.store
                        .getSites()
                        .getSite(siteId)
                        .store()
                        .getState()
                        .readRows(hub.catalog, siteId, demand, slice.dates(), version, 0))
                .toList();
        hub.store
                .getRecentReads()
                .recordRead(
                        new ColumnRead(slice, FragmentUse.ALL_ROWS, version, rows),
                        Duration.ofSeconds(1).toNanos());
    }
}
