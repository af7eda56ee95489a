package dev.carpool.storage.columnar;

import dev.carpool.core.aggregate.Measure;
import dev.carpool.storage.columnar.AggregationPlan.Term;
import dev.carpool.transport.codec.ColumnVector;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The value of each term in each group, in one array, group by group. A minimum is held as the maximum of the negated
 * values, so {@link PackedColumn#NULL}, the least integer and its own negation, is the identity of both.
 */
final class Accumulators {
    /** Additions to one group depend on each other, so one loop serves several terms to overlap their latencies. */
    private static final int FUSED_TERM_COUNT = 4;

    private final List<Term> terms;
    private final int termCount;

    /** The position of each term within a group: sums first, then extremes. */
    private final int[] offsets;

    private final int[] termsByOffset;
    private final int sumCount;
    private final @Nullable DistinctSet[] distinctSets;
    private long[] values = {};

    Accumulators(List<Term> terms) {
        this.terms = terms;
        this.termCount = terms.size();
        this.offsets = new int[termCount];
        this.termsByOffset = new int[termCount];
        this.distinctSets = new DistinctSet[termCount];
        int nextSum = 0;
        int nextExtreme = termCount - 1;
        for (int index = 0; index < termCount; index++) {
            offsets[index] = terms.get(index).isExtreme() ? nextExtreme-- : nextSum++;
            termsByOffset[offsets[index]] = index;
            if (terms.get(index).kind() == Measure.Kind.COUNT_DISTINCT) {
                distinctSets[index] = new DistinctSet();
            }
        }
        this.sumCount = nextSum;
    }

    long getByteCount() {
        long byteCount = (long) Long.BYTES * values.length;
        for (DistinctSet set : distinctSets) {
            byteCount += set == null ? 0 : set.getByteCount();
        }
        return byteCount;
    }

    /**
     * Adds the selected rows to their groups in the cursor. Throws ArithmeticException if a sum overflows.
     *
     * @param isOneGroup whether all rows have the same group
     */
    void addRows(ScanCursor cursor, int groupCount, boolean isOneGroup) {
        reserve(groupCount);
        int count = cursor.selection.count;
        int[] groups = cursor.groups;
        long[] first = cursor.borrowVector();
        long[] second = cursor.borrowVector();
        long[] third = cursor.borrowVector();
        long[] fourth = cursor.borrowVector();
        int offset = 0;
        for (; !isOneGroup && offset + FUSED_TERM_COUNT <= sumCount; offset += FUSED_TERM_COUNT) {
            evaluate(cursor, offset, first);
            evaluate(cursor, offset + 1, second);
            evaluate(cursor, offset + 2, third);
            evaluate(cursor, offset + 3, fourth);
            addFour(groups, count, offset, first, second, third, fourth);
        }
        for (; !isOneGroup && offset + 2 <= sumCount; offset += 2) {
            evaluate(cursor, offset, first);
            evaluate(cursor, offset + 1, second);
            addTwo(groups, count, offset, first, second);
        }
        for (; offset < termCount; offset++) {
            evaluate(cursor, offset, first);
            if (offset >= sumCount) {
                maximize(groups, count, offset, first);
            } else if (isOneGroup) {
                addToGroup(groups[0] * termCount + offset, count, first);
            } else {
                addOne(groups, count, offset, first);
            }
        }
        cursor.returnVector(fourth);
        cursor.returnVector(third);
        cursor.returnVector(second);
        cursor.returnVector(first);
    }

    /** Returns whether every sum and count of a group is 0. */
    boolean isEmpty(int group) {
        for (int offset = 0; offset < sumCount; offset++) {
            if (values[group * termCount + offset] != 0) {
                return false;
            }
        }
        return true;
    }

    ColumnVector getValues(int termIndex, int[] groups) {
        Term term = terms.get(termIndex);
        long sign = term.kind() == Measure.Kind.MIN ? -1 : 1;
        long[] output = new long[groups.length];
        for (int index = 0; index < groups.length; index++) {
            output[index] = sign * values[groups[index] * termCount + offsets[termIndex]];
        }
        return term.isExtreme() ? ColumnBlock.toVector(output) : ColumnVector.Longs.of(output);
    }

    private void reserve(int groupCount) {
        int oldLength = values.length;
        if (Math.multiplyExact(groupCount, termCount) > oldLength) {
            values = Arrays.copyOf(values, Math.addExact(groupCount * termCount, oldLength));
            for (int start = oldLength; start < values.length && sumCount < termCount; start += termCount) {
                Arrays.fill(values, start + sumCount, start + termCount, PackedColumn.NULL);
            }
        }
    }

    /** Writes each row's contribution to a term, which is the identity where the row is filtered out or NULL. */
    private void evaluate(ScanCursor cursor, int offset, long[] output) {
        Term term = terms.get(termsByOffset[offset]);
        RowFunction filter = term.filter();
        int count = cursor.selection.count;
        DistinctSet distinctSet = distinctSets[termsByOffset[offset]];
        if (distinctSet != null) {
            (filter != null ? filter : new RowFunction.Constant(1)).evaluate(cursor, output);
            distinctSet.markNewTuples(cursor, term.arguments(), output);
            return;
        }
        long identity = term.isExtreme() ? PackedColumn.NULL : 0;
        if (term.arguments().getFirst().evaluate(cursor, output) && identity == 0) {
            PackedColumn.replace(output, count, PackedColumn.NULL, 0);
        }
        if (term.kind() == Measure.Kind.MIN) {
            for (int index = 0; index < count; index++) {
                output[index] = -output[index];
            }
        }
        if (filter != null) {
            long[] flags = cursor.borrowVector();
            filter.evaluate(cursor, flags);
            for (int index = 0; index < count; index++) {
                output[index] = (output[index] & -flags[index]) | (identity & (flags[index] - 1));
            }
            cursor.returnVector(flags);
        }
    }

    /** Sums with vector instructions, which cannot detect an overflow, and repeats the work if one was possible. */
    private void addToGroup(int position, int count, long[] input) {
        long sum = 0;
        long magnitudeBits = 0;
        for (int index = 0; index < count; index++) {
            sum += input[index];
            magnitudeBits |= input[index] ^ (input[index] >> 63);
        }
        if (magnitudeBits >= Long.MAX_VALUE / RowSelection.MAX_ROWS) {
            sum = Arrays.stream(input, 0, count).reduce(0, Math::addExact);
        }
        values[position] = Math.addExact(values[position], sum);
    }

    private void addOne(int[] groups, int count, int offset, long[] input) {
        long[] sums = values;
        for (int index = 0; index < count; index++) {
            int position = groups[index] * termCount + offset;
            sums[position] = Math.addExact(sums[position], input[index]);
        }
    }

    private void addTwo(int[] groups, int count, int offset, long[] first, long[] second) {
        long[] sums = values;
        for (int index = 0; index < count; index++) {
            int position = groups[index] * termCount + offset;
            sums[position] = Math.addExact(sums[position], first[index]);
            sums[position + 1] = Math.addExact(sums[position + 1], second[index]);
        }
    }

    /** Reads the groups of several rows before it stores, since a load may have to wait for earlier stores' addresses. */
    private void addFour(
            int[] groups, int count, int offset, long[] first, long[] second, long[] third, long[] fourth) {
        long[] sums = values;
        int index = 0;
        for (; index + 4 <= count; index += 4) {
            int position0 = groups[index] * termCount + offset;
            int position1 = groups[index + 1] * termCount + offset;
            int position2 = groups[index + 2] * termCount + offset;
            int position3 = groups[index + 3] * termCount + offset;
            addRow(sums, position0, first[index], second[index], third[index], fourth[index]);
            addRow(sums, position1, first[index + 1], second[index + 1], third[index + 1], fourth[index + 1]);
            addRow(sums, position2, first[index + 2], second[index + 2], third[index + 2], fourth[index + 2]);
            addRow(sums, position3, first[index + 3], second[index + 3], third[index + 3], fourth[index + 3]);
        }
        for (; index < count; index++) {
            addRow(sums, groups[index] * termCount + offset, first[index], second[index], third[index], fourth[index]);
        }
    }

    private static void addRow(long[] sums, int position, long first, long second, long third, long fourth) {
        sums[position] = Math.addExact(sums[position], first);
        sums[position + 1] = Math.addExact(sums[position + 1], second);
        sums[position + 2] = Math.addExact(sums[position + 2], third);
        sums[position + 3] = Math.addExact(sums[position + 3], fourth);
    }

    private void maximize(int[] groups, int count, int offset, long[] input) {
        long[] maxima = values;
        for (int index = 0; index < count; index++) {
            int position = groups[index] * termCount + offset;
            maxima[position] = Math.max(maxima[position], input[index]);
        }
    }
}
