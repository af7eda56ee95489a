package dev.carpool.transport.codec;

import dev.carpool.transport.codec.CodingTable.Column;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The body of a {@link Compression#COMPACT} chunk: one arithmetic code with the columns' headers, the text dictionaries
 * and the rows. NULL is a value just below a column's others.
 */
final class PredictiveFormat {
    private static final int QUARTER = 1 << (RangeCoder.PROBABILITY_BITS - 2);

    private PredictiveFormat() {}

    /** Returns false if there are no values, or a column has NULLs and no value is left to stand for them. */
    static boolean canWrite(List<IntegerColumn> columns) {
        for (IntegerColumn column : columns) {
            if (column.values.length == 0 || (!column.nulls.isEmpty() && findMinimum(column) == Long.MIN_VALUE)) {
                return false;
            }
        }
        return !columns.isEmpty();
    }

    /** The reader has {@code givenColumns} already, so they only predict the others. */
    static void write(ByteArrayOutputStream output, List<IntegerColumn> columns, List<IntegerColumn> givenColumns) {
        RangeCoder coder = RangeCoder.createEncoder();
        List<Column> table = new ArrayList<>();
        List<Integer> varyingIndexes = new ArrayList<>();
        for (IntegerColumn original : columns) {
            IntegerColumn column = original.divideDifferences();
            Column values = replaceNulls(column);
            values.measureValues();
            boolean hasNulls = coder.codeBit(!column.nulls.isEmpty(), QUARTER);
            boolean isConstant = coder.codeBit(values.minimum == values.maximum, QUARTER);
            if (coder.codeBit(column.dictionary != null, QUARTER) && column.dictionary != null) {
                DictionaryCoder.codeDictionary(coder, column.dictionary);
            } else {
                coder.codeNumber(column.divisor - 1);
                codeRemainder(coder, column.remainder, column.divisor);
            }
            if (hasNulls || isConstant) {
                coder.codeNumber(values.minimum);
            }
            if (!isConstant) {
                varyingIndexes.add(table.size());
            }
            table.add(values);
        }
        codeRows(coder, table, varyingIndexes, givenColumns);
        coder.finish(output);
    }

    static List<IntegerColumn> read(ByteBuffer input, int rowCount, int columnCount, List<IntegerColumn> givenColumns) {
        RangeCoder coder = RangeCoder.createDecoder(input);
        List<IntegerColumn> columns = new ArrayList<>();
        List<Column> table = new ArrayList<>();
        List<Integer> varyingIndexes = new ArrayList<>();
        long[] nullValues = new long[columnCount];
        BitSet nullableIndexes = new BitSet();
        for (int index = 0; index < columnCount; index++) {
            nullableIndexes.set(index, coder.codeBit(false, QUARTER));
            boolean isConstant = coder.codeBit(false, QUARTER);
            List<String> dictionary =
                    coder.codeBit(false, QUARTER) ? DictionaryCoder.codeDictionary(coder, List.of()) : null;
            long divisor = dictionary == null ? coder.codeNumber(0) + 1 : 1;
            long remainder = codeRemainder(coder, 0, divisor);
            long[] values = new long[rowCount];
            // A constant column with NULLs has nothing else, so one value serves both flags.
            nullValues[index] = nullableIndexes.get(index) || isConstant ? coder.codeNumber(0) : 0;
            if (isConstant) {
                Arrays.fill(values, nullValues[index]);
            } else {
                varyingIndexes.add(index);
            }
            columns.add(new IntegerColumn(values, new BitSet(), divisor, remainder, dictionary));
            table.add(new Column(values));
        }
        codeRows(coder, table, varyingIndexes, givenColumns);
        for (int index = nullableIndexes.nextSetBit(0); index >= 0; index = nullableIndexes.nextSetBit(index + 1)) {
            restoreNulls(columns.get(index), nullValues[index]);
        }
        return columns;
    }

    private static long codeRemainder(RangeCoder coder, long remainder, long divisor) {
        return divisor == 1 ? 0 : coder.codeNumber(remainder);
    }

    private static void codeRows(
            RangeCoder coder, List<Column> table, List<Integer> varyingIndexes, List<IntegerColumn> givenColumns) {
        List<Integer> givenIndexes = new ArrayList<>();
        for (IntegerColumn given : givenColumns) {
            givenIndexes.add(table.size());
            table.add(replaceNulls(given));
        }
        if (!varyingIndexes.isEmpty()) {
            TableCoder.codeTable(coder, table, varyingIndexes, givenIndexes);
        }
    }

    private static Column replaceNulls(IntegerColumn column) {
        if (column.nulls.isEmpty()) {
            return new Column(column.values);
        }
        long[] values = column.values.clone();
        long nullValue = findMinimum(column) - 1;
        for (int row = column.nulls.nextSetBit(0); row >= 0; row = column.nulls.nextSetBit(row + 1)) {
            values[row] = nullValue;
        }
        return new Column(values);
    }

    private static void restoreNulls(IntegerColumn column, long nullValue) {
        long[] words = new long[Math.ceilDiv(column.values.length, Long.SIZE)];
        for (int row = 0; row < column.values.length; row++) {
            if (column.values[row] == nullValue) {
                words[row / Long.SIZE] |= 1L << row;
                column.values[row] = 0;
            }
        }
        column.nulls.or(BitSet.valueOf(words));
    }

    /** Returns the least value that is not NULL, or 1 if there is none. */
    private static long findMinimum(IntegerColumn column) {
        int first = column.nulls.nextClearBit(0);
        long minimum = first < column.values.length ? column.values[first] : 1;
        for (int row = first; row < column.values.length; row = column.nulls.nextClearBit(row + 1)) {
            minimum = Math.min(minimum, column.values[row]);
        }
        return minimum;
    }
}
