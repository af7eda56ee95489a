package dev.carpool.coordinator.query;

import dev.carpool.coordinator.log.QueryLog;
import dev.carpool.coordinator.log.QueryRecord;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Compiles the active queries at a follower, so that it can plan them at once if it is elected. It runs one compilation
 * at a time, which leaves the pool to admission, and skips the queries that finish before their turn. It stops
 * during an overload, in which every query would be compiled at every coordinator.
 */
final class Precompiler {
    private final QueryLog log;
    private final CompilerPool compiler;
    private final BooleanSupplier isOverloaded;
    private CompletableFuture<?> batch = CompletableFuture.completedFuture(null);
    private long lastQueryId;

    Precompiler(QueryLog log, CompilerPool compiler, BooleanSupplier isOverloaded) {
        this.isOverloaded = isOverloaded;
        this.log = log;
        this.compiler = compiler;
    }

    /** Starts on the queries that have arrived since the last batch, unless that is still running. */
    void compileNewQueries() {
        if (!batch.isDone()) {
            return;
        }
        for (QueryRecord.Active query : log.getTable().getActiveQueriesAfter(lastQueryId)) {
            lastQueryId = query.queryId();
            batch = batch.thenComposeAsync(_ -> compileIfNeeded(query));
        }
    }

    /** The leader reports a query's error, so it is ignored here. */
    private CompletableFuture<Boolean> compileIfNeeded(QueryRecord.Active query) {
        return !isOverloaded.getAsBoolean()
                        && log.findLeaderTerm().isEmpty()
                        && log.findWatch(query.queryId()).isPresent()
                ? compiler.compile(query.submission()).handle((_, _) -> true)
                : CompletableFuture.completedFuture(false);
    }
}
