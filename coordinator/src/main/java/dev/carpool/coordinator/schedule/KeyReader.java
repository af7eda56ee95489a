package dev.carpool.coordinator.schedule;

import dev.carpool.coordinator.loop.HubCalls;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.query.KeySet;
import dev.carpool.planner.ReductionAdvisor;
import dev.carpool.protocol.HubMethods;
import dev.carpool.protocol.ResultPage;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the result of a key query from its hub, and restricts the query with it. */
record KeyReader(HubCalls calls, Planners planners) {
    private static final Logger LOG = LoggerFactory.getLogger(KeyReader.class);
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(20);

    /** Runs {@code onReady} once the next stage can start. If the result is unreadable, the query runs without reductions. */
    void applyKeys(
            PendingQuery query,
            ReductionAdvisor.Choice choice,
            Attempt attempt,
            ResultHandle result,
            @Nullable ResultPage firstPage,
            Runnable onReady) {
        QueryStages stages = query.stages;
        Consumer<Optional<KeySet>> onKeys = keys -> {
            if (keys.isPresent()) {
                boolean isRestricted = stages.applyKeys(choice, attempt, keys.get());
                planners.recordOutcome(choice, isRestricted);
                Metrics.counter(
                                "carpool.scheduler.key_queries",
                                "outcome",
                                isRestricted ? "restricted" : "unrestricted")
                        .increment();
            } else {
                stages.disableReductions();
            }
            onReady.run();
        };
        if (result.pageCount() > 1) {
            onKeys.accept(Optional.of(KeySet.UNKNOWN));
        } else {
            readRows(
                    query,
                    result,
                    firstPage,
                    rows -> onKeys.accept(rows.map(
                            values -> KeySet.parse(values, choice.reduction().hasRanges()))));
        }
    }

    /** Passes the rows of a result with at most one page to {@code onRows}, or empty if they are unreadable. If it throws, the query fails. */
    void readRows(
            PendingQuery query,
            ResultHandle result,
            @Nullable ResultPage firstPage,
            Consumer<Optional<List<List<@Nullable String>>>> onRows) {
        ResultPage.Key key = new ResultPage.Key(result.resultId(), 0);
        if (result.rowCount() == 0) {
            onRows.accept(Optional.of(List.of()));
        } else if (firstPage != null) {
            onRows.accept(decodeRows(firstPage, key, result));
        } else {
            calls.send(
                    result.hubs().getFirst(),
                    HubMethods.READ_PAGE,
                    key,
                    READ_TIMEOUT,
                    page -> runCallback(query, () -> onRows.accept(decodeRows(page, key, result))),
                    _ -> runCallback(query, () -> onRows.accept(Optional.empty())));
        }
    }

    /** The event of a hub's reply knows no query, so an exception would leave this one to its timeout. */
    private static void runCallback(PendingQuery query, Runnable callback) {
        try {
            callback.run();
        } catch (RuntimeException | StackOverflowError e) {
            LOG.error("Cannot apply the result of a key query: query_id={}", query.request.queryId(), e);
            query.outcome.completeExceptionally(CarpoolException.from(e));
        }
    }

    private static Optional<List<List<@Nullable String>>> decodeRows(
            ResultPage page, ResultPage.Key key, ResultHandle result) {
        try {
            return Optional.of(page.decodeRows(key, result.digest()));
        } catch (CarpoolException corrupted) {
            return Optional.empty();
        }
    }
}
