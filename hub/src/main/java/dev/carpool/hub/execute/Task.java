package dev.carpool.hub.execute;

import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.protocol.Failure;
import java.util.concurrent.CompletableFuture;

/** Blocking work of a window. Completing {@link #result} from outside, as a cancellation does, ends each of its waits. */
final class Task<T> {
    final CompletableFuture<T> result = new CompletableFuture<>();

    /** Waits for a future that others may share. */
    <V> V await(CompletableFuture<V> future) {
        if (!future.isDone()) {
            CompletableFuture.anyOf(future, result).join();
        }
        if (result.isDone()) {
            throw Replies.createReleasedError();
        }
        return future.join();
    }

    /** The error with which an interrupted task ends is not a defect, and is not logged. */
    Failure toFailure(RuntimeException error) {
        return Replies.toFailure(result.isDone() ? Replies.createReleasedError() : error);
    }

    MemoryPool.Reservation reserve(MemoryPool memory, MemoryPool.Purpose purpose, long byteCount) {
        CompletableFuture<MemoryPool.Reservation> reservation = memory.reserveAsync(purpose, byteCount);
        try {
            return await(reservation);
        } catch (RuntimeException e) {
            reservation.cancel(false);
            var _ = reservation.thenAccept(MemoryPool.Reservation::close);
            throw e;
        }
    }
}
