package dev.carpool.storage.columnar;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.transport.codec.ColumnVector;
import dev.carpool.transport.codec.multiset.LongIndex;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.IntBinaryOperator;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the distinct values of a column from 0, NULL included. Two values have the same code if {@link
 * SqlType#toIdentitySql} matches them. It only grows, so a code never changes. It is thread-safe.
 */
public final class ValueDictionary {
    private static final int TEXT_OVERHEAD_BYTES = 96;

    /** A number, and its key, hash table slots and code. */
    private static final int BYTES_PER_SLOT = 28;

    private static final int RECENT_TEXT_COUNT = 256;
    private static final int MAX_DENSE_SIZE = 1 << 18;

    /** Set once the cache that weighed this dictionary has dropped it. */
    volatile boolean isEvicted;

    private final SqlType type;
    private final long maxTextBytes;
    private final LongConsumer textListener;

    /** Guards numberIndex and codesByNumberIndex. A writer also holds the monitor, which guards the texts. */
    private final ReadWriteLock indexLock = new ReentrantReadWriteLock();

    private final LongIndex numberIndex = new LongIndex();
    private final Map<String, Integer> codesByText = new HashMap<>();
    private int[] codesByNumberIndex = {};
    private volatile long[] numbers = {};
    private @Nullable String[] texts = {};
    private volatile int nullCode = -1;
    private volatile boolean hasOnlyNumbers = true;
    private volatile double magnitude;
    private volatile int size;
    private volatile long textBytes;
    private volatile @Nullable DenseCodes denseCodes;

    /** The size at which denseCodes was last computed. */
    private volatile int denseSize;

    public ValueDictionary(SqlType type) {
        this(type, Long.MAX_VALUE, _ -> {});
    }

    /** Once its texts exceed maxTextBytes, {@link ColumnForm#convert} adds no further column to it. textListener gets the bytes of each new text. */
    ValueDictionary(SqlType type, long maxTextBytes, LongConsumer textListener) {
        this.textListener = textListener;
        this.maxTextBytes = maxTextBytes;
        this.type = type;
    }

    public int size() {
        return size;
    }

    /** Estimates the heap that the dictionary occupies. */
    public long getByteCount() {
        DenseCodes dense = denseCodes;
        return (long) BYTES_PER_SLOT * numbers.length + textBytes + (dense == null ? 0 : dense.getByteCount());
    }

    /** Returns the part of {@link #getByteCount} that text values occupy. */
    long getTextBytes() {
        return textBytes;
    }

    /** Throws {@link UnsupportedAggregationException} if the texts exceed their limit. */
    void verifyTextBytes() {
        if (textBytes > maxTextBytes) {
            throw new UnsupportedAggregationException(
                    "A dictionary exceeds the memory limit: textBytes=%d, maxTextBytes=%d"
                            .formatted(textBytes, maxTextBytes));
        }
    }

    /** Returns the code of each value, and adds the values that are new. */
    public long[] encode(ColumnVector vector) {
        long[] codes = PackedColumn.toNumbers(vector);
        if (codes == null) {
            return encodeEachRow(vector);
        }
        encodeNumbers(codes);
        return codes;
    }

    /** Replaces numbers by their codes. If they outnumber the codes, it holds the lock only to look up the distinct values. */
    void encodeNumbers(long[] values) {
        if (values.length < size) {
            encodeDistinctNumbers(values);
            return;
        }
        long[] distinctValues = LongIndex.replaceWithIndexes(values);
        encodeDistinctNumbers(distinctValues);
        for (int row = 0; row < values.length; row++) {
            values[row] = distinctValues[(int) values[row]];
        }
    }

    /** Like {@link #encodeNumbers}, but it looks up every value. Several threads can look up known values at once. */
    void encodeDistinctNumbers(long[] values) {
        BitSet missing = new BitSet();
        indexLock.readLock().lock();
        try {
            for (int row = 0; row < values.length; row++) {
                int code = values[row] == PackedColumn.NULL ? nullCode : findCode(values[row]);
                if (code < 0) {
                    missing.set(row);
                } else {
                    values[row] = code;
                }
            }
        } finally {
            indexLock.readLock().unlock();
        }
        if (!missing.isEmpty()) {
            addValues(() -> missing.stream()
                    .forEach(row ->
                            values[row] = values[row] == PackedColumn.NULL ? addNull() : addNumber(values[row])));
        }
    }

    /** Returns -1 for an absent number. The caller holds indexLock. */
    private int findCode(long number) {
        int index = numberIndex.findIndex(number);
        return index < 0 ? -1 : codesByNumberIndex[index];
    }

    private synchronized void addValues(Runnable addition) {
        indexLock.writeLock().lock();
        try {
            addition.run();
        } finally {
            indexLock.writeLock().unlock();
        }
    }

    /** Returns the codes that exist now, or null if the dictionary is empty, large or not dense. It takes no lock. */
    @Nullable
    DenseCodes findDenseCodes() {
        int codeCount = size;
        if (codeCount != denseSize) {
            denseCodes = (hasOnlyNumbers && codeCount <= MAX_DENSE_SIZE) ? DenseCodes.find(numbers, codeCount) : null;
            denseSize = codeCount;
        }
        return denseCodes;
    }

    /** Returns the values of codes. Decimals are text if one of them exceeds 64 bits. */
    public synchronized ColumnVector decode(long[] codes) {
        boolean isText = type.isExactNumber()
                ? !codesByText.isEmpty() && Arrays.stream(codes).anyMatch(code -> getText((int) code) != null)
                : isTextType(type);
        long[] source = numbers;
        int missingCode = nullCode;
        if (isText) {
            List<@Nullable String> values = new ArrayList<>(codes.length);
            for (long code : codes) {
                String text = getText((int) code);
                values.add(text != null || code == missingCode ? text : Long.toString(source[(int) code]));
            }
            return new ColumnVector.Texts(values);
        }
        long[] values = new long[codes.length];
        BitSet nulls = new BitSet();
        for (int row = 0; row < codes.length; row++) {
            if (codes[row] == missingCode) {
                nulls.set(row);
            } else {
                values[row] = source[(int) codes[row]];
            }
        }
        return new ColumnVector.Longs(values, nulls);
    }

    /** Returns the value of each existing code, with {@link PackedColumn#NULL} for NULL. The array is shared. */
    long[] getNumbers() {
        if (!hasOnlyNumbers) {
            throw new UnsupportedAggregationException(
                    "A value is not a 64-bit integer: type=" + type.getDuckDbType(), type.isExactNumber());
        }
        return numbers;
    }

    /** Replaces the first count codes by their {@link #getNumbers numbers}. */
    void replaceWithNumbers(long[] codes, int count) {
        long[] source = getNumbers();
        for (int index = 0; index < count; index++) {
            codes[index] = source[(int) codes[index]];
        }
    }

    /** Replaces NULL among the first count codes by a code. */
    void encodeNulls(long[] codes, int count) {
        if (nullCode < 0) {
            addValues(this::addNull);
        }
        PackedColumn.replace(codes, count, PackedColumn.NULL, nullCode);
    }

    /** Returns whether {@link #createComparator} supports a type. */
    static boolean hasComparator(SqlType type) {
        return type.hasDistinctEqualValues() ? !isTextType(type) : type.equals(SqlType.TEXT);
    }

    /** Compares the values of two existing codes other than NULL's. Text is ordered by code points, and NaN is the greatest number. */
    synchronized IntBinaryOperator createComparator() {
        long[] bits = numbers;
        @Nullable String[] strings = texts;
        return switch (type.kind()) {
            case REAL ->
                (first, second) -> Float.compare(
                        Float.intBitsToFloat((int) bits[first]), Float.intBitsToFloat((int) bits[second]));
            case DOUBLE ->
                (first, second) ->
                        Double.compare(Double.longBitsToDouble(bits[first]), Double.longBitsToDouble(bits[second]));
            default ->
                (first, second) -> compareCodePoints(
                        Objects.requireNonNull(strings[first]), Objects.requireNonNull(strings[second]));
        };
    }

    static int compareCodePoints(String first, String second) {
        for (int index = 0; index < Math.min(first.length(), second.length()); index++) {
            if (first.charAt(index) != second.charAt(index)) {
                return Integer.compare(first.codePointAt(index), second.codePointAt(index));
            }
        }
        return Integer.compare(first.length(), second.length());
    }

    /** Replaces each code by its number, or by the hash of its text. */
    synchronized void replaceWithHashes(long[] codes) {
        long[] source = numbers;
        for (int row = 0; row < codes.length; row++) {
            String text = getText((int) codes[row]);
            codes[row] = text == null ? source[(int) codes[row]] : text.hashCode();
        }
    }

    boolean hasOnlyNumbers() {
        return hasOnlyNumbers;
    }

    /** Returns a bound on the absolute values of the numbers. */
    double getMagnitude() {
        return magnitude;
    }

    /** Returns the code of NULL, or -1 if no value was NULL. */
    int getNullCode() {
        return nullCode;
    }

    /** Returns whether vectors of a type hold text. */
    public static boolean isTextType(SqlType type) {
        return !isOrderedInteger(type) && type.kind() != SqlType.Kind.REAL && type.kind() != SqlType.Kind.DOUBLE;
    }

    /** Returns whether the values of a type compare like the integers that represent them. */
    public static boolean isOrderedInteger(SqlType type) {
        return switch (type.kind()) {
            case BOOLEAN, DATE, TIMESTAMP, TIMESTAMPTZ -> true;
            default -> type.isExactNumber();
        };
    }

    private long[] encodeEachRow(ColumnVector vector) {
        long[] codes = new long[vector.size()];
        addValues(() -> {
            switch (vector) {
                case ColumnVector.Longs longs ->
                    Arrays.setAll(codes, row -> longs.isNull(row) ? addNull() : addNumber(longs.get(row)));
                case ColumnVector.Texts strings -> encodeTexts(strings, codes);
            }
        });
        return codes;
    }

    /** Vectors repeat the same String objects, so most rows need no comparison of characters. */
    @SuppressWarnings("ReferenceEquality") // An equal copy only misses the cache.
    private void encodeTexts(ColumnVector.Texts strings, long[] codes) {
        @Nullable String[] recentTexts = new String[RECENT_TEXT_COUNT];
        int[] recentCodes = new int[RECENT_TEXT_COUNT];
        for (int row = 0; row < codes.length; row++) {
            String text = strings.get(row);
            if (text == null) {
                codes[row] = addNull();
                continue;
            }
            int slot = text.hashCode() & (RECENT_TEXT_COUNT - 1);
            if (recentTexts[slot] != text) {
                recentTexts[slot] = text;
                recentCodes[slot] = addText(text);
            }
            codes[row] = recentCodes[slot];
        }
    }

    private int addNull() {
        if (nullCode < 0) {
            nullCode = append(PackedColumn.NULL);
        }
        return nullCode;
    }

    private int addNumber(long value) {
        long number = type.hasDistinctEqualValues() ? removeNanPayload(value) : value;
        int previousSize = numberIndex.getSize();
        int index = numberIndex.add(number);
        if (index == previousSize) {
            if (index == codesByNumberIndex.length) {
                codesByNumberIndex = Arrays.copyOf(codesByNumberIndex, 2 * index + 4);
            }
            if (number == PackedColumn.NULL) {
                hasOnlyNumbers = false;
            }
            magnitude = Math.max(magnitude, Math.abs((double) number));
            codesByNumberIndex[index] = append(number);
        }
        return codesByNumberIndex[index];
    }

    private int addText(String text) {
        Integer existingCode = codesByText.get(text);
        if (existingCode != null) {
            return existingCode;
        }
        if (type.isExactNumber() && new BigInteger(text).bitLength() < Long.SIZE) {
            return addNumber(Long.parseLong(text));
        }
        hasOnlyNumbers = false;
        int code = append(0);
        if (code >= texts.length) {
            texts = Arrays.copyOf(texts, numbers.length);
        }
        texts[code] = text;
        codesByText.put(text, code);
        textBytes = textBytes + TEXT_OVERHEAD_BYTES + text.length();
        textListener.accept(TEXT_OVERHEAD_BYTES + text.length());
        return code;
    }

    private int append(long number) {
        int code = size;
        long[] target = code < numbers.length ? numbers : Arrays.copyOf(numbers, 2 * code + 4);
        target[code] = number;
        numbers = target;
        size = code + 1;
        return code;
    }

    private @Nullable String getText(int code) {
        return code < texts.length ? texts[code] : null;
    }

    /** The text of a NaN shows its sign, but not its payload. */
    private long removeNanPayload(long bits) {
        if (type.kind() == SqlType.Kind.REAL) {
            return Float.isNaN(Float.intBitsToFloat((int) bits))
                    ? ((int) bits & Integer.MIN_VALUE) | Float.floatToIntBits(Float.NaN)
                    : bits;
        }
        return Double.isNaN(Double.longBitsToDouble(bits))
                ? (bits & Long.MIN_VALUE) | Double.doubleToLongBits(Double.NaN)
                : bits;
    }
}
