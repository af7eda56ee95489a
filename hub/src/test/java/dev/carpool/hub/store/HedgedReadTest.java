package dev.carpool.hub.store;

import static dev.carpool.hub.store.TestingHub.SITES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.fairness.Share;
import dev.carpool.core.fairness.WorkOwner;
import dev.carpool.core.query.WindowPlan.FragmentPlan;
import dev.carpool.engine.compute.WorkerPool;
import dev.carpool.hub.aggregate.ShardReader.FragmentAggregateRows;
import dev.carpool.hub.standby.EvaluateFragment.Status;
import dev.carpool.hub.standby.ReadHedger;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads at a primary whose workers are blocked. */
class HedgedReadTest {
    private static final Share USER = Share.forUser("analyst", Share.DEFAULT_WEIGHT);
    private static final Slice SLICE = new Slice(TestingDefinitions.DAILY_CATEGORY, SITES, IntRanges.ALL);

    private final TestingSources sources = new TestingSources(1, SITES, 420);
    private final CompletableFuture<Boolean> primaryGate = new CompletableFuture<>();
    private final CompletableFuture<Boolean> standbyGate = new CompletableFuture<>();
    private TestingHub primary;
    private TestingHub standby;

    @BeforeEach
    void createHubs(@TempDir Path directory) {
        primary = new TestingHub(sources, TestingHub.COLUMNS, directory.resolve("primary"));
        standby = new TestingHub(sources, TestingHub.COLUMNS, directory.resolve("standby"));
        primary.standbys.standby = standby;
        primary.verifyRead(SLICE, sources.getVersion());
        standby.copyFrom(primary);
    }

    @AfterEach
    void closeHubs() {
        primaryGate.complete(true);
        standbyGate.complete(true);
        primary.close();
        standby.close();
    }

    @Test
    void standbyEvaluatesWaitingReadsOfEachVersionWithoutItsSites() {
        long[] versions = IntStream.range(0, 6)
                .mapToLong(round -> {
                    sources.insert(1 + round % 3, round);
                    sources.change(2, round % 2 == 0);
                    long version = sources.moveProduct();
                    primary.verifyRead(SLICE, version);
                    return version;
                })
                .toArray();
        standby.copyFrom(primary);
        blockWorkers(primary, primaryGate);

        for (long version : versions) {
            for (AggregateDefinition definition : List.of(SLICE.definition(), TestingDefinitions.TOTAL_MAX)) {
                Slice slice = new Slice(definition, SITES, IntRanges.ALL);
                CompletableFuture<FragmentAggregateRows> read = startRead(slice, version);
                hedgeUntil(read::isDone);
                primary.verifyAggregateRows(read, slice, version);
            }
        }
        assertThat(primary.standbys.calls)
                .filteredOn(call -> call.resultNow().status() == Status.EVALUATED)
                .hasSize(2 * versions.length);
        assertThat(standby.gateway.byteCount).hasValue(0);
    }

    @Test
    void standbyEvaluatesAReadOnceItHasReachedItsVersion() {
        long version = sources.insert(1, 3);
        primary.verifyRead(SLICE, version);
        blockWorkers(primary, primaryGate);
        CompletableFuture<FragmentAggregateRows> read = startRead(SLICE, version);

        assertThat(hedgeOnce()).isEqualTo(Status.NOT_READY);
        standby.copyFrom(primary);
        hedgeUntil(read::isDone);
        primary.verifyAggregateRows(read, SLICE, version);
    }

    @Test
    void sitesOfEachPrimaryAreEvaluatedApart() {
        primary.standbys.takenOverSites = IntRanges.of(2);
        Slice total = new Slice(TestingDefinitions.TOTAL, SITES, IntRanges.ALL);

        assertThat(primary.verifyRead(total, sources.getVersion()).aggregateRowCount())
                .isEqualTo(2);
    }

    @Test
    void busyStandbyEvaluatesNothing() {
        blockWorkers(standby, standbyGate);
        verifyReadStaysAtPrimary(SLICE, Status.NOT_READY);
    }

    @Test
    void standbyWithAnotherIncarnationEvaluatesNothing() {
        long version = sources.insert(1, 3);
        primary.verifyRead(SLICE, version);
        standby.copyFrom(primary);
        sources.restore(1);
        primary.verifyRead(SLICE, sources.insert(1, 4));
        verifyReadStaysAtPrimary(SLICE, Status.REFUSED);
    }

    @Test
    void standbyWithoutSomeColumnEvaluatesNothing() {
        Slice wider = new Slice(TestingDefinitions.FINE, SITES, IntRanges.ALL);
        primary.verifyRead(wider, sources.getVersion());
        verifyReadStaysAtPrimary(wider, Status.REFUSED);
    }

    private void verifyReadStaysAtPrimary(Slice slice, Status expectedStatus) {
        blockWorkers(primary, primaryGate);
        CompletableFuture<FragmentAggregateRows> read = startRead(slice, sources.getVersion());

        assertThat(hedgeOnce()).isEqualTo(expectedStatus);
        assertThat(read).isNotDone();
        primaryGate.complete(true);
        primary.verifyAggregateRows(read, slice, sources.getVersion());
        assertThat(standby.gateway.byteCount).hasValue(0);
    }

    private CompletableFuture<FragmentAggregateRows> startRead(Slice slice, long version) {
        return callAsUser(() -> primary.acquire(slice, List.of(slice), version).read(new FragmentPlan(slice, 0)));
    }

    private Status hedgeOnce() {
        hedgeUntil(() -> !primary.standbys.calls.isEmpty());
        return primary.standbys
                .calls
                .getFirst()
                .orTimeout(60, TimeUnit.SECONDS)
                .join()
                .status();
    }

    private void hedgeUntil(BooleanSupplier condition) {
        for (int round = 0; !condition.getAsBoolean(); round++) {
            assertThat(round).as("rounds of the hedger").isLessThan(10_000);
            primary.nanos.addAndGet(ReadHedger.INTERVAL.toNanos());
            primary.store.getHedger().hedgeReads();
            LockSupport.parkNanos(Duration.ofMillis(2).toNanos());
        }
    }

    /** Interactive tasks are all in the first class, so no read overtakes the blocking ones. */
    private static <T> T callAsUser(Supplier<T> body) {
        return new WorkOwner(USER)
                .call(() -> WorkerPool.callWithPriority(new WorkerPool.Priority(true, System.nanoTime(), 0), body));
    }

    /** Submits more tasks than the pool has threads for one user. */
    private static void blockWorkers(TestingHub hub, CompletableFuture<Boolean> gate) {
        for (int index = 0; index < 4 * hub.services.workers().getWorkerCount(); index++) {
            var _ = callAsUser(() -> hub.services.workers().submit(0, gate::join));
        }
    }
}
