package dev.carpool.site.preaggregate;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Source;

/**
 * The state of one pre-aggregate: sums and counts of a site table, by its date and other keys without lookups. Since it
 * holds no reference data, reference changes do not affect it.
 *
 * @param version the snapshot that the cells hold
 * @param baseCellCount the cells at the time of the build
 * @param appendedCellCount the signed cells that were appended since
 */
record Preaggregate(
        long id,
        long incarnation,
        AggregateDefinition definition,
        long version,
        long baseCellCount,
        long appendedCellCount) {

    long getCellCount() {
        return baseCellCount + appendedCellCount;
    }

    String getTable() {
        return ((Source.Table) definition.source()).name();
    }
}
