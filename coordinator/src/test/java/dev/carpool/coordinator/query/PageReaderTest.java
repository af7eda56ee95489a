package dev.carpool.coordinator.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.coordinator.log.Outcome;
import dev.carpool.coordinator.schedule.QueryScheduler;
import dev.carpool.coordinator.schedule.ResultHandle;
import dev.carpool.coordinator.schedule.ResultReader;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.Json;
import dev.carpool.protocol.ResultPage;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class PageReaderTest {
    private static final ResultHandle RESULT = new ResultHandle("result", List.of("hub-1"), 1, 1, 0);
    private static final List<List<String>> ROWS = List.of(List.of("1"));

    private final AtomicLong nowNanos = new AtomicLong();
    private final AtomicInteger attemptCount = new AtomicInteger();

    @Test
    void intactFirstPageIsServedOnceWithoutAHub() {
        PageReader reader = createReader(Duration.ZERO, 0);
        ResultPage.Key key = new ResultPage.Key(RESULT.resultId(), 0);
        List<List<String>> rows = List.of(List.of("first \"page\" \uD83D\uDE00"));

        reader.addFirstPage(ResultPage.create(key, RESULT.digest(), ResultPage.encodeRows(rows)));
        List<List<String>> page = reader.readPage(RESULT, 0);
        assertThat(page).isEqualTo(rows);
        assertThat(Json.fromText(Json.toText(page), Object.class)).isEqualTo(rows);
        assertThat(attemptCount).hasValue(0);
        assertThat(reader.readPage(RESULT, 0)).isEqualTo(ROWS);

        reader.addFirstPage(ResultPage.create(key, RESULT.digest() + 1, ResultPage.encodeRows(rows)));
        assertThat(reader.readPage(RESULT, 0)).isEqualTo(ROWS);
    }

    @Test
    void readSurvivesAPauseThatClosesTheHubConnections() {
        assertThat(createReader(Duration.ofSeconds(30), 1).readPage(RESULT, 0)).isEqualTo(ROWS);
    }

    @Test
    void readFailsAfterFiveSecondsWithoutAHub() {
        PageReader reader = createReader(Duration.ofSeconds(1), Integer.MAX_VALUE);

        assertThatThrownBy(() -> reader.readPage(RESULT, 0)).hasMessage("Lost the connection");
        assertThat(attemptCount).hasValue(6);
    }

    @Test
    void resultOnUnreachableHubsIsRecomputedAndOnlyTheFirstReadWaits() {
        PageReader reader = createReaderOfHub("hub-3");
        Map<Outcome.Succeeded, Outcome.Succeeded> replacements =
                Map.of(createOutcome("hub-1"), createOutcome("hub-2"), createOutcome("hub-2"), createOutcome("hub-3"));

        for (int expectedAttemptCount : List.of(6 + 6 + 1, 1 + 1 + 1)) {
            attemptCount.set(0);
            assertThat(reader.readOrRecomputePage(
                            createOutcome("hub-1"), 0, lost -> Optional.of(replacements.get(lost))))
                    .isEqualTo(ROWS);
            assertThat(attemptCount).hasValue(expectedAttemptCount);
        }
    }

    @Test
    void unreachableResultThatCannotBeRecomputedIsNotReportedAsGone() {
        assertThatThrownBy(() -> createReaderOfHub("hub-3")
                        .readOrRecomputePage(createOutcome("hub-1"), 0, _ -> Optional.empty()))
                .isInstanceOf(ResultReader.CopiesUnreachableException.class);
    }

    @Test
    void coordinatorThatReachesNoHubRecomputesNothing() {
        PageReader reader = createReader(Duration.ofSeconds(1), 6);

        assertThatThrownBy(() -> reader.readOrRecomputePage(createOutcome("hub-1"), 0, Optional::of))
                .hasMessage("Lost the connection");
    }

    private static Outcome.Succeeded createOutcome(String hub) {
        ResultHandle result = new ResultHandle("result at " + hub, List.of(hub), 1, 1, 0);
        return new Outcome.Succeeded(
                0, List.of(), new QueryScheduler.QueryOutcome(1, 0, IntRanges.EMPTY, IntRanges.EMPTY, result, 0));
    }

    private PageReader createReaderOfHub(String reachableHub) {
        return new PageReader(
                (result, _) -> {
                    nowNanos.addAndGet(Duration.ofSeconds(1).toNanos());
                    attemptCount.incrementAndGet();
                    return result.hubs().contains(reachableHub)
                            ? CompletableFuture.completedFuture(ROWS)
                            : CompletableFuture.failedFuture(new ResultReader.CopiesUnreachableException(
                                    new CarpoolException(ErrorCode.CONNECTION_FAILURE, "Lost the connection")));
                },
                nowNanos::get);
    }

    private PageReader createReader(Duration attemptDuration, int failureCount) {
        return new PageReader(
                (_, _) -> {
                    nowNanos.addAndGet(attemptDuration.toNanos());
                    return attemptCount.incrementAndGet() > failureCount
                            ? CompletableFuture.completedFuture(ROWS)
                            : CompletableFuture.failedFuture(
                                    new CarpoolException(ErrorCode.CONNECTION_FAILURE, "Lost the connection"));
                },
                nowNanos::get);
    }
}
