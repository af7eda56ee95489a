package dev.carpool.storage.columnar;

import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.storage.Database;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates {@link ColumnBlock}s in Java. DuckDB evaluates each expression over one column once for each distinct
 * value and version of the looked-up columns, so a scan only maps codes, compares and adds. It is thread-safe.
 * docs/columnar-engine.md describes what it supports.
 */
public final class ColumnAggregator {
    private final CodeMapCache maps;
    private final long maxAggregationBytes;

    /**
     * @param database has the looked-up tables, and the functions that expressions call
     * @param cacheBytes the limit on the estimated size of the cached code maps
     * @param maxAggregationBytes the size above which an aggregation is left to SQL, which can spill
     */
    public ColumnAggregator(Database database, Catalog catalog, long cacheBytes, long maxAggregationBytes) {
        this.maps = new CodeMapCache(database, catalog, cacheBytes);
        this.maxAggregationBytes = maxAggregationBytes;
    }

    /**
     * Compiles a roll-up over a layout's columns. It runs no statement.
     *
     * @param tables must stay readable while the plan is in use; null if the roll-up has no lookups
     * @throws UnsupportedAggregationException if the caller must use {@link Rollup#toSql} instead
     */
    public AggregationPlan plan(Rollup rollup, BlockLayout layout, @Nullable LookupTables tables) {
        return new PlanCompiler(maps, layout, tables).compile(rollup, maxAggregationBytes);
    }
}
