package dev.carpool.coordinator.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class StallDetectorTest {
    private final AtomicLong nowNanos = new AtomicLong();
    private final StallDetector detector = new StallDetector(nowNanos::get);

    @Test
    void onlyALogWithPendingWritesAndNoProgressIsStalled() {
        assertThat(isStalledAfterTimeout(0, 0)).as("idle").isFalse();
        assertThat(isStalledAfterTimeout(9, 1)).as("slow").isFalse();
        assertThat(isStalledAfterTimeout(9, 1)).as("blocked").isTrue();
        assertThat(isStalledAfterTimeout(9, 2)).as("resumed").isFalse();
    }

    private boolean isStalledAfterTimeout(long requestedIndex, long completedIndex) {
        nowNanos.addAndGet(StallDetector.TIMEOUT.toNanos() + 1);
        detector.observeProgress(requestedIndex, completedIndex);
        return detector.isStalled();
    }
}
