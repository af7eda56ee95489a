package dev.carpool.storage.columnar;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.HeapSize;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expressions;
import dev.carpool.storage.Database;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongBiFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates {@link ColumnBlock}s in Java. DuckDB evaluates each expression over one column once for each distinct
 * value and version of the looked-up columns, so a scan only maps codes, compares and adds. It is thread-safe.
 * docs/internals/columnar-engine.md describes what it supports.
 */
public final class ColumnAggregator {
    private static final int MAX_KEY_VALUE_COUNT = 1 << 18;

    private final CodeMapCache maps;
    final long maxAggregationBytes;

    /** Creates a cache with a limit on the total of its entries' heap bytes. */
    public interface CacheFactory {
        <K, V> Cache<K, V> createCache(Caffeine<Object, Object> builder, ToLongBiFunction<K, V> weigher);

        /** Returns the indexes that an aggregator's scans use. */
        default CodeIndexCache getIndexes() {
            return new CodeIndexCache(this);
        }

        /** Called after a large dictionary has left its cache. It must not block. */
        default void onDictionaryEvicted() {}
    }

    /**
     * @param database has the looked-up tables, and the functions that expressions call
     * @param cacheFactory creates the cache of the code maps
     * @param maxAggregationBytes the size of the groups or of a dictionary above which an aggregation is left to SQL, which can spill
     */
    public ColumnAggregator(Database database, Catalog catalog, CacheFactory cacheFactory, long maxAggregationBytes) {
        this.maps = new CodeMapCache(database, catalog, cacheFactory, maxAggregationBytes);
        this.maxAggregationBytes = maxAggregationBytes;
    }

    /** Creates an aggregator whose cached code maps occupy at most cacheBytes. */
    public ColumnAggregator(Database database, Catalog catalog, long cacheBytes, long maxAggregationBytes) {
        this(
                database,
                catalog,
                new CacheFactory() {
                    @Override
                    public <K, V> Cache<K, V> createCache(
                            Caffeine<Object, Object> builder, ToLongBiFunction<K, V> weigher) {
                        return builder.maximumWeight(cacheBytes / 3)
                                .<K, V>weigher(
                                        (key, value) -> HeapSize.weighEntry(key, weigher.applyAsLong(key, value)))
                                .build();
                    }
                },
                maxAggregationBytes);
    }

    /**
     * Returns a layout whose dictionaries are shared by name and type. It codes an integer column once an expression has
     * needed its codes, while it has few values.
     */
    public BlockLayout createLayout(
            List<Column> columns, @Nullable String dateName, UnaryOperator<Column> dictionaryKey) {
        Set<String> keyNames = new HashSet<>();
        for (Column column : columns) {
            int valueCount = column.type().isInteger()
                    ? maps.getDictionary(dictionaryKey.apply(column)).size()
                    : 0;
            if (valueCount > 0 && valueCount <= MAX_KEY_VALUE_COUNT) {
                keyNames.add(column.name());
            }
        }
        return new BlockLayout(columns, keyNames, dateName, column -> maps.getDictionary(dictionaryKey.apply(column)));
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

    /** Returns a plan that groups like another, except by one integer key, whose distinct values it collects instead. */
    public AggregationPlan planGroupedValues(AggregationPlan plan, int valueIndex) {
        Rollup rollup = plan.rollup;
        List<Expression> targetKeys = new ArrayList<>(rollup.target().keys());
        List<Expression> keys = new ArrayList<>(rollup.keys());
        Measure count = Measure.of(Measure.Kind.COUNT_DISTINCT, targetKeys.remove(valueIndex));
        Rollup.Term term = new Rollup.Term(count.kind(), null, List.of(keys.remove(valueIndex)), List.of());
        AggregateDefinition target = new AggregateDefinition(
                rollup.target().source(), rollup.target().predicate(), targetKeys, List.of(count));
        List<Expression> predicate = new ArrayList<>(rollup.predicate());
        if (rollup.weight() != null) {
            predicate.add(new Expression.Call(
                    ">",
                    "({0} > {1})",
                    List.of(rollup.weight(), new Expression.Literal("0", SqlType.BIGINT)),
                    SqlType.BOOLEAN,
                    false));
        }
        return plan(new Rollup(target, predicate, keys, null, List.of(term)), plan.layout, plan.tables);
    }

    /**
     * Like {@link #planGroupedValues}, but the plan sets a bit for each value's code, without hashing the value.
     * All plans that count one key share a dictionary.
     *
     * @throws UnsupportedAggregationException unless the key is a column
     */
    public AggregationPlan planValueSets(AggregationPlan plan, int valueIndex) {
        if (!(plan.rollup.keys().get(valueIndex) instanceof Column column)) {
            throw new UnsupportedAggregationException("The counted key is not a column");
        }
        // The column's own dictionary would make its other scans read codes instead of numbers.
        ValueDictionary dictionary = maps.getDictionary(new Column(
                "$counted " + Expressions.toSql(plan.rollup.target().keys().get(valueIndex)), column.type()));
        AggregationPlan hashing = planGroupedValues(plan, valueIndex);
        AggregationPlan.Steps steps = plan(
                        new Rollup(
                                hashing.rollup.target(),
                                hashing.rollup.predicate(),
                                hashing.rollup.keys(),
                                null,
                                List.of()),
                        plan.layout,
                        plan.tables)
                .steps;
        List<ColumnForm> inputs = new ArrayList<>(steps.inputs());
        inputs.add(new ColumnForm(column.name(), null, dictionary));
        AggregationPlan.Term term = new AggregationPlan.Term(
                Measure.Kind.COUNT_DISTINCT, List.of(new RowFunction.Input(inputs.size() - 1)), null);
        return new AggregationPlan(
                hashing.rollup,
                plan.layout,
                plan.tables,
                new AggregationPlan.Steps(
                        inputs,
                        steps.parts(),
                        steps.numberKeys(),
                        steps.keys(),
                        List.of(steps.terms().getFirst(), term),
                        steps.restrictions()),
                maps.indexes,
                maxAggregationBytes);
    }
}
