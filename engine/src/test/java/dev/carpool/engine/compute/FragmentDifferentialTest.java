package dev.carpool.engine.compute;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.config.Settings;
import dev.carpool.engine.compute.FragmentEvaluator.Request;
import dev.carpool.engine.compute.TestingReads.Read;
import dev.carpool.engine.compute.TestingSites.Snapshot;
import dev.carpool.engine.memory.MemoryPool;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * Compares the evaluator with plain SQL, on fragments that repeat while rows and reference tables change. The properties
 * carpool.seed, carpool.queryCount and carpool.roundCount select another run.
 */
class FragmentDifferentialTest {
    private static final int QUERY_COUNT = Integer.getInteger("carpool.queryCount", 48);
    private static final int ROUND_COUNT = Integer.getInteger("carpool.roundCount", 4);

    private final Random random = new Random(Long.getLong("carpool.seed", 1));
    private final TestingReads reads = new TestingReads(random);
    private final TestingQueries queries = new TestingQueries(random);

    private record VersionedRead(Read read, Snapshot snapshot) {}

    @AfterEach
    void close() {
        reads.close();
    }

    @Test
    void repeatedFragmentsMatchSql() {
        runRounds(
                Stream.concat(
                        TestingQueries.EXAMPLES.stream(),
                        Stream.generate(queries::createQuery).limit(QUERY_COUNT)),
                ROUND_COUNT,
                this::assertSequentialReadsMatchSql);
    }

    /** Each site is a task, each block is flushed, and each merge is partitioned. */
    @Test
    void concurrentDividedRequestsMatchSqlWhileCachesAreEvicted() {
        MemoryPool memory = new MemoryPool(256 << 20);
        reads.replaceEvaluator(memory, Settings.EMPTY, new TaskSizes(1, 1, 1, 50, 1, 1));
        Random evictions = new Random(random.nextLong());
        BooleanSupplier evictingCancellationCheck = () -> {
            if (evictions.nextInt(40) == 0) {
                memory.account(memory.getCapacityBytes() - (1L << evictions.nextInt(16, 25)))
                        .close();
            }
            return false;
        };
        runRounds(
                Stream.concat(
                        TestingQueries.EXAMPLES.stream(),
                        Stream.generate(queries::createQuery).limit(QUERY_COUNT / 2)),
                ROUND_COUNT - 1,
                round -> {
                    List<Request> requests = round.stream()
                            .map(next -> reads.createRequest(next.read(), next.snapshot()))
                            .toList();
                    Iterator<List<byte[]>> results = requests.stream()
                            .gather(Gatherers.mapConcurrent(
                                    8, request -> reads.evaluator.evaluate(request, evictingCancellationCheck)))
                            .toList()
                            .iterator();
                    round.forEach(next -> reads.assertMatchesSql(next.read(), next.snapshot(), results.next()));
                });
    }

    @Test
    void groupsByDateThatExceedTheMemoryPoolNeedNoSql() {
        MemoryPool memory = new MemoryPool(1 << 20);
        // Other requests hold the whole pool.
        var _ = memory.account(memory.getCapacityBytes() - 1);
        reads.replaceEvaluator(memory, Settings.EMPTY, new TaskSizes(1, 1, 1, 50, 1, 1));

        runRounds(
                Stream.of(
                        "SELECT site_id, day, product, quantity, amount FROM sales",
                        "SELECT day, customer, channel, sum(amount), max(quantity) FROM sales GROUP BY 1, 2, 3"),
                ROUND_COUNT,
                this::assertSequentialReadsMatchSql);

        assertThat(reads.countSqlScans()).isZero();
    }

    private void assertSequentialReadsMatchSql(List<VersionedRead> round) {
        round.forEach(next -> reads.assertMatchesSql(next.read(), next.snapshot()));
    }

    /** Each round has a new version. Some of its reads have other sites and dates than before, or an earlier version. */
    private void runRounds(Stream<String> statements, int roundCount, Consumer<List<VersionedRead>> checker) {
        List<Read> repeatedReads = statements
                .flatMap(sql -> reads.compileFragments(sql).map(fragment -> reads.chooseRead(random, sql, fragment)))
                .toList();
        List<Snapshot> snapshots = new ArrayList<>();
        for (int round = 0; round < roundCount; round++) {
            snapshots.add(reads.sites.advance());
            checker.accept(repeatedReads.stream()
                    .map(read -> new VersionedRead(
                            random.nextInt(4) == 0 ? reads.chooseRead(random, read.sql(), read.fragment()) : read,
                            random.nextInt(5) == 0
                                    ? snapshots.get(random.nextInt(snapshots.size()))
                                    : snapshots.getLast()))
                    .toList());
        }
    }
}
