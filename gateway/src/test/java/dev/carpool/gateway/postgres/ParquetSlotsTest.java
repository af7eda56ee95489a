package dev.carpool.gateway.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ParquetSlotsTest {
    private static final long HALF_TIMEOUT_NANOS = ParquetSlots.STALL_TIMEOUT.toNanos() / 2;

    private final AtomicLong nanos = new AtomicLong();
    private final ParquetSlots slots = new ParquetSlots(1, Duration.ZERO, nanos::get);
    private final List<Boolean> acquisitions = new ArrayList<>();
    private final AtomicReference<ParquetSlots.Slot> slowSlot = new AtomicReference<>();

    @Test
    void newExportTakesTheSlotOfAClientThatReadsTooSlowly() throws IOException {
        writeSlowly(1, 2);

        assertThat(acquisitions).containsExactly(false, true);
    }

    @Test
    void clientThatMakesProgressKeepsItsSlot() throws IOException {
        writeSlowly(ParquetSlots.PROGRESS_BYTES, 3);

        assertThat(acquisitions).containsExactly(false, false, false);
    }

    @Test
    void exportThatWaitsForItsPagesKeepsItsSlot() throws IOException {
        writeSlowly(1, 1);
        nanos.addAndGet(10 * HALF_TIMEOUT_NANOS);

        assertThat(tryAcquireSlot()).isFalse();
    }

    /** Each write takes half of STALL_TIMEOUT, at the end of which another export asks for the slot. */
    private void writeSlowly(int byteCount, int writeCount) throws IOException {
        slowSlot.set(slots.acquireSlot(
                _ -> {
                    nanos.addAndGet(HALF_TIMEOUT_NANOS);
                    acquisitions.add(tryAcquireSlot());
                },
                () -> slowSlot.get().close()));
        for (int index = 0; index < writeCount; index++) {
            slowSlot.get().writeBytes(new byte[byteCount]);
        }
    }

    private boolean tryAcquireSlot() {
        try (ParquetSlots.Slot _ = slots.acquireSlot(_ -> {}, () -> {})) {
            return true;
        } catch (CarpoolException e) {
            assertThat(e.getCode()).isEqualTo(ErrorCode.INSUFFICIENT_RESOURCES);
            return false;
        }
    }
}
