package dev.carpool.transport.codec;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A column reduced to small integers, which is what both chunk formats encode: numbers divided by their greatest
 * common divisor, or indexes into a dictionary of texts.
 */
public final class IntegerColumn {
    private static final int MIN_ROWS_FOR_STRIDE = 8;

    final long[] values;
    final BitSet nulls;
    final long divisor;
    final long remainder;
    final @Nullable List<String> dictionary;

    IntegerColumn(long[] values, BitSet nulls, long divisor, long remainder, @Nullable List<String> dictionary) {
        this.values = values;
        this.nulls = nulls;
        this.divisor = divisor;
        this.remainder = remainder;
        this.dictionary = dictionary;
    }

    static IntegerColumn from(ColumnVector vector) {
        return switch (vector) {
            case ColumnVector.Longs longs -> divide(longs);
            case ColumnVector.Texts texts -> buildDictionary(texts);
        };
    }

    /** Restores the original values. It reuses the array of this column. */
    ColumnVector toVector() {
        if (dictionary != null) {
            List<@Nullable String> texts = new ArrayList<>(values.length);
            for (int row = 0; row < values.length; row++) {
                texts.add(nulls.get(row) ? null : dictionary.get((int) values[row]));
            }
            return new ColumnVector.Texts(texts);
        }
        for (int row = 0; divisor != 1 && row < values.length; row++) {
            values[row] = values[row] * divisor + remainder;
        }
        for (int row = nulls.nextSetBit(0); remainder != 0 && row >= 0; row = nulls.nextSetBit(row + 1)) {
            values[row] = 0;
        }
        return new ColumnVector.Longs(values, nulls);
    }

    /** Also divides by a common divisor of the differences, such as 7 for the first days of weeks. */
    IntegerColumn divideDifferences() {
        int first = nulls.nextClearBit(0);
        long stride = 0;
        for (int row = first; row < values.length && stride != 1; row = nulls.nextClearBit(row + 1)) {
            boolean isSmall = values[row] == (int) values[row];
            stride = isSmall ? findCommonDivisor(stride, values[row] - values[first]) : 1;
        }
        if (stride <= 1 || values.length < MIN_ROWS_FOR_STRIDE || divisor > Long.MAX_VALUE / stride) {
            return this;
        }
        long[] quotients = new long[values.length];
        for (int row = 0; row < quotients.length; row++) {
            quotients[row] = Math.floorDiv(values[row], stride);
        }
        return new IntegerColumn(
                quotients, nulls, divisor * stride, divisor * Math.floorMod(values[first], stride), dictionary);
    }

    /** Writes each text as the length of the prefix that it shares with the previous one, and its other bytes. */
    static void writeDictionary(ByteArrayOutputStream output, List<String> dictionary) {
        Varints.write(output, dictionary.size());
        byte[] previous = {};
        for (String text : dictionary) {
            byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
            int prefixLength = Math.max(0, Arrays.mismatch(previous, bytes));
            Varints.write(output, prefixLength);
            Varints.write(output, bytes.length - prefixLength);
            output.write(bytes, prefixLength, bytes.length - prefixLength);
            previous = bytes;
        }
    }

    static List<String> readDictionary(ByteBuffer input) {
        List<String> dictionary = new ArrayList<>();
        byte[] bytes = {};
        for (int remaining = Varints.readInt(input); remaining > 0; remaining--) {
            int prefixLength = Varints.readInt(input);
            bytes = Arrays.copyOf(bytes, prefixLength + Varints.readInt(input));
            input.get(bytes, prefixLength, bytes.length - prefixLength);
            dictionary.add(new String(bytes, StandardCharsets.UTF_8));
        }
        return dictionary;
    }

    /** Returns the greatest common divisor, which is 0 for two zeros, and 1 if a magnitude does not fit a long. */
    public static long findCommonDivisor(long left, long right) {
        if (left == Long.MIN_VALUE || right == Long.MIN_VALUE) {
            return 1;
        }
        long divisor = Math.abs(right);
        for (long remainder = Math.abs(left); remainder != 0; ) {
            long next = divisor % remainder;
            divisor = remainder;
            remainder = next;
        }
        return divisor;
    }

    private static IntegerColumn divide(ColumnVector.Longs longs) {
        long divisor = 0;
        for (int row = 0; row < longs.size() && divisor != 1; row++) {
            if (row == 0 || longs.values[row] != longs.values[row - 1]) {
                divisor = findCommonDivisor(divisor, longs.values[row]);
            }
        }
        if (divisor <= 1 || longs.size() == 1) {
            return new IntegerColumn(longs.values, longs.nulls, 1, 0, null);
        }
        // An exact quotient is the product with the inverse of the divisor's odd part, modulo 2^64.
        int shift = Long.numberOfTrailingZeros(divisor);
        long inverse = invertOddNumber(divisor >> shift);
        long[] quotients = new long[longs.size()];
        for (int row = 0; row < quotients.length; row++) {
            quotients[row] = (longs.values[row] >> shift) * inverse;
        }
        return new IntegerColumn(quotients, longs.nulls, divisor, 0, null);
    }

    /** Returns the inverse modulo 2^64. The number is its own inverse in 3 bits, and each step of Newton's method doubles those. */
    private static long invertOddNumber(long number) {
        long inverse = number;
        for (int bitCount = 3; bitCount < Long.SIZE; bitCount *= 2) {
            inverse *= 2 - number * inverse;
        }
        return inverse;
    }

    /** The dictionary is sorted, so sorted texts have sorted indexes, and neighbours share prefixes. */
    private static IntegerColumn buildDictionary(ColumnVector.Texts texts) {
        Map<String, Integer> codes = new HashMap<>();
        long[] values = new long[texts.size()];
        BitSet nulls = new BitSet();
        for (int row = 0; row < values.length; row++) {
            String text = texts.get(row);
            if (text == null) {
                nulls.set(row);
            } else {
                Integer code = codes.get(text);
                if (code == null) {
                    code = codes.size() + 1;
                    codes.put(text, code);
                }
                values[row] = code;
            }
        }
        List<String> dictionary = codes.keySet().stream().sorted().toList();
        int[] indexes = new int[dictionary.size() + 1];
        for (int index = 0; index < dictionary.size(); index++) {
            indexes[Objects.requireNonNull(codes.get(dictionary.get(index)))] = index;
        }
        for (int row = 0; row < values.length; row++) {
            values[row] = indexes[(int) values[row]];
        }
        return new IntegerColumn(values, nulls, 1, 0, dictionary);
    }
}
