package dev.carpool.storage;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Interrupts the statements that a thread runs for a query once the query has ended. */
public final class CancellationScope {
    private static final ScopedValue<BooleanSupplier> IS_CANCELLED = ScopedValue.newInstance();
    private static final Executor POLL_EXECUTOR = CompletableFuture.delayedExecutor(50, TimeUnit.MILLISECONDS);

    private CancellationScope() {}

    /** Calls {@code body} in a scope, which is also cancelled with an enclosing one. Another thread polls {@code isCancelled}. */
    public static <T> T call(BooleanSupplier isCancelled, Supplier<T> body) {
        BooleanSupplier isOuterCancelled = IS_CANCELLED.orElse(() -> false);
        return ScopedValue.where(IS_CANCELLED, () -> isCancelled.getAsBoolean() || isOuterCancelled.getAsBoolean())
                .call(body::get);
    }

    /** Throws QUERY_CANCELED if the calling thread's scope is cancelled. Work outside DuckDB calls it between its steps. */
    public static void throwIfCancelled() {
        if (IS_CANCELLED.isBound() && IS_CANCELLED.get().getAsBoolean()) {
            throw new CarpoolException(ErrorCode.QUERY_CANCELED, "the statement was interrupted");
        }
    }

    /** Like {@link Database#call}, but fails with QUERY_CANCELED if the calling thread's scope is cancelled meanwhile. */
    public static <T> T callDatabase(Database database, Database.ConnectionFunction<T> function) {
        if (!IS_CANCELLED.isBound()) {
            return database.call(function);
        }
        BooleanSupplier isCancelled = IS_CANCELLED.get();
        return database.call(connection -> {
            try (ConnectionInterrupter interrupter = new ConnectionInterrupter(connection)) {
                pollCancellation(interrupter, isCancelled);
                return function.apply(connection);
            }
        });
    }

    private static void pollCancellation(ConnectionInterrupter interrupter, BooleanSupplier isCancelled) {
        POLL_EXECUTOR.execute(() -> {
            if (interrupter.isClosed()) {
                return;
            }
            if (isCancelled.getAsBoolean()) {
                interrupter.interruptUntilClosed();
            } else {
                pollCancellation(interrupter, isCancelled);
            }
        });
    }
}
