package dev.carpool.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class IdleCollectorTest {
    @Test
    void collectsOnceInEachIdlePeriodThatFollowsEnoughWork() {
        long[] cpuMillisBySecond = {900, 900, 0, 0, 0, 200, 0, 900, 900, 900, 10, 10};
        AtomicLong cpuMillis = new AtomicLong();
        AtomicInteger second = new AtomicInteger();
        List<Integer> collectionSeconds = new ArrayList<>();
        IdleCollector collector = new IdleCollector(
                () -> Duration.ofMillis(cpuMillis.get()),
                () -> {
                    collectionSeconds.add(second.get());
                    cpuMillis.addAndGet(50);
                },
                0);
        for (long millis : cpuMillisBySecond) {
            cpuMillis.addAndGet(millis);
            collector.collectIfIdle(TimeUnit.SECONDS.toNanos(second.incrementAndGet()));
        }
        assertThat(collectionSeconds).containsExactly(3, 11);
    }
}
