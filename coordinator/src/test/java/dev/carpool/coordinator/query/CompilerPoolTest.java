package dev.carpool.coordinator.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.coordinator.log.Attachment;
import dev.carpool.coordinator.log.Submission;
import dev.carpool.coordinator.schedule.QueryScheduler.ExplainMode;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.QueryContext;
import dev.carpool.core.query.SiteExclusion;
import dev.carpool.sql.SqlCompiler;
import dev.carpool.storage.CancellationScope;
import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Passes a follower's compilations to a leader. */
class CompilerPoolTest {
    private static final Catalog CATALOG = createCatalog(SqlType.INTEGER);
    private static final String SQL = "SELECT sum(amount), current_date FROM facts";

    private final SimpleMeterRegistry metrics = new SimpleMeterRegistry();
    private final CompilerPool follower = new CompilerPool(CATALOG);
    private final CompilerPool leader = new CompilerPool(CATALOG);

    @BeforeEach
    void addRegistry() {
        Metrics.addRegistry(metrics);
    }

    @AfterEach
    void closePools() {
        Metrics.removeRegistry(metrics);
        follower.close();
        leader.close();
    }

    @Test
    void leaderDecodesANewTextAndCachesItUntilMidnight() {
        Submission submission = createSubmission(SQL, Duration.ZERO);
        leader.addAttachment(createAttachment(submission));

        CompiledQuery decoded = verifyCompilation(leader, submission);
        assertThat(countDecodedQueries()).isEqualTo(1);
        assertThat(verifyCompilation(leader, createSubmission(SQL, Duration.ofHours(1))))
                .isSameAs(decoded);
        assertThat(verifyCompilation(leader, createSubmission(SQL, Duration.ofDays(1))))
                .isNotEqualTo(decoded);
        assertThat(createAttachment(submission))
                .as("attachment of a cached text")
                .isNull();
    }

    @Test
    void leaderIgnoresACompilationOfOtherInputs() {
        Submission submission = createSubmission(SQL, Duration.ZERO);
        Attachment attachment = createAttachment(submission);
        for (Submission other : List.of(
                createSubmission("SELECT max(amount) FROM facts", Duration.ZERO),
                createSubmission(SQL, Duration.ofDays(1)))) {
            leader.addAttachment(attachment);
            verifyCompilation(leader, other);
        }
        try (CompilerPool changed = new CompilerPool(createCatalog(SqlType.BIGINT))) {
            changed.addAttachment(attachment);
            verifyCompilation(changed, submission);
        }
        leader.addAttachment(new Attachment(attachment.key(), new byte[] {1, 2, 3}));
        verifyCompilation(leader, submission);
        assertThat(countDecodedQueries()).isZero();
    }

    @Test
    void longTextHasNoAttachment() {
        assertThat(createAttachment(createSubmission(SQL + " ".repeat(100_000), Duration.ZERO)))
                .isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void compilationFailsAtTheTimeoutOfItsQuery(boolean isLeader) {
        String sql = "SELECT amount AS x FROM facts";
        for (int depth = 0; depth < 30; depth++) {
            sql = "SELECT %sx%s AS x FROM (%s) t".formatted("abs(".repeat(50), ")".repeat(50), sql);
        }
        try (CompilerPool pool = new CompilerPool(CATALOG, Duration.ZERO)) {
            assertThatThrownBy(pool.compileForAdmission(createSubmission(sql, Duration.ZERO, 1), isLeader)::join)
                    .hasRootCauseMessage("canceling statement due to statement timeout: timeout_ms=1");
        }
    }

    @Test
    void compilerStopsInACancelledScope() {
        QueryContext context = createSubmission(SQL, Duration.ZERO).context();

        assertThatThrownBy(
                        () -> CancellationScope.call(() -> true, () -> new SqlCompiler(CATALOG).compile(SQL, context)))
                .hasMessage("the statement was interrupted");
    }

    private Attachment createAttachment(Submission submission) {
        return follower.compileForAdmission(submission, false).join().attachment();
    }

    private double countDecodedQueries() {
        return metrics.counter("carpool.compiler.forwarded").count();
    }

    private static CompiledQuery verifyCompilation(CompilerPool pool, Submission submission) {
        CompiledQuery compiled = pool.compile(submission).join();
        assertThat(compiled)
                .isEqualTo(new SqlCompiler(pool.getCatalog()).compile(submission.sql(), submission.context()));
        return compiled;
    }

    private static Submission createSubmission(String sql, Duration sinceEpoch) {
        return createSubmission(sql, sinceEpoch, QueryRequest.DEFAULT_TIMEOUT_MS);
    }

    private static Submission createSubmission(String sql, Duration sinceEpoch, long timeoutMs) {
        QueryContext context = new QueryContext(sinceEpoch.toNanos() / 1000, "UTC", List.of());
        return new Submission("analyst", "key", sql, ExplainMode.NONE, context, 0, 0, SiteExclusion.NONE, timeoutMs, 1);
    }

    private static Catalog createCatalog(SqlType amountType) {
        return Catalog.of(List.of(new TableSchema(
                "facts",
                List.of(
                        new ColumnSchema("site_id", SqlType.INTEGER, false),
                        new ColumnSchema("amount", amountType, false)),
                List.of(),
                "site_id")));
    }
}
