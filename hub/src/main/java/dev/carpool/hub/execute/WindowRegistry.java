package dev.carpool.hub.execute;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.protocol.ClockReading;
import dev.carpool.protocol.Heartbeat;
import dev.carpool.protocol.RunTasks;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * The open windows. Only the newest leader may control one. The windows of an earlier leader run on while the new one
 * lists them in its heartbeats, and all close when the leader falls silent. It is thread-safe.
 */
final class WindowRegistry {
    private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(20);

    /** The time that a new leader has to take over the runs of earlier terms, or to attach its plans to their transfers. */
    private static final Duration TAKEOVER_DELAY = Duration.ofSeconds(5);

    private final LongSupplier nanoClock;
    private final MemoryPool memory;
    private final long processId = ThreadLocalRandom.current().nextLong();

    @GuardedBy("this")
    private final Map<Key, Slot> slots = new HashMap<>();

    @GuardedBy("this")
    private long term;

    @GuardedBy("this")
    private long termStartNanos;

    @GuardedBy("this")
    private long heardAtNanos;

    private record Key(long term, long windowId) {}

    /** A window from its first message on. That may be another hub's, and then the window opens later. */
    record Slot(PartialResultInbox inbox, CompletableFuture<HubWindow> window) {
        Optional<HubWindow> findWindow() {
            return window.state() == Future.State.SUCCESS ? Optional.of(window.resultNow()) : Optional.empty();
        }

        /** Ends the waits for the leader's requests. What has arrived runs on. */
        private void failArrivals(CarpoolException error) {
            window.completeExceptionally(error);
            findWindow().ifPresent(open -> open.fragments.failArrivals(error));
        }

        private void close() {
            failArrivals(Replies.createReleasedError());
            findWindow().ifPresent(HubWindow::close);
            inbox.close();
        }
    }

    WindowRegistry(LongSupplier nanoClock, MemoryPool memory) {
        this.memory = memory;
        this.nanoClock = nanoClock;
        heardAtNanos = nanoClock.getAsLong();
    }

    ClockReading readClock() {
        return new ClockReading(processId, nanoClock.getAsLong());
    }

    /** Throws CANNOT_CONNECT_NOW if a newer leader exists. */
    synchronized void checkTerm(long requestTerm) {
        if (requestTerm < term) {
            throw new CarpoolException(
                    ErrorCode.CANNOT_CONNECT_NOW,
                    "A newer leader exists: request_term=%d, term=%d".formatted(requestTerm, term));
        }
        heardAtNanos = nanoClock.getAsLong();
        if (requestTerm > term) {
            term = requestTerm;
            termStartNanos = heardAtNanos;
            // The requests of earlier leaders are refused from now on.
            slots.forEach((key, slot) -> {
                if (key.term() < requestTerm) {
                    slot.failArrivals(createNotOpenError(key.term(), key.windowId()));
                }
            });
        }
    }

    synchronized boolean isCurrentTerm(long requestTerm) {
        return requestTerm == term;
    }

    synchronized void applyHeartbeat(Heartbeat heartbeat) {
        heartbeat.checkTerm(term);
        checkTerm(heartbeat.term());
        Set<Long> openIds = Set.copyOf(heartbeat.openWindowIds());
        boolean hasRecoveryEnded = heardAtNanos - termStartNanos > TAKEOVER_DELAY.toNanos();
        removeWindows(key -> !openIds.contains(key.windowId())
                && (key.term() == heartbeat.term()
                        ? key.windowId() < heartbeat.nextWindowId()
                        : key.term() < heartbeat.term() && hasRecoveryEnded));
    }

    /** Returns a window's slot, which it creates if needed. The slot of a finished window is removed at the next heartbeat. */
    synchronized Slot getSlot(long windowTerm, long windowId) {
        return slots.computeIfAbsent(
                new Key(windowTerm, windowId),
                _ -> new Slot(new PartialResultInbox(memory), new CompletableFuture<>()));
    }

    /** Returns the window of a leader's request, and opens it if this is the first. */
    HubWindow openWindow(RunTasks request, HubWindow.Services services) {
        Slot slot;
        synchronized (this) {
            checkTerm(request.term());
            slot = getSlot(request.term(), request.windowId());
        }
        if (!slot.window().isDone()) {
            slot.window().complete(new HubWindow(request, readClock(), slot.inbox(), services));
        }
        return slot.window().join();
    }

    /** Blocks until a window is open. One of an earlier leader never opens, since its requests are refused. */
    HubWindow awaitWindow(long windowTerm, long windowId) {
        Slot slot;
        synchronized (this) {
            if (windowTerm < term) {
                return getWindow(windowTerm, windowId);
            }
            slot = getSlot(windowTerm, windowId);
        }
        return WindowFragments.awaitArrival(slot.window());
    }

    synchronized HubWindow getWindow(long windowTerm, long windowId) {
        Optional<HubWindow> window =
                Optional.ofNullable(slots.get(new Key(windowTerm, windowId))).flatMap(Slot::findWindow);
        if (window.isEmpty()) {
            throw createNotOpenError(windowTerm, windowId);
        }
        return window.get();
    }

    /** Like {@link #getWindow}, for a request of the window's leader, which must still be the newest. */
    synchronized HubWindow getWindowOfLeader(long requestTerm, long windowId) {
        checkTerm(requestTerm);
        return getWindow(requestTerm, windowId);
    }

    synchronized List<HubWindow> getWindows() {
        return slots.values().stream()
                .flatMap(slot -> slot.findWindow().stream())
                .toList();
    }

    void closeWindow(long windowTerm, long windowId) {
        removeWindows(new Key(windowTerm, windowId)::equals);
    }

    void closeAllWindows() {
        removeWindows(_ -> true);
    }

    /** Forgetting the term too lets the hub follow coordinators whose log was created anew. */
    synchronized void expireLeader() {
        if (nanoClock.getAsLong() - heardAtNanos > LEADER_TIMEOUT.toNanos()) {
            term = 0;
            closeAllWindows();
        }
    }

    private synchronized CarpoolException createNotOpenError(long windowTerm, long windowId) {
        return new CarpoolException(
                ErrorCode.CANNOT_CONNECT_NOW,
                "Window is not open: window_id=%d, request_term=%d, term=%d".formatted(windowId, windowTerm, term));
    }

    /** Closing calls into the store and completes futures, so it runs outside the lock. */
    private synchronized void removeWindows(Predicate<Key> isClosed) {
        for (Key key : slots.keySet().stream().filter(isClosed).toList()) {
            Slot slot = Objects.requireNonNull(slots.remove(key));
            Thread.startVirtualThread(slot::close);
        }
    }
}
