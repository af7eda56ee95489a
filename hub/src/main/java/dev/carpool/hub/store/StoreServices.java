package dev.carpool.hub.store;

import dev.carpool.core.catalog.Catalog;
import dev.carpool.hub.compute.FragmentEvaluator;
import dev.carpool.hub.compute.WorkerPool;
import dev.carpool.hub.link.ReferenceStore;
import dev.carpool.hub.link.SiteGateway;
import dev.carpool.storage.Database;
import java.time.Duration;
import java.time.InstantSource;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The parts of a hub that its store uses. A simulation replaces the sites and the clocks.
 *
 * @param maxChangeBytes the decoded size above which a table's changes are not appended to its log. The segments of their
 *     dates are dropped instead.
 */
record StoreServices(
        Catalog catalog,
        StoreSettings settings,
        Database database,
        SiteGateway gateway,
        ReferenceStore references,
        WorkerPool workers,
        FragmentEvaluator evaluator,
        LongSupplier monotonicClock,
        InstantSource wallClock,
        long maxChangeBytes) {
    long getNanos() {
        return monotonicClock.getAsLong();
    }

    boolean hasElapsed(long startNanos, Duration duration) {
        return getNanos() - startNanos >= duration.toNanos();
    }

    /** Runs a task on a new virtual thread, where it may block. */
    static <T> CompletableFuture<T> startTask(Supplier<T> task) {
        return CompletableFuture.supplyAsync(task, Thread::startVirtualThread);
    }
}
