package dev.carpool.transport.codec.multiset;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.transport.codec.ColumnVector;
import dev.carpool.transport.codec.DictionaryCoder;
import dev.carpool.transport.codec.IntegerColumn;
import dev.carpool.transport.codec.RangeCoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Maps a column's values to the integers that the models code. The same value gets the same integer in successive
 * chunks, unless a chunk forces a change. Both ends derive the mapping of a given column from its rows, in any order.
 */
public final class ColumnMapping {
    private static final int MEAN_TEXT_LENGTH = 16;
    private static final int RAW_BITS = 7;
    private static final int TEXT_ENTRY_BYTES = 96;
    private static final double[] POWERS_OF_TEN = {1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6};

    private final SqlType.Kind kind;
    private final int maxTextCount;
    private final List<String> texts = new ArrayList<>();
    private final Map<String, Integer> textIndexes = new HashMap<>();
    private List<String> newTexts = List.of();
    private long textLength;
    private boolean isText;
    private boolean hasNulls;
    private long nullValue = -1;

    /** The greatest common divisor of all values so far. */
    private long divisor;

    /** For floating-point numbers, the decimal digits that have made every value so far an integer, or RAW_BITS. */
    private int scale;

    /** The mapping forgets its texts between two chunks once it has more than {@code maxTextCount}, or fewer long ones. */
    public ColumnMapping(SqlType type, int maxTextCount) {
        this.maxTextCount = maxTextCount;
        kind = type.kind();
        scale = kind == SqlType.Kind.DOUBLE || kind == SqlType.Kind.REAL ? 0 : RAW_BITS;
    }

    long estimateHeapBytes() {
        return (long) TEXT_ENTRY_BYTES * texts.size() + textLength;
    }

    /** Returns the integer that stands for NULL in the last chunk, if it has one. */
    OptionalLong findNullValue() {
        return hasNulls ? OptionalLong.of(nullValue) : OptionalLong.empty();
    }

    /** Adapts the mapping to a chunk. The result may be the vector's own array. */
    public long[] toIntegers(ColumnVector vector) {
        isText = vector instanceof ColumnVector.Texts;
        return switch (vector) {
            case ColumnVector.Texts values -> mapTexts(values);
            case ColumnVector.Longs values -> mapNumbers(values);
        };
    }

    /** Writes or reads what {@link #toIntegers} has chosen. */
    public void codeParameters(RangeCoder coder) {
        isText = coder.codeFlag(isText);
        hasNulls = coder.codeFlag(hasNulls);
        nullValue = hasNulls ? coder.codeNumber(nullValue) : nullValue;
        if (!isText) {
            divisor = coder.codeNumber(divisor - 1) + 1;
            scale = coder.codeFlag(scale == RAW_BITS) ? RAW_BITS : coder.codeIndex(scale, RAW_BITS);
            return;
        }
        List<String> added =
                coder.codeFlag(!newTexts.isEmpty()) ? DictionaryCoder.codeDictionary(coder, newTexts) : List.of();
        if (coder.isDecoder()) {
            clearTextsIfFull();
            added.forEach(this::addText);
        }
    }

    /** The inverse of {@link #toIntegers}. It reuses the array. */
    public ColumnVector toVector(long[] values) {
        if (isText) {
            List<@Nullable String> rows = new ArrayList<>(values.length);
            for (long value : values) {
                rows.add(value < 0 ? null : texts.get((int) value));
            }
            return new ColumnVector.Texts(rows);
        }
        BitSet nulls = hasNulls ? extractNulls(values) : new BitSet();
        for (int row = 0; divisor > 1 && row < values.length; row++) {
            values[row] *= divisor;
        }
        for (int row = 0; scale != RAW_BITS && row < values.length; row++) {
            values[row] = toFloatBits(values[row]);
        }
        return new ColumnVector.Longs(values, nulls);
    }

    private BitSet extractNulls(long[] values) {
        long[] words = new long[Math.ceilDiv(values.length, Long.SIZE)];
        for (int row = 0; row < values.length; row++) {
            long difference = values[row] ^ nullValue;
            long valueMask = (difference | -difference) >> 63;
            words[row >> 6] |= (valueMask + 1) << row;
            values[row] &= valueMask;
        }
        return BitSet.valueOf(words);
    }

    private long[] mapNumbers(ColumnVector.Longs vector) {
        long[] values = divideValues(scale == RAW_BITS ? vector.getValues() : scaleFloats(vector.getValues()));
        hasNulls = !vector.getNulls().isEmpty();
        if (!hasNulls) {
            return values;
        }
        if (nullValue == 0 || contains(values, nullValue)) {
            long[] sorted = values.clone();
            Arrays.sort(sorted);
            nullValue = sorted[0] - 1;
            while (Arrays.binarySearch(sorted, nullValue) >= 0) {
                nullValue--;
            }
        }
        return replaceNulls(values.clone(), vector.getNulls().toLongArray());
    }

    private long[] replaceNulls(long[] values, long[] nullWords) {
        for (int word = 0; word < nullWords.length; word++) {
            for (long bits = nullWords[word]; bits != 0; bits &= bits - 1) {
                values[word * Long.SIZE + Long.numberOfTrailingZeros(bits)] = nullValue;
            }
        }
        return values;
    }

    private static boolean contains(long[] values, long expected) {
        for (long value : values) {
            if (value == expected) {
                return true;
            }
        }
        return false;
    }

    private long[] divideValues(long[] values) {
        for (int row = 0; row < values.length && divisor != 1; row++) {
            if ((row == 0 || values[row] != values[row - 1])
                    && (divisor == 0 || values[row] == Long.MIN_VALUE || values[row] % divisor != 0)) {
                divisor = IntegerColumn.findCommonDivisor(divisor, values[row]);
            }
        }
        if (divisor <= 1) {
            return values;
        }
        long[] quotients = new long[values.length];
        for (int row = 0; row < values.length; row++) {
            quotients[row] = values[row] / divisor;
        }
        return quotients;
    }

    private long[] scaleFloats(long[] bits) {
        long[] scaled = new long[bits.length];
        int row = 0;
        while (row < bits.length && scale != RAW_BITS) {
            double value = kind == SqlType.Kind.REAL
                    ? Float.intBitsToFloat((int) bits[row])
                    : Double.longBitsToDouble(bits[row]);
            scaled[row] = Math.round(value * POWERS_OF_TEN[scale]);
            if (toFloatBits(scaled[row]) == bits[row]) {
                row++;
            } else {
                scale++;
                row = 0;
            }
        }
        return scale == RAW_BITS ? bits : scaled;
    }

    private long toFloatBits(long scaled) {
        double value = (double) scaled / POWERS_OF_TEN[scale];
        return kind == SqlType.Kind.REAL ? Float.floatToRawIntBits((float) value) : Double.doubleToRawLongBits(value);
    }

    /** New texts are numbered in their sorted order, which does not depend on the order of the rows. */
    private long[] mapTexts(ColumnVector.Texts vector) {
        clearTextsIfFull();
        nullValue = -1;
        long[] values = new long[vector.size()];
        Set<String> unknownTexts = lookUpTexts(vector, values);
        newTexts = unknownTexts.stream().sorted().toList();
        for (String text : newTexts) {
            textIndexes.put(text, texts.size());
            addText(text);
        }
        if (!newTexts.isEmpty()) {
            lookUpTexts(vector, values);
        }
        hasNulls = contains(values, nullValue);
        return values;
    }

    /** Returns the texts that have no index. */
    private Set<String> lookUpTexts(ColumnVector.Texts vector, long[] values) {
        Set<String> unknownTexts = new HashSet<>();
        for (int row = 0; row < values.length; row++) {
            String text = vector.get(row);
            Integer index = text == null ? null : textIndexes.get(text);
            values[row] = index == null ? nullValue : index;
            if (index == null && text != null) {
                unknownTexts.add(text);
            }
        }
        return unknownTexts;
    }

    private void addText(String text) {
        texts.add(text);
        textLength += text.length();
    }

    private void clearTextsIfFull() {
        if (texts.size() > maxTextCount || textLength > (long) MEAN_TEXT_LENGTH * maxTextCount) {
            texts.clear();
            textIndexes.clear();
            textLength = 0;
        }
    }
}
