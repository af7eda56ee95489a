package dev.carpool.bench;

import dev.carpool.core.CarpoolException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs blocking tasks on a bounded pool of platform threads. */
public final class Parallel {
    private Parallel() {}

    /** Returns the results in task order. The first failure cancels the tasks that have not started. */
    public static <T> List<T> runAll(int threadCount, List<? extends Callable<T>> tasks) throws InterruptedException {
        try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
            try {
                List<Future<T>> futures = new ArrayList<>();
                tasks.forEach(task -> futures.add(executor.submit(task)));
                List<T> results = new ArrayList<>();
                for (Future<T> future : futures) {
                    results.add(future.get());
                }
                return results;
            } catch (ExecutionException e) {
                throw CarpoolException.from(e);
            } finally {
                executor.shutdownNow();
            }
        }
    }
}
