package dev.carpool.engine.aggregate;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.time.Duration;

/** A sum in which each term loses half of its weight every half hour. It is thread-safe. */
public final class DecayingSum {
    private static final Duration HALF_LIFE = Duration.ofMinutes(30);

    @GuardedBy("this")
    private double sum;

    @GuardedBy("this")
    private long updateNanos = System.nanoTime();

    /** Returns the weight that a term keeps after some time. */
    public static double getWeight(long elapsedNanos) {
        return Math.pow(0.5, (double) elapsedNanos / (double) HALF_LIFE.toNanos());
    }

    synchronized void add(double term) {
        sum = get() + term;
        updateNanos = System.nanoTime();
    }

    synchronized void raiseTo(double minimum) {
        add(Math.max(0, minimum - get()));
    }

    public synchronized double get() {
        return sum * getWeight(System.nanoTime() - updateNanos);
    }
}
