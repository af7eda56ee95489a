package dev.carpool.coordinator.schedule;

import java.util.List;

/**
 * The attempts that are planned together.
 *
 * @param closedAtNanos when the gathering ended
 * @param reusedQueryIds the queries that joined an earlier window's attempt or took its result
 */
record Window(
        long version,
        long closedAtNanos,
        List<Attempt> attempts,
        List<Long> reusedQueryIds,
        Kind kind,
        boolean isBurst) {
    /** How a window is gathered and planned. With {@code sharing=full}, each stage of a query first enters a warm window. */
    enum Kind {
        /** It closes at once, and plans only the queries whose data the hubs hold. The others move on to a cold window. */
        WARM,
        /** It gathers queries, and searches for the transfers that they can share. */
        COLD;

        Kind getOther() {
            return this == WARM ? COLD : WARM;
        }
    }

    /** Returns whether its queries have an as_of_version. */
    boolean isPast() {
        return !attempts.isEmpty() && attempts.getFirst().key.isPast();
    }

    /** Returns a window that was split off this one. */
    Window split(List<Attempt> subset) {
        return new Window(version, closedAtNanos, subset, List.of(), kind, isBurst);
    }

    Window withoutBurst() {
        return new Window(version, closedAtNanos, attempts, reusedQueryIds, kind, false);
    }

    Window withAttempts(List<Attempt> remaining) {
        return new Window(version, closedAtNanos, remaining, reusedQueryIds, kind, isBurst);
    }
}
