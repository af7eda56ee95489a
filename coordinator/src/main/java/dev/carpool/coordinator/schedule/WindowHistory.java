package dev.carpool.coordinator.schedule;

import dev.carpool.core.aggregate.HeapSize;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The most recent windows, bounded in their number and in the queries and bytes that their plans hold. Thread-safe. */
final class WindowHistory {
    private static final int MAX_WINDOW_COUNT = 4096;
    private static final int MAX_QUERY_COUNT = 30_000;

    private final Deque<Entry> entries = new ArrayDeque<>();
    private final long maxBytes;
    private long byteCount;
    private int queryCount;

    private final MeterRegistry metrics;

    private record Entry(PlacedWindow window, long byteCount) {}

    WindowHistory(MeterRegistry metrics, long maxBytes) {
        this.maxBytes = maxBytes;
        this.metrics = metrics;
    }

    synchronized void add(PlacedWindow window) {
        while (entries.size() >= MAX_WINDOW_COUNT || queryCount > MAX_QUERY_COUNT || byteCount > maxBytes) {
            Entry oldest = entries.removeFirst();
            queryCount -= oldest.window().plan.queries().size();
            byteCount -= oldest.byteCount();
        }
        PlacedWindow.Summary summary = window.summarize();
        metrics.summary("carpool.window.queries").record(summary.queryCount());
        metrics.timer("carpool.window.planning").record(Math.round(summary.planningMs() * 1000), TimeUnit.MICROSECONDS);
        entries.addLast(new Entry(window, HeapSize.estimateBytes(window.plan)));
        byteCount += entries.getLast().byteCount();
        queryCount += window.plan.queries().size();
    }

    /** Returns the windows, oldest first. */
    synchronized List<PlacedWindow> getWindows() {
        return entries.stream().map(Entry::window).toList();
    }
}
