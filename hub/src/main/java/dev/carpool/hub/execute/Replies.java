package dev.carpool.hub.execute;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.hub.link.Freshness;
import dev.carpool.hub.link.SitesUnavailableException;
import dev.carpool.protocol.Confirmation;
import dev.carpool.protocol.Failure;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Converts errors and freshness between their forms inside a hub and in messages. */
final class Replies {
    private static final Logger LOG = LoggerFactory.getLogger(Replies.class);

    private Replies() {}

    /** Carries a failure through a future with all of its fields. */
    static final class FailureException extends CarpoolException {
        private static final long serialVersionUID = 1;
        private final transient Failure failure;

        FailureException(Failure failure) {
            super(failure.code(), failure.message());
            this.failure = failure;
        }
    }

    static CarpoolException createReleasedError() {
        return new CarpoolException(ErrorCode.CANNOT_CONNECT_NOW, "The hub released the query's window");
    }

    static Failure toFailure(Throwable error) {
        CarpoolException exception = CarpoolException.from(error);
        if (exception instanceof FailureException carrier) {
            return carrier.failure;
        }
        if (exception instanceof SitesUnavailableException unavailable) {
            return Failure.ofUnavailableSites(unavailable.getSites(), unavailable.getReadableVersion());
        }
        if (exception.getCause() instanceof CancellationException) {
            return Failure.from(createReleasedError());
        }
        if (exception.getCode() == ErrorCode.INTERNAL_ERROR) {
            LOG.error("Query failed with an internal error", exception);
        }
        return Failure.from(exception);
    }

    static Confirmation toConfirmation(Freshness freshness, long receivedAtNanos) {
        return new Confirmation(
                freshness.completeAtNanos() - receivedAtNanos,
                freshness.latestCommitVersion(),
                freshness.unreachableSites());
    }

    static Freshness toFreshness(Confirmation confirmation, long sentAtNanos) {
        return new Freshness(
                sentAtNanos + confirmation.completeAtOffsetNanos(),
                confirmation.latestCommitVersion(),
                confirmation.unreachableSites());
    }

    static <T> CompletableFuture<List<T>> concatenateAll(List<CompletableFuture<List<T>>> futures) {
        return collectAll(futures)
                .thenApply(lists -> lists.stream().flatMap(List::stream).toList());
    }

    /** Returns the values in order, or the first error without waiting for the other futures. */
    static <T> CompletableFuture<List<T>> collectAll(List<CompletableFuture<T>> futures) {
        CompletableFuture<List<T>> all = CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
        for (CompletableFuture<T> future : futures) {
            var _ = future.whenComplete((_, error) -> {
                if (error != null) {
                    all.completeExceptionally(error);
                }
            });
        }
        return all;
    }
}
