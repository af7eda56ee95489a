package dev.carpool.engine.compute;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.engine.scan.Shape;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What another replica of a shard needs to build the same materialized aggregate from its own rows.
 *
 * @param periodLength the days that one row stands for
 * @param savedRows the scan costs that reads have lately avoided
 * @param idleMillis the time since the last read at any replica
 */
public record AggregateDescription(
        AggregateDefinition definition,
        int periodLength,
        IntRanges siteIds,
        IntRanges dates,
        double rowsPerSourceRow,
        double savedRows,
        long idleMillis) {
    /** {@code date} is the table's date column. */
    public Shape getShape(@Nullable Column date) {
        return new Shape(Set.copyOf(Shape.selectVariable(definition.keys(), date)), Set.copyOf(definition.measures()));
    }
}
