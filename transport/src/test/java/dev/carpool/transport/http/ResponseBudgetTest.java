package dev.carpool.transport.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

final class ResponseBudgetTest {
    private final AtomicLong nanos = new AtomicLong();
    private final ResponseBudget budget = new ResponseBudget(200, nanos::get);
    private final List<String> closedNames = new ArrayList<>();

    @Test
    void aUserIsRefusedUntilOneOfItsResponsesStalls() {
        ResponseBudget.Reservation progressing =
                reserveBytes("progressing", true).orElseThrow();
        assertThat(reserveBytes("stalled", true)).isPresent();
        assertThat(reserveBytes("refused", true)).isEmpty();

        nanos.addAndGet(Duration.ofSeconds(3).toNanos());
        progressing.recordProgress();

        assertThat(reserveBytes("admitted", true)).isPresent();
        assertThat(closedNames).containsExactly("stalled");
    }

    @Test
    void theResponseToAWriteIsNeverRefused() {
        assertThat(List.of("first", "second", "third"))
                .allMatch(name -> reserveBytes(name, false).isPresent());

        assertThat(closedNames).containsExactly("first");
    }

    @Test
    void aWrittenResponseFreesItsBytes() {
        for (int index = 0; index < 3; index++) {
            reserveBytes("written", true).orElseThrow().release();
        }

        assertThat(budget.reserveBytes("ann", 1000, true, () -> {})).isPresent();
        assertThat(closedNames).isEmpty();
    }

    private Optional<ResponseBudget.Reservation> reserveBytes(String connectionName, boolean isRepeatable) {
        return budget.reserveBytes("ann", 100, isRepeatable, () -> closedNames.add(connectionName));
    }
}
