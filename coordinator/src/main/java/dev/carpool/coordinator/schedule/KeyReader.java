package dev.carpool.coordinator.schedule;

import dev.carpool.coordinator.loop.HubCalls;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.query.KeySet;
import dev.carpool.core.query.Reduction;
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
        if (result.rowCount() == 0 || result.pageCount() > 1) {
            onKeys.accept(Optional.of(result.rowCount() == 0 ? KeySet.parse(List.of(), false) : KeySet.UNKNOWN));
            return;
        }
        ResultPage.Key key = new ResultPage.Key(result.resultId(), 0);
        if (firstPage != null) {
            onKeys.accept(parseKeys(firstPage, key, result, choice.reduction()));
            return;
        }
        calls.send(
                result.hubs().getFirst(),
                HubMethods.READ_PAGE,
                key,
                READ_TIMEOUT,
                page -> onKeys.accept(parseKeys(page, key, result, choice.reduction())),
                _ -> onKeys.accept(Optional.empty()));
    }

    private static Optional<KeySet> parseKeys(
            ResultPage page, ResultPage.Key key, ResultHandle result, Reduction reduction) {
        try {
            return Optional.of(KeySet.parse(page.decodeRows(key, result.digest()), reduction.hasRanges()));
        } catch (CarpoolException corrupted) {
            return Optional.empty();
        }
    }
}
