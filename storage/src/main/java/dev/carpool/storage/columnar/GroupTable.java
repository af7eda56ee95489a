package dev.carpool.storage.columnar;

import dev.carpool.storage.columnar.AggregationPlan.KeyPart;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the group of each row. A group's key is a number in a mixed radix. Its low digits are the tuples of the key parts
 * that vary by row. Its highest digit, the outer index, numbers the combinations of the site's tuple, the date's tuple and
 * the number keys that have occurred. While the keys are dense, key + 1 is the group, and scans compute its accumulators'
 * position in place of the key. Otherwise a hash table numbers the keys.
 * Group 0 receives the rows with a negative key, which a filter has rejected.
 */
final class GroupTable {
    private static final int MIN_DENSE_GROUPS = 256;
    private static final int MAX_CACHED_KEY_COUNT = 1 << 16;
    private static final double MAX_KEY = 0x1p62;

    /** Clearing and inspecting this many accumulators costs about as much as hashing one row's key. */
    private static final int DENSE_VALUES_PER_ROW = 4;

    private final boolean isSequential;

    private final List<KeyPart> parts;
    private final Accumulators accumulators;
    private final long maxDenseValueCount;

    private final TupleIndex outerIndex;

    /** The weight of each part's digit, then that of the outer index. */
    private long[] weights;

    /** Null while the keys are dense. */
    private @Nullable TupleIndex hashTable;

    /** The position of each small key that the hash table has, or 0. Only a table whose groups keep their numbers has any. */
    private int[] cachedPositions = {};

    /** For a sequential table, the latest group with each combination of the parts' tuples. */
    private int[] recentGroups = {};

    private long rowCount;
    private int expectedOuterCount;

    /**
     * @param maxDenseBytes with 0, a group never changes its number
     * @param isSequential whether there is one number key, whose equal values are adjacent among the rows of each outer index's
     *     site and date tuples, and the tuples of the parts do not grow after the first row
     */
    GroupTable(AggregationPlan.Steps steps, Accumulators accumulators, long maxDenseBytes, boolean isSequential) {
        this.isSequential = isSequential;
        this.parts = steps.parts();
        this.accumulators = accumulators;
        this.maxDenseValueCount = maxDenseBytes / Long.BYTES;
        outerIndex = new TupleIndex(steps.numberKeys().size());
        weights = new long[parts.size() + 1];
        Arrays.fill(weights, 1);
        hashTable = maxDenseBytes == 0 ? createHashTable() : null;
    }

    /** Prepares for more rows, which probably have at least minOuterCount outer indexes, and for the tuples that the parts have now. */
    void reserve(int addedRowCount, int minOuterCount) {
        expectedOuterCount = Math.max(expectedOuterCount, minOuterCount);
        rowCount += addedRowCount;
        long[] newWeights = weights.clone();
        for (int part = 0; part < parts.size(); part++) {
            long radix = weights[part + 1] / weights[part];
            int tupleCount =
                    parts.get(part).isConstant() ? 1 : parts.get(part).map().getTupleCount();
            if (tupleCount > radix) {
                radix = outerIndex.size() == 0 ? tupleCount : (long) tupleCount + tupleCount / 8;
            }
            verifyKeyRange((double) newWeights[part] * (double) radix * (outerIndex.size() + 1));
            newWeights[part + 1] = newWeights[part] * radix;
        }
        boolean isDense = isDense(newWeights, hashTable == null ? 1 : 2);
        if (!Arrays.equals(weights, newWeights) || (isDense && hashTable != null)) {
            rebuild(newWeights, isDense);
        }
    }

    /** Returns the factor of a part's tuple in the keys that {@link #findGroups} takes. */
    long getWeight(int part) {
        return hashTable == null ? weights[part] * accumulators.getStride() : weights[part];
    }

    /** Returns whether adding {@link TupleMap#REJECTED} times its weight to a key, for any parts, makes the key negative. */
    boolean hasSmallKeys() {
        return (outerIndex.size() + 1.0) * (double) getWeight(parts.size()) * parts.size() < Integer.MAX_VALUE;
    }

    /**
     * Writes the part of each row's key that its outer index contributes.
     *
     * @param constantTuples the result of {@link #addConstantTuple}
     */
    void startKeys(long constantTuples, long[][] numberKeys, int count, long[] keys) {
        if (isSequential) {
            outerIndex.appendAll(constantTuples, numberKeys[0], count, keys);
        } else {
            outerIndex.addAll(constantTuples, numberKeys, count, keys);
        }
        verifyKeyRange((double) weights[parts.size()] * outerIndex.size());
        if (hashTable == null && !isDense(weights, 1)) {
            rebuild(weights, false);
        }
        long weight = getWeight(parts.size());
        long origin = getOrigin();
        for (int index = 0; index < count; index++) {
            keys[index] = origin + keys[index] * weight;
        }
    }

    /** Appends the tuple of the next constant part. There are at most two. */
    static long addConstantTuple(long constantTuples, int tuple) {
        return constantTuples << Integer.SIZE | tuple;
    }

    /**
     * Replaces a vector of keys by the positions of their groups' accumulators, and adds the groups that are new.
     *
     * @param hasRejectedRows whether a key may be negative
     */
    void findGroups(long[] keys, int count, boolean hasRejectedRows) {
        TupleIndex index = hashTable;
        long stride = accumulators.getStride();
        if (index == null) {
            for (int row = 0; hasRejectedRows && row < count; row++) {
                keys[row] &= ~(keys[row] >> 63);
            }
        } else if (isSequential && weights[parts.size()] <= MAX_CACHED_KEY_COUNT) {
            findRecentGroups(index, keys, count);
        } else if (!findCachedPositions(keys, count)) {
            for (int row = 0; row < count; row++) {
                keys[row] |= keys[row] >> 63;
            }
            long[] groups = ScanCursor.borrowVector();
            index.addAll(0, new long[][] {keys}, count, groups);
            for (int row = 0; row < count && cachedPositions.length > 0; row++) {
                if (keys[row] >= 0 && keys[row] < cachedPositions.length - 1) {
                    cachedPositions[(int) keys[row] + 1] = (int) (groups[row] * stride);
                }
            }
            for (int row = 0; row < count; row++) {
                keys[row] = (groups[row] & ~(keys[row] >> 63)) * stride;
            }
            ScanCursor.returnVector(groups);
        }
        accumulators.reserve(index == null ? 1 + (int) (getOuterCapacity() * weights[parts.size()]) : index.size());
    }

    long getByteCount() {
        return outerIndex.getByteCount() + (hashTable == null ? 0 : hashTable.getByteCount());
    }

    /** Returns the code or number of each key of the plan, for some groups. */
    List<long[]> readKeys(List<AggregationPlan.KeySource> sources, int[] groups) {
        int[][] digits = splitKeys(groups);
        int[] outerIndexes = digits[parts.size()];
        List<long[]> columns = new ArrayList<>();
        for (AggregationPlan.KeySource source : sources) {
            long[] values = new long[groups.length];
            if (source.partIndex() < 0) {
                for (int row = 0; row < values.length; row++) {
                    values[row] = outerIndex.getValue(outerIndexes[row], source.keyIndex());
                }
            } else {
                KeyPart part = parts.get(source.partIndex());
                int[] tuples = part.isConstant()
                        ? readConstantTuples(source.partIndex(), outerIndexes)
                        : digits[source.partIndex()];
                int[] codes = part.map().getKeyCodes(source.keyIndex());
                for (int row = 0; row < values.length; row++) {
                    values[row] = codes[tuples[row]];
                }
            }
            columns.add(values);
        }
        return columns;
    }

    /** The rows of an outer index are adjacent, so a key that has a group has the latest one with its low digits. */
    private void findRecentGroups(TupleIndex index, long[] keys, int count) {
        long weight = weights[parts.size()];
        recentGroups = recentGroups.length == weight ? recentGroups : new int[(int) weight];
        long stride = accumulators.getStride();
        long outerKey = 0;
        for (int row = 0; row < count; row++) {
            long key = keys[row];
            int group = 0;
            if (key >= 0) {
                if (Long.compareUnsigned(key - outerKey, weight) >= 0) {
                    outerKey = Long.compareUnsigned(key - outerKey, 2 * weight) < 0
                            ? outerKey + weight
                            : key - key % weight;
                }
                group = recentGroups[(int) (key - outerKey)];
                if (index.getValue(group, 0) != key) {
                    group = index.appendValue(key);
                    recentGroups[(int) (key - outerKey)] = group;
                }
            }
            keys[row] = group * stride;
        }
    }

    /** Replaces the keys by their positions if all of those are cached. Returns whether they were. */
    private boolean findCachedPositions(long[] keys, int count) {
        long keyCount = outerIndex.size() * weights[parts.size()];
        if (maxDenseValueCount > 0 || keyCount >= MAX_CACHED_KEY_COUNT) {
            return false;
        }
        int[] cached = keyCount < cachedPositions.length
                ? cachedPositions
                : Arrays.copyOf(cachedPositions, 2 * (int) keyCount + 1);
        cachedPositions = cached;
        long[] positions = ScanCursor.borrowVector();
        long misses = 0;
        for (int row = 0; row < count; row++) {
            positions[row] = cached[(int) ((keys[row] + 1) & ~(keys[row] >> 63))];
            misses |= (positions[row] - 1) & ~keys[row];
        }
        if (misses >= 0) {
            System.arraycopy(positions, 0, keys, 0, count);
        }
        ScanCursor.returnVector(positions);
        return misses >= 0;
    }

    private int[] readConstantTuples(int part, int[] outerIndexes) {
        int shift = parts.subList(part + 1, parts.size()).stream().anyMatch(KeyPart::isConstant) ? Integer.SIZE : 0;
        int[] tuples = new int[outerIndexes.length];
        for (int row = 0; row < tuples.length; row++) {
            tuples[row] = (int) (outerIndex.getPrefix(outerIndexes[row]) >>> shift);
        }
        return tuples;
    }

    private int[][] splitKeys(int[] groups) {
        long[] keys = new long[groups.length];
        TupleIndex index = hashTable;
        for (int row = 0; row < keys.length; row++) {
            keys[row] = index == null ? groups[row] - 1 : index.getValue(groups[row], 0);
        }
        int[][] digits = new int[parts.size() + 1][];
        int[] zeros = new int[groups.length];
        for (int part = parts.size(); part >= 0; part--) {
            digits[part] = zeros;
            if (part == parts.size() ? outerIndex.size() > 1 : weights[part + 1] > weights[part]) {
                digits[part] = new int[groups.length];
                removeDigits(keys, weights[part], digits[part]);
            }
        }
        return digits;
    }

    private static void removeDigits(long[] keys, long weight, int[] digits) {
        long reciprocal = Long.divideUnsigned(-1L, weight);
        for (int row = 0; row < keys.length; row++) {
            long quotient = ScalarOperator.divideUnsigned(keys[row], weight, reciprocal);
            digits[row] = (int) quotient;
            keys[row] -= quotient * weight;
        }
    }

    /** Returns the key whose digits are all 0. */
    private long getOrigin() {
        return hashTable == null ? accumulators.getStride() : 0;
    }

    private int getOuterCapacity() {
        return Math.max(outerIndex.size(), expectedOuterCount);
    }

    /** A margin above 1 keeps a table from changing its representation back and forth. */
    private boolean isDense(long[] candidateWeights, int margin) {
        double groupCount = (double) getOuterCapacity() * (double) candidateWeights[parts.size()] * margin;
        double valueCount = groupCount * accumulators.getStride();
        return valueCount < maxDenseValueCount
                && !(isSequential && candidateWeights[parts.size()] > 1)
                && (groupCount <= MIN_DENSE_GROUPS
                        || valueCount <= (double) (DENSE_VALUES_PER_ROW * rowCount)
                        || candidateWeights[parts.size()] == 1);
    }

    private void rebuild(long[] newWeights, boolean isDense) {
        int[] groups = hashTable == null
                ? accumulators.findNonEmptyGroups()
                : IntStream.range(1, hashTable.size()).toArray();
        int[][] digits = splitKeys(groups);
        weights = newWeights;
        cachedPositions = new int[0];
        recentGroups = new int[0];
        hashTable = isDense ? null : createHashTable();
        long[] keys = new long[groups.length];
        Arrays.fill(keys, getOrigin());
        for (int part = 0; part < digits.length; part++) {
            long weight = getWeight(part);
            for (int row = 0; row < keys.length; row++) {
                keys[row] += digits[part][row] * weight;
            }
        }
        long[] oldValues = accumulators.removeValues();
        long[] vector = ScanCursor.borrowVector();
        for (int start = 0; start < keys.length; start += vector.length) {
            int count = Math.min(vector.length, keys.length - start);
            System.arraycopy(keys, start, vector, 0, count);
            findGroups(vector, count, false);
            accumulators.restoreValues(oldValues, Arrays.copyOfRange(groups, start, start + count), vector);
        }
        ScanCursor.returnVector(vector);
    }

    /** Returns a table in which the key -1 has group 0. */
    private TupleIndex createHashTable() {
        TupleIndex index = new TupleIndex(1);
        index.addAll(0, new long[][] {{-1}}, 1, new long[1]);
        return index;
    }

    private static void verifyKeyRange(double keyCount) {
        if (keyCount >= MAX_KEY) {
            throw new UnsupportedAggregationException("The keys exceed 62 bits: keyCount=" + keyCount);
        }
    }
}
