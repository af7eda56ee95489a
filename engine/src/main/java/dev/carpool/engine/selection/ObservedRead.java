package dev.carpool.engine.selection;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.engine.aggregate.DateGroups;
import dev.carpool.engine.aggregate.Inputs;
import dev.carpool.engine.aggregate.ReadPlan;
import dev.carpool.engine.scan.Shape;
import java.util.List;

/** A fragment's read of a table's rows, which aggregates could make cheaper. Instances compare by identity. */
public final class ObservedRead {
    /** Rejecting a row costs less than aggregating it. */
    private static final double FILTERED_ROW_COST = 0.5;

    final Inputs inputs;

    /** The cost of one row, relative to that of a plain sum. */
    final double rowCost;

    final Shape shape;
    final boolean readsSite;
    final DateGroups dateGroups;
    final List<ReadPlan.Region> regions;

    /** The scanned rows under the aggregates that existed when the read was planned. */
    final long cost;

    public ObservedRead(
            Inputs inputs,
            AggregateDefinition fragment,
            Shape shape,
            DateGroups dateGroups,
            List<ReadPlan.Region> regions,
            long cost) {
        this.inputs = inputs;
        this.shape = shape;
        readsSite = ReadPlan.readsSite(fragment);
        rowCost = Shape.isFiltered(fragment, inputs.table().date()) ? FILTERED_ROW_COST : 1;
        this.dateGroups = dateGroups;
        this.regions = regions;
        this.cost = cost;
    }
}
