package dev.carpool.hub.store.policy;

import dev.carpool.core.IntRanges;
import java.util.Set;

/** Columns of a table on some dates. */
public record ColumnRange(String table, Set<String> columnNames, IntRanges dates) {}
