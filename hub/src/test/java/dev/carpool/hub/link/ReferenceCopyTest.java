package dev.carpool.hub.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.MergeIntervals;
import dev.carpool.core.MergedVersionException;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.catalog.ColumnStates;
import dev.carpool.storage.Database;
import dev.carpool.storage.replica.HistorySchema;
import dev.carpool.storage.replica.HistoryTable;
import dev.carpool.transport.codec.Compression;
import dev.carpool.transport.protocol.ChangeReport;
import dev.carpool.transport.protocol.ReferenceLayout;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReferenceCopyTest {
    private static final CatalogSnapshot CATALOG = TestingLinkCluster.CATALOG.getSnapshot();
    private static final ReferenceLayout LAYOUT = ReferenceLayout.of(CATALOG, ColumnStates.EMPTY);

    /** Each version from 1 to 10 replaces all 1,000 rows. */
    private static final String REWRITES_SQL = """
            (SELECT v + removed AS "$version", 1 - 2 * removed AS "$weight", id::INTEGER AS supplier_id, md5(id || '-' || v) AS country
            FROM range(1, 11) a(v), range(1000) b(id), range(2) c(removed) WHERE v + removed <= 10)""";

    @Test
    void suspendedTableIsUnavailableUntilItsIntervalEnds() {
        try (Database database = Database.openInMemory()) {
            ReferenceCopy copy = new ReferenceCopy(database, new HistorySchema(database), CATALOG, LAYOUT, 1, 1);
            copy.applyReport(createSuspensionReport(11), 10);
            copy.checkFollowed(Set.of("suppliers"), 5);
            copy.checkFollowed(Set.of("products"), 10);
            assertThatThrownBy(() -> copy.checkFollowed(Set.of("suppliers"), 10))
                    .isInstanceOf(SitesUnavailableException.class)
                    .hasFieldOrPropertyWithValue("readableVersion", 5L);

            copy.applyReport(createSuspensionReport(15), 20);
            copy.checkFollowed(Set.of("suppliers"), 15);
            assertThatThrownBy(() -> copy.checkFollowed(Set.of("suppliers"), 14))
                    .isInstanceOf(MergedVersionException.class);
        }
    }

    private static ChangeReport createSuspensionReport(long endVersion) {
        MergeIntervals merges = new MergeIntervals(List.of(), Map.of("suppliers", MergeIntervals.of(5, endVersion)));
        return new ChangeReport(6, 0, 0, LAYOUT, List.of(), merges);
    }

    @Test
    void exportOmitsAHistoryThatExceedsTheLimitButTheFileKeepsIt(@TempDir Path directory) throws IOException {
        try (Database database = Database.openInMemory()) {
            HistorySchema schema = new HistorySchema(database);
            ReferenceCopy source = new ReferenceCopy(database, schema, CATALOG, LAYOUT, 1, 1);
            List<byte[]> chunks = HistoryTable.exportNetChanges(
                    database, REWRITES_SQL, CATALOG.getTable("suppliers").columns(), Compression.FAST);
            source.applyReport(
                    new ChangeReport(
                            10,
                            0,
                            1,
                            LAYOUT,
                            List.of(new ChangeReport.TableReport("suppliers", IntRanges.ALL, chunks))),
                    12);
            assertThat(source.exportWithinLimit(0, 12, Long.MAX_VALUE).baseVersion())
                    .isEqualTo(1);

            for (long fromVersion : List.of(2L, 0L)) {
                ReferenceCopy.Export export = source.exportWithinLimit(fromVersion, 12, 100_000);
                ReferenceCopy target = new ReferenceCopy(database, schema, CATALOG, LAYOUT, 1, export.baseVersion());
                target.applyReport(new ChangeReport(10, 0, export.baseVersion(), LAYOUT, export.tables()), 12);

                assertThat(export.baseVersion()).isEqualTo(10);
                assertThat(TestingLinkCluster.queryRows(
                                database, target.getTable("suppliers").getSnapshotSql(11)))
                        .hasSize(1000)
                        .hasSameElementsAs(TestingLinkCluster.queryRows(
                                database, source.getTable("suppliers").getSnapshotSql(11)));
            }
            assertThat(source.exportReport(0, 12, 10, 0).baseVersion())
                    .as("a later copy for a peer skips the history that was too large")
                    .isEqualTo(10);
            assertThat(source.exportWithinLimit(9, 12, 100_000).baseVersion()).isZero();
            assertThatThrownBy(() -> source.exportWithinLimit(0, 12, 1000))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.PROGRAM_LIMIT_EXCEEDED);

            ReferenceFiles files = new ReferenceFiles(directory);
            files.storeCopy(source);
            assertThat(files.readParts(CATALOG).getFirst().report().baseVersion())
                    .isEqualTo(1);
        }
    }
}
