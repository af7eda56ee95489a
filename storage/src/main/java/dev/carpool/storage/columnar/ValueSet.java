package dev.carpool.storage.columnar;

import dev.carpool.transport.codec.ColumnVector;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** An immutable set of the values of a column. It matches identical values, and never NULL. */
public final class ValueSet {
    private static final int MIN_BITMAP_BITS = 1 << 12;
    private static final int MAX_BITMAP_BITS = 1 << 22;

    /** The size of a bitmap in which several offsets share a bit. */
    private static final int BITS_PER_NUMBER = 64;

    private static final Pattern INTEGER = Pattern.compile("0|-?[1-9]\\d{0,18}");

    /** The inclusive bounds of ascending, disjoint ranges of integers. */
    private final long[] minima;

    private final long[] maxima;

    /** The texts that do not spell a 64-bit integer. A wide decimal can be either in a vector, so it has only one form here. */
    private final Set<String> texts;

    private final boolean isText;

    /** The bit of each integer's offset from the least, modulo the size, once a scan has needed it. */
    private volatile long @Nullable [] bitmap;

    /** The blocks of a scan share their dictionary. */
    private volatile @Nullable Codes lastCodes;

    private record Codes(ValueDictionary dictionary, int codeCount, ValueSet codes) {}

    private ValueSet(long[] minima, long[] maxima, Set<String> texts, boolean isText) {
        this.minima = minima;
        this.maxima = maxima;
        this.texts = texts;
        this.isText = isText;
    }

    public static ValueSet of(ColumnVector values) {
        LongStream.Builder numbers = LongStream.builder();
        Set<String> texts = new HashSet<>();
        for (int row = 0; row < values.size(); row++) {
            Long number = findNumber(values, row);
            if (number != null) {
                numbers.add(number);
            } else if (values instanceof ColumnVector.Texts strings && !strings.isNull(row)) {
                texts.add(Objects.requireNonNull(strings.get(row)));
            }
        }
        long[] sorted = sortDistinct(numbers.build().toArray());
        return new ValueSet(sorted, sorted, texts, values instanceof ColumnVector.Texts);
    }

    /** Returns some integers of a column of numbers, and may modify the array. */
    static ValueSet ofNumbers(long[] numbers) {
        long[] sorted = sortDistinct(numbers);
        return new ValueSet(sorted, sorted, Set.of(), false);
    }

    private static long[] sortDistinct(long[] numbers) {
        Arrays.sort(numbers);
        int count = 0;
        for (long number : numbers) {
            if (count == 0 || number != numbers[count - 1]) {
                numbers[count++] = number;
            }
        }
        return Arrays.copyOf(numbers, count);
    }

    /** Returns the integers from minimum to maximum, inclusive. */
    public static ValueSet range(long minimum, long maximum) {
        return minimum > maximum
                ? of(ColumnVector.Longs.of())
                : new ValueSet(new long[] {minimum}, new long[] {maximum}, Set.of(), false);
    }

    /** Returns whether the values came from a vector of text. */
    boolean isText() {
        return isText;
    }

    /** Returns whether each range is a single integer. */
    public boolean isDiscrete() {
        return Arrays.equals(minima, maxima);
    }

    public int getRangeCount() {
        return minima.length;
    }

    public long getMinimum(int range) {
        return minima[range];
    }

    public long getMaximum(int range) {
        return maxima[range];
    }

    /** Returns the ascending integers of the set, or null if they are more than maxCount. */
    public long @Nullable [] findNumbers(int maxCount) {
        return countNumbers() > maxCount
                ? null
                : IntStream.range(0, minima.length)
                        .boxed()
                        .flatMapToLong(range -> LongStream.rangeClosed(minima[range], maxima[range]))
                        .toArray();
    }

    double countNumbers() {
        double count = 0;
        for (int range = 0; range < minima.length; range++) {
            long difference = maxima[range] - minima[range];
            count += difference < 0 ? Double.POSITIVE_INFINITY : (double) difference + 1;
        }
        return count;
    }

    /** Returns the integers that stand for these values in a column: its codes, or its numbers if dictionary is null. */
    public ValueSet toIntegers(@Nullable ValueDictionary dictionary, ValueBounds bounds) {
        if (dictionary == null) {
            long least = Math.max(bounds.minimum(), PackedColumn.NULL + 1);
            return (minima.length > 0 && minima[0] >= least && maxima[minima.length - 1] <= bounds.maximum())
                    ? this
                    : clip(least, bounds.maximum());
        }
        Codes known = lastCodes;
        int codeCount = dictionary.size();
        if (known == null || !known.dictionary().equals(dictionary) || known.codeCount() != codeCount) {
            ColumnVector entries =
                    dictionary.decode(LongStream.range(0, codeCount).toArray());
            known = new Codes(
                    dictionary,
                    codeCount,
                    of(ColumnVector.Longs.of(IntStream.range(0, codeCount)
                            .filter(code -> contains(entries, code))
                            .asLongStream()
                            .toArray())));
            lastCodes = known;
        }
        return known.codes();
    }

    private ValueSet clip(long least, long greatest) {
        int found = Arrays.binarySearch(maxima, least);
        int first = found >= 0 ? found : -found - 1;
        found = Arrays.binarySearch(minima, greatest);
        int end = least > greatest ? first : Math.max(first, found >= 0 ? found + 1 : -found - 1);
        long[] lows = Arrays.copyOfRange(minima, first, end);
        long[] highs = Arrays.copyOfRange(maxima, first, end);
        if (first < end) {
            lows[0] = Math.max(lows[0], least);
            highs[highs.length - 1] = Math.min(highs[highs.length - 1], greatest);
        }
        return new ValueSet(lows, highs, Set.of(), false);
    }

    /** Returns the integers that are in both sets. */
    ValueSet intersect(ValueSet other) {
        LongStream.Builder lows = LongStream.builder();
        LongStream.Builder highs = LongStream.builder();
        for (int left = 0, right = 0; left < minima.length && right < other.minima.length; ) {
            long low = Math.max(minima[left], other.minima[right]);
            long high = Math.min(maxima[left], other.maxima[right]);
            if (low <= high) {
                lows.add(low);
                highs.add(high);
            }
            if (maxima[left] < other.maxima[right]) {
                left++;
            } else {
                right++;
            }
        }
        return new ValueSet(lows.build().toArray(), highs.build().toArray(), Set.of(), false);
    }

    /** Passes on the index of each of the first count integers that is in this result of {@link #toIntegers}. */
    public void findMatches(long[] values, int count, IntConsumer output) {
        if (minima.length == 0) {
            return;
        }
        long least = minima[0];
        if (minima.length == 1 && least == maxima[0]) {
            findEqual(values, count, least, output);
            return;
        }
        long span = maxima[minima.length - 1] - least;
        long[] words = minima.length == 1 ? null : getBitmap();
        int mask = words == null ? 0 : words.length - 1;
        boolean isExact = words == null || Long.compareUnsigned(span, (long) Long.SIZE * words.length) < 0;
        for (int index = 0; index < count; index++) {
            long offset = values[index] - least;
            // The bitmap comes first, since a branch on the bounds is often mispredicted.
            if ((words == null || (words[(int) (offset >>> 6) & mask] >>> offset & 1) != 0)
                    && Long.compareUnsigned(offset, span) <= 0
                    && (isExact || contains(values[index]))) {
                output.accept(index);
            }
        }
    }

    private static void findEqual(long[] values, int count, long value, IntConsumer output) {
        for (int index = 0; index < count; index++) {
            if (values[index] == value) {
                output.accept(index);
            }
        }
    }

    private long[] getBitmap() {
        long[] words = bitmap;
        if (words == null) {
            double span = (double) maxima[minima.length - 1] - (double) minima[0];
            double bitCount =
                    span < MAX_BITMAP_BITS ? span : Math.min(BITS_PER_NUMBER * countNumbers(), MAX_BITMAP_BITS - 1);
            words = new long[Math.max(MIN_BITMAP_BITS, Integer.highestOneBit((int) bitCount) << 1) / Long.SIZE];
            for (int range = 0; range < minima.length; range++) {
                long width = maxima[range] - minima[range];
                if (Long.compareUnsigned(width, (long) Long.SIZE * words.length) >= 0) {
                    Arrays.fill(words, -1);
                    break;
                }
                for (long step = 0; step <= width; step++) {
                    long offset = minima[range] - minima[0] + step;
                    words[(int) (offset >>> 6) & (words.length - 1)] |= 1L << offset;
                }
            }
            bitmap = words;
        }
        return words;
    }

    private boolean contains(long number) {
        int index = Arrays.binarySearch(minima, number);
        return index >= 0 || (index < -1 && number <= maxima[-index - 2]);
    }

    private boolean contains(ColumnVector vector, int row) {
        Long number = findNumber(vector, row);
        return number != null
                ? contains(number)
                : vector instanceof ColumnVector.Texts strings
                        && !strings.isNull(row)
                        && texts.contains(strings.get(row));
    }

    private static @Nullable Long findNumber(ColumnVector vector, int row) {
        if (vector instanceof ColumnVector.Longs longs) {
            return longs.isNull(row) ? null : longs.get(row);
        }
        String text = ((ColumnVector.Texts) vector).get(row);
        return (text != null && INTEGER.matcher(text).matches() && new BigInteger(text).bitLength() < Long.SIZE)
                ? Long.valueOf(text)
                : null;
    }
}
