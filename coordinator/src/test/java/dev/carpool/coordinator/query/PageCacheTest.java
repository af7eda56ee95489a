package dev.carpool.coordinator.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.coordinator.schedule.ResultHandle;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class PageCacheTest {
    private static final List<List<String>> PAGE = List.of(List.of("x".repeat(1000)));

    private final PageCache cache = new PageCache(10 * PageCache.estimateBytes(PAGE.getFirst()));
    private final AtomicInteger readCount = new AtomicInteger();

    @Test
    void keepsOnlyThePagesThatFitItsBudget() {
        readPages(5);
        assertThat(readPages(5)).isZero();

        readPages(100);
        assertThat(readPages(100)).isGreaterThanOrEqualTo(90);
    }

    /** Returns the number of pages that were not cached. */
    private int readPages(int pageCount) {
        readCount.set(0);
        try (PageReservation reservation = new PageReservation()) {
            for (int index = 0; index < pageCount; index++) {
                cache.getPage(
                        new ResultHandle("result", List.of(), pageCount, pageCount, 1, 0), index, reservation, () -> {
                            readCount.incrementAndGet();
                            return PAGE;
                        });
            }
        }
        return readCount.get();
    }
}
