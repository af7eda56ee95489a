package dev.carpool.coordinator.schedule;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** The most recent windows, bounded in their number and in the queries that their plans hold. Thread-safe. */
final class WindowHistory {
    private static final int MAX_WINDOW_COUNT = 4096;
    private static final int MAX_QUERY_COUNT = 30_000;

    private final Deque<PlacedWindow> windows = new ArrayDeque<>();
    private int queryCount;

    synchronized void add(PlacedWindow window) {
        while (windows.size() >= MAX_WINDOW_COUNT || queryCount > MAX_QUERY_COUNT) {
            queryCount -= windows.removeFirst().plan.queries().size();
        }
        windows.addLast(window);
        queryCount += window.plan.queries().size();
    }

    /** Returns the windows, oldest first. */
    synchronized List<PlacedWindow> getWindows() {
        return List.copyOf(windows);
    }
}
