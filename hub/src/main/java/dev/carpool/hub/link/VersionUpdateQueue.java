package dev.carpool.hub.link;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.carpool.core.fairness.WorkOwner;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Runs the updates of a copy to requested versions one at a time. Each pass starts with the newest version, which brings the
 * rows of the earlier ones too, and skips an earlier one that nobody awaits any more. So slow updates form no backlog. It is
 * thread-safe.
 */
final class VersionUpdateQueue {
    private final LongConsumer update;

    @GuardedBy("this")
    private final NavigableMap<Long, Request> requestsByVersion = new TreeMap<>();

    @GuardedBy("this")
    private boolean isRunning;

    /** The update is charged to {@code owner}, which is that of the first waiter. */
    private record Request(WorkOwner owner, List<CompletableFuture<Long>> waiters) {}

    /** {@code update} blocks until the copy has reached a version, or cannot. */
    VersionUpdateQueue(LongConsumer update) {
        this.update = update;
    }

    /** Returns a future of {@code version} that completes after its update. A caller that stops waiting completes it itself. */
    synchronized CompletableFuture<Long> requestUpdate(long version) {
        CompletableFuture<Long> waiter = new CompletableFuture<>();
        requestsByVersion
                .computeIfAbsent(version, _ -> new Request(WorkOwner.getCurrent(), new ArrayList<>()))
                .waiters()
                .add(waiter);
        if (!isRunning) {
            isRunning = true;
            Thread.ofVirtual().name("reference-updater").start(this::runPasses);
        }
        return waiter;
    }

    private void runPasses() {
        for (List<Long> versions = listVersionsOrStop(); !versions.isEmpty(); versions = listVersionsOrStop()) {
            runUpdate(versions.getFirst());
            for (long version : versions.subList(1, versions.size())) {
                if (!removeIfAbandoned(version)) {
                    runUpdate(version);
                }
            }
        }
    }

    private void runUpdate(long version) {
        try {
            getRequest(version).owner().call(() -> {
                update.accept(version);
                return true;
            });
            completeWaiters(version, waiter -> waiter.complete(version));
        } catch (RuntimeException | Error e) {
            completeWaiters(version, waiter -> waiter.completeExceptionally(e));
        }
    }

    /** Returns the requested versions, newest first. */
    private synchronized List<Long> listVersionsOrStop() {
        isRunning = !requestsByVersion.isEmpty();
        return List.copyOf(requestsByVersion.descendingKeySet());
    }

    private synchronized Request getRequest(long version) {
        return Objects.requireNonNull(requestsByVersion.get(version));
    }

    private synchronized boolean removeIfAbandoned(long version) {
        List<CompletableFuture<Long>> waiters = getRequest(version).waiters();
        waiters.removeIf(CompletableFuture::isDone);
        return waiters.isEmpty() && requestsByVersion.remove(version) != null;
    }

    /** The waiters' callbacks run on another thread, so that none delays the next update. */
    private synchronized void completeWaiters(long version, Consumer<CompletableFuture<Long>> completion) {
        List<CompletableFuture<Long>> waiters =
                Objects.requireNonNull(requestsByVersion.remove(version)).waiters();
        Thread.startVirtualThread(() -> waiters.forEach(completion));
    }
}
