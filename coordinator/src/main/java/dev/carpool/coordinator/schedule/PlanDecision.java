package dev.carpool.coordinator.schedule;

import dev.carpool.core.query.CompiledQuery;
import dev.carpool.planner.ReductionAdvisor;
import dev.carpool.protocol.Failure;

/** What to do with an attempt instead of planning it. */
sealed interface PlanDecision {
    record Refuse(Failure failure) implements PlanDecision {}

    /** Gathers the query for a cold window, since the hubs lack some of its data. */
    record NeedsTransfer() implements PlanDecision {}

    /** Runs a key query, and then the query with smaller fragments. */
    record KeysFirst(ReductionAdvisor.Choice choice) implements PlanDecision {}

    /** Runs a query that counts the rows and fails if there are too many, and then continues like {@link AwaitSlot}. */
    record CountFirst(CompiledQuery countQuery) implements PlanDecision {}

    /** Runs the query once its user has a slot for a large result. */
    record AwaitSlot() implements PlanDecision {}
}
