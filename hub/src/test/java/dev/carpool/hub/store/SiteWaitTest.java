package dev.carpool.hub.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.query.WindowPlan;
import dev.carpool.hub.aggregate.ShardReader.FragmentAggregateRows;
import dev.carpool.hub.aggregate.ShardReader.SharedAggregateLease;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Measures a read's wait for its site on a virtual clock. */
@Timeout(60)
class SiteWaitTest {
    private static final Slice SLICE = new Slice(TestingDefinitions.DAILY_MAX, IntRanges.of(1), IntRanges.ALL);

    @Test
    void waitForWorkersIsNoWaitForTheSite(@TempDir Path directory) throws InterruptedException {
        TestingSources sources = new TestingSources(1, TestingHub.SITES, 400);
        long version = sources.getVersion();
        try (TestingHub hub = new TestingHub(sources, TestingHub.AGGREGATES, directory);
                SharedAggregateLease lease = hub.acquire(SLICE, List.of(SLICE), version)) {
            CompletableFuture<Boolean> transferGate = new CompletableFuture<>();
            CompletableFuture<Boolean> workerGate = new CompletableFuture<>();
            hub.gateway.transferGates.put(1, transferGate);
            CompletableFuture<FragmentAggregateRows> read = lease.read(new WindowPlan.FragmentPlan(SLICE, 0));
            hub.gateway.firstFetch.join();
            awaitSiteState(hub, true);
            int workerCount = hub.services.workers().getWorkerCount();
            CountDownLatch blockedWorkers = new CountDownLatch(workerCount);
            for (int index = 0; index < workerCount; index++) {
                var _ = hub.services.workers().submit(0, () -> {
                    blockedWorkers.countDown();
                    return workerGate.join();
                });
            }
            // A gate task that is still queued could be overtaken by the read's tasks.
            blockedWorkers.await();
            hub.nanos.addAndGet(TimeUnit.SECONDS.toNanos(2));
            transferGate.complete(true);
            awaitSiteState(hub, false);
            hub.nanos.addAndGet(TimeUnit.SECONDS.toNanos(20));
            assertThat(read).isNotDone();
            workerGate.complete(true);

            long waitNanos = hub.verifyAggregateRows(read, SLICE, version).siteWaitNanos();
            assertThat(TimeUnit.NANOSECONDS.toMillis(waitNanos)).isEqualTo(2000);
            assertThat(hub.verifyRead(SLICE, version).siteWaitNanos()).isZero();
        }
    }

    /** Advances the clock by single nanoseconds until site 1 has, or has not, an unanswered request. */
    private static void awaitSiteState(TestingHub hub, boolean isBusy) throws InterruptedException {
        while (true) {
            long beforeNanos = hub.services.gateway().getBusyNanos(1);
            hub.nanos.incrementAndGet();
            if (isBusy == (hub.services.gateway().getBusyNanos(1) > beforeNanos)) {
                return;
            }
            Thread.sleep(1);
        }
    }
}
