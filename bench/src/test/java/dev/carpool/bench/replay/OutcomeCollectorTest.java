package dev.carpool.bench.replay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.bench.history.HistoryEvent;
import dev.carpool.bench.workload.QueryClass;
import dev.carpool.bench.workload.TraceQuery;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class OutcomeCollectorTest {
    @Test
    void refusedFailedAndStaleQueriesWaitForTheTimeout() {
        TraceQuery query = new TraceQuery(0, "constant", QueryClass.ROLL_UP, "SELECT 1");
        OutcomeCollector collector = new OutcomeCollector(Duration.ofMinutes(5), false);
        List.of("fresh", "stale", "refused", "failed")
                .forEach(key -> collector.addEvent(new HistoryEvent.Submission(key, query, 0, 1000)));
        collector.addEvent(
                new HistoryEvent.Answer("fresh", 1, 1010, 500, false, List.of(), List.of(), 0, List.of(), 1020));
        collector.addEvent(
                new HistoryEvent.Answer("stale", 1, 1010, 61_000, true, List.of(), List.of(), 0, List.of(), 1020));
        collector.addEvent(new HistoryEvent.RequestFailure("refused", 429, "overloaded"));
        collector.addEvent(new HistoryEvent.QueryError("failed", "53200", "out of memory", 1020));

        assertThat(collector.getOutcomes())
                .containsExactly(
                        new QueryOutcome(query, 20, 500L, null),
                        new QueryOutcome(query, 300_000, 61_000L, "stale"),
                        new QueryOutcome(query, 300_000, null, "HTTP 429"),
                        new QueryOutcome(query, 300_000, null, "SQLSTATE 53200"));
    }
}
