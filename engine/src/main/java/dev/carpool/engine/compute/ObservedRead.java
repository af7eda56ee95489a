package dev.carpool.engine.compute;

import java.util.List;

/** A fragment's read of a table's rows, which aggregates could make cheaper. Instances compare by identity. */
final class ObservedRead {
    final Inputs inputs;
    final Shape shape;
    final boolean readsSite;
    final DateGroups dateGroups;
    final List<ReadPlan.Region> regions;

    /** The scanned rows under the aggregates that existed when the read was planned. */
    final long cost;

    ObservedRead(
            Inputs inputs,
            Shape shape,
            boolean readsSite,
            DateGroups dateGroups,
            List<ReadPlan.Region> regions,
            long cost) {
        this.inputs = inputs;
        this.shape = shape;
        this.readsSite = readsSite;
        this.dateGroups = dateGroups;
        this.regions = regions;
        this.cost = cost;
    }
}
