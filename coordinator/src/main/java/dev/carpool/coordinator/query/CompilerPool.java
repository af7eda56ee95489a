package dev.carpool.coordinator.query;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.coordinator.log.Attachment;
import dev.carpool.coordinator.log.Submission;
import dev.carpool.core.CpuStarvation;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.fairness.FairExecutor;
import dev.carpool.core.fairness.Share;
import dev.carpool.core.fairness.TaskClass;
import dev.carpool.core.fairness.WorkOwner;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.QueryContext;
import dev.carpool.sql.QueryDescription;
import dev.carpool.sql.SqlCompiler;
import dev.carpool.storage.CancellationScope;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs the compiler on one platform thread per core, fairly by user. Admission and the connection limit bound its queue. */
final class CompilerPool implements AutoCloseable {
    /** Even a simple query can take seconds in a process that has just started, and is then still acknowledged. */
    static final Duration MIN_TIMEOUT = Duration.ofSeconds(10);

    private static final long STACK_BYTES = 16 << 20;
    private static final long ADMITTED_RANK = -1;
    private static final Duration ADMITTED_EXPIRY = Duration.ofSeconds(10);
    private static final long MAX_ADMITTED_CHARACTERS = Runtime.getRuntime().maxMemory() / 256;

    /** Descriptions take their turns as one user, whose name no other has. */
    private static final Share DESCRIPTION_SHARE = Share.forUser("", Share.DEFAULT_WEIGHT);

    private final FairExecutor executor = new FairExecutor(
            Runtime.getRuntime().availableProcessors(),
            Thread.ofPlatform().daemon().stackSize(STACK_BYTES).name("compiler-", 0));
    private final Duration minTimeout;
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
            Cache<Submission, CompiledQuery> admitted,
            ForwardedCompilations forwarded) {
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
                            .build(),
                    new ForwardedCompilations(catalog));
        }

        CompiledQuery decodeOrCompile(Submission submission) {
            Optional<SqlCompiler.Compilation> decoded = forwarded.findCompilation(submission);
            if (decoded.isEmpty()) {
                return compiler.compile(submission.sql(), submission.context());
            }
            Metrics.counter("carpool.compiler.forwarded").increment();
            compiler.addCompilation(submission.sql(), submission.context(), decoded.get());
            return decoded.get().query();
        }

        Optional<CompiledQuery> findCached(Submission submission) {
            return compiler.findCached(submission.sql(), submission.context());
        }

        Admission compileForLeader(Submission submission) {
            return findCached(submission).map(Admission::new).orElseGet(() -> {
                SqlCompiler.Compilation compilation = compiler.compileUncached(submission.sql(), submission.context());
                return new Admission(
                        compilation.query(),
                        forwarded.createAttachment(submission, compilation).orElse(null));
            });
        }
    }

    /** A query to admit. attachment is null unless it saves the leader a compilation. */
    record Admission(CompiledQuery query, @Nullable Attachment attachment) {
        Admission(CompiledQuery query) {
            this(query, null);
        }
    }

    CompilerPool(Catalog catalog) {
        this(catalog, MIN_TIMEOUT);
    }

    CompilerPool(Catalog catalog, Duration minTimeout) {
        this.minTimeout = minTimeout;
        current = new Current(catalog.getSnapshot());
        catalog.subscribe(snapshot -> current = new Current(snapshot));
    }

    CatalogSnapshot getCatalog() {
        return current.catalog;
    }

    /** A cached query does not wait in the queue. Any other overtakes its user's admissions, so that the hubs start on a burst early. */
    CompletableFuture<CompiledQuery> compile(Submission submission) {
        return compile(submission, ADMITTED_RANK);
    }

    private CompletableFuture<CompiledQuery> compile(Submission submission, long rank) {
        Current used = current;
        return Optional.ofNullable(used.admitted.asMap().remove(submission))
                .or(() -> used.findCached(submission))
                .map(CompletableFuture::completedFuture)
                .orElseGet(() -> startCompilation(submission, rank, () -> current.decodeOrCompile(submission)))
                .whenComplete((_, _) -> used.forwarded.removeAttachment(submission));
    }

    /** The leader keeps the result for the next call of {@link #compile} with that submission. A follower encodes a new one for the leader. */
    CompletableFuture<Admission> compileForAdmission(Submission submission, boolean isLeader) {
        Current used = current;
        if (isLeader) {
            return compile(submission, 0).thenApply(compiled -> {
                used.admitted.put(submission, compiled);
                return new Admission(compiled);
            });
        }
        return used.findCached(submission)
                .map(compiled -> CompletableFuture.completedFuture(new Admission(compiled)))
                .orElseGet(() -> startCompilation(submission, 0, () -> current.compileForLeader(submission)));
    }

    /** Keeps the result of {@link #compileForAdmission} for the form in which its submission enters the log. */
    void moveAdmission(Submission compiled, Submission logged) {
        if (!logged.equals(compiled)) {
            Cache<Submission, CompiledQuery> admitted = current.admitted;
            Optional.ofNullable(admitted.asMap().remove(compiled)).ifPresent(query -> admitted.put(logged, query));
        }
    }

    void addAttachment(Attachment attachment) {
        current.forwarded.addAttachment(attachment);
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
                        () -> current.compiler.describe(sql, context), getExecutor(DESCRIPTION_SHARE, 0)));
    }

    @Override
    public void close() {
        executor.close();
    }

    private CompletableFuture<CompiledQuery> compileWith(SqlCompiler compiler, Submission submission) {
        return startCompilation(submission, 0, () -> compiler.compile(submission.sql(), submission.context()));
    }

    /** The future fails at the submission's timeout. The compilation then stops, or does not start. */
    private <T> CompletableFuture<T> startCompilation(Submission submission, long rank, Supplier<T> compilation) {
        CompletableFuture<T> result = new CompletableFuture<>();
        return result.completeAsync(
                        () -> CancellationScope.call(result::isDone, compilation),
                        getExecutor(submission.getShare(), rank))
                .orTimeout(
                        Math.max(submission.timeoutMs(), minTimeout.toMillis() * CpuStarvation.getFactor()),
                        TimeUnit.MILLISECONDS)
                .exceptionallyCompose(error -> CompletableFuture.failedFuture(
                        error instanceof TimeoutException ? submission.createTimeoutError() : error));
    }

    private static int countCharacters(Submission submission, CompiledQuery compiled) {
        return Math.clamp(submission.getLength() + compiled.residualSql().length(), 0, Integer.MAX_VALUE);
    }

    private Executor getExecutor(Share share, long rank) {
        return task -> {
            var _ = executor.submit(new WorkOwner(share), TaskClass.INTERACTIVE, rank, () -> {
                task.run();
                return true;
            });
        };
    }
}
