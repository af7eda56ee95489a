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

/** Reads the result of a key query from its hub, and restricts the query with it. */
record KeyReader(HubCalls calls, Planners planners) {
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(20);

    /** Runs {@code onReady} once the next stage can start. If the result is unreadable, the query runs without reductions. */
    void applyKeys(
            QueryStages stages,
            ReductionAdvisor.Choice choice,
            Attempt attempt,
            ResultHandle result,
            @Nullable ResultPage firstPage,
            Runnable onReady) {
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
                    result,
                    firstPage,
                    rows -> onKeys.accept(rows.map(
                            values -> KeySet.parse(values, choice.reduction().hasRanges()))));
        }
    }

    /** Passes the rows of a result with at most one page to {@code onRows}, or empty if they are unreadable. */
    void readRows(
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
                    page -> onRows.accept(decodeRows(page, key, result)),
                    _ -> onRows.accept(Optional.empty()));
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
