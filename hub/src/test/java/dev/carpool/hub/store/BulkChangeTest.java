package dev.carpool.hub.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.hub.store.policy.ColumnRange;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rows of a bulk change cross the link at most once, also if they are too many for the hub's log. */
@Timeout(60)
class BulkChangeTest {
    private static final IntRanges SITE = IntRanges.of(1);
    private static final Slice FINE_SLICE = new Slice(TestingDefinitions.FINE, SITE, IntRanges.ALL);
    private static final Set<String> COLUMN_NAMES = Set.of("day", "product", "channel", "amount");
    private static final int CHANGED_DAY = 3;

    /** The rows that fill the log's limit, with the version, the weight and four columns. */
    private static final int MAX_ROW_COUNT = TestingHub.MAX_CHANGE_BYTES / (6 * Long.BYTES);

    private final TestingSources sources = new TestingSources(1, SITE, 400);

    @TempDir
    private Path directory;

    private TestingHub hub;

    @AfterEach
    void stopHub() {
        hub.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 6})
    void changesDuringATransferOfColumnsCrossOnce(int commitCount) throws InterruptedException {
        hub = new TestingHub(sources, TestingHub.ADAPTIVE, directory);
        hub.verifyRead(new Slice(TestingDefinitions.TOTAL, SITE, IntRanges.ALL), 1);
        Materializer materializer = hub.store.getSites().getSite(1).materializer();
        materializer
                .createMiss(
                        List.of(new ColumnRange("sales", COLUMN_NAMES, IntRanges.ALL)), new ReadContext(1, List.of()))
                .recordTransfer(1_000_000, false);
        hub.gateway.columnGate = new CompletableFuture<>();
        Thread background = Thread.startVirtualThread(hub::copyDueColumns);
        var _ = hub.gateway.firstColumnTransfer.join();

        int rowCount = 3 * MAX_ROW_COUNT / 2 / commitCount;
        for (int commit = 0; commit < commitCount; commit++) {
            hub.store.advanceSites(SITE, insertRows(rowCount)).join();
            hub.store.maintainSite(hub.store.getSites().getSite(1));
        }
        hub.gateway.columnGate.complete(true);
        background.join();

        assertThat(hub.gateway.changedRowCount.get()).isLessThanOrEqualTo((long) commitCount * rowCount);
        assertThat(materializer
                        .getHeldDates("sales", COLUMN_NAMES)
                        .union(IntRanges.of(CHANGED_DAY))
                        .containsAll(IntRanges.range(0, TestingSources.DAY_COUNT)))
                .isTrue();
        hub.verifyRead(FINE_SLICE, sources.getVersion());
        hub.verifyRead(FINE_SLICE, 1);
    }

    @Test
    void readsOfAnEarlierVersionDoNotAskForDiscardedChanges() {
        hub = new TestingHub(sources, TestingHub.COLUMNS, directory);
        hub.verifyRead(FINE_SLICE, 1);
        int rowCount = 2 * MAX_ROW_COUNT;
        hub.verifyRead(FINE_SLICE, insertRows(rowCount));

        for (int read = 0; read < 3; read++) {
            hub.verifyRead(FINE_SLICE, 1);
        }

        assertThat(hub.gateway.changedRowCount.get()).isEqualTo(rowCount);
        assertThat(hub.store.getSites().getSite(1).materializer().getHeldDates("sales", COLUMN_NAMES))
                .isEqualTo(IntRanges.ALL);
    }

    @Test
    void theLogsOfAllSitesShareOneLimit() {
        TestingSources allSources = new TestingSources(1, TestingHub.SITES, 400);
        Slice slice = new Slice(TestingDefinitions.FINE, TestingHub.SITES, IntRanges.ALL);
        hub = new TestingHub(allSources, TestingHub.COLUMNS, directory);
        hub.verifyRead(slice, 1);

        for (int commit = 0; commit < 3; commit++) {
            TestingHub.SITES.stream().forEach(siteId -> insertRows(allSources, siteId, MAX_ROW_COUNT * 9 / 10));
            hub.verifyRead(slice, allSources.getVersion());

            assertThat(countLogBytes()).isLessThanOrEqualTo(4L * TestingHub.MAX_CHANGE_BYTES);
        }

        int requestCount = hub.gateway.columnRequests.size();
        TestingHub.SITES.stream().forEach(siteId -> allSources.insert(siteId, CHANGED_DAY));
        hub.verifyRead(slice, allSources.getVersion());
        assertThat(hub.gateway.columnRequests)
                .as("ordinary commits still enter the logs")
                .hasSize(requestCount);
    }

    @Test
    void changesThatExceedTheLimitWhenCompressedAreNotDownloaded() {
        hub = new TestingHub(sources, TestingHub.COLUMNS, directory, TestingDefinitions.CATALOG, 1000);
        hub.verifyRead(FINE_SLICE, 1);
        for (int index = 0; index < 2000; index++) {
            sources.insert(1, CHANGED_DAY);
        }

        hub.verifyRead(FINE_SLICE, sources.getVersion());

        assertThat(hub.gateway.changedRowCount).hasValue(0);
    }

    @Test
    void anAggregateThatIsTooLargeToMergeIsFetchedWhole() {
        hub = new TestingHub(
                sources,
                TestingHub.AGGREGATES,
                directory,
                TestingDefinitions.CATALOG,
                TestingHub.MAX_CHANGE_BYTES,
                32 << 10);
        Slice slice = new Slice(
                TestingDefinitions.define(
                        List.of(TestingDefinitions.DAY, TestingDefinitions.PRODUCT), TestingDefinitions.MAX),
                SITE,
                IntRanges.ALL);
        hub.verifyRead(slice, 1);

        hub.verifyRead(slice, sources.insert(1, CHANGED_DAY));

        assertThat(hub.gateway.fetches).extracting(TestingGateway.Fetch::isDiff).containsExactly(false, true, false);
    }

    private long countLogBytes() {
        return hub.store.getSites().getSites().stream()
                .mapToLong(site ->
                        site.store().getState().getTable("sales").getLog().getDecodedBytes())
                .sum();
    }

    private long insertRows(int rowCount) {
        return insertRows(sources, 1, rowCount);
    }

    private static long insertRows(TestingSources sources, int siteId, int rowCount) {
        long version = sources.getVersion() + 1;
        sources.changes.addAll(LongStream.range(1, rowCount)
                .mapToObj(index -> new TestingSources.Change(
                        version,
                        1,
                        new TestingSources.Row(siteId, List.of((long) CHANGED_DAY, 1L, 1L, version, index))))
                .toList());
        return sources.insert(siteId, CHANGED_DAY);
    }
}
