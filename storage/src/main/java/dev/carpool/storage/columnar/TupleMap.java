package dev.carpool.storage.columnar;

import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Everything that an aggregate needs from one column, in one lookup. It maps a code to -1 if a conjunct rejects the
 * value, and otherwise to the index of the tuple of grouping keys that the value yields.
 */
final class TupleMap extends CodeMap {
    private final List<CodedExpression> conjuncts;
    private final List<CodedExpression> keys;

    /** For each key, numbers the pairs of a tuple of the preceding keys and this key's code. */
    private final List<LongIndex> prefixIndexes;

    /** Whether a key is the column itself, so that each accepted code has a tuple of its own. */
    private final boolean isInjective;

    /** For each key and tuple, the code of the key's value. */
    private final int[][] keyCodes;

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

    ValueDictionary getKeyValues(int keyIndex) {
        return keys.get(keyIndex).values();
    }

    /** Returns a shared array with the code of one key's value for each existing tuple. */
    synchronized int[] getKeyCodes(int keyIndex) {
        return keyCodes[keyIndex];
    }

    @Override
    int[] computeEntries(int start, int end, @Nullable LookupTables tables) {
        int[] entries = new int[end - start];
        for (CodedExpression conjunct : conjuncts) {
            long[] flags = LongStream.range(start, end).toArray();
            conjunct.mapToFlags(flags, flags.length, tables);
            for (int index = 0; index < flags.length; index++) {
                entries[index] |= (int) flags[index] - 1;
            }
        }
        long[][] codes = new long[keys.size()][];
        for (int keyIndex = 0; keyIndex < codes.length; keyIndex++) {
            codes[keyIndex] = LongStream.range(start, end).toArray();
            keys.get(keyIndex).mapCodes(codes[keyIndex], entries.length, tables);
        }
        int newTupleCount = tupleCount;
        boolean hasRejected = isFiltering;
        for (int index = 0; index < entries.length; index++) {
            if (entries[index] < 0) {
                hasRejected = true;
                continue;
            }
            entries[index] = isInjective ? newTupleCount : findTuple(codes, index);
            if (entries[index] == newTupleCount) {
                addTuple(newTupleCount++, codes, index);
            }
        }
        tupleCount = newTupleCount;
        isFiltering = hasRejected;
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
