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

    private static final double NANOS_PER_COST_UNIT = 3;

    /** The CPU time of planning, and of a small output, which no aggregate saves. */
    private static final long FIXED_NANOS = 400_000;

    /** A measurement beyond these bounds is due to compilation, decoding, the output or a cancellation. */
    private static final double MIN_ROW_COST = 0.05;

    private static final double MAX_ROW_COST = 12;

    /** The CPU time of a smaller read is mostly its fixed cost. */
    private static final long MIN_MEASURED_ROWS = 300_000;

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
        this(
                inputs,
                shape,
                ReadPlan.readsSite(fragment),
                Shape.isFiltered(fragment, inputs.table().date()) ? FILTERED_ROW_COST : 1,
                dateGroups,
                regions,
                cost);
    }

    private ObservedRead(
            Inputs inputs,
            Shape shape,
            boolean readsSite,
            double rowCost,
            DateGroups dateGroups,
            List<ReadPlan.Region> regions,
            long cost) {
        this.inputs = inputs;
        this.shape = shape;
        this.readsSite = readsSite;
        this.rowCost = rowCost;
        this.dateGroups = dateGroups;
        this.regions = regions;
        this.cost = cost;
    }

    /** Returns this read with the cost of a row that follows from its CPU time, in which it has read rowCount rows. */
    public ObservedRead withMeasuredCost(long cpuNanos, long rowCount) {
        if (rowCount < MIN_MEASURED_ROWS) {
            return this;
        }
        double measuredRowCost = (double) (cpuNanos - FIXED_NANOS) / NANOS_PER_COST_UNIT / (double) rowCount;
        return withRowCost(Math.clamp(measuredRowCost, MIN_ROW_COST, MAX_ROW_COST));
    }

    /** Returns this read as if it had occurred some times. */
    public ObservedRead withWeight(double weight) {
        return withRowCost(weight * rowCost);
    }

    private ObservedRead withRowCost(double newRowCost) {
        return new ObservedRead(inputs, shape, readsSite, newRowCost, dateGroups, regions, cost);
    }
}
