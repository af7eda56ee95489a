package dev.carpool.transport.codec;

import dev.carpool.transport.codec.CodingTable.Column;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The contexts that a column may choose from. A hint describes an earlier column with a small number for each row. */
final class Hints {
    static final int VALUE_BITS = 6;
    static final int VALUE_COUNT = 1 << VALUE_BITS;
    static final int IRREGULAR = 32;
    static final int NOT_DIVISIBLE = VALUE_COUNT - 1;
    static final int ALTERNATIVE = 16;

    /** The hint of a key in the rows that repeat it. */
    static final int REPEATED_KEY = 32;

    private static final int NEGATIVE = VALUE_COUNT - 2;
    private static final int EXACT_BITS = 3;
    private static final int MAX_RESIDUAL_LENGTH = 15;

    private final List<Supplier<byte[]>> suppliers = new ArrayList<>();
    private final List<byte @Nullable []> arrays = new ArrayList<>();

    /** Adds a hint that is computed when it is first read. */
    void addHint(Supplier<byte[]> supplier) {
        suppliers.add(supplier);
        arrays.add(null);
    }

    void addValues(Column column) {
        addHint(() -> describeValues(column));
    }

    int getCount() {
        return suppliers.size();
    }

    byte[] getHint(int index) {
        byte[] hint = arrays.get(index);
        if (hint == null) {
            hint = suppliers.get(index).get();
            arrays.set(index, hint);
        }
        return hint;
    }

    /** Returns the hints of some rows, which are ascending. */
    Hints selectRows(int[] rows, int count) {
        Hints selected = new Hints();
        for (int index = 0; index < getCount(); index++) {
            int hintIndex = index;
            selected.addHint(() -> selectRows(getHint(hintIndex), rows, count));
        }
        return selected;
    }

    /** Maps small values to themselves, and others to their length and next bit. */
    static int describeValue(long value) {
        int length = RangeCoder.getLength(value);
        return value < 0
                ? NEGATIVE
                : length <= EXACT_BITS
                        ? (int) value
                        : Math.min(NEGATIVE - 1, 2 * length + (int) (value >>> (length - 2) & 1));
    }

    static int describeResidual(long magnitude, boolean isNegative, boolean isIrregular) {
        return Math.min(RangeCoder.getLength(magnitude), MAX_RESIDUAL_LENGTH)
                + (isNegative ? 16 : 0)
                + (isIrregular ? IRREGULAR : 0);
    }

    /** Returns 0 for the hint of a match, 1 for a regular residual, and 2 for an irregular one. */
    static int getOutcome(int residualHint) {
        return Math.min(residualHint, 1) + residualHint / IRREGULAR;
    }

    /** Returns packed hints with one more, whose position is from 0 to 2. */
    static int packHint(int hints, int position, int hint) {
        return hints | hint << (position * VALUE_BITS);
    }

    static int unpackHint(int hints, int position) {
        return hints >> (position * VALUE_BITS) & (VALUE_COUNT - 1);
    }

    private static byte[] selectRows(byte[] hint, int[] rows, int count) {
        if (count == hint.length) {
            return hint;
        }
        byte[] selected = new byte[count];
        for (int index = 0; index < count; index++) {
            selected[index] = hint[rows[index]];
        }
        return selected;
    }

    private static byte[] describeValues(Column column) {
        long[] values = column.values;
        long unit = column.unit;
        byte[] hint = new byte[values.length];
        for (int row = 0; row < values.length; row++) {
            long quotient = unit == 1 ? values[row] : values[row] / unit;
            hint[row] = (byte) (quotient * unit == values[row] ? describeValue(quotient) : NOT_DIVISIBLE);
        }
        return hint;
    }
}
