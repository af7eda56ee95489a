package dev.carpool.coordinator.schedule;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.IntSupplier;

/**
 * The queries that wait for the next window. The window closes at a pause in arrivals, and the required pause grows
 * with the window, so a lone query leaves within milliseconds and a burst stays together. A query that reads no site
 * has nothing to share, and may leave earlier.
 */
final class WindowGatherer {
    private static final Duration GAP_PER_QUERY = Duration.ofMillis(1);

    private final EventLoop loop;
    private final SchedulerOptions options;
    private final Runnable onDue;
    private final SequencedMap<String, SequencedSet<PendingQuery>> queriesByUser = new LinkedHashMap<>();
    private final SequencedSet<PendingQuery> queriesWithoutFragments = new LinkedHashSet<>();
    private final BurstDetector bursts = new BurstDetector();
    private final IntSupplier getRunningCount;
    private int queryCount;
    private long firstArrivalNanos;
    private long lastArrivalNanos;
    private boolean isTimerSet;
    private boolean isShortened;

    /** {@code onDue} runs once when the window becomes due. If it takes nothing, the caller polls {@link #isDue}. */
    WindowGatherer(EventLoop loop, SchedulerOptions options, IntSupplier getRunningCount, Runnable onDue) {
        this.getRunningCount = getRunningCount;
        this.loop = loop;
        this.options = options;
        this.onDue = onDue;
    }

    void add(PendingQuery query) {
        lastArrivalNanos = loop.getNanos();
        bursts.addArrival(lastArrivalNanos);
        if (queryCount == 0) {
            firstArrivalNanos = lastArrivalNanos;
        }
        if (queriesByUser
                .computeIfAbsent(query.request.userName(), _ -> new LinkedHashSet<>())
                .add(query)) {
            queryCount++;
        }
        if (query.compiled.fragments().isEmpty()
                && queriesWithoutFragments.add(query)
                && queriesWithoutFragments.size() == 1) {
            loop.execute(onDue);
        }
        if (!isTimerSet) {
            setTimer();
        }
    }

    void remove(PendingQuery query) {
        queriesWithoutFragments.remove(query);
        SequencedSet<PendingQuery> queries = queriesByUser.get(query.request.userName());
        if (queries != null && queries.remove(query)) {
            queryCount--;
            if (queries.isEmpty()) {
                queriesByUser.remove(query.request.userName());
            }
        }
    }

    /** Makes the next window due after the longest gap, even if queries keep arriving. */
    void shortenNextWindow() {
        isShortened = true;
    }

    boolean isDue() {
        return queryCount > 0 && getRemainingNanos() <= 0;
    }

    /** Removes the oldest query of each user in turn. */
    List<PendingQuery> takeQueries(int maxCount) {
        isShortened = false;
        List<PendingQuery> taken = new ArrayList<>();
        while (taken.size() < maxCount && queryCount > 0) {
            Map.Entry<String, SequencedSet<PendingQuery>> user = queriesByUser.firstEntry();
            queriesByUser.putLast(user.getKey(), user.getValue());
            taken.add(user.getValue().getFirst());
            remove(taken.getLast());
        }
        return taken;
    }

    /** Removes the queries that read no site, unless the users must take turns for the capacity. */
    List<PendingQuery> takeQueriesWithoutFragments(int capacity) {
        List<PendingQuery> taken = queryCount <= capacity ? List.copyOf(queriesWithoutFragments) : List.of();
        taken.forEach(this::remove);
        return taken;
    }

    private long getRemainingNanos() {
        Duration maxDuration = isShortened
                ? Collections.min(List.of(options.maxWindowGap(), options.maxWindowDuration()))
                : options.maxWindowDuration();
        // A burst can arrive too slowly to fill a window from empty, so its earlier windows count too. A client that
        // waits for each answer has none running, however fast it is.
        long burstCount = Math.min(bursts.getExcessCount(), getRunningCount.getAsInt());
        long gapNanos = Math.clamp(
                GAP_PER_QUERY.toNanos() * (queryCount + burstCount),
                options.minWindowGap().toNanos(),
                options.maxWindowGap().toNanos());
        long now = loop.getNanos();
        return Math.min(lastArrivalNanos + gapNanos - now, firstArrivalNanos + maxDuration.toNanos() - now);
    }

    private void setTimer() {
        isTimerSet = true;
        loop.schedule(Duration.ofNanos(Math.max(0, getRemainingNanos())), () -> {
            isTimerSet = false;
            if (isDue()) {
                onDue.run();
            } else if (queryCount > 0) {
                setTimer();
            }
        });
    }
}
