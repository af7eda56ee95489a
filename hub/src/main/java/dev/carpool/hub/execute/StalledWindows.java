package dev.carpool.hub.execute;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Describes the unfinished work of the windows that are older than {@link #INTERVAL}. */
final class StalledWindows {
    static final Duration INTERVAL = Duration.ofSeconds(10);
    private static final int MAX_DESCRIBED_COUNT = 3;

    private StalledWindows() {}

    /** Returns what the oldest windows wait for, or nothing if no old window has unfinished work at this hub. */
    static Optional<String> describeWindows(List<HubWindow> windows, long nowNanos) {
        List<String> descriptions = windows.stream()
                .filter(window -> nowNanos - window.dispatchedAtNanos >= INTERVAL.toNanos())
                .sorted(Comparator.comparingLong(window -> window.dispatchedAtNanos - nowNanos))
                .flatMap(window -> describeWindow(window, nowNanos).stream())
                .limit(MAX_DESCRIBED_COUNT)
                .toList();
        return descriptions.isEmpty() ? Optional.empty() : Optional.of(descriptions.toString());
    }

    private static Optional<String> describeWindow(HubWindow window, long nowNanos) {
        List<String> queries = listFirst(window.queries.getExecutions().stream()
                .filter(execution -> !execution.getOutcome().isDone())
                .map(QueryExecution::describeWait));
        List<String> ownParts = listFirst(window.cache.getRunning().stream()
                .map(part -> "{fragment_index=%d, hub=%s, sites=%s, is_partition=%b}"
                        .formatted(part.fragmentIndex(), part.hub(), part.sites(), part.partition() != null)));
        return queries.isEmpty() && ownParts.isEmpty()
                ? Optional.empty()
                : Optional.of("{window_id=%d, age_s=%d, queries=%s, reading=%s}"
                        .formatted(
                                window.request.windowId(),
                                Duration.ofNanos(nowNanos - window.dispatchedAtNanos)
                                        .toSeconds(),
                                queries,
                                ownParts));
    }

    private static List<String> listFirst(Stream<String> descriptions) {
        return descriptions.limit(MAX_DESCRIBED_COUNT).toList();
    }
}
