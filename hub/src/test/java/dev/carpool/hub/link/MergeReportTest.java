package dev.carpool.hub.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.MergeIntervals;
import dev.carpool.core.MergedVersionException;
import dev.carpool.storage.version.ReplicatedCommit;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** How a site's merges reach the hubs and their copies of the reference tables. */
class MergeReportTest {
    @TempDir
    private Path directory;

    @Test
    void restartedSiteReportsAMergeOnlyWithTheVersionsBeforeItsEnd() throws IOException {
        try (TestingLinkCluster cluster = new TestingLinkCluster(directory)) {
            long startVersion = cluster.commit(1, List.of(TestingLinkCluster.upsert("stock", 1, 1, 1)));
            long endVersion = applyMerge(cluster, 1, startVersion);
            cluster.stopSite(1);
            cluster.startSite(1);
            SiteGateway gateway = cluster.getGateway(0);
            TestingLinkCluster.waitUntil(() -> gateway.advance(1, endVersion, endVersion, Map.of(), List.of())
                    .handle((_, error) -> error == null)
                    .join());

            for (Map<String, List<String>> columns :
                    List.of(Map.<String, List<String>>of(), Map.of("stock", List.of("on_hand")))) {
                assertThat(gateway.advance(1, startVersion, endVersion, columns, List.of())
                                .join()
                                .merges())
                        .isEqualTo(MergeIntervals.of(startVersion, endVersion));
                assertThat(gateway.advance(1, endVersion, endVersion + 1, columns, List.of())
                                .join()
                                .merges())
                        .isEqualTo(MergeIntervals.EMPTY);
            }
        }
    }

    @Test
    void referenceTablesAreNotReadInsideAMergeAtAPeerOrAfterARestart() throws IOException {
        try (TestingLinkCluster cluster = new TestingLinkCluster(directory)) {
            long startVersion = cluster.commit(0, List.of(TestingLinkCluster.upsert("suppliers", 1, "NL")));
            openReferences(cluster, 0, startVersion);
            long endVersion = applyMerge(cluster, 0, startVersion);
            List<Integer> hubIndexes = List.of(0, 1, 2);
            hubIndexes.forEach(index -> openReferences(cluster, index, endVersion));
            cluster.stopSite(0);
            hubIndexes.forEach(cluster::stopHub);

            for (int index : hubIndexes) {
                cluster.startHub(index);
                assertThatThrownBy(() -> openReferences(cluster, index, endVersion - 1))
                        .hasCauseInstanceOf(MergedVersionException.class);
                openReferences(cluster, index, startVersion);
                openReferences(cluster, index, endVersion);
                cluster.stopHub(index);
            }
        }
    }

    private static void openReferences(TestingLinkCluster cluster, int hubIndex, long version) {
        cluster.getHub(hubIndex).links().getReferenceStore().open(version).join();
    }

    private static long applyMerge(TestingLinkCluster cluster, int siteId, long startVersion) {
        long endVersion = startVersion + 10_000_000;
        cluster.getSite(siteId)
                .store()
                .getApplier()
                .applyReplicated(
                        new ReplicatedCommit(endVersion, 0, ""), OptionalLong.of(startVersion), Stream.of(List.of()));
        return endVersion;
    }
}
