package dev.carpool.transport.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SendPacerTest {
    private long nowNanos;
    private double mbit = 2;
    private final SendPacer pacer = new SendPacer(() -> mbit, () -> nowNanos);

    @ParameterizedTest
    @ValueSource(doubles = {0.1, 2, 100})
    void saturatedSenderStaysJustBelowTheLimitEvenAfterAPause(double limitMbit) {
        mbit = limitMbit;
        nowNanos = 3_600_000_000_000L;
        long endNanos = nowNanos + 10_000_000_000L;
        long byteCount = 0;

        while (nowNanos < endNanos) {
            byteCount += pacer.getMaxBatchBytes();
            pacer.recordBatch(pacer.getMaxBatchBytes());
            nowNanos += pacer.getDelayNanos(Priority.BULK);
        }

        assertThat(byteCount * 8 / 10e6).isBetween(0.88 * limitMbit, 0.95 * limitMbit);
    }

    @Test
    void urgentBatchesPassWaitingBulk() {
        pacer.recordBatch(pacer.getMaxBatchBytes());
        pacer.recordBatch(pacer.getMaxBatchBytes());

        assertThat(pacer.getDelayNanos(Priority.CONTROL)).isZero();
        assertThat(pacer.getDelayNanos(Priority.DELTA)).isPositive().isLessThan(pacer.getDelayNanos(Priority.BULK));
    }

    @Test
    void removedLimitEndsTheDelay() {
        pacer.recordBatch(1_000_000);

        mbit = Double.POSITIVE_INFINITY;

        assertThat(pacer.getDelayNanos(Priority.BULK)).isZero();
        assertThat(pacer.getMaxBatchBytes()).isEqualTo(Wire.MAX_BATCH_BYTES);
    }
}
