package dev.carpool.coordinator.schedule;

import dev.carpool.coordinator.schedule.QueryScheduler.ExplainMode;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.planner.ReductionAdvisor;

/**
 * One step of a query.
 *
 * @param isSizeChecked whether {@link TransferLimit} has already put its stages before this one
 */
record Stage(Purpose purpose, CompiledQuery query, boolean isSizeChecked) {
    /** What a stage is for. */
    sealed interface Purpose {}

    /** Its result restricts the query of the next stage. */
    record FindKeys(ReductionAdvisor.Choice choice) implements Purpose {}

    /** Its result resolves the timestamp bounds of the next stage's query into dates. */
    record FindDays() implements Purpose {}

    /** Its query fails if the answer would have too many rows. */
    record CountRows() implements Purpose {}

    /** It runs nothing, and ends when the user has a slot for a large result. */
    record AcquireSlot() implements Purpose {}

    /** Its plan becomes the answer. */
    record Explain(ExplainMode mode) implements Purpose {}

    /** Its result is the answer. */
    record Answer() implements Purpose {}

    ExplainMode getExplainMode() {
        return purpose instanceof Explain explain ? explain.mode() : ExplainMode.NONE;
    }
}
