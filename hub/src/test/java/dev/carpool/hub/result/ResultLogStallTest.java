package dev.carpool.hub.result;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.WriteTracker;
import dev.carpool.protocol.ResultPage;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class ResultLogStallTest {
    @Test
    @Timeout(60)
    void reportsAWriterThatMakesNoProgress(@TempDir Path directory) {
        AtomicLong nanos = new AtomicLong();
        AtomicInteger writerCallCount = new AtomicInteger();
        CompletableFuture<Boolean> blocked = new CompletableFuture<>();
        CompletableFuture<Boolean> resumed = new CompletableFuture<>();
        // The writer's first call starts its write, and its second one is inside it.
        LongSupplier clock = () -> {
            if (Thread.currentThread().getName().equals("result-log") && writerCallCount.incrementAndGet() == 2) {
                blocked.complete(true);
                resumed.join();
            }
            return nanos.get();
        };
        try (ResultLog log = ResultLog.open(
                new ResultLog.Options(directory, Duration.ofHours(1), 1 << 20), clock, new WriteTracker(clock))) {
            CompletableFuture<Void> durable = log.appendPage(ResultPage.create(
                    new ResultPage.Key("result", 0), 1, ResultPage.encodeRows(List.of(List.of("1")))));
            blocked.join();
            boolean isStalledEarly = log.findStall().isPresent();
            nanos.addAndGet(WriteTracker.STALL_THRESHOLD.toNanos());
            boolean isStalledLate = log.findStall().isPresent();
            resumed.complete(true);
            durable.join();

            assertThat(List.of(isStalledEarly, isStalledLate)).containsExactly(false, true);
        }
    }
}
