package dev.carpool.coordinator.schedule;

import java.util.List;

/**
 * The attempts that are planned together.
 *
 * @param closedAtNanos when the gathering ended
 * @param reusedQueryIds the queries that joined an earlier window's attempt or took its result
 */
record Window(long version, long closedAtNanos, List<Attempt> attempts, List<Long> reusedQueryIds, boolean isBurst) {
    /** Returns a window that was split off this one. */
    Window split(List<Attempt> subset) {
        return new Window(version, closedAtNanos, subset, List.of(), isBurst);
    }

    Window withAttempts(List<Attempt> remaining) {
        return new Window(version, closedAtNanos, remaining, reusedQueryIds, isBurst);
    }
}
