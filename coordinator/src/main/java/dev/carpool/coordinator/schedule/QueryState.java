package dev.carpool.coordinator.schedule;

import dev.carpool.core.IntRanges;

/** Where a query is between its submission and its outcome. {@link #canTransitionTo} lists every transition. */
sealed interface QueryState {
    /** The event loop has not seen the query yet. */
    record Submitted() implements QueryState {}

    /** Its current stage waits for a window. */
    record Gathering() implements QueryState {}

    /** Its current stage is being resolved, planned or executed. */
    record Running(Attempt attempt) implements QueryState {}

    /** The leader reads the result of its key query. */
    record ReadingKeys() implements QueryState {}

    /** Its user's slots for large results are taken. */
    record WaitingForSlot() implements QueryState {}

    /** It needs sites that are unreachable. */
    record WaitingForSites(IntRanges sites) implements QueryState {}

    /** Several hubs have ended while they ran it, so it waits for its turn among the {@link PoisonQueryDetector}. */
    record Suspected() implements QueryState {}

    /** It waits for the delay after a failed attempt. */
    record BackingOff() implements QueryState {}

    /** It has an answer or an error, or was cancelled. */
    record Finished() implements QueryState {}

    default boolean canTransitionTo(QueryState next) {
        return switch (next) {
            case Submitted _ -> false;
            case Gathering _, Suspected _ -> !(this instanceof Gathering || this instanceof Finished);
            case Running _ -> this instanceof Gathering;
            case ReadingKeys _, WaitingForSites _, BackingOff _ -> this instanceof Running;
            case WaitingForSlot _ -> this instanceof Running || this instanceof WaitingForSites;
            case Finished _ -> !(this instanceof Finished);
        };
    }

    /** Returns whether the query uses the cluster's capacity, or is about to. */
    default boolean isRunnable() {
        return this instanceof Gathering || this instanceof Running;
    }

    /** Returns whether the query waits for something that more capacity would not provide. */
    default boolean isBlocked() {
        return this instanceof WaitingForSlot || this instanceof WaitingForSites || this instanceof Suspected;
    }
}
