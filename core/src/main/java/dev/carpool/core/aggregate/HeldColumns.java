package dev.carpool.core.aggregate;

import dev.carpool.core.IntRanges;
import java.util.Set;

/** Columns of a table that a hub holds for each of some sites and dates. */
public record HeldColumns(String table, Set<String> columns, IntRanges sites, IntRanges dates) {}
