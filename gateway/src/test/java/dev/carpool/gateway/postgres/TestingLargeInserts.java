package dev.carpool.gateway.postgres;

import java.util.concurrent.Semaphore;

/** Gives the tests of other packages the permits of {@link LargeInserts}. */
public final class TestingLargeInserts {
    private TestingLargeInserts() {}

    public static Semaphore getPermits() {
        return LargeInserts.PERMITS;
    }
}
