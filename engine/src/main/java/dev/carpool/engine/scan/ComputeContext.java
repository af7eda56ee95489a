package dev.carpool.engine.scan;

import dev.carpool.core.catalog.Catalog;
import dev.carpool.storage.columnar.ColumnAggregator;
import dev.carpool.storage.columnar.LookupTables;
import org.jspecify.annotations.Nullable;

/** What the scans of one request share. {@code references} is null only if no reference table is looked up. */
public record ComputeContext(
        Catalog catalog,
        ColumnAggregator aggregator,
        ComputeCaches caches,
        @Nullable LookupTables references) {}
