package dev.carpool.coordinator.schedule;

import java.time.Duration;
import java.util.concurrent.Executor;

/** The single thread that owns the scheduler's state, and its clocks. A simulation supplies virtual time. */
interface EventLoop extends Executor {
    /** Returns the monotonic time. */
    long getNanos();

    /** Returns the wall clock, which is used only to number versions and windows. */
    long getEpochMicros();

    Timer schedule(Duration delay, Runnable task);

    /** A scheduled task. */
    interface Timer {
        void cancel();
    }
}
