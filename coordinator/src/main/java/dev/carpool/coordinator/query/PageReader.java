package dev.carpool.coordinator.query;

import dev.carpool.coordinator.schedule.ResultHandle;
import dev.carpool.coordinator.schedule.ResultReader;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Reads the pages of finished queries for clients. */
final class PageReader {
    private static final Duration PAGE_RETRY_PERIOD = Duration.ofSeconds(5);
    private static final Duration PAGE_RETRY_INTERVAL = Duration.ofMillis(100);

    /** One attempt uses at most this much of the period. A longer one may have spanned a pause of this process. */
    private static final Duration MAX_COUNTED_ATTEMPT = Duration.ofSeconds(2);

    private final ResultReader resultReader;
    private final LongSupplier nanoClock;

    PageReader(ResultReader resultReader, LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        this.resultReader = resultReader;
    }

    /** Returns one page in PostgreSQL's text format, or throws OBJECT_NOT_IN_PREREQUISITE_STATE if it is gone. */
    List<List<@Nullable String>> readPage(ResultHandle result, int pageIndex) {
        try {
            return CarpoolException.joinOrThrow(
                    readPageWithRetries(result, pageIndex, nanoClock.getAsLong(), PAGE_RETRY_PERIOD.toNanos()));
        } catch (CarpoolException e) {
            if (e.getCode() != ErrorCode.UNDEFINED_OBJECT) {
                throw e;
            }
            throw new CarpoolException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "The query succeeded, but no hub holds its rows any more: " + e.getMessage(),
                    e);
        }
    }

    /** Retries while no hub is connected, because a PostgreSQL client cannot ask for a page again. */
    private CompletableFuture<List<List<@Nullable String>>> readPageWithRetries(
            ResultHandle result, int pageIndex, long startNanos, long remainingNanos) {
        return resultReader.readPage(result, pageIndex).exceptionallyCompose(error -> {
            long nowNanos = nanoClock.getAsLong();
            long nextRemainingNanos = remainingNanos - Math.min(nowNanos - startNanos, MAX_COUNTED_ATTEMPT.toNanos());
            if (CarpoolException.from(error).getCode() != ErrorCode.CONNECTION_FAILURE || nextRemainingNanos < 0) {
                return CompletableFuture.failedFuture(error);
            }
            return new CompletableFuture<Boolean>()
                    .completeOnTimeout(true, PAGE_RETRY_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)
                    .thenComposeAsync(_ -> readPageWithRetries(result, pageIndex, nowNanos, nextRemainingNanos));
        });
    }
}
