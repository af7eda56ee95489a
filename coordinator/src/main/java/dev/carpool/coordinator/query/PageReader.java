package dev.carpool.coordinator.query;

import dev.carpool.coordinator.schedule.ResultHandle;
import dev.carpool.coordinator.schedule.ResultReader;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Reads the pages of finished queries for clients. */
final class PageReader {
    private static final Duration PAGE_RETRY_PERIOD = Duration.ofSeconds(5);
    private static final Duration PAGE_RETRY_INTERVAL = Duration.ofMillis(100);

    private final ResultReader resultReader;

    PageReader(ResultReader resultReader) {
        this.resultReader = resultReader;
    }

    /** Returns one page in PostgreSQL's text format, or throws OBJECT_NOT_IN_PREREQUISITE_STATE if it is gone. */
    List<List<@Nullable String>> readPage(ResultHandle result, int pageIndex) {
        try {
            long deadlineNanos = System.nanoTime() + PAGE_RETRY_PERIOD.toNanos();
            return CarpoolException.joinOrThrow(readPageWithRetries(result, pageIndex, deadlineNanos));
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
            ResultHandle result, int pageIndex, long deadlineNanos) {
        return resultReader.readPage(result, pageIndex).exceptionallyCompose(error -> {
            if (CarpoolException.from(error).getCode() != ErrorCode.CONNECTION_FAILURE
                    || System.nanoTime() - deadlineNanos > 0) {
                return CompletableFuture.failedFuture(error);
            }
            return new CompletableFuture<Boolean>()
                    .completeOnTimeout(true, PAGE_RETRY_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)
                    .thenComposeAsync(_ -> readPageWithRetries(result, pageIndex, deadlineNanos));
        });
    }
}
