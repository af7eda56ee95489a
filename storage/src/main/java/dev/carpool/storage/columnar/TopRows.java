package dev.carpool.storage.columnar;

import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.RowPlan;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expressions;
import dev.carpool.transport.codec.ColumnVector;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Keeps the first rows of a {@link RowPlan.Limit}'s order. It evaluates a key only for rows that tie on the earlier ones. It is not thread-safe. */
final class TopRows implements RowPlanRun.Output {
    private static final int MIN_BUFFER_SIZE = 1024;

    private final RowPlanExecutor executor;
    private final List<RowPlan.SortKey> keys;
    private final long maxRowCount;
    private final HeldRows rows;

    /** No row with a greater rank of the first key is among the first. Null until that is known, and for a key of text. */
    private @Nullable Long maxRank;

    /** The same bound for a first key of text, unless it is NULL. */
    private @Nullable String lastText;

    TopRows(RowPlanExecutor executor, int siteId, RowPlan.Limit limit) {
        this.executor = executor;
        rows = new HeldRows(executor, siteId, limit);
        keys = limit.keys().stream()
                .filter(key -> !Expressions.streamColumns(key.value()).allMatch(AggregateRows.SITE::equals))
                .toList();
        maxRowCount = limit.rowCount();
    }

    @Override
    public void addBatch(JoinedBlock batch) {
        JoinedBlock candidates = lastText != null
                ? selectCandidates(batch, lastText)
                : maxRank != null ? selectCandidates(batch, maxRank) : batch;
        if (candidates.getRowCount() > 0) {
            rows.addBatch(candidates);
        }
        if (rows.getRowCount() / 2 > maxRowCount) {
            rows.retainRows(findFirstRows(rows.toBlock()));
        }
    }

    @Override
    public void finishPartition(Set<Column> partitionKeys) {
        rows.finishPartition(partitionKeys);
    }

    /** Returns the first rows, in any order. */
    JoinedBlock finish() {
        if (rows.getRowCount() > maxRowCount) {
            rows.retainRows(findFirstRows(rows.toBlock()));
        }
        return rows.toBlock();
    }

    @Override
    public boolean mayKeepRows(JoinedBlock block) {
        Long bound = maxRank;
        if (bound == null || !(keys.getFirst().value() instanceof Column column)) {
            return true;
        }
        ValueBounds bounds = block.findBounds(column.name());
        return bounds == null
                || toRank(bounds.minimum(), keys.getFirst()) <= bound
                || toRank(bounds.maximum(), keys.getFirst()) <= bound
                || (bounds.hasNulls() && toRank(PackedColumn.NULL, keys.getFirst()) <= bound);
    }

    private JoinedBlock selectCandidates(JoinedBlock batch, long bound) {
        RowPlan.SortKey key = keys.getFirst();
        long lastValue = key.isDescending() ? -(bound + getNullOffset(key)) : bound + getNullOffset(key);
        if (key.value() instanceof Column column && lastValue != PackedColumn.NULL) {
            PackedColumn numbers = batch.getColumn(new ColumnForm(column.name(), null, null));
            if (!(numbers.hasNulls && key.isNullsFirst())) {
                return batch.selectRows(numbers.findRows(
                        key.isDescending()
                                ? ValueSet.range(lastValue, Long.MAX_VALUE)
                                : ValueSet.range(Long.MIN_VALUE, lastValue),
                        batch.getRowCount()));
            }
        }
        long[] ranks = computeRanks(batch, key);
        return filterRows(batch, row -> ranks[row] <= bound);
    }

    private JoinedBlock selectCandidates(JoinedBlock batch, String bound) {
        RowPlan.SortKey key = keys.getFirst();
        ColumnVector.Texts texts = (ColumnVector.Texts) evaluateKey(batch, key);
        int sign = key.isDescending() ? -1 : 1;
        return filterRows(batch, row -> {
            String text = texts.get(row);
            return text == null ? key.isNullsFirst() : sign * ValueDictionary.compareCodePoints(text, bound) <= 0;
        });
    }

    private static JoinedBlock filterRows(JoinedBlock batch, IntPredicate isAccepted) {
        IntStream.Builder accepted = IntStream.builder();
        for (int row = 0; row < batch.getRowCount(); row++) {
            if (isAccepted.test(row)) {
                accepted.add(row);
            }
        }
        return batch.selectRows(accepted.build().toArray());
    }

    /** Returns maxRowCount ascending rows of a block that has more. */
    private int[] findFirstRows(JoinedBlock block) {
        IntStream.Builder firstRows = IntStream.builder();
        int[] tiedRows = IntStream.range(0, block.getRowCount()).toArray();
        int missingCount = (int) maxRowCount;
        for (int index = 0; index < keys.size() && missingCount > 0 && tiedRows.length > missingCount; index++) {
            long[] ranks = computeRanks(block.retainRows(tiedRows), keys.get(index));
            long bound = findSmallest(ranks, missingCount);
            if (index == 0
                    && ValueDictionary.isOrderedInteger(keys.getFirst().value().type())) {
                maxRank = bound;
            }
            int tiedCount = 0;
            for (int position = 0; position < ranks.length; position++) {
                if (ranks[position] < bound) {
                    firstRows.add(tiedRows[position]);
                    missingCount--;
                } else if (ranks[position] == bound) {
                    tiedRows[tiedCount++] = tiedRows[position];
                }
            }
            tiedRows = Arrays.copyOf(tiedRows, tiedCount);
            if (index == 0 && keys.getFirst().value().type().equals(SqlType.TEXT)) {
                lastText = ((ColumnVector.Texts)
                                evaluateKey(block.selectRows(new int[] {tiedRows[0]}), keys.getFirst()))
                        .get(0);
            }
        }
        Arrays.stream(tiedRows, 0, missingCount).forEach(firstRows);
        return firstRows.build().sorted().toArray();
    }

    /** Returns the greatest of the count smallest values. */
    private static long findSmallest(long[] values, int count) {
        long[] buffer = new long[Math.min(values.length, 2 * count + MIN_BUFFER_SIZE)];
        System.arraycopy(values, 0, buffer, 0, buffer.length);
        Arrays.sort(buffer);
        int size = count;
        for (int index = buffer.length; index < values.length; index++) {
            if (values[index] < buffer[count - 1]) {
                buffer[size++] = values[index];
                if (size == buffer.length) {
                    Arrays.sort(buffer);
                    size = count;
                }
            }
        }
        Arrays.sort(buffer, 0, size);
        return buffer[count - 1];
    }

    /** Returns integers that ascend in the key's order. Those of text are comparable only within one result. */
    private long[] computeRanks(JoinedBlock block, RowPlan.SortKey key) {
        long[] ranks = readIntegers(block, key);
        for (int row = 0; row < ranks.length; row++) {
            ranks[row] = toRank(ranks[row], key);
        }
        return ranks;
    }

    /** NULL is the least integer and its own negation, and subtracting 1 turns it into the greatest. */
    private static long toRank(long value, RowPlan.SortKey key) {
        return (key.isDescending() ? -value : value) - getNullOffset(key);
    }

    private static long getNullOffset(RowPlan.SortKey key) {
        return key.isNullsFirst() ? 0 : 1;
    }

    private long[] readIntegers(JoinedBlock block, RowPlan.SortKey key) {
        SqlType type = key.value().type();
        boolean isNumber = ValueDictionary.isOrderedInteger(type);
        if (isNumber && key.value() instanceof Column column) {
            long[] values = new long[block.getRowCount()];
            block.getColumn(new ColumnForm(column.name(), null, null)).readRange(0, values.length, values);
            return values;
        }
        long[] values = null;
        if (isNumber || type.equals(SqlType.TEXT)) {
            ColumnVector vector = evaluateKey(block, key);
            values = isNumber ? PackedColumn.toNumbers(vector) : rankTexts((ColumnVector.Texts) vector);
        }
        if (values == null) {
            throw new UnsupportedAggregationException("Cannot sort by key=" + Expressions.toSql(key.value()));
        }
        return values;
    }

    private ColumnVector evaluateKey(JoinedBlock block, RowPlan.SortKey key) {
        return executor.projectRows(block, List.of(key.value())).columns().getFirst();
    }

    private static long[] rankTexts(ColumnVector.Texts texts) {
        List<@Nullable String> values =
                IntStream.range(0, texts.size()).mapToObj(texts::get).toList();
        Map<String, Long> ranks = new HashMap<>();
        values.stream()
                .filter(Objects::nonNull)
                .distinct()
                .sorted(ValueDictionary::compareCodePoints)
                .forEachOrdered(text -> ranks.put(text, (long) ranks.size()));
        return values.stream()
                .mapToLong(text -> ranks.getOrDefault(text, PackedColumn.NULL))
                .toArray();
    }
}
