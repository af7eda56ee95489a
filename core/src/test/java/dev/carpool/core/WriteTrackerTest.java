package dev.carpool.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

final class WriteTrackerTest {
    @Test
    void reportsAStallWhileTheOldestWriteIsOverdue() {
        AtomicLong nowNanos = new AtomicLong(-5);
        WriteTracker tracker = new WriteTracker(nowNanos::get);
        WriteTracker.Write first = tracker.beginWrite();
        nowNanos.addAndGet(Duration.ofSeconds(9).toNanos());
        WriteTracker.Write second = tracker.beginWrite();
        assertThat(tracker.findStall()).isEmpty();

        nowNanos.addAndGet(Duration.ofSeconds(1).toNanos());
        assertThat(tracker.findStall()).isPresent();
        first.close();
        assertThat(tracker.getOldestWriteAge()).hasSeconds(1);
        assertThat(tracker.findStall()).isEmpty();
        second.close();
        assertThat(tracker.getOldestWriteAge()).isZero();
    }
}
