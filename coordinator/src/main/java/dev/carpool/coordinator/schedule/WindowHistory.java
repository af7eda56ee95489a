package dev.carpool.coordinator.schedule;

import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The most recent windows, bounded in their number and in the queries that their plans hold. Thread-safe. */
final class WindowHistory {
    private static final int MAX_WINDOW_COUNT = 4096;
    private static final int MAX_QUERY_COUNT = 30_000;

    private final Deque<PlacedWindow> windows = new ArrayDeque<>();
    private int queryCount;

    private final MeterRegistry metrics;

    WindowHistory(MeterRegistry metrics) {
        this.metrics = metrics;
    }

    synchronized void add(PlacedWindow window) {
        while (windows.size() >= MAX_WINDOW_COUNT || queryCount > MAX_QUERY_COUNT) {
            queryCount -= windows.removeFirst().plan.queries().size();
        }
        PlacedWindow.Summary summary = window.summarize();
        metrics.summary("carpool.window.queries").record(summary.queryCount());
        metrics.timer("carpool.window.planning").record(Math.round(summary.planningMs() * 1000), TimeUnit.MICROSECONDS);
        windows.addLast(window);
        queryCount += window.plan.queries().size();
    }

    /** Returns the windows, oldest first. */
    synchronized List<PlacedWindow> getWindows() {
        return List.copyOf(windows);
    }
}
