package dev.carpool.core.aggregate;

import dev.carpool.core.IntRanges;

/**
 * An aggregate over some sites and dates.
 *
 * @param dates the {@link DateRanges dates} of the source table's date column; ALL if the source has none
 */
public record Slice(AggregateDefinition definition, IntRanges sites, IntRanges dates) {}
