package dev.carpool.coordinator.schedule;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.planner.ReductionAdvisor;

/** The planners of warm and of cold windows. Each has its own executor and memory, so a warm window never waits for a search. */
record Planners(PlannerQueue warm, PlannerQueue cold) {
    PlannerQueue getPlanner(Window.Kind kind) {
        return kind == Window.Kind.WARM ? warm : cold;
    }

    void recordOutcome(ReductionAdvisor.Choice choice, boolean isRestricted) {
        warm.recordOutcome(choice, isRestricted);
        cold.recordOutcome(choice, isRestricted);
    }

    void rejectDeterminedKeys(AggregateDefinition definition) {
        warm.rejectDeterminedKeys(definition);
        cold.rejectDeterminedKeys(definition);
    }
}
