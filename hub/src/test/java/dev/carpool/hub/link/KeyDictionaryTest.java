package dev.carpool.hub.link;

import static dev.carpool.hub.link.TestingLinkCluster.upsert;
import static dev.carpool.hub.link.TestingLinkCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.hub.link.SiteGateway.Transfer;
import dev.carpool.storage.version.StoreReader;
import dev.carpool.transport.codec.ChunkCodec;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class KeyDictionaryTest {
    private static final int DAY_COUNT = 4;
    private static final AggregateDefinition PRODUCTS = new AggregateDefinition(
            new Source.Table("sales"), List.of(), List.of(new Column("product_id", SqlType.INTEGER)), List.of());

    private TestingLinkCluster cluster;
    private long version;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws IOException {
        cluster = new TestingLinkCluster(directory);
        Random random = new Random(1);
        int[] productIds = random.ints(3000).toArray();
        version = cluster.commit(
                1,
                IntStream.range(0, 16_000)
                        .mapToObj(row -> upsert(
                                "sales",
                                1,
                                row,
                                1,
                                LocalDate.ofEpochDay(row % DAY_COUNT),
                                row % 101 == 0 ? null : productIds[random.nextInt(productIds.length)],
                                1))
                        .toList());
        restartSite();
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void eachHubReadsASparseKeysValuesOnceForEachProcessOfTheSite() {
        Transfer all = verifyFetch(0, IntRanges.ALL);
        for (int day = 0; day < DAY_COUNT; day++) {
            Transfer subset = verifyFetch(0, IntRanges.of(day));
            assertThat(subset.getByteCount()).isLessThan(subset.estimatePlainBytes() / 4);
        }
        assertThat(verifyFetch(1, IntRanges.ALL).getByteCount()).isGreaterThan(3 * all.getByteCount() / 2);

        restartSite();

        verifyFetch(0, IntRanges.of(2));
        verifyFetch(0, IntRanges.ALL);
    }

    /** The site then has new statistics, and a dictionary with the products of the first date, which hub 0 has read. */
    private void restartSite() {
        cluster.stopSite(1);
        cluster.startSite(1);
        waitUntil(() -> IntStream.of(0, 1)
                        .allMatch(hub ->
                                cluster.getGateway(hub).getConnectedSites().contains(1))
                && cluster.getGateway(0)
                        .fetch(1, PRODUCTS, IntRanges.of(0), 0, version, List.of())
                        .handle((transfer, _) -> transfer != null && transfer.keyValues() != null)
                        .join());
    }

    private Transfer verifyFetch(int hubIndex, IntRanges dates) {
        Transfer transfer = cluster.getGateway(hubIndex)
                .fetch(1, PRODUCTS, dates, 0, version, List.of(7L))
                .join();
        try (StoreReader reader = cluster.getSite(1).store().openReader(version)) {
            assertThat(new HashSet<>(cluster.decodeRows(
                            AggregateRows.getColumns(PRODUCTS),
                            ChunkCodec.encodeFast(transfer.chunks().stream()
                                    .map(transfer::decodeChunk)
                                    .toList()))))
                    .isEqualTo(new HashSet<>(TestingLinkCluster.queryRows(
                            cluster.getSite(1).database(),
                            "(SELECT product_id, count(*) FROM %s WHERE sale_date - DATE '1970-01-01' BETWEEN %d AND %d GROUP BY 1)"
                                    .formatted(
                                            reader.getSnapshotSql("sales", version),
                                            dates.getStart(0),
                                            dates.getEnd(0) - 1))));
        }
        return transfer;
    }
}
