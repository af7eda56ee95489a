package dev.carpool.hub.execute;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.protocol.ClockReading;
import dev.carpool.protocol.Heartbeat;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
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
    private final long processId = ThreadLocalRandom.current().nextLong();

    @GuardedBy("this")
    private final Map<Key, HubWindow> windows = new HashMap<>();

    @GuardedBy("this")
    private long term;

    @GuardedBy("this")
    private long termStartNanos;

    @GuardedBy("this")
    private long heardAtNanos;

    private record Key(long term, long windowId) {}

    WindowRegistry(LongSupplier nanoClock) {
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
                && (key.term() == heartbeat.term() ? key.windowId() < heartbeat.nextWindowId() : hasRecoveryEnded));
    }

    /** Takes ownership of the window, and closes it if it is refused. */
    synchronized void addWindow(HubWindow window) {
        Key key = new Key(window.request.term(), window.request.windowId());
        if (key.term() != term || windows.putIfAbsent(key, window) != null) {
            Thread.startVirtualThread(window::close);
            throw new CarpoolException(
                    ErrorCode.CANNOT_CONNECT_NOW,
                    "Window is from another term or already open: window_id=%d, request_term=%d, term=%d"
                            .formatted(key.windowId(), key.term(), term));
        }
    }

    synchronized HubWindow getWindow(long windowTerm, long windowId) {
        HubWindow window = windows.get(new Key(windowTerm, windowId));
        if (window == null) {
            throw new CarpoolException(
                    ErrorCode.CANNOT_CONNECT_NOW,
                    "Window is not open: window_id=%d, request_term=%d, term=%d".formatted(windowId, windowTerm, term));
        }
        return window;
    }

    /** Like {@link #getWindow}, for a request of the window's leader, which must still be the newest. */
    synchronized HubWindow getWindowOfLeader(long requestTerm, long windowId) {
        checkTerm(requestTerm);
        return getWindow(requestTerm, windowId);
    }

    synchronized List<HubWindow> getWindows() {
        return List.copyOf(windows.values());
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

    /** Closing calls into the store and completes futures, so it runs outside the lock. */
    private synchronized void removeWindows(Predicate<Key> isClosed) {
        for (Key key : windows.keySet().stream().filter(isClosed).toList()) {
            HubWindow window = Objects.requireNonNull(windows.remove(key));
            Thread.startVirtualThread(window::close);
        }
    }
}
