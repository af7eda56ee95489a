package dev.carpool.transport;

import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Schedules tasks that continue after a failure. An executor by itself silently ends a periodic task that throws. */
public final class PeriodicTasks {
    private static final Logger LOG = LoggerFactory.getLogger(PeriodicTasks.class);

    private PeriodicTasks() {}

    /** Like {@link ScheduledExecutorService#scheduleWithFixedDelay}, but logs an exception or an error and runs {@code task} again. */
    public static void scheduleTask(
            ScheduledExecutorService timer, Runnable task, long initialDelay, long delay, TimeUnit unit) {
        Runnable guarded = () -> {
            try {
                task.run();
            } catch (RuntimeException | Error e) {
                if (!timer.isShutdown()) {
                    LOG.warn("A periodic task failed; retrying after delay_ms={}", unit.toMillis(delay), e);
                }
            }
        };
        var _ = timer.scheduleWithFixedDelay(guarded, initialDelay, delay, unit);
    }
}
