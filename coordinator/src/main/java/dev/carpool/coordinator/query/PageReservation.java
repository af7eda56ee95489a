package dev.carpool.coordinator.query;

import dev.carpool.coordinator.schedule.ResultHandle;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.protocol.ResultPage;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The heap that one reader needs to fetch and decode a page, which it reserves before the fetch. All readers of a process share two
 * budgets. A page with a large row keeps its share until the client has read it, so ordinary pages do not wait for those.
 */
public final class PageReservation implements AutoCloseable {
    /** Such pages take less than the buffers of their connections. */
    private static final int UNRESERVED_PAGE_BYTES = 16 << 10;

    private static final int FULL_PAGE_BYTES = 1 << 20;
    private static final int LARGE_PAGE_BYTES = 4 << 20;

    /** The JSON, the parser's buffer, the strings, and the growing buffers of the response. */
    private static final long COPY_COUNT = 8;

    private static final int WAIT_SECONDS = 20;
    private static final Budget ORDINARY_PAGES =
            Budget.ofBytes(Runtime.getRuntime().maxMemory() / 6);
    private static final Budget LARGE_PAGES =
            Budget.ofBytes(Runtime.getRuntime().maxMemory() / 3);

    private final Budget ordinaryPages;
    private final Budget largePages;
    private @Nullable Budget heldBudget;
    private int reservedKib;

    record Budget(int maxKib, Semaphore availableKib) {
        static Budget ofBytes(long byteCount) {
            int maxKib = Math.clamp(byteCount >> 10, 1, Integer.MAX_VALUE);
            return new Budget(maxKib, new Semaphore(maxKib, true));
        }
    }

    public PageReservation() {
        this(ORDINARY_PAGES, LARGE_PAGES);
    }

    PageReservation(Budget ordinaryPages, Budget largePages) {
        this.ordinaryPages = ordinaryPages;
        this.largePages = largePages;
    }

    public static boolean hasLargePage(ResultHandle result) {
        return result.maxPageBytes() > LARGE_PAGE_BYTES;
    }

    static boolean isLarge(List<?> rows) {
        return rows instanceof ResultPage.Rows page && page.getJsonLength() > LARGE_PAGE_BYTES;
    }

    /** Replaces the reservation by one for any page of the result. It throws after a wait, with a code that a session retries unless the page is large. */
    void reservePage(ResultHandle result) {
        close();
        int pageBytes = result.maxPageBytes() == 0 ? FULL_PAGE_BYTES : result.maxPageBytes();
        if (pageBytes <= UNRESERVED_PAGE_BYTES) {
            return;
        }
        Budget budget = hasLargePage(result) ? largePages : ordinaryPages;
        int kib = Math.clamp((COPY_COUNT * pageBytes) >> 10, 1, budget.maxKib());
        try {
            if (!budget.availableKib().tryAcquire(kib, WAIT_SECONDS, TimeUnit.SECONDS)) {
                throw hasLargePage(result)
                        ? new CarpoolException(
                                ErrorCode.INSUFFICIENT_RESOURCES,
                                "Other clients are reading large rows; read the result again later")
                        : new CarpoolException(
                                ErrorCode.CANNOT_CONNECT_NOW,
                                "Too many clients are reading results; read this one again later");
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CarpoolException(ErrorCode.CANNOT_CONNECT_NOW, "The coordinator is stopping", e);
        }
        heldBudget = budget;
        reservedKib = kib;
    }

    /** Call it before waiting for the client, once the page is in another budget or no longer held. */
    public void releaseUnlessLarge(List<?> rows) {
        if (!isLarge(rows)) {
            close();
        }
    }

    @Override
    public void close() {
        if (heldBudget != null) {
            heldBudget.availableKib().release(reservedKib);
            heldBudget = null;
        }
    }
}
