package dev.carpool.storage.columnar;

import dev.carpool.core.aggregate.Measure;
import dev.carpool.storage.columnar.AggregationPlan.Term;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntBinaryOperator;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The terms of all groups in one array, with those of a group adjacent so that a row touches one cache line. Zero is the
 * initial state of every term: an extreme is held as its distance from {@link PackedColumn#NULL}, and a minimum is negated.
 */
final class Accumulators {
    private static final int MAX_FUSED_SUMS = 4;

    /** The vector of a count without a filter. It is never modified. */
    private static final long[] ONES =
            LongStream.generate(() -> 1).limit(ScanCursor.VECTOR_SIZE).toArray();

    private final List<Term> terms;
    private final int stride;

    /** For each sum, a bound on the absolute value of every partial sum. */
    private final double[] sumBounds;

    /** For each distinct count of a clustered column, the offset of the value that its group counted last. */
    private final int[] lastValueOffsets;

    /** The values of each other distinct count. */
    private final Map<Integer, DistinctValues> distinctSets = new HashMap<>();

    private long[] values = {};
    private int usedGroupCount;

    /** Whether sumBounds add up the values themselves, since the bounds of the blocks would have exceeded 64 bits. */
    private boolean measuresSums;

    /** {@code isClustered} tells whether the equal values of a column are adjacent among the rows of each group. */
    Accumulators(List<Term> terms, Predicate<String> isClustered) {
        this.terms = terms;
        sumBounds = new double[terms.size()];
        lastValueOffsets = new int[terms.size()];
        int valueCount = terms.size();
        for (int index = 0; index < terms.size(); index++) {
            Term term = terms.get(index);
            if (term.countedName() != null && isClustered.test(term.countedName())) {
                lastValueOffsets[index] = valueCount++;
            } else if (term.kind() == Measure.Kind.COUNT_DISTINCT) {
                distinctSets.put(index, new DistinctValues(term.arguments()));
            }
        }
        stride = valueCount;
    }

    /** Returns the number of values of one group. A group's position is its number times this. */
    int getStride() {
        return stride;
    }

    /** Returns whether the groups must keep their numbers. */
    boolean hasDistinctSets() {
        return !distinctSets.isEmpty();
    }

    void clearDistinctSets() {
        distinctSets.replaceAll(
                (index, _) -> new DistinctValues(terms.get(index).arguments()));
    }

    DistinctValues getDistinctValues(int termIndex) {
        return Objects.requireNonNull(distinctSets.get(termIndex));
    }

    long getByteCount() {
        long byteCount = (long) Long.BYTES * values.length;
        for (DistinctValues set : distinctSets.values()) {
            byteCount += set.getByteCount();
        }
        return byteCount;
    }

    void reserve(int groupCount) {
        usedGroupCount = Math.max(usedGroupCount, groupCount);
        int valueCount = Math.multiplyExact(groupCount, stride);
        if (valueCount > values.length) {
            values = Arrays.copyOf(values, Math.max(valueCount, 2 * values.length));
        }
    }

    /** Removes all groups, and returns their values for {@link #restoreValues}. */
    long[] removeValues() {
        long[] removed = values;
        values = new long[0];
        usedGroupCount = 0;
        return removed;
    }

    void restoreValues(long[] oldValues, int[] oldGroups, long[] newPositions) {
        for (int index = 0; index < oldGroups.length; index++) {
            System.arraycopy(oldValues, oldGroups[index] * stride, values, (int) newPositions[index], stride);
        }
    }

    /**
     * Prepares for rowCount rows of the cursor's block, and returns whether no argument can overflow. {@link #addRows}
     * throws {@link UnsupportedAggregationException} before a sum does.
     */
    boolean addBounds(ScanCursor cursor, int rowCount) {
        boolean exceedsBounds = false;
        for (int index = 0; index < terms.size(); index++) {
            double magnitude = 0;
            for (RowFunction argument : terms.get(index).arguments()) {
                magnitude += argument.getMagnitude(cursor);
            }
            if (!Double.isFinite(magnitude)) {
                return false;
            }
            if (!measuresSums && terms.get(index).kind() == Measure.Kind.SUM) {
                sumBounds[index] += magnitude * rowCount;
                exceedsBounds |= sumBounds[index] >= RowFunction.MAX_MAGNITUDE;
            }
        }
        if (exceedsBounds) {
            measuresSums = true;
            Arrays.fill(sumBounds, 0);
            for (int group = 1; group < usedGroupCount; group++) {
                for (int index = 0; index < sumBounds.length; index++) {
                    sumBounds[index] = Math.max(sumBounds[index], Math.abs((double) values[group * stride + index]));
                }
            }
        }
        return true;
    }

    /** Returns whether {@link #addRows} must see each row by itself, since the sum of a run can overflow. */
    boolean measuresSums() {
        return measuresSums;
    }

    /**
     * Adds the cursor's rows.
     *
     * @param runs null unless each row stands for its run
     * @param onlyPosition the position of every row whose position is not 0; otherwise 0
     */
    void addRows(ScanCursor cursor, @Nullable RunSelection runs, int siteId, long[] positions, int onlyPosition) {
        for (int index = 0; index < terms.size(); ) {
            int sumCount = onlyPosition > 0 ? 0 : countAdjacentSums(index);
            if (sumCount > 0) {
                addSums(cursor, runs, siteId, positions, index, sumCount);
                index += sumCount;
                continue;
            }
            long[] vector = ScanCursor.borrowVector();
            evaluateTerm(cursor, runs, siteId, positions, index, vector);
            switch (terms.get(index).kind()) {
                case MIN -> addExtremes(index, positions, vector, -1, cursor.count);
                case MAX -> addExtremes(index, positions, vector, 1, cursor.count);
                default -> values[onlyPosition + index] += sumAccepted(vector, positions, cursor.count);
            }
            ScanCursor.returnVector(vector);
            index++;
        }
    }

    /** Returns the ascending numbers of the groups, other than 0, that are not in their initial state. */
    int[] findNonEmptyGroups() {
        int[] groups = new int[usedGroupCount];
        // Unless rows have weights, every non-empty group has a positive row count.
        int testedCount = countsRows() ? 1 : stride;
        int count = 0;
        for (int group = 1; group < groups.length; group++) {
            long bits = values[group * stride];
            for (int offset = 1; offset < testedCount; offset++) {
                bits |= values[group * stride + offset];
            }
            groups[count] = group;
            count += (int) Flags.isNonZero(bits);
        }
        return Arrays.copyOf(groups, count);
    }

    /** Returns one term of some groups. Counts and sums are multiplied by sign. */
    long[] readTerm(int termIndex, int[] groups, int sign) {
        Measure.Kind kind = terms.get(termIndex).kind();
        ValueDictionary dictionary = terms.get(termIndex).dictionary();
        long origin = (kind == Measure.Kind.MIN || kind == Measure.Kind.MAX) ? PackedColumn.NULL : 0;
        long factor = origin == 0 ? sign : (kind == Measure.Kind.MIN && dictionary == null) ? -1 : 1;
        long[] result = new long[groups.length];
        for (int row = 0; row < result.length; row++) {
            result[row] = (values[groups[row] * stride + termIndex] + origin) * factor;
        }
        if (dictionary != null) {
            dictionary.encodeNulls(result, result.length);
        }
        return result;
    }

    /** Writes what each row contributes to a term. For a distinct count, that is 1 if the row's value is new to its group. */
    private void evaluateTerm(
            ScanCursor cursor,
            @Nullable RunSelection runs,
            int siteId,
            long[] positions,
            int termIndex,
            long[] output) {
        Term term = terms.get(termIndex);
        if (term.kind() == Measure.Kind.COUNT_DISTINCT && lastValueOffsets[termIndex] == 0) {
            System.arraycopy(positions, 0, output, 0, cursor.count);
            addDistinctValues(cursor, siteId, termIndex, output);
            return;
        }
        boolean hasNulls = true;
        if (runs == null) {
            hasNulls = term.arguments().getFirst().evaluate(cursor, output);
        } else {
            runs.evaluateTerm(termIndex, output);
        }
        if (term.kind() == Measure.Kind.COUNT_DISTINCT) {
            flagChanges(values, lastValueOffsets[termIndex], positions, output, cursor.count, hasNulls);
        } else if (measuresSums && term.kind() == Measure.Kind.SUM) {
            for (int row = 0; row < cursor.count; row++) {
                sumBounds[termIndex] += Math.abs((double) output[row]);
            }
            BlockScan.verifyNoOverflow(sumBounds[termIndex] < RowFunction.MAX_MAGNITUDE);
        }
    }

    private int countAdjacentSums(int firstTerm) {
        int end = firstTerm;
        while (end < Math.min(terms.size(), firstTerm + MAX_FUSED_SUMS)
                && terms.get(end).kind() != Measure.Kind.MIN
                && terms.get(end).kind() != Measure.Kind.MAX) {
            end++;
        }
        return end - firstTerm;
    }

    private void addSums(
            ScanCursor cursor, @Nullable RunSelection runs, int siteId, long[] positions, int first, int sumCount) {
        long[][] vectors = new long[sumCount][];
        int onesCount = (first == 0 && runs == null && countsRows()) ? 1 : 0;
        Arrays.fill(vectors, 0, onesCount, ONES);
        for (int index = onesCount; index < sumCount; index++) {
            vectors[index] = ScanCursor.borrowVector();
            evaluateTerm(cursor, runs, siteId, positions, first + index, vectors[index]);
        }
        ScatteredSums.add(values, positions, cursor.count, vectors, first);
        for (int index = onesCount; index < sumCount; index++) {
            ScanCursor.returnVector(vectors[index]);
        }
    }

    /** Returns whether the rows have no weights, so that each adds 1 to the first term. */
    private boolean countsRows() {
        return terms.getFirst().arguments().getFirst().equals(FunctionCompiler.ONE);
    }

    /** Adds the cursor's rows to the values of one distinct count, and replaces their positions by 1 where a value is new. */
    void addDistinctValues(ScanCursor cursor, int scope, int termIndex, long[] positions) {
        toGroupNumbers(positions, cursor.count);
        getDistinctValues(termIndex).addRows(cursor, scope, positions, usedGroupCount);
    }

    /** Replaces the first count positions by the numbers of their groups. */
    void toGroupNumbers(long[] positions, int count) {
        // A position is a multiple of the stride, so this product is its exact quotient.
        long reciprocal = Math.ceilDiv(1L << Integer.SIZE, stride);
        for (int row = 0; row < count; row++) {
            positions[row] = (positions[row] * reciprocal) >>> Integer.SIZE;
        }
    }

    int getGroupCount() {
        return usedGroupCount;
    }

    private static long sumAccepted(long[] vector, long[] positions, int count) {
        long sum = 0;
        for (int row = 0; row < count; row++) {
            sum += vector[row] & (-positions[row] >> 63);
        }
        return sum;
    }

    /** The minimum of codes is not negated. */
    private void addExtremes(int termIndex, long[] positions, long[] vector, int sign, int count) {
        ValueDictionary dictionary = terms.get(termIndex).dictionary();
        if (dictionary == null) {
            addExtremeNumbers(values, termIndex, positions, vector, sign, count);
            return;
        }
        IntBinaryOperator order = dictionary.createComparator();
        for (int row = 0; row < count; row++) {
            int position = (int) positions[row] + termIndex;
            long code = vector[row];
            long extreme = values[position] + PackedColumn.NULL;
            if (code != extreme
                    && code != PackedColumn.NULL
                    && (extreme == PackedColumn.NULL || order.applyAsInt((int) code, (int) extreme) * sign > 0)) {
                values[position] = code - PackedColumn.NULL;
            }
        }
    }

    /** NULL is its own negation, and less than every number. */
    private static void addExtremeNumbers(
            long[] values, int offset, long[] positions, long[] vector, long sign, int count) {
        for (int row = 0; row < count; row++) {
            int position = (int) positions[row] + offset;
            long candidate = vector[row] * sign;
            if (candidate > values[position] + PackedColumn.NULL) {
                values[position] = candidate - PackedColumn.NULL;
            }
        }
    }

    /**
     * Replaces each value by 1 if it differs from the last one of its group, and otherwise by 0. A NULL counts as 0 and leaves
     * the last value as it is, since a filter can reject some rows in the middle of a cluster.
     */
    private static void flagChanges(
            long[] values, int lastValueOffset, long[] positions, long[] vector, int count, boolean hasNulls) {
        if (hasNulls) {
            for (int row = 0; row < count; row++) {
                long value = vector[row] - PackedColumn.NULL;
                long mask = -Flags.isNonZero(value);
                int position = (int) (positions[row] & mask) + lastValueOffset;
                vector[row] = (values[position] ^ value) & mask;
                values[position] = value;
            }
        } else {
            for (int row = 0; row < count; row++) {
                long value = vector[row] - PackedColumn.NULL;
                int position = (int) positions[row] + lastValueOffset;
                vector[row] = values[position] ^ value;
                values[position] = value;
            }
        }
        for (int row = 0; row < count; row++) {
            vector[row] = Flags.isNonZero(vector[row]);
        }
    }
}
