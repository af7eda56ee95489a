package dev.carpool.protocol;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;

/** Tries equivalent hubs in order, and starts the next as soon as one fails or is slow. */
public final class HedgedCalls<R> {
    private final List<String> hubs;
    private final Duration hedgeDelay;
    private final Function<String, CompletableFuture<R>> call;
    private final CompletableFuture<R> result = new CompletableFuture<>();
    private final List<CarpoolException> errors = new ArrayList<>();

    private HedgedCalls(List<String> hubs, Duration hedgeDelay, Function<String, CompletableFuture<R>> call) {
        this.hubs = hubs;
        this.hedgeDelay = hedgeDelay;
        this.call = call;
    }

    /**
     * Returns the first success. If every call fails, the error is CONNECTION_FAILURE when a hub was unreachable, since
     * a later call may succeed, and otherwise the first error.
     *
     * @param hubs not empty
     */
    public static <R> CompletableFuture<R> callUntilSuccess(
            List<String> hubs, Duration hedgeDelay, Function<String, CompletableFuture<R>> call) {
        HedgedCalls<R> calls = new HedgedCalls<>(hubs, hedgeDelay, call);
        calls.startCall(0);
        return calls.result;
    }

    private void startCall(int index) {
        AtomicBoolean hasStartedNext = new AtomicBoolean(index + 1 == hubs.size());
        Runnable startNext = () -> {
            if (!result.isDone() && hasStartedNext.compareAndSet(false, true)) {
                startCall(index + 1);
            }
        };
        CompletableFuture.delayedExecutor(hedgeDelay.toNanos(), TimeUnit.NANOSECONDS)
                .execute(startNext);
        var _ = call.apply(hubs.get(index)).whenComplete((value, error) -> {
            if (error == null) {
                result.complete(value);
            } else {
                recordError(CarpoolException.from(error)).ifPresent(result::completeExceptionally);
                startNext.run();
            }
        });
    }

    /** Returns the error to report once every call has failed. */
    private synchronized Optional<CarpoolException> recordError(CarpoolException error) {
        errors.add(error);
        return errors.size() < hubs.size()
                ? Optional.empty()
                : errors.stream().min(Comparator.comparing(each -> each.getCode() != ErrorCode.CONNECTION_FAILURE));
    }
}
