package dev.carpool.gateway.catalog;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A task that runs one JDBC statement on another thread, and that its waiting caller can cancel. */
final class CancellableCall {
    private static final Logger LOG = LoggerFactory.getLogger(CancellableCall.class);
    private static final long POLL_INTERVAL_MS = 100;

    private @Nullable Statement statement;
    private boolean isCancelled;

    /** Returns the task's result. If interruptionCheck throws meanwhile, the task is cancelled, queued or running. */
    <T> T await(Executor executor, Runnable interruptionCheck, Supplier<T> task) {
        CompletableFuture<T> result = CompletableFuture.supplyAsync(task, executor);
        try {
            while (true) {
                try {
                    return result.get(POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
                } catch (TimeoutException e) {
                    interruptionCheck.run();
                }
            }
        } catch (ExecutionException | InterruptedException e) {
            throw CarpoolException.from(e);
        } finally {
            if (result.cancel(false)) {
                cancelStatement();
            }
        }
    }

    /** The task calls this before it executes the statement. */
    synchronized void setStatement(Statement next) {
        if (isCancelled) {
            throw new CarpoolException(ErrorCode.QUERY_CANCELED, "the catalog query was cancelled");
        }
        statement = next;
    }

    private synchronized void cancelStatement() {
        isCancelled = true;
        try {
            if (statement != null) {
                statement.cancel();
            }
        } catch (SQLException e) {
            LOG.debug("Cannot cancel a catalog query, which has probably ended", e);
        }
    }
}
