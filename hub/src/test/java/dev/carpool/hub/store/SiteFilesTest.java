package dev.carpool.hub.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.Json;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.engine.table.ColumnSegment;
import dev.carpool.engine.table.TableReplica;
import dev.carpool.storage.segment.JsonSegments;
import dev.carpool.storage.segment.Segment;
import dev.carpool.storage.segment.SegmentDirectory;
import dev.carpool.storage.segment.SegmentStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Saving a site costs what a version has changed. */
class SiteFilesTest {
    private static final IntRanges SITE = IntRanges.of(1);
    private static final Slice FINE_SLICE = new Slice(TestingDefinitions.FINE, SITE, IntRanges.ALL);
    private static final int LAST_DAY = TestingSources.DAY_COUNT - 1;

    private final TestingSources sources = new TestingSources(1, SITE, 400);

    @TempDir
    private Path directory;

    private TestingHub hub;

    @AfterEach
    void stopHub() {
        hub.close();
    }

    @Test
    void versionsAreAppendedAndRestored() throws IOException {
        startHub(TestingHub.AGGREGATES);
        saveVersions(3);
        byte[] manifest = Files.readAllBytes(findFile("manifest"));

        saveVersions(30);

        assertThat(Files.readAllBytes(findFile("manifest"))).isEqualTo(manifest);
        verifyRestartServesOffline(TestingHub.AGGREGATES, sources.getVersion());
    }

    /** With 1,024 sites, each has a share of 16 files. */
    @Test
    void filesBeyondTheShareOfASiteAreMergedAndRestored() throws IOException {
        startHub(TestingHub.COLUMNS);
        IntStream.rangeClosed(1, 1024).forEach(hub.store.getSites()::getSite);
        RetainedSite site = hub.store.getSites().getSite(1);
        for (int index = 0; index < 40; index++) {
            // Each round replaces no segment, and writes one more file, as a standby's copy does.
            ColumnSegment first =
                    site.store().getState().getTable("sales").getSegments().getFirst();
            Segment rows = Segment.of(first.getRows().getColumns(), "day", List.of());
            ColumnSegment added = new ColumnSegment(IntRanges.of(100 + index), 1, rows);
            site.files().writeSegments(List.of(rows));
            site.store()
                    .update(state -> state.updateTable(
                            "sales",
                            replica -> new TableReplica(
                                    Stream.concat(replica.getSegments().stream(), Stream.of(added))
                                            .toList(),
                                    replica.getLog(),
                                    1)));
            hub.store.saveSite(site);

            try (Stream<Path> files = Files.list(findFile("manifest").getParent())) {
                assertThat(files.filter(path -> path.toString().endsWith(".segments"))
                                .count())
                        .isBetween(1L, 16L);
            }
        }
        Set<Long> segmentIds = site.store().getState().getSegmentsById().keySet();

        verifyRestartServesOffline(TestingHub.COLUMNS, 1);

        assertThat(hub.store.getSites().getSite(1).store().getState().getSegmentsById())
                .containsOnlyKeys(segmentIds);
    }

    @Test
    void tornJournalRestoresTheVersionBefore() throws IOException {
        startHub(TestingHub.COLUMNS);
        saveVersions(5);
        Path journal = findFile(".journal");
        byte[] bytes = Files.readAllBytes(journal);
        Files.write(journal, Arrays.copyOf(bytes, bytes.length - 1));

        verifyRestartServesOffline(TestingHub.COLUMNS, sources.getVersion() - 1);
        hub.gateway.connectedSites = SITE;
        saveVersions(2);
        verifyRestartServesOffline(TestingHub.COLUMNS, sources.getVersion());
    }

    @Test
    void deletedJournalIsNotContinued() throws IOException {
        startHub(TestingHub.COLUMNS);
        saveVersions(3);
        Files.delete(findFile(".journal"));
        saveVersions(2);

        verifyRestartServesOffline(TestingHub.COLUMNS, sources.getVersion());
    }

    @Test
    void manifestOfFormatVersion4IsRestored() throws IOException {
        startHub(TestingHub.COLUMNS);
        saveVersions(3);
        SegmentDirectory files = new SegmentDirectory(directory.resolve("retained/site-1"));
        SegmentStore.Content content = files.loadContent().orElseThrow();
        ObjectNode manifest = Json.MAPPER.valueToTree(SiteManifest.readContent(content));
        manifest.remove("account");
        manifest.put("format_version", 4)
                .putObject("policy")
                .put("budget_bytes", 1)
                .putArray("parts");
        files.commitManifest(
                JsonSegments.encodeValue(manifest),
                Set.copyOf(content.segments().values()));

        verifyRestartServesOffline(TestingHub.COLUMNS, sources.getVersion());
    }

    @Test
    void rowsOfTheLatestDateAreRewrittenFewTimes() {
        startHub(TestingHub.COLUMNS);
        Set<ColumnSegment> segments = new HashSet<>(getSegments());
        long writtenRowCount = 0;
        int insertedRowCount = 900;

        for (int row = 1; row <= insertedRowCount; row++) {
            long version = sources.insert(1, LAST_DAY);
            if (row % 3 == 0) {
                hub.store.advanceSites(SITE, version).join();
                hub.store.maintainSite(hub.store.getSites().getSite(1));
                writtenRowCount += getSegments().stream()
                        .filter(segments::add)
                        .mapToLong(segment -> segment.getRows().getRowCount())
                        .sum();
            }
        }

        assertThat(writtenRowCount).isBetween(insertedRowCount / 2L, 10L * insertedRowCount);
        hub.verifyRead(FINE_SLICE, sources.getVersion());
    }

    private List<ColumnSegment> getSegments() {
        return hub.store
                .getSites()
                .getSite(1)
                .store()
                .getState()
                .getTable("sales")
                .getSegments();
    }

    private void startHub(StoreSettings settings) {
        hub = new TestingHub(sources, settings, directory);
        hub.verifyRead(FINE_SLICE, 1);
    }

    private void saveVersions(int count) {
        for (int index = 0; index < count; index++) {
            hub.nanos.addAndGet(1_000_000_000);
            hub.verifyRead(FINE_SLICE, index % 2 == 0 ? sources.insert(1, LAST_DAY) : sources.change(1, true));
            hub.store.getSites().getSite(1).files().saveState();
        }
    }

    private void verifyRestartServesOffline(StoreSettings settings, long version) {
        hub.close();
        hub = new TestingHub(sources, settings, directory);
        hub.gateway.connectedSites = IntRanges.EMPTY;

        assertThat(hub.store.getSites().getSite(1).store().getState().headVersion())
                .isEqualTo(version);
        hub.verifyRead(FINE_SLICE, version);
    }

    private Path findFile(String suffix) throws IOException {
        try (Stream<Path> paths = Files.list(directory.resolve("retained/site-1"))) {
            return paths.filter(path -> path.toString().endsWith(suffix))
                    .findAny()
                    .orElseThrow();
        }
    }
}
