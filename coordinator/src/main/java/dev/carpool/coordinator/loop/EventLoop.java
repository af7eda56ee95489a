package dev.carpool.coordinator.loop;

import java.time.Duration;
import java.util.concurrent.Executor;

/** A single thread that owns a state machine's data, and its clocks. A simulation supplies virtual time. */
public interface EventLoop extends Executor {
    /** Returns the monotonic time. */
    long getNanos();

    /** Returns the wall clock, which is used only to number versions and windows. */
    long getEpochMicros();

    /** Returns the factor by which a shortage of CPU time slows the loop's process. */
    default int getSlowdownFactor() {
        return 1;
    }

    Timer schedule(Duration delay, Runnable task);

    /** A scheduled task. */
    interface Timer {
        void cancel();
    }
}
