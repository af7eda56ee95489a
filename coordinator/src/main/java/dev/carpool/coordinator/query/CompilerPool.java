package dev.carpool.coordinator.query;

import dev.carpool.coordinator.log.Submission;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.QueryContext;
import dev.carpool.sql.QueryDescription;
import dev.carpool.sql.SqlCompiler;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Runs the compiler on one platform thread per core, for the users in turn. Admission and the connection limit bound its queue. */
final class CompilerPool implements AutoCloseable {
    private static final long STACK_BYTES = 16 << 20;

    /** Descriptions take their turns as one user, whose name no other has. */
    private static final String DESCRIPTION_QUEUE_NAME = "";

    private final FairTaskQueue tasks = new FairTaskQueue();
    private final ExecutorService executor = Executors.newFixedThreadPool(
            Runtime.getRuntime().availableProcessors(),
            Thread.ofPlatform()
                    .daemon()
                    .stackSize(STACK_BYTES)
                    .name("compiler-", 0)
                    .factory());

    private volatile Current current;

    /** Each catalog has its own compiler, and so its own cache. */
    private record Current(CatalogSnapshot catalog, SqlCompiler compiler, SqlCompiler compilerWithoutDateKeys) {
        Current(CatalogSnapshot catalog) {
            this(catalog, new SqlCompiler(catalog), new SqlCompiler(catalog.withoutDateKeys()));
        }
    }

    CompilerPool(Catalog catalog) {
        current = new Current(catalog.getSnapshot());
        catalog.subscribe(snapshot -> current = new Current(snapshot));
    }

    CatalogSnapshot getCatalog() {
        return current.catalog;
    }

    /** A cached query does not wait in the queue. */
    CompletableFuture<CompiledQuery> compile(Submission submission) {
        return current.compiler
                .findCached(submission.sql(), submission.context())
                .map(CompletableFuture::completedFuture)
                .orElseGet(() -> CompletableFuture.supplyAsync(
                        () -> current.compiler.compile(submission.sql(), submission.context()),
                        getExecutor(submission.userName())));
    }

    CompletableFuture<CompiledQuery> compileWithoutDateKeys(Submission submission) {
        return CompletableFuture.supplyAsync(
                () -> current.compilerWithoutDateKeys.compile(submission.sql(), submission.context()),
                getExecutor(submission.userName()));
    }

    CompletableFuture<QueryDescription> describe(String sql, QueryContext context) {
        return current.compiler
                .findDescription(sql, context)
                .map(CompletableFuture::completedFuture)
                .orElseGet(() -> CompletableFuture.supplyAsync(
                        () -> current.compiler.describe(sql, context), getExecutor(DESCRIPTION_QUEUE_NAME)));
    }

    @Override
    public void close() {
        executor.shutdown();
    }

    private Executor getExecutor(String userName) {
        return task -> {
            tasks.addTask(userName, task);
            executor.execute(() -> tasks.removeTask().run());
        };
    }
}
