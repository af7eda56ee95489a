package dev.carpool.site.scan;

import dev.carpool.core.aggregate.Source;
import dev.carpool.core.expression.Expression;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How a task is computed, and what that costs.
 *
 * @param batch tasks with equal batches share their passes; null for a task that runs by itself in SQL
 * @param isHeavy whether the task may take far longer than a roll-up
 */
public record ScanRoute(@Nullable Batch batch, long estimatedRowCount, boolean isHeavy) {
    /** The tasks that read one input at the same versions. {@code fromVersion} is 0 for full scans. */
    public record Batch(Scope scope, long fromVersion, long toVersion, Input input) {}

    /** The histories to which versions belong. */
    public record Scope(long incarnation, long referenceIncarnation, Source source) {}

    /** What a batch reads. */
    public sealed interface Input {
        /** The cells of a pre-aggregate. */
        record Cells(long preaggregateId) implements Input {}

        /** Rows of the source. Scans by other keys mostly read other dates, so they get a pass of their own. */
        record Rows(Set<Expression> keys, boolean isHeavy) implements Input {}

        /** The rows that differ between the versions. */
        record Changes(boolean isAdditive) implements Input {}
    }
}
