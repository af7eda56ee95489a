package dev.carpool.engine.compute;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import dev.carpool.core.config.Settings;
import dev.carpool.engine.compute.TestingReads.Read;
import dev.carpool.engine.compute.TestingSites.Snapshot;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.engine.memory.MemoryPool.Purpose;
import dev.carpool.transport.codec.ChunkCodec;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class ResultMemoryTest {
    private static final int CAPACITY_BYTES = 16 << 10;

    @Test
    void aLargeFragmentWaitsWhileOthersFillThePoolAndThenHasAllItsRows() {
        MemoryPool memory = new MemoryPool(CAPACITY_BYTES);
        try (TestingReads reads = new TestingReads(new Random(1))) {
            reads.replaceEvaluator(memory, Settings.EMPTY, TaskSizes.DEFAULT);
            Snapshot snapshot = reads.sites.advance();
            Read read = new Read("cover", reads.wideSharedAggregates.getFirst(), IntRanges.of(1, 3), IntRanges.ALL);
            FragmentEvaluator.Request request = reads.createRequest(read, snapshot);
            CompletableFuture<List<byte[]>> chunks;
            try (MemoryPool.Reservation _ = memory.reserve(Purpose.RESULT, CAPACITY_BYTES * 7 / 16)) {
                chunks = CompletableFuture.supplyAsync(
                        () -> reads.evaluator.evaluate(request, () -> false), Thread::startVirtualThread);
                while (!chunks.isDone() && hasSpaceForResult(memory)) {
                    Thread.onSpinWait();
                }
                assertThat(chunks).isNotDone();
            }

            assertThat(ChunkCodec.getByteCount(chunks.join())).isGreaterThan(CAPACITY_BYTES / 16);
            reads.assertMatchesSql(read, snapshot, chunks.join());
            assertThat(memory.getReservedBytes()).isZero();
        }
    }

    @Test
    void aResultLargerThanThePoolIsCountedAndComputedOnceIfItIsAlone() {
        MemoryPool memory = new MemoryPool(CAPACITY_BYTES);
        AtomicInteger attemptCount = new AtomicInteger();

        long reservedBytes = ResultMemory.runEvaluation(memory, Long.MAX_VALUE, resultMemory -> {
            attemptCount.incrementAndGet();
            resultMemory.addBytes(CAPACITY_BYTES);
            resultMemory.addBytes(CAPACITY_BYTES);
            return memory.getReservedBytes();
        });

        assertThat(reservedBytes).isEqualTo(2 * CAPACITY_BYTES);
        assertThat(attemptCount).hasValue(1);
        assertThat(memory.getReservedBytes()).isZero();
    }

    @Test
    void aSecondAttemptLeavesHalfOfThePoolToOtherWork() {
        MemoryPool memory = new MemoryPool(CAPACITY_BYTES);
        MemoryPool.Reservation other = memory.reserve(Purpose.RESULT, CAPACITY_BYTES / 2);

        long reservedBytes = ResultMemory.runEvaluation(memory, Long.MAX_VALUE, resultMemory -> {
            try (other) {
                resultMemory.addBytes(CAPACITY_BYTES / 4);
            }
            return memory.getReservedBytes();
        });

        assertThat(reservedBytes).isEqualTo(CAPACITY_BYTES / 2);
    }

    private static boolean hasSpaceForResult(MemoryPool memory) {
        Optional<MemoryPool.Reservation> reservation = memory.tryReserve(Purpose.RESULT, CAPACITY_BYTES / 24);
        reservation.ifPresent(MemoryPool.Reservation::close);
        return reservation.isPresent();
    }
}
