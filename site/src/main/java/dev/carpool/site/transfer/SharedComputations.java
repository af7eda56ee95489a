package dev.carpool.site.transfer;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.site.transfer.Spool.Payload;
import dev.carpool.storage.ConnectionInterrupter;
import dev.carpool.storage.Database;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.duckdb.DuckDBConnection;

/** Runs each payload's computation once for all its requesters, and stops it when all of them have abandoned it. */
final class SharedComputations {
    /** A hub that has lost its connection may repeat the request within this time. */
    private static final Duration INTERRUPT_DELAY = Duration.ofSeconds(4);

    private final Database database;
    private final Map<Object, Computation> computations = new HashMap<>();

    private static final class Computation {
        final List<BooleanSupplier> abandonmentChecks = new ArrayList<>();
        final CompletableFuture<Boolean> interruption = new CompletableFuture<>();
        final CompletableFuture<Payload> payload = new CompletableFuture<>();
        long requiredAtNanos = System.nanoTime();

        boolean isAbandoned() {
            return abandonmentChecks.stream().allMatch(BooleanSupplier::getAsBoolean);
        }
    }

    SharedComputations(Database database) {
        this.database = database;
    }

    /** Joins the computation of {@code key}, or queues {@code function} on {@code executor}. It blocks. */
    Payload computePayload(
            Object key, BooleanSupplier isAbandoned, Executor executor, Function<DuckDBConnection, Payload> function) {
        Computation computation;
        synchronized (this) {
            computation = computations.computeIfAbsent(key, _ -> {
                Computation created = new Computation();
                var _ = created.payload.completeAsync(() -> runComputation(key, created, function), executor);
                return created;
            });
            computation.abandonmentChecks.add(isAbandoned);
        }
        return computation.payload.join();
    }

    synchronized void interruptAbandonedComputations() {
        long now = System.nanoTime();
        computations.values().removeIf(computation -> {
            if (!computation.isAbandoned()) {
                computation.requiredAtNanos = now;
            }
            return now - computation.requiredAtNanos > INTERRUPT_DELAY.toNanos()
                    && computation.interruption.complete(true);
        });
    }

    private Payload runComputation(Object key, Computation computation, Function<DuckDBConnection, Payload> function) {
        synchronized (this) {
            if (computation.isAbandoned()) {
                computations.remove(key, computation);
                throw new CarpoolException(ErrorCode.QUERY_CANCELED, "The transfer has no consumer");
            }
        }
        try {
            return database.call(connection -> {
                try (ConnectionInterrupter interrupter = new ConnectionInterrupter(connection)) {
                    var _ = computation.interruption.thenRun(interrupter::interruptUntilClosed);
                    return function.apply(connection);
                }
            });
        } finally {
            synchronized (this) {
                computations.remove(key, computation);
            }
        }
    }
}
