package dev.carpool.coordinator.schedule;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.planner.protocol.HedgedCalls;
import dev.carpool.planner.protocol.HubCaller;
import dev.carpool.planner.protocol.HubMethods;
import dev.carpool.planner.protocol.ResultPage;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads a page from the first hub that returns it intact. A hub that is slow to answer is hedged with the next. */
final class HubResultReader implements ResultReader {
    private static final Duration HEDGE_DELAY = Duration.ofMillis(250);
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    private final HubCaller hubs;

    HubResultReader(HubCaller hubs) {
        this.hubs = hubs;
    }

    @Override
    public CompletableFuture<List<List<@Nullable String>>> readPage(ResultHandle result, int pageIndex) {
        if (pageIndex < 0 || pageIndex >= result.pageCount()) {
            return CompletableFuture.failedFuture(new CarpoolException(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "Page does not exist: page_index=%d, page_count=%d".formatted(pageIndex, result.pageCount())));
        }
        ResultPage.Key key = new ResultPage.Key(result.resultId(), pageIndex);
        return HedgedCalls.callUntilSuccess(
                result.hubs(),
                HEDGE_DELAY,
                hub -> hubs.call(hub, HubMethods.READ_PAGE, key, TIMEOUT)
                        .thenApplyAsync(page -> page.decodeRows(key, result.digest())));
    }
}
