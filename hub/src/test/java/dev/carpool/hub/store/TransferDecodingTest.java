package dev.carpool.hub.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.engine.memory.MemoryPool;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class TransferDecodingTest {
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
}
