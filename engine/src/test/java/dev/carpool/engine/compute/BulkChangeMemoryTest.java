package dev.carpool.engine.compute;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.catalog.TableSchema;
import dev.carpool.engine.aggregate.ShardRows;
import dev.carpool.engine.memory.DecodingLimiter;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.engine.scan.ChangedRowsPermit;
import dev.carpool.engine.scan.ComputeCaches;
import dev.carpool.engine.table.SiteSnapshot;
import dev.carpool.engine.table.TableReplica;
import dev.carpool.storage.columnar.UnsupportedAggregationException;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The changes of all sites together take a bounded amount of memory. */
@Timeout(60)
class BulkChangeMemoryTest {
    /** The pool bytes that allow one gathered row. */
    private static final int POOL_BYTES_PER_ROW = 8 * 64;

    private final TestingReads reads = new TestingReads(new Random(1));
    private final TestingReplicas replicas = new TestingReplicas(reads.sites);
    private final TableSchema sales = reads.sites.catalog.getTable("sales");
    private final long firstVersion = replicas.getVersion();

    @BeforeEach
    void commitChanges() {
        IntStream.range(0, 3).forEach(_ -> replicas.advance(TestingReplicas.ALL_SITES));
    }

    @AfterEach
    void close() {
        reads.close();
    }

    @Test
    void changesThatExceedThePoolOnlyTogetherAreNotGathered() {
        int rowCount = countGatheredChanges(Integer.MAX_VALUE);

        assertThat(countGatheredChanges(rowCount)).isEqualTo(rowCount);
        assertThatThrownBy(() -> countGatheredChanges(rowCount - 1))
                .isInstanceOf(UnsupportedAggregationException.class);
    }

    @Test
    void aLogIsNotDecodedWhileOtherRowsFillTheLimit() throws InterruptedException {
        long version = replicas.getVersion();
        TableReplica replica = replicas.findSite(1, version).getTable("sales");
        for (Runnable decoding : List.<Runnable>of(
                () -> replica.findChanges(sales, version),
                () -> replica.computeNetRows(sales, firstVersion, version),
                () -> replica.trimLog(sales, version))) {
            Thread thread = DecodingLimiter.PROCESS.call(Long.MAX_VALUE, () -> startUntilBlocked(decoding));
            thread.join();
        }
    }

    @Test
    void onlyOneTaskHoldsManyChangedRows() throws InterruptedException {
        ComputeCaches caches = new ComputeCaches(new MemoryPool(100_000L * POOL_BYTES_PER_ROW), true);
        Thread other;
        try (ChangedRowsPermit large = caches.createChangedRowsPermit();
                ChangedRowsPermit small = caches.createChangedRowsPermit()) {
            large.addRows(100_001);
            small.addRows(10);
            other = startUntilBlocked(() -> caches.createChangedRowsPermit().addRows(100_001));
        }
        other.join();
    }

    /** Fails if the work ends without blocking. */
    private static Thread startUntilBlocked(Runnable work) {
        Thread thread = Thread.startVirtualThread(work);
        Thread.State state;
        while ((state = thread.getState()) != Thread.State.WAITING && state != Thread.State.TERMINATED) {
            Thread.onSpinWait();
        }
        assertThat(state).isEqualTo(Thread.State.WAITING);
        return thread;
    }

    private int countGatheredChanges(long maxRowCount) {
        List<SiteSnapshot> sites = TestingReplicas.ALL_SITES.stream()
                .mapToObj(siteId -> replicas.findSite(siteId, replicas.getVersion()))
                .toList();
        return new ComputeCaches(new MemoryPool(maxRowCount * POOL_BYTES_PER_ROW), true)
                .getShardRows(reads.evaluator.getAggregator(), sales, sites)
                .getChanges(sites.stream()
                        .map(site -> new ShardRows.SiteVersion(site.siteId(), site.incarnation(), firstVersion))
                        .toList())
                .getRowCount();
    }
}
