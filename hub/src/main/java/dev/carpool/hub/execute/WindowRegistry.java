package dev.carpool.hub.execute;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.protocol.Heartbeat;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;

/** The open windows of the current leader. A newer term, or a silent leader, closes them all. Thread-safe. */
final class WindowRegistry {
    private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(20);
    /** The transfers of an older term run on for this long, so that the new leader's plan can attach to them. */
    private static final Duration TAKEOVER_DELAY = Duration.ofSeconds(5);

    private final Map<Long, HubWindow> windows = new HashMap<>();
    private long term;
    private long heardAtNanos = System.nanoTime();

    /** Throws CANNOT_CONNECT_NOW if a newer leader exists. */
    synchronized void checkTerm(long requestTerm) {
        if (requestTerm < term) {
            throw new CarpoolException(
                    ErrorCode.CANNOT_CONNECT_NOW,
                    "A newer leader exists: request_term=%d, term=%d".formatted(requestTerm, term));
        }
        heardAtNanos = System.nanoTime();
        if (requestTerm > term) {
            term = requestTerm;
            closeInBackground(List.copyOf(windows.values()), TAKEOVER_DELAY);
            windows.clear();
        }
    }

    synchronized void applyHeartbeat(Heartbeat heartbeat) {
        checkTerm(heartbeat.term());
        Set<Long> openIds = Set.copyOf(heartbeat.openWindowIds());
        closeWindows(windowId -> windowId < heartbeat.nextWindowId() && !openIds.contains(windowId));
    }

    /** Takes ownership of the window, and closes it if it is refused. */
    synchronized void addWindow(long requestTerm, long windowId, HubWindow window) {
        if (requestTerm != term || windows.putIfAbsent(windowId, window) != null) {
            closeInBackground(List.of(window), Duration.ZERO);
            throw new CarpoolException(
                    ErrorCode.CANNOT_CONNECT_NOW,
                    "Window is from another term or already open: window_id=%d, request_term=%d, term=%d"
                            .formatted(windowId, requestTerm, term));
        }
    }

    synchronized HubWindow getWindow(long requestTerm, long windowId) {
        HubWindow window = requestTerm == term ? windows.get(windowId) : null;
        if (window == null) {
            throw new CarpoolException(
                    ErrorCode.CANNOT_CONNECT_NOW,
                    "Window is not open: window_id=%d, request_term=%d, term=%d"
                            .formatted(windowId, requestTerm, term));
        }
        return window;
    }

    synchronized int getWindowCount() {
        return windows.size();
    }

    synchronized void closeWindows(LongPredicate isClosed) {
        List<HubWindow> closed = new ArrayList<>();
        windows.entrySet().removeIf(entry -> isClosed.test(entry.getKey()) && closed.add(entry.getValue()));
        if (!closed.isEmpty()) {
            closeInBackground(closed, Duration.ZERO);
        }
    }

    /** Forgetting the term too lets the hub follow coordinators whose log was created anew. */
    synchronized void expireLeader() {
        if (System.nanoTime() - heardAtNanos > LEADER_TIMEOUT.toNanos()) {
            term = 0;
            closeWindows(_ -> true);
        }
    }

    /** Closing calls into the store and completes futures, which must not delay a heartbeat. */
    private static void closeInBackground(List<HubWindow> closed, Duration coverDelay) {
        Thread.startVirtualThread(() -> closed.forEach(window -> window.close(coverDelay)));
    }
}
