package dev.carpool.bench.check;

import dev.carpool.bench.Arguments;
import dev.carpool.bench.history.HistoryEvent;
import dev.carpool.bench.history.HistoryEvent.Acknowledgement;
import dev.carpool.bench.history.HistoryEvent.Answer;
import dev.carpool.bench.history.HistoryEvent.Commit;
import dev.carpool.bench.history.HistoryEvent.QueryError;
import dev.carpool.bench.history.HistoryEvent.RequestFailure;
import dev.carpool.bench.history.HistoryEvent.RunStart;
import dev.carpool.bench.history.HistoryEvent.Submission;
import dev.carpool.bench.history.HistoryEvent.Write;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Checks a recorded history against Carpool's promises. It needs no running cluster. */
public final class HistoryChecker {
    private static final long STALE_AFTER_MS = 60_000;

    /**
     * What to check.
     *
     * @param sampleFraction the share of answers to compare with the oracle; unless it is 0, one answer of each template is added
     * @param clockToleranceMs the largest difference between the clocks of the client and the coordinators
     * @param isLastRunOnly whether to skip the queries of earlier replays; their commits always count
     * @param maxRowCount the most generated rows that the oracle holds, by estimate
     */
    public record Options(
            double sampleFraction, long clockToleranceMs, boolean isLastRunOnly, long sampleSeed, long maxRowCount) {
        public static final long DEFAULT_MAX_ROW_COUNT = 400_000_000;
        public static final int DEFAULT_CLOCK_TOLERANCE_MS = 100;

        public Options {
            Arguments.checkRange("--sample", sampleFraction, 0, 1);
            Arguments.checkRange("--clock-tolerance-ms", (double) clockToleranceMs, 0, 86_400_000);
            Arguments.checkRange("--max-rows", (double) maxRowCount, 0, 1e12);
        }

        public Options(double sampleFraction, long clockToleranceMs, boolean isLastRunOnly) {
            this(sampleFraction, clockToleranceMs, isLastRunOnly, 1, DEFAULT_MAX_ROW_COUNT);
        }
    }

    /** An answer without its rows, which only the sample keeps. */
    private record AnswerSummary(long version, long completedAtMs, long stalenessMs, boolean isStale, int rowsHash) {}

    private static final class QueryState {
        final Submission submission;
        boolean isAcknowledged;
        String lastFailure = "the history ends";

        @Nullable
        AnswerSummary answer;

        @Nullable
        String errorCode;

        QueryState(Submission submission) {
            this.submission = submission;
        }
    }

    private final Options options;
    private final SubmissionTimes times;
    private final Map<String, QueryState> queries = new LinkedHashMap<>();
    private final Map<String, String> keysByQueryId = new HashMap<>();
    private final Map<String, Write> writes = new HashMap<>();
    private final List<Commit> commits = new ArrayList<>();
    private final List<Violation> violations = new ArrayList<>();
    private @Nullable RunStart lastRun;

    private HistoryChecker(Options options) {
        this.options = options;
        times = new SubmissionTimes(options.clockToleranceMs());
    }

    /** Checks historyFile. If the chain is within the row budget, the sites that dataDirectory lacks are generated. */
    public static CheckResult checkHistory(Path historyFile, Path dataDirectory, Options options)
            throws IOException, InterruptedException {
        HistoryChecker checker = new HistoryChecker(options);
        HistoryEvent.FILE_FORMAT.read(historyFile, checker::addEvent);
        RunStart lastRun = checker.lastRun;
        if (lastRun == null) {
            throw Arguments.createError(historyFile + " has no RunStart event");
        }
        CommitHistory commitHistory = new CommitHistory(checker.writes, checker.commits);
        checker.checkPromises(commitHistory);
        List<Submission> answeredQueries = checker.queries.values().stream()
                .filter(query -> query.answer != null)
                .map(query -> query.submission)
                .toList();
        OracleCheck oracleCheck = new OracleCheck(historyFile, lastRun.chain(), commitHistory, checker.times, options);
        try {
            checker.violations.addAll(oracleCheck.findWrongAnswers(answeredQueries, dataDirectory));
        } catch (SQLException e) {
            throw new CarpoolException(ErrorCode.DATA_EXCEPTION, "The oracle failed: " + e.getMessage(), e);
        }
        return new CheckResult(
                answeredQueries.size(),
                oracleCheck.getSample().getAnswerCount(),
                oracleCheck.getSample().getVersionCount(),
                checker.commits.size(),
                checker.violations,
                oracleCheck.getSampleDescription());
    }

    private void addEvent(HistoryEvent event) {
        switch (event) {
            case RunStart start -> startRun(start);
            case Submission submission -> queries.put(submission.key(), new QueryState(submission));
            case Acknowledgement acknowledgement -> addAcknowledgement(acknowledgement);
            case RequestFailure failure -> getQuery(failure.key()).lastFailure = failure.message();
            case QueryError error -> addError(error);
            case Answer answer -> addAnswer(answer);
            case Write write -> writes.put(write.key(), write);
            case Commit commit -> commits.add(commit);
        }
    }

    private void startRun(RunStart start) {
        if (lastRun != null && !Objects.equals(lastRun.chain(), start.chain())) {
            throw Arguments.createError(
                    "The history mixes runs on %s and %s".formatted(lastRun.chain(), start.chain()));
        }
        lastRun = start;
        if (options.isLastRunOnly()) {
            queries.clear();
            violations.clear();
        }
    }

    private void addAcknowledgement(Acknowledgement acknowledgement) {
        QueryState query = getQuery(acknowledgement.key());
        query.isAcknowledged = true;
        times.addAcknowledgement(acknowledgement.key(), acknowledgement.receivedAtMs());
        String otherKey = keysByQueryId.put(acknowledgement.queryId(), acknowledgement.key());
        if (otherKey != null && !otherKey.equals(acknowledgement.key())) {
            addViolation(
                    Violation.Kind.CONFLICTING_OUTCOMES,
                    query,
                    "query_id=%s also belongs to %s".formatted(acknowledgement.queryId(), otherKey));
        }
    }

    private void addError(QueryError error) {
        QueryState query = getQuery(error.key());
        if (query.answer != null || (query.errorCode != null && !query.errorCode.equals(error.code()))) {
            addViolation(Violation.Kind.CONFLICTING_OUTCOMES, query, "a later read gave the error " + error.code());
        }
        query.errorCode = error.code();
    }

    private void addAnswer(Answer answer) {
        QueryState query = getQuery(answer.key());
        AnswerSummary summary = new AnswerSummary(
                answer.snapshotVersion(),
                answer.completedAtMs(),
                answer.stalenessMs(),
                answer.stale(),
                answer.rows().hashCode());
        if (query.errorCode != null || (query.answer != null && !query.answer.equals(summary))) {
            addViolation(
                    Violation.Kind.CONFLICTING_OUTCOMES,
                    query,
                    "a later read gave another answer, at version " + answer.snapshotVersion());
        }
        if (answer.rowCount() != answer.rows().size()) {
            addViolation(
                    Violation.Kind.INCOMPLETE_ANSWER,
                    query,
                    "row_count=%d, but the pages have %d rows"
                            .formatted(answer.rowCount(), answer.rows().size()));
        }
        if (query.answer == null) {
            query.answer = summary;
        }
    }

    private void checkPromises(CommitHistory commitHistory) {
        violations.addAll(commitHistory.checkOrder());
        commitHistory.findUnresolvedWrite().ifPresent(write -> {
            if (queries.values().stream()
                    .anyMatch(query -> query.answer != null
                            && query.answer.completedAtMs() + options.clockToleranceMs() >= write.submittedAtMs())) {
                violations.add(new Violation(
                        Violation.Kind.UNRESOLVED_WRITE,
                        "transaction %s at site %d was never acknowledged".formatted(write.key(), write.siteId())));
            }
        });
        for (QueryState query : queries.values()) {
            if (query.answer != null) {
                checkFreshness(query, query.answer, commitHistory);
            } else if (query.isAcknowledged && query.errorCode == null) {
                addViolation(
                        Violation.Kind.LOST_QUERY, query, "acknowledged, but without an outcome: " + query.lastFailure);
            }
        }
    }

    private void checkFreshness(QueryState query, AnswerSummary answer, CommitHistory commitHistory) {
        if (answer.version() < query.submission.minVersion()) {
            addViolation(
                    Violation.Kind.MIN_VERSION,
                    query,
                    "snapshot_version=%d, min_version=%d".formatted(answer.version(), query.submission.minVersion()));
        }
        if (answer.isStale() != (answer.stalenessMs() > STALE_AFTER_MS)) {
            addViolation(
                    Violation.Kind.STALENESS,
                    query,
                    "stale=%s, staleness_ms=%d".formatted(answer.isStale(), answer.stalenessMs()));
        }
        long completedAtMs = Math.max(answer.completedAtMs(), query.submission.scheduledAtMs());
        commitHistory
                .findOldestOmissionMs(answer.version())
                .map(acknowledgedAtMs -> completedAtMs - acknowledgedAtMs)
                .filter(ageMs -> ageMs > answer.stalenessMs() + options.clockToleranceMs())
                .ifPresent(ageMs -> addViolation(
                        Violation.Kind.STALENESS,
                        query,
                        "staleness_ms=%d, but version %d omits a commit that was acknowledged %d ms earlier"
                                .formatted(answer.stalenessMs(), answer.version(), ageMs)));
    }

    private QueryState getQuery(String key) {
        QueryState query = queries.get(key);
        if (query == null) {
            throw Arguments.createError("The history has no Submission event for key=" + key);
        }
        return query;
    }

    private void addViolation(Violation.Kind kind, QueryState query, String description) {
        violations.add(new Violation(
                kind,
                "query %s (%s): %s"
                        .formatted(
                                query.submission.key(), query.submission.query().template(), description)));
    }
}
