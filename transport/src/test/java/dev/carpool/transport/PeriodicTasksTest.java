package dev.carpool.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class PeriodicTasksTest {
    @Test
    void taskRunsAgainAfterAnExceptionAndAfterAnError() throws InterruptedException {
        CountDownLatch remainingRuns = new CountDownLatch(3);
        Runnable task = () -> {
            remainingRuns.countDown();
            if (remainingRuns.getCount() == 2) {
                throw new UncheckedIOException(new IOException("Too many open files"));
            } else if (remainingRuns.getCount() == 1) {
                throw new StackOverflowError();
            }
        };
        try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
            PeriodicTasks.scheduleTask(timer, task, 0, 1, TimeUnit.MILLISECONDS);

            assertThat(remainingRuns.await(30, TimeUnit.SECONDS)).isTrue();
        }
    }
}
