package dev.carpool.coordinator.schedule;

import dev.carpool.coordinator.schedule.QueryScheduler.ExplainMode;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.KeySet;
import dev.carpool.core.query.Reduction;
import dev.carpool.planner.ReductionAdvisor;
import dev.carpool.protocol.Failure;
import dev.carpool.protocol.HubMethods;
import dev.carpool.protocol.ResultPage;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes a query through the key queries of its reductions. Each round is an ordinary attempt, so it is shared and
 * retained like any other, and all rounds read one version. After a failure the query starts again from the first.
 */
final class KeyRounds {
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(20);
    private static final String DATA_EXCEPTION_CLASS = "22";

    private final HubCalls calls;
    private final PlannerQueue planner;

    /**
     * The rounds of one query so far.
     *
     * @param original the query before its first reduction
     * @param reduced the query with the keys of the finished rounds
     * @param running null once the key query has ended
     * @param keyAttempts those whose keys the reduced query uses
     * @param notes one line for each round, for EXPLAIN
     */
    record State(
            CompiledQuery original,
            ExplainMode explainMode,
            long version,
            CompiledQuery reduced,
            ReductionAdvisor.@Nullable Choice running,
            List<Attempt> keyAttempts,
            List<String> notes) {
        private State finishRound(CompiledQuery query, @Nullable Attempt keyAttempt, String note) {
            return new State(
                    original,
                    explainMode,
                    version,
                    query,
                    null,
                    Stream.concat(keyAttempts.stream(), Stream.ofNullable(keyAttempt))
                            .toList(),
                    Stream.concat(notes.stream(), Stream.of(note)).toList());
        }
    }

    KeyRounds(HubCalls calls, PlannerQueue planner) {
        this.calls = calls;
        this.planner = planner;
    }

    /** Makes the query's next attempt the key query of a choice. EXPLAIN without ANALYZE only notes the choice. */
    void startRound(PendingQuery query, ReductionAdvisor.Choice choice, long version) {
        State previous = query.rounds;
        State state = previous == null
                ? new State(query.compiled, query.explainMode, version, query.compiled, choice, List.of(), List.of())
                : new State(
                        previous.original,
                        previous.explainMode,
                        version,
                        query.compiled,
                        choice,
                        previous.keyAttempts,
                        previous.notes);
        if (query.explainMode == ExplainMode.PLAN) {
            setState(query, state.finishRound(removeReductions(query.compiled), null, describeChoice(choice)));
            return;
        }
        query.rounds = state;
        query.compiled = choice.reduction().keyQuery();
        query.explainMode = ExplainMode.NONE;
    }

    static boolean isRunningKeyQuery(PendingQuery query) {
        return query.rounds != null && query.rounds.running != null;
    }

    /**
     * Returns whether the query might not have this failure without its reductions. A key query evaluates rows that the
     * query itself may not, and a restriction to dates can leave incomplete groups that match nothing.
     */
    static boolean canCauseFailure(PendingQuery query, Failure failure) {
        boolean isDataError = failure.code() == ErrorCode.CARDINALITY_VIOLATION
                || failure.code().getSqlState().startsWith(DATA_EXCEPTION_CLASS);
        return isRunningKeyQuery(query) || (query.rounds != null && isDataError);
    }

    /** Returns the attempts on which the query's answer depends. A key query can read sites that the last does not. */
    static List<Attempt> listAttempts(PendingQuery query, Attempt last) {
        return query.rounds == null
                ? List.of(last)
                : Stream.concat(query.rounds.keyAttempts.stream(), Stream.of(last))
                        .toList();
    }

    /** Reads the result of the query's key query, and runs onReady once its next attempt can start. */
    void applyKeys(PendingQuery query, Attempt attempt, ResultHandle result, Runnable onReady) {
        State state = Objects.requireNonNull(query.rounds);
        ReductionAdvisor.Choice choice = Objects.requireNonNull(state.running);
        Reduction reduction = choice.reduction();
        Consumer<KeySet> onKeys = keys -> {
            CompiledQuery reduced = reduction.restrictQuery(state.reduced, keys, choice.maxListSize());
            boolean isRestricted = !reduced.fragments().equals(state.reduced.fragments());
            planner.recordOutcome(choice, isRestricted);
            Metrics.counter("carpool.scheduler.key_queries", "outcome", isRestricted ? "restricted" : "unrestricted")
                    .increment();
            String outcome = isRestricted ? "; found key_count=" + keys.getValueCount() : "; restricted nothing";
            setState(query, state.finishRound(reduced, attempt, describeChoice(choice) + outcome));
            onReady.run();
        };
        if (result.rowCount() == 0 || result.pageCount() > 1) {
            onKeys.accept(result.rowCount() == 0 ? KeySet.parse(List.of(), false) : KeySet.UNKNOWN);
            return;
        }
        Runnable onUnreadable = () -> {
            restartQuery(query, true);
            onReady.run();
        };
        ResultPage.Key key = new ResultPage.Key(result.resultId(), 0);
        calls.send(
                result.hubs().getFirst(),
                HubMethods.READ_PAGE,
                key,
                READ_TIMEOUT,
                page -> {
                    KeySet keys;
                    try {
                        keys = KeySet.parse(page.decodeRows(key, result.digest()), reduction.hasRanges());
                    } catch (CarpoolException corrupted) {
                        onUnreadable.run();
                        return;
                    }
                    onKeys.accept(keys);
                },
                _ -> onUnreadable.run());
    }

    /** Discards the keys found so far, since the query's next attempt may read another version. */
    static void restartQuery(PendingQuery query, boolean dropsReductions) {
        State state = query.rounds;
        if (state != null) {
            query.compiled = dropsReductions ? removeReductions(state.original) : state.original;
            query.explainMode = state.explainMode;
            query.rounds = null;
            query.deferred = null;
        }
    }

    private static CompiledQuery removeReductions(CompiledQuery query) {
        return query.withFragments(query.fragments(), List.of());
    }

    private static void setState(PendingQuery query, State state) {
        query.rounds = state;
        query.compiled = state.reduced;
        query.explainMode = state.explainMode;
    }

    private static String describeChoice(ReductionAdvisor.Choice choice) {
        Reduction reduction = choice.reduction();
        String purpose = switch (reduction.basis()) {
            case Reduction.TopN topN ->
                "the candidates for the first %d groups, from the best %d of each site"
                        .formatted(topN.rowCount(), topN.siteRowCount());
            case Reduction.SemiJoin semiJoin ->
                semiJoin.findsDates()
                        ? "the dates of the rows that the join matches"
                        : "the keys of the join's other input";
        };
        return "Key query: restricts %s in fragments %s to %s (estimated_bytes=%d, unreduced_bytes=%d)"
                .formatted(
                        SliceText.formatExpression(reduction.key()),
                        reduction.fragmentIndexes(),
                        purpose,
                        choice.estimatedBytes(),
                        choice.unreducedBytes());
    }
}
