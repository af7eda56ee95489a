package dev.carpool.storage.columnar;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Lookup;
import dev.carpool.core.expression.Expressions;
import dev.carpool.storage.Database;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Creates and caches the code maps of expressions over one column. An expression is split at its lookups, so that
 * {@code products[product].supplier = 7} is evaluated for each supplier, not for each product, and a change of the
 * products repeats only the lookup.
 */
final class CodeMapCache {
    private static final String ARGUMENT_NAME = "$argument";
    private static final int ENTRY_OVERHEAD_BYTES = 2048;
    private static final int MAX_UNCHARGED_VALUES = 100_000;
    private static final int LARGE_DICTIONARY_BYTES = 4 << 20;
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(90);
    private static final Duration TUPLE_MAP_IDLE_TIMEOUT = Duration.ofMinutes(1);

    /** The dictionary of {@link RowFunction.UnaryOperator#BOOLEAN_CODE}. */
    final ValueDictionary booleans = new ValueDictionary(SqlType.BOOLEAN);

    /** The dictionary of the indexes of the branches of a CASE, each of which is its own code. */
    final ValueDictionary branches = new ValueDictionary(SqlType.INTEGER);

    final CodeIndexCache indexes;

    private final Database database;
    private final Catalog catalog;
    private final long maxDictionaryBytes;
    private final LongAdder unweighedTextBytes = new LongAdder();
    private final Cache<Key, Entry> expressionMaps;

    /** They are many and quick to compute again, so they must not displace the dictionaries and DuckDB's results. */
    private final Cache<Key, Entry> tupleMaps;

    /** Dictionaries compare by identity. In expressions, the column with the input's values has ARGUMENT_NAME. */
    private record Key(
            Class<?> type,
            List<ValueDictionary> inputs,
            List<Expression> conjuncts,
            List<Expression> keys,
            Version version) {}

    /** The last change of the columns that expressions look up. */
    private record Version(long incarnation, long changeVersion) {
        static final Version NONE = new Version(0, 0);
    }

    /** {@code byteCount} is the estimate from when the entry was last weighed. */
    private record Entry(Object value, int byteCount) {}

    CodeMapCache(
            Database database, Catalog catalog, ColumnAggregator.CacheFactory cacheFactory, long maxDictionaryBytes) {
        this.maxDictionaryBytes = maxDictionaryBytes;
        this.database = database;
        this.catalog = catalog;
        Caffeine<Object, Object> builder = Caffeine.newBuilder()
                .executor(Runnable::run)
                .removalListener((_, value, cause) -> {
                    if (cause.wasEvicted() && value instanceof Entry(ValueDictionary dictionary, int _)) {
                        dictionary.isEvicted = true;
                        if (dictionary.getByteCount() > LARGE_DICTIONARY_BYTES) {
                            cacheFactory.onDictionaryEvicted();
                        }
                    }
                });
        expressionMaps =
                cacheFactory.createCache(builder.expireAfterAccess(IDLE_TIMEOUT), (_, entry) -> entry.byteCount());
        tupleMaps = cacheFactory.createCache(
                Caffeine.newBuilder().executor(Runnable::run).expireAfterAccess(TUPLE_MAP_IDLE_TIMEOUT),
                (_, entry) -> entry.byteCount());
        indexes = cacheFactory.getIndexes();
        branches.encodeNumbers(
                LongStream.range(0, FunctionCompiler.MAX_ARGUMENT_COUNT).toArray());
        booleans.encodeNumbers(new long[] {0, 1, PackedColumn.NULL});
    }

    /** Returns the dictionary that all columns with one name and type share. After an eviction it is a new one. */
    ValueDictionary getDictionary(Column column) {
        return getOutput(List.of(), column);
    }

    /** Returns the map of conjuncts and keys that read no other column than {@code column}. */
    TupleMap getTupleMap(
            Column column,
            ValueDictionary input,
            List<Expression> conjuncts,
            List<Expression> keys,
            @Nullable LookupTables tables) {
        Supplier<TupleMap> factory = () -> new TupleMap(
                input,
                conjuncts.stream()
                        .map(conjunct -> getCodedExpression(column, input, conjunct, tables))
                        .toList(),
                keys.stream()
                        .map(key -> getCodedExpression(column, input, key, tables))
                        .toList());
        return getOrCreate(
                new Key(
                        TupleMap.class,
                        List.of(input),
                        toArgumentExpressions(conjuncts, column),
                        toArgumentExpressions(keys, column),
                        getVersion(Stream.concat(conjuncts.stream(), keys.stream()), tables)),
                TupleMap.class,
                factory);
    }

    /** Returns the maps of an expression that reads no other column than {@code column}. */
    CodedExpression getCodedExpression(
            Column column, ValueDictionary input, Expression expression, @Nullable LookupTables tables) {
        if (expression instanceof Column) {
            return new CodedExpression(List.of(), input);
        }
        List<Expression> operands = streamOperands(expression).distinct().toList();
        Expression operand = operands.size() == 1 ? operands.getFirst() : column;
        CodedExpression source = getCodedExpression(column, input, operand, tables);
        Expression function = toArgumentExpression(expression, operand);
        ValueDictionary values = source.values();
        ExpressionMap map = getOrCreate(
                new Key(
                        ExpressionMap.class,
                        List.of(values),
                        List.of(),
                        List.of(function),
                        getVersion(Stream.of(function), tables)),
                ExpressionMap.class,
                () -> new ExpressionMap(values, createQuery(List.of(values), List.of(toArgument(operand)), function)));
        return new CodedExpression(
                Stream.concat(source.maps().stream(), Stream.of(map)).toList(), map.output);
    }

    /** Returns the map of an expression whose columns are all within the operands. Each input has the values of one operand. */
    CombinationMap getCombinationMap(
            List<Expression> operands,
            List<ValueDictionary> inputs,
            Expression expression,
            @Nullable LookupTables tables) {
        List<Column> arguments = IntStream.range(0, operands.size())
                .mapToObj(index ->
                        new Column(ARGUMENT_NAME + index, operands.get(index).type()))
                .toList();
        Expression function = replaceOperands(expression, operands, arguments);
        return getOrCreate(
                new Key(
                        CombinationMap.class,
                        inputs,
                        List.of(),
                        List.of(function),
                        getVersion(Stream.of(function), tables)),
                CombinationMap.class,
                () -> new CombinationMap(inputs, createQuery(inputs, arguments, function)));
    }

    private DictionaryQuery createQuery(List<ValueDictionary> inputs, List<Column> arguments, Expression function) {
        return new DictionaryQuery(database, catalog, arguments, function, getOutput(inputs, function));
    }

    /** All versions of a function share their results' dictionary, so that the maps over it stay valid. */
    private ValueDictionary getOutput(List<ValueDictionary> inputs, Expression function) {
        return getOrCreate(
                new Key(ValueDictionary.class, inputs, List.of(), List.of(function), Version.NONE),
                ValueDictionary.class,
                () -> new ValueDictionary(function.type(), maxDictionaryBytes, unweighedTextBytes::add));
    }

    /** The factory runs outside the cache's locks, since it reads the cache. An entry is weighed again as it grows. */
    private <T> T getOrCreate(Key key, Class<T> type, Supplier<T> factory) {
        Cache<Key, Entry> cache = type == TupleMap.class ? tupleMaps : expressionMaps;
        Entry entry = cache.getIfPresent(key);
        if (entry == null) {
            weighGrownDictionaries();
            T value = factory.get();
            Entry created = new Entry(value, estimateBytes(key, value));
            entry = Objects.requireNonNullElse(cache.asMap().putIfAbsent(key, created), created);
        } else if (estimateBytes(key, entry.value()) > 2L * entry.byteCount()) {
            cache.put(key, new Entry(entry.value(), estimateBytes(key, entry.value())));
        }
        return type.cast(entry.value());
    }

    /**
     * An entry is weighed while it is empty, and one that no later query reads is never weighed again. So once the
     * dictionaries have gained much text, all entries that have grown are.
     */
    private void weighGrownDictionaries() {
        if (unweighedTextBytes.sum() < LARGE_DICTIONARY_BYTES || unweighedTextBytes.sumThenReset() == 0) {
            return;
        }
        for (Cache<Key, Entry> cache : List.of(expressionMaps, tupleMaps)) {
            cache.asMap().forEach((key, entry) -> {
                int byteCount = estimateBytes(key, entry.value());
                if (byteCount - entry.byteCount() > LARGE_DICTIONARY_BYTES) {
                    cache.asMap().replace(key, entry, new Entry(entry.value(), byteCount));
                }
            });
        }
    }

    /** Returns the outermost columns, and lookups that read a column, below an expression. */
    private static Stream<Expression> streamOperands(Expression expression) {
        return expression.getChildren().stream()
                .flatMap(child -> child instanceof Column
                                || (child instanceof Lookup
                                        && Expressions.streamColumns(child)
                                                .findAny()
                                                .isPresent())
                        ? Stream.of(child)
                        : streamOperands(child));
    }

    private static List<Expression> toArgumentExpressions(List<Expression> expressions, Expression operand) {
        return expressions.stream()
                .map(expression -> toArgumentExpression(expression, operand))
                .toList();
    }

    private static Expression toArgumentExpression(Expression expression, Expression operand) {
        return replaceOperands(expression, List.of(operand), List.of(toArgument(operand)));
    }

    private static Expression replaceOperands(
            Expression expression, List<Expression> operands, List<Column> arguments) {
        int index = operands.indexOf(expression);
        return index >= 0
                ? arguments.get(index)
                : expression.mapChildren(child -> replaceOperands(child, operands, arguments));
    }

    private static Column toArgument(Expression operand) {
        return new Column(ARGUMENT_NAME, operand.type());
    }

    private static Version getVersion(Stream<Expression> expressions, @Nullable LookupTables tables) {
        return expressions
                .flatMap(Expressions::streamLookups)
                .mapToLong(
                        lookup -> Objects.requireNonNull(tables).getLastChangeVersion(lookup.table(), lookup.column()))
                .max()
                .stream()
                .mapToObj(version -> new Version(Objects.requireNonNull(tables).getIncarnation(), version))
                .findFirst()
                .orElse(Version.NONE);
    }

    private static long countEntries(List<ValueDictionary> inputs) {
        return inputs.size() == 1
                ? inputs.getFirst().size()
                : (long) Math.min(CombinationMap.MAX_COMBINATION_COUNT, CombinationMap.countCombinations(inputs));
    }

    /** An entry may be all that keeps its input alive, so it is charged for a large input, and for any text. */
    private static int estimateBytes(Key key, Object value) {
        long ownBytes = value instanceof ValueDictionary output
                ? output.getByteCount()
                : Integer.BYTES * (1L + key.keys().size()) * countEntries(key.inputs());
        long inputBytes = 0;
        for (ValueDictionary input : key.inputs()) {
            inputBytes += input.size() > MAX_UNCHARGED_VALUES ? input.getByteCount() : input.getTextBytes();
        }
        return (int) Math.min(Integer.MAX_VALUE, ENTRY_OVERHEAD_BYTES + ownBytes + inputBytes);
    }
}
