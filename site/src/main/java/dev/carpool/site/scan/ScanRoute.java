package dev.carpool.site.scan;

import dev.carpool.core.aggregate.Source;
import dev.carpool.core.expression.Expression;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How a task is computed, and what that costs.
 *
 * @param batch tasks with equal batches share their passes; null for a task that runs by itself in SQL
 * @param estimatedNanos the CPU time of the task
 */
public record ScanRoute(@Nullable Batch batch, long estimatedNanos) {
    private static final long MAX_LIGHT_NANOS = 250_000_000;

    /** Returns whether the task may take far longer than a roll-up. */
    public boolean isHeavy() {
        return estimatedNanos > MAX_LIGHT_NANOS;
    }

    /** The tasks that read one input at the same versions. {@code fromVersion} is 0 for full scans. */
    public record Batch(Scope scope, long fromVersion, long toVersion, Input input) {}

    /** The histories to which versions belong. */
    public record Scope(long incarnation, long referenceIncarnation, Source source) {}

    /** What a batch reads. */
    public sealed interface Input {
        /** The aggregate rows of a pre-aggregate. */
        record AggregateRows(long preaggregateId) implements Input {}

        /** Rows of the source. Outside the row cache, scans by other keys get a pass of their own. */
        record Rows(Set<Expression> keys) implements Input {}

        /** The rows that differ between the versions. */
        record Changes(boolean isAdditive) implements Input {}
    }
}
