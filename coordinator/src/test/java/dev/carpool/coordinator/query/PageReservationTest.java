package dev.carpool.coordinator.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.coordinator.query.PageReservation.Budget;
import dev.carpool.coordinator.schedule.ResultHandle;
import dev.carpool.protocol.ResultPage;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class PageReservationTest {
    private final Budget ordinaryPages = Budget.ofBytes(12 << 20);
    private final Budget largePages = Budget.ofBytes(60 << 20);
    private final PageReservation first = new PageReservation(ordinaryPages, largePages);
    private final PageReservation second = new PageReservation(ordinaryPages, largePages);
    private final PageReservation third = new PageReservation(ordinaryPages, largePages);

    @Test
    void largePageWaitsForTheBudgetWhileSmallPagesPass() throws Exception {
        first.reservePage(createResult(5 << 20));
        first.releaseUnlessLarge(createRows(5 << 20));
        FutureTask<?> secondRead = startWaitingRead(5 << 20, largePages);

        third.reservePage(createResult(1 << 20));
        assertThat(secondRead).isNotDone();
        first.reservePage(createResult(1));
        secondRead.get();
        checkBudgetsAreReturned();
    }

    @Test
    void fullPageWaitsUntilAnotherIsDecodedWhileTinyPagesPass() throws Exception {
        first.reservePage(createResult(1 << 20));
        FutureTask<?> secondRead = startWaitingRead(1 << 20, ordinaryPages);

        third.reservePage(createResult(1000));
        assertThat(secondRead).isNotDone();
        first.releaseUnlessLarge(createRows(1 << 20));
        secondRead.get();
        checkBudgetsAreReturned();
    }

    @Test
    void ordinaryPageOfAResultWithALargeRowKeepsNoReservation() {
        first.reservePage(createResult(5 << 20));
        first.releaseUnlessLarge(createRows(1 << 20));

        assertThat(largePages.availableKib().availablePermits()).isEqualTo(largePages.maxKib());
    }

    private static List<List<String>> createRows(int valueLength) {
        ResultPage.Key key = new ResultPage.Key("result", 0);
        return ResultPage.create(key, 0, ResultPage.encodeRows(List.of(List.of("x".repeat(valueLength)))))
                .decodeRows(key, 0);
    }

    private FutureTask<?> startWaitingRead(int pageBytes, Budget budget) throws InterruptedException {
        FutureTask<?> read = new FutureTask<>(() -> second.reservePage(createResult(pageBytes)), null);
        Thread.ofPlatform().start(read);
        while (!budget.availableKib().hasQueuedThreads() && !read.isDone()) {
            Thread.sleep(1);
        }
        return read;
    }

    private void checkBudgetsAreReturned() {
        List.of(first, second, third).forEach(PageReservation::close);
        assertThat(List.of(ordinaryPages, largePages))
                .allSatisfy(budget ->
                        assertThat(budget.availableKib().availablePermits()).isEqualTo(budget.maxKib()));
    }

    private static ResultHandle createResult(int maxPageBytes) {
        return new ResultHandle("result", List.of(), 1, 1, maxPageBytes, 0);
    }
}
