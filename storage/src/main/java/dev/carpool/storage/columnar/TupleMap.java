package dev.carpool.storage.columnar;

import dev.carpool.transport.codec.multiset.LongIndex;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Everything that an aggregate needs from one column, in one lookup. It maps a code to {@link #REJECTED} if a conjunct rejects the
 * value, and otherwise to the index of the tuple of grouping keys that the value yields.
 */
final class TupleMap extends CodeMap {
    static final int REJECTED = Integer.MIN_VALUE;

    private final List<CodedExpression> conjuncts;
    private final List<CodedExpression> keys;

    /** For each key, numbers the pairs of a tuple of the preceding keys and this key's code. */
    private final List<LongIndex> prefixIndexes;

    /** Whether a key is the column itself, so that each accepted code has a tuple of its own. */
    private final boolean isInjective;

    /** For each key and tuple, the code of the key's value. */
    private final int[][] keyCodes;

    private volatile byte[] acceptedFlags = {};
    private volatile int[] acceptedCodes = {};
    private volatile int tupleCount;
    private volatile boolean isFiltering;

    TupleMap(ValueDictionary input, List<CodedExpression> conjuncts, List<CodedExpression> keys) {
        super(input);
        this.conjuncts = conjuncts;
        this.keys = keys;
        this.prefixIndexes = Stream.generate(LongIndex::new).limit(keys.size()).toList();
        this.isInjective = keys.stream().anyMatch(key -> key.maps().isEmpty());
        this.keyCodes = new int[keys.size()][0];
    }

    /** Returns a bound on the entries that {@link #getEntries} has returned so far. */
    int getTupleCount() {
        return tupleCount;
    }

    /** Returns whether {@link #getEntries} may have returned a negative entry so far. */
    boolean isFiltering() {
        return isFiltering;
    }

    boolean hasConjuncts() {
        return !conjuncts.isEmpty();
    }

    /** Returns 1 for each accepted code that {@link #getEntries} has covered. Unlike the entries, it fits the first-level cache. */
    byte[] getFlags() {
        return acceptedFlags;
    }

    /** Returns the ascending codes that {@link #getFlags} accepts, if the map has conjuncts. */
    int[] getAcceptedCodes() {
        return acceptedCodes;
    }

    /** Returns the share of the covered codes that the conjuncts accept. */
    double getAcceptedShare() {
        return (double) acceptedCodes.length / Math.max(1, acceptedFlags.length);
    }

    ValueDictionary getKeyValues(int keyIndex) {
        return keys.get(keyIndex).values();
    }

    /** Returns a shared array with the code of one key's value for each existing tuple. */
    synchronized int[] getKeyCodes(int keyIndex) {
        return keyCodes[keyIndex];
    }

    @Override
    int[] computeEntries(int start, int end, @Nullable LookupTables tables) {
        long[] accepted = new long[end - start];
        Arrays.setAll(accepted, index -> (long) start + index);
        int count = accepted.length;
        long[] flags = new long[count];
        for (CodedExpression conjunct : conjuncts) {
            System.arraycopy(accepted, 0, flags, 0, count);
            conjunct.mapToNumbers(flags, count, end, tables);
            int keptCount = 0;
            for (int index = 0; index < count; index++) {
                accepted[keptCount] = accepted[index];
                keptCount += (int) Flags.isTrue(flags[index]);
            }
            count = keptCount;
        }
        long[][] codes = new long[keys.size()][];
        for (int keyIndex = 0; keyIndex < codes.length; keyIndex++) {
            codes[keyIndex] = Arrays.copyOf(accepted, count);
            keys.get(keyIndex).mapCodes(codes[keyIndex], count, end, tables);
        }
        int[] entries = new int[end - start];
        Arrays.fill(entries, REJECTED);
        int newTupleCount = tupleCount;
        byte[] newFlags = Arrays.copyOf(acceptedFlags, end);
        for (int index = 0; index < count; index++) {
            int tuple = isInjective ? newTupleCount : findTuple(codes, index);
            entries[(int) accepted[index] - start] = tuple;
            newFlags[(int) accepted[index]] = 1;
            if (tuple == newTupleCount) {
                addTuple(newTupleCount++, codes, index);
            }
        }
        tupleCount = newTupleCount;
        acceptedFlags = newFlags;
        if (hasConjuncts()) {
            acceptedCodes = IntStream.concat(
                            Arrays.stream(acceptedCodes),
                            Arrays.stream(accepted, 0, count).mapToInt(code -> (int) code))
                    .toArray();
        }
        isFiltering = isFiltering || count < entries.length;
        return entries;
    }

    private int findTuple(long[][] codes, int index) {
        int tuple = 0;
        for (int keyIndex = 0; keyIndex < codes.length; keyIndex++) {
            tuple = prefixIndexes.get(keyIndex).add(LongIndex.toPairKey(tuple, (int) codes[keyIndex][index]));
        }
        return tuple;
    }

    private void addTuple(int tuple, long[][] codes, int index) {
        for (int keyIndex = 0; keyIndex < codes.length; keyIndex++) {
            if (tuple == keyCodes[keyIndex].length) {
                keyCodes[keyIndex] = Arrays.copyOf(keyCodes[keyIndex], 2 * tuple + 4);
            }
            keyCodes[keyIndex][tuple] = (int) codes[keyIndex][index];
        }
    }
}
