package dev.carpool.hub.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.carpool.engine.memory.MemoryPool;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class TransferDecodingTest {
    private static final CompletableFuture<Boolean> AWAITED = CompletableFuture.completedFuture(true);

    @Test
    void aLargeTransferWaitsForAnotherAndASmallOneDoesNot() throws InterruptedException {
        MemoryPool memory = new MemoryPool(1 << 20);
        Thread other = TransferDecoding.decodeRows(memory, Long.MAX_VALUE, 100_000, () -> {
            Thread started = Thread.startVirtualThread(
                    () -> TransferDecoding.decodeRows(memory, Long.MAX_VALUE, 100_000, () -> true));
            while (started.isAlive() && started.getState() != Thread.State.WAITING) {
                Thread.onSpinWait();
            }
            assertThat(TransferDecoding.decodeRows(memory, 100, 5, started::isAlive))
                    .isTrue();
            assertThat(memory.getReservedBytes()).isPositive();
            return started;
        });

        other.join();
        assertThat(memory.getReservedBytes()).isZero();
    }

    @Test
    void downloadsAndOtherTransfersWaitWhileAnAwaitedTransferFillsThePool() throws InterruptedException {
        MemoryPool memory = new MemoryPool(32 << 20);
        Thread other = TransferDecoding.decodeColumns(memory, 12 << 20, AWAITED, () -> {
            assertThat(memory.tryReserve(MemoryPool.Purpose.DOWNLOAD, 12 << 20)).isEmpty();
            return startBlockedDecoding(memory, AWAITED);
        });

        other.join();
        assertThat(memory.getReservedBytes()).isZero();
    }

    @Test
    void aBackgroundTransferWaitsForAnotherOnlyUntilAQueryAwaitsIt() {
        MemoryPool memory = new MemoryPool(32 << 20);
        TransferDecoding.decodeColumns(memory, 2 << 20, new CompletableFuture<>(), () -> {
            CompletableFuture<Boolean> firstWaiter = new CompletableFuture<>();
            Thread other = startBlockedDecoding(memory, firstWaiter);
            firstWaiter.complete(true);
            assertThatCode(other::join).doesNotThrowAnyException();
            return true;
        });

        assertThat(memory.getReservedBytes()).isZero();
    }

    private static Thread startBlockedDecoding(MemoryPool memory, CompletableFuture<?> firstWaiter) {
        Thread thread = Thread.startVirtualThread(
                () -> TransferDecoding.decodeColumns(memory, 2 << 20, firstWaiter, () -> true));
        while (thread.isAlive() && thread.getState() != Thread.State.WAITING) {
            Thread.onSpinWait();
        }
        assertThat(thread.isAlive()).isTrue();
        return thread;
    }
}
