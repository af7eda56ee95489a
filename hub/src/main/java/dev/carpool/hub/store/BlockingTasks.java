package dev.carpool.hub.store;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Starts the store's blocking work. */
public final class BlockingTasks {
    private BlockingTasks() {}

    /** Runs a task on a new virtual thread, where it may block. */
    public static <T> CompletableFuture<T> startTask(Supplier<T> task) {
        return CompletableFuture.supplyAsync(task, Thread::startVirtualThread);
    }
}
