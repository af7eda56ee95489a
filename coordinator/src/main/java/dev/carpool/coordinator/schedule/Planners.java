package dev.carpool.coordinator.schedule;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.planner.ReductionAdvisor;

/** The planners of warm and of cold windows. Each has its own executor and memory, so a warm window never waits for a search. */
record Planners(PlannerQueue warm, PlannerQueue cold, PlannerQueue past) {
    /** The queries with an as_of_version get a third planner, since they share nothing. */
    Planners(PlannerQueue warm, PlannerQueue cold) {
        this(warm, cold, cold.createUnsharedQueue());
    }

    PlannerQueue getPlanner(Window.Kind kind) {
        return kind == Window.Kind.WARM ? warm : cold;
    }

    PlannerQueue getPlanner(Window.Kind kind, boolean isPast) {
        return isPast ? past : getPlanner(kind);
    }

    void recordOutcome(ReductionAdvisor.Choice choice, boolean isRestricted) {
        warm.recordOutcome(choice, isRestricted);
        cold.recordOutcome(choice, isRestricted);
        past.recordOutcome(choice, isRestricted);
    }

    void rejectDeterminedKeys(AggregateDefinition definition) {
        warm.rejectDeterminedKeys(definition);
        cold.rejectDeterminedKeys(definition);
        past.rejectDeterminedKeys(definition);
    }
}
