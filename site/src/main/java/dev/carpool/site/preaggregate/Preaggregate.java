package dev.carpool.site.preaggregate;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Source;

/**
 * The state of one pre-aggregate: sums and counts of a site table, by its date and other keys without lookups. Since it
 * holds no reference data, reference changes do not affect it.
 *
 * @param version the snapshot that the aggregate rows hold
 * @param baseAggregateRowCount the aggregate rows at the time of the build
 * @param appendedAggregateRowCount the signed aggregate rows that were appended since
 */
record Preaggregate(
        long id,
        long incarnation,
        AggregateDefinition definition,
        long version,
        @JsonProperty("base_cell_count") long baseAggregateRowCount,
        @JsonProperty("appended_cell_count") long appendedAggregateRowCount) {

    long getAggregateRowCount() {
        return baseAggregateRowCount + appendedAggregateRowCount;
    }

    String getTable() {
        return ((Source.Table) definition.source()).name();
    }
}
