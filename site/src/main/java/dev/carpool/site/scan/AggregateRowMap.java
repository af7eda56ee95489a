package dev.carpool.site.scan;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.storage.columnar.ValueDictionary;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The aggregate rows of one definition by their keys, for the few aggregate rows of a diff. {@link AggregateRowAlgebra}
 * does the same in SQL.
 */
final class AggregateRowMap {
    private static final int MAX_AGGREGATE_ROW_COUNT = 100_000;

    private final AggregateDefinition definition;

    /** A key is a Long, a String or null. The values are the row count and the measures. */
    private final Map<List<@Nullable Object>, List<@Nullable Long>> aggregateRows = new LinkedHashMap<>();

    private AggregateRowMap(AggregateDefinition definition) {
        this.definition = definition;
    }

    /** Returns nothing if there are too many aggregate rows, or a number exceeds 64 bits, or a measure is text. */
    static Optional<AggregateRowMap> create(AggregateDefinition definition, List<ColumnBatch> batches) {
        if (batches.stream().mapToLong(ColumnBatch::rowCount).sum() > MAX_AGGREGATE_ROW_COUNT) {
            return Optional.empty();
        }
        AggregateRowMap map = new AggregateRowMap(definition);
        List<SqlType> types = AggregateRows.getTypes(definition);
        int keyCount = definition.keys().size();
        for (ColumnBatch batch : batches) {
            List<ColumnVector> columns = batch.columns();
            if (IntStream.range(0, types.size())
                    .anyMatch(index -> columns.get(index) instanceof ColumnVector.Texts
                            && (index >= keyCount || types.get(index).isExactNumber()))) {
                return Optional.empty();
            }
            for (int row = 0; row < batch.rowCount(); row++) {
                @Nullable Object[] keys = new Object[keyCount];
                @Nullable Long[] values = new Long[types.size() - keyCount];
                for (int index = 0; index < keyCount; index++) {
                    keys[index] = getValue(columns.get(index), row);
                }
                for (int index = 0; index < values.length; index++) {
                    values[index] = (Long) getValue(columns.get(keyCount + index), row);
                }
                map.aggregateRows.put(Arrays.asList(keys), Arrays.asList(values));
            }
        }
        return Optional.of(map);
    }

    /**
     * Returns these aggregate rows plus {@code factor} times the others, without the aggregate rows that become all 0.
     * The definition must have no extremum. Throws ArithmeticException if a sum overflows.
     */
    AggregateRowMap add(AggregateRowMap other, int factor) {
        AggregateRowMap result = new AggregateRowMap(definition);
        result.aggregateRows.putAll(aggregateRows);
        List<@Nullable Long> zeros = getEmptyValues();
        other.aggregateRows.forEach((keys, values) -> {
            List<@Nullable Long> sums = new ArrayList<>(result.aggregateRows.getOrDefault(keys, zeros));
            for (int index = 0; index < sums.size(); index++) {
                long addend = Math.multiplyExact(Objects.requireNonNull(values.get(index)), factor);
                sums.set(index, Math.addExact(Objects.requireNonNull(sums.get(index)), addend));
            }
            if (sums.equals(zeros)) {
                result.aggregateRows.remove(keys);
            } else {
                result.aggregateRows.put(keys, sums);
            }
        });
        return result;
    }

    /**
     * Returns the aggregate rows that differ from older ones: signed differences if additive, and otherwise the new
     * aggregate rows.
     */
    AggregateRowMap getDiff(AggregateRowMap old) {
        if (definition.isAdditive()) {
            return add(old, -1);
        }
        AggregateRowMap result = new AggregateRowMap(definition);
        result.aggregateRows.putAll(aggregateRows);
        List<@Nullable Long> emptyValues = getEmptyValues();
        old.aggregateRows.forEach((keys, values) -> {
            if (!result.aggregateRows.remove(keys, values)) {
                result.aggregateRows.putIfAbsent(keys, emptyValues);
            }
        });
        return result;
    }

    List<ColumnBatch> toBatches() {
        if (aggregateRows.isEmpty()) {
            return List.of();
        }
        List<ColumnVector> columns = new ArrayList<>();
        for (int index = 0; index < definition.keys().size(); index++) {
            columns.add(toVector(
                    aggregateRows.keySet(),
                    index,
                    ValueDictionary.isTextType(definition.keys().get(index).type())));
        }
        for (int index = 0; index <= definition.measures().size(); index++) {
            columns.add(toVector(aggregateRows.values(), index, false));
        }
        return List.of(new ColumnBatch(aggregateRows.size(), columns));
    }

    private List<@Nullable Long> getEmptyValues() {
        List<@Nullable Long> values = new ArrayList<>(List.of(0L));
        for (Measure measure : definition.measures()) {
            values.add(measure.kind() == Measure.Kind.MIN || measure.kind() == Measure.Kind.MAX ? null : (Long) 0L);
        }
        return values;
    }

    private static @Nullable Object getValue(ColumnVector vector, int row) {
        return switch (vector) {
            case ColumnVector.Longs longs -> longs.isNull(row) ? null : (Long) longs.get(row);
            case ColumnVector.Texts texts -> texts.get(row);
        };
    }

    private ColumnVector toVector(
            Iterable<? extends List<? extends @Nullable Object>> rows, int index, boolean isText) {
        List<@Nullable String> texts = new ArrayList<>();
        long[] numbers = new long[aggregateRows.size()];
        BitSet nulls = new BitSet();
        int row = 0;
        for (List<? extends @Nullable Object> values : rows) {
            Object value = values.get(index);
            if (isText) {
                texts.add((String) value);
            } else if (value == null) {
                nulls.set(row);
            } else {
                numbers[row] = (Long) value;
            }
            row++;
        }
        return isText ? new ColumnVector.Texts(texts) : new ColumnVector.Longs(numbers, nulls);
    }
}
