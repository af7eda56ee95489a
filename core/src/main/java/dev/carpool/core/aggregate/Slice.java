package dev.carpool.core.aggregate;

import dev.carpool.core.IntRanges;

/**
 * An aggregate over some sites and dates.
 *
 * @param dates days since 1970-01-01 of the source table's date column; ALL if the source has none
 */
public record Slice(AggregateDefinition definition, IntRanges sites, IntRanges dates) {}
