package dev.carpool.coordinator.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.protocol.ResultPage;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class PageReservationTest {
    @Test
    void largePageWaitsForTheBudgetWhileSmallPagesPass() throws Exception {
        Semaphore availableMib = new Semaphore(60, true);
        try (PageReservation first = new PageReservation(availableMib);
                PageReservation second = new PageReservation(availableMib);
                PageReservation third = new PageReservation(availableMib)) {
            first.reserveRows(createRows(5 << 20));
            FutureTask<List<List<String>>> secondRead = new FutureTask<>(() -> second.reserveRows(createRows(5 << 20)));
            Thread.ofPlatform().start(secondRead);
            while (!availableMib.hasQueuedThreads() && !secondRead.isDone()) {
                Thread.sleep(1);
            }

            assertThat(third.reserveRows(createRows(1 << 20))).hasSize(1);
            assertThat(secondRead).isNotDone();
            first.reserveRows(createRows(1));
            assertThat(secondRead.get()).hasSize(1);
        }
        assertThat(availableMib.availablePermits()).isEqualTo(60);
    }

    private static List<List<String>> createRows(int valueLength) {
        ResultPage.Key key = new ResultPage.Key("result", 0);
        return ResultPage.create(key, 0, ResultPage.encodeRows(List.of(List.of("x".repeat(valueLength)))))
                .decodeRows(key, 0);
    }
}
