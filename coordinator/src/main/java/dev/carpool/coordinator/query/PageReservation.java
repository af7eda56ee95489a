package dev.carpool.coordinator.query;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.protocol.ResultPage;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** The heap that one reader needs to decode and send a page with a large row. All readers of a process share a budget. */
public final class PageReservation implements AutoCloseable {
    private static final long LARGE_PAGE_BYTES = 4 << 20;
    /** The JSON, the parser's buffer, the strings, and the growing buffers of the response. */
    private static final int COPY_COUNT = 8;

    private static final int WAIT_SECONDS = 20;
    private static final int MAX_MIB = Math.clamp((Runtime.getRuntime().maxMemory() / 3) >> 20, 1, Integer.MAX_VALUE);
    private static final Semaphore AVAILABLE_MIB = new Semaphore(MAX_MIB, true);

    private final Semaphore availableMib;
    private int reservedMib;

    public PageReservation() {
        this(AVAILABLE_MIB);
    }

    PageReservation(Semaphore availableMib) {
        this.availableMib = availableMib;
    }

    /** Returns whether the rows must be reserved before their first use. */
    public static boolean isLarge(List<?> rows) {
        return rows instanceof ResultPage.Rows page && page.getJsonLength() > LARGE_PAGE_BYTES;
    }

    /** Replaces the reservation by one for these rows, and returns them. Throws INSUFFICIENT_RESOURCES after a wait. */
    public <T extends List<?>> T reserveRows(T rows) {
        close();
        if (rows instanceof ResultPage.Rows page && isLarge(page)) {
            int mib = Math.clamp((COPY_COUNT * page.getJsonLength()) >> 20, 1, MAX_MIB);
            try {
                if (!availableMib.tryAcquire(mib, WAIT_SECONDS, TimeUnit.SECONDS)) {
                    throw new CarpoolException(
                            ErrorCode.INSUFFICIENT_RESOURCES,
                            "Other clients are reading large rows; read the result again later");
                }
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new CarpoolException(ErrorCode.CANNOT_CONNECT_NOW, "The coordinator is stopping", e);
            }
            reservedMib = mib;
        }
        return rows;
    }

    @Override
    public void close() {
        availableMib.release(reservedMib);
        reservedMib = 0;
    }
}
