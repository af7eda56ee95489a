package dev.carpool.coordinator.schedule;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.protocol.HedgedCalls;
import dev.carpool.protocol.HubCaller;
import dev.carpool.protocol.HubMethods;
import dev.carpool.protocol.ResultPage;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads a page from the first hub that returns it intact. A hub that is slow to answer is hedged with the next. */
final class HubResultReader implements ResultReader {
    private static final Duration HEDGE_DELAY = Duration.ofMillis(250);
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    private final HubCaller hubs;
    private final Supplier<List<String>> hubNames;

    /** {@code hubNames} are tried after a result's own hubs, since a repair may have copied it to any of them. */
    HubResultReader(HubCaller hubs, Supplier<List<String>> hubNames) {
        this.hubNames = hubNames;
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
        List<String> currentHubs = hubNames.get();
        AtomicBoolean isAnyHubReachable = new AtomicBoolean();
        return HedgedCalls.callUntilSuccess(
                        Stream.concat(result.hubs().stream().filter(currentHubs::contains), currentHubs.stream())
                                .distinct()
                                .toList(),
                        HEDGE_DELAY,
                        hub -> hubs.call(hub, HubMethods.READ_PAGE, key, TIMEOUT)
                                .thenApplyAsync(page -> page.decodeRows(key, result.digest()))
                                .whenComplete((_, error) -> {
                                    if (error != null && !isConnectionFailure(error)) {
                                        isAnyHubReachable.set(true);
                                    }
                                }))
                .exceptionallyCompose(error -> CompletableFuture.failedFuture(
                        isConnectionFailure(error) && isAnyHubReachable.get()
                                ? new CopiesUnreachableException(CarpoolException.from(error))
                                : error));
    }

    private static boolean isConnectionFailure(Throwable error) {
        return CarpoolException.from(error).getCode() == ErrorCode.CONNECTION_FAILURE;
    }
}
