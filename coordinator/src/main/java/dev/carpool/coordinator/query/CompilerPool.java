package dev.carpool.coordinator.query;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.coordinator.log.Submission;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.fairness.FairExecutor;
import dev.carpool.core.fairness.Share;
import dev.carpool.core.fairness.WorkOwner;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.QueryContext;
import dev.carpool.sql.QueryDescription;
import dev.carpool.sql.SqlCompiler;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Runs the compiler on one platform thread per core, fairly by user. Admission and the connection limit bound its queue. */
final class CompilerPool implements AutoCloseable {
    private static final long STACK_BYTES = 16 << 20;
    private static final Duration ADMITTED_EXPIRY = Duration.ofSeconds(10);
    private static final long MAX_ADMITTED_CHARACTERS = Runtime.getRuntime().maxMemory() / 256;

    /** Descriptions take their turns as one user, whose name no other has. */
    private static final Share DESCRIPTION_SHARE = Share.forUser("", Share.DEFAULT_WEIGHT);

    private final FairExecutor executor = new FairExecutor(
            Runtime.getRuntime().availableProcessors(),
            Thread.ofPlatform().daemon().stackSize(STACK_BYTES).name("compiler-", 0));
    private volatile Current current;

    /**
     * Each catalog has its own compiler, and so its own cache.
     *
     * @param admitted keeps a query from its admission until its start. A full cache of the compiler prefers frequent
     *     texts, and would drop it within milliseconds.
     */
    private record Current(
            CatalogSnapshot catalog,
            SqlCompiler compiler,
            SqlCompiler compilerWithoutDateKeys,
            SqlCompiler compilerWithoutPeriods,
            Cache<Submission, CompiledQuery> admitted) {
        Current(CatalogSnapshot catalog) {
            this(
                    catalog,
                    new SqlCompiler(catalog),
                    new SqlCompiler(catalog.withoutDateKeys()),
                    SqlCompiler.createWithoutPeriods(catalog),
                    Caffeine.newBuilder()
                            .executor(Runnable::run)
                            .expireAfterWrite(ADMITTED_EXPIRY)
                            .maximumWeight(MAX_ADMITTED_CHARACTERS)
                            .weigher(CompilerPool::countCharacters)
                            .build());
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
        return Optional.ofNullable(current.admitted.asMap().remove(submission))
                .or(() -> current.compiler.findCached(submission.sql(), submission.context()))
                .map(CompletableFuture::completedFuture)
                .orElseGet(() -> CompletableFuture.supplyAsync(
                        () -> current.compiler.compile(submission.sql(), submission.context()),
                        getExecutor(submission.getShare())));
    }

    /** Like {@link #compile}, and keeps the result for the next call with that submission. */
    CompletableFuture<CompiledQuery> compileForAdmission(Submission submission) {
        Current used = current;
        return compile(submission).thenApply(compiled -> {
            used.admitted.put(submission, compiled);
            return compiled;
        });
    }

    CompletableFuture<CompiledQuery> compileWithoutDateKeys(Submission submission) {
        return compileWith(current.compilerWithoutDateKeys, submission);
    }

    CompletableFuture<CompiledQuery> compileWithoutPeriods(Submission submission) {
        return compileWith(current.compilerWithoutPeriods, submission);
    }

    CompletableFuture<QueryDescription> describe(String sql, QueryContext context) {
        return current.compiler
                .findDescription(sql, context)
                .map(CompletableFuture::completedFuture)
                .orElseGet(() -> CompletableFuture.supplyAsync(
                        () -> current.compiler.describe(sql, context), getExecutor(DESCRIPTION_SHARE)));
    }

    @Override
    public void close() {
        executor.close();
    }

    private CompletableFuture<CompiledQuery> compileWith(SqlCompiler compiler, Submission submission) {
        return CompletableFuture.supplyAsync(
                () -> compiler.compile(submission.sql(), submission.context()), getExecutor(submission.getShare()));
    }

    private static int countCharacters(Submission submission, CompiledQuery compiled) {
        return Math.clamp(submission.getLength() + compiled.residualSql().length(), 0, Integer.MAX_VALUE);
    }

    private Executor getExecutor(Share share) {
        return task -> {
            var _ = executor.submit(new WorkOwner(share), () -> {
                task.run();
                return true;
            });
        };
    }
}
