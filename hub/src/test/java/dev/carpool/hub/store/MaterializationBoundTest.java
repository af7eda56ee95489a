package dev.carpool.hub.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.query.WindowPlan;
import dev.carpool.engine.compute.WorkerPool;
import dev.carpool.hub.aggregate.ShardReader.SharedAggregateLease;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the encoded bytes of the default policy with those of no retention and of a copy of all columns. */
class MaterializationBoundTest {
    private static final IntRanges SITE = IntRanges.of(1);
    private static final List<Expression> KEYS = List.of(
            TestingDefinitions.DAY, TestingDefinitions.PRODUCT, TestingDefinitions.CHANNEL, TestingDefinitions.RECEIPT);
    private static final Slice ALL_ROWS =
            new Slice(TestingDefinitions.define(List.copyOf(TestingDefinitions.SALES_COLUMNS)), SITE, IntRanges.ALL);

    /** The table's row count by date, which the policy reads once. */
    private static final int HISTOGRAM_BYTES = 150;

    private final TestingSources sources = new TestingSources(1, TestingHub.SITES, 6000);

    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void everyPrefixOfAWorkloadCostsAtMostTwiceTheCheaperAlternative(int seed) {
        Random random = new Random(seed);
        // The seeds range from narrow aggregates that never repeat to wide ones that mostly do.
        List<Slice> workload = new ArrayList<>();
        while (workload.size() < 60) {
            workload.add(
                    !workload.isEmpty() && random.nextInt(3) < seed % 3
                            ? workload.get(random.nextInt(workload.size()))
                            : createFragment(random, 0.12 * seed));
        }
        List<Long> unsharedBytes = replay(TestingHub.NOT_RETAINING, workload, Collections.nCopies(workload.size(), 0L));
        List<Long> actualBytes = replay(TestingHub.ADAPTIVE, workload, unsharedBytes);
        long copyBytes = measureCopy();
        for (int length = 1; length <= workload.size(); length++) {
            assertThat(sum(actualBytes.subList(0, length)))
                    .as("after %d queries", length)
                    .isLessThanOrEqualTo(
                            2 * Math.min(sum(unsharedBytes.subList(0, length)), copyBytes) + HISTOGRAM_BYTES);
        }
    }

    @Test
    void everNewAggregatesConvergeToNoTransfers() {
        Random random = new Random(7);
        List<Slice> workload =
                Stream.generate(() -> createFragment(random, 0.6)).limit(120).toList();
        List<Long> actualBytes = replay(
                TestingHub.ADAPTIVE,
                workload,
                replay(TestingHub.NOT_RETAINING, workload, Collections.nCopies(120, 0L)));
        assertThat(sum(actualBytes.subList(80, 120))).isZero();
    }

    @Test
    void repeatedNarrowAggregateMaterializesNothing() {
        Slice total = new Slice(TestingDefinitions.TOTAL, SITE, IntRanges.ALL);
        List<Long> actualBytes =
                replay(TestingHub.ADAPTIVE, Collections.nCopies(300, total), Collections.nCopies(300, 1_000_000L));
        assertThat(sum(actualBytes)).isEqualTo(actualBytes.getFirst()).isLessThan(measureCopy() / 50);
    }

    @Test
    void dashboardsThatEachMissOnceKeepMostOfTheirSavings() {
        List<Slice> workload = IntStream.range(0, 240)
                .mapToObj(index -> new Slice(TestingDefinitions.TOTAL, SITE, IntRanges.range(index % 6, 12)))
                .toList();
        List<Long> unsharedBytes = replay(TestingHub.NOT_RETAINING, workload.subList(0, 6), Collections.nCopies(6, 0L));
        assertThat(sum(replay(TestingHub.ADAPTIVE, workload, Collections.nCopies(240, unsharedBytes.getFirst()))))
                .isLessThan(40 * sum(unsharedBytes) / 7);
    }

    @Test
    void overestimatedQueriesThatShareNothingCauseNoPrediction() {
        List<Slice> workload = IntStream.range(1, 12)
                .mapToObj(end -> new Slice(TestingDefinitions.TOTAL, SITE, IntRanges.range(0, end)))
                .toList();
        assertThat(sum(replay(TestingHub.ADAPTIVE, workload, Collections.nCopies(11, 1_000_000L))))
                .isLessThanOrEqualTo(
                        sum(replay(TestingHub.NOT_RETAINING, workload, Collections.nCopies(11, 0L))) + HISTOGRAM_BYTES);
    }

    private static Slice createFragment(Random random, double keyProbability) {
        int start = random.nextInt(TestingSources.DAY_COUNT);
        return new Slice(
                TestingDefinitions.define(
                        KEYS.stream()
                                .filter(_ -> random.nextDouble() < keyProbability)
                                .toList(),
                        List.of(TestingDefinitions.SUM, TestingDefinitions.MAX, TestingDefinitions.BASKETS)
                                .get(random.nextInt(3))),
                SITE,
                IntRanges.range(start - random.nextInt(4), start + 1 + random.nextInt(6)));
    }

    private long measureCopy() {
        return sum(replay(TestingHub.COLUMNS, List.of(ALL_ROWS), List.of(0L)));
    }

    /** Returns the bytes of each query, with the background transfers that follow it. Each has a new version. */
    private List<Long> replay(StoreSettings settings, List<Slice> workload, List<Long> estimatedBytes) {
        List<Long> byteCounts = new ArrayList<>();
        try (TestingHub hub = new TestingHub(
                sources, settings, directory.resolve(UUID.randomUUID().toString()))) {
            for (Slice fragment : workload) {
                try (SharedAggregateLease lease = hub.acquire(fragment, List.of(fragment), sources.insert(2, 0))) {
                    WorkerPool.await(lease.read(
                            new WindowPlan.FragmentPlan(fragment, 0, 1, estimatedBytes.get(byteCounts.size()))));
                }
                hub.copyDueColumns();
                byteCounts.add(hub.gateway.byteCount.getAndSet(0));
            }
        }
        return byteCounts;
    }

    private static long sum(List<Long> values) {
        return values.stream().mapToLong(value -> value).sum();
    }
}
