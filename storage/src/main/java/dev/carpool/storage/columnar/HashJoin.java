package dev.carpool.storage.columnar;

import dev.carpool.core.expression.Expression.Column;
import dev.carpool.transport.codec.multiset.LongIndex;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A hash table of one block's rows, which finds those whose keys equal another block's and are not NULL. It is not thread-safe. */
final class HashJoin {
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final double MAX_COMBINED_KEY = 0x1p62;

    /** The keys are their own slots if they are fewer than this, or than the slots of a hash table. */
    private static final int MIN_DIRECT_SLOT_COUNT = 1 << 16;

    /** The rows and the gathered columns of this many pairs stay in a core's cache. */
    private static final int MAX_BATCH_PAIRS = 32_768;

    private final List<Digit> digits = new ArrayList<>();
    private final long[] buildKeys;

    /** Each slot has its first row plus 1, and each row the next one of its slot. */
    private final int[] firstRows;

    private final int[] nextRows;
    private final long multiplier;
    private final int shift;

    /**
     * One column of the combined keys. A key is negative once a column is NULL, or has a value that no built row has.
     *
     * @param dictionary null if the values are numbers
     * @param numbering null unless the combined keys would overflow
     */
    private record Digit(
            @Nullable ValueDictionary dictionary,
            long minimum,
            long maximum,
            @Nullable Numbering numbering) {}

    /** Numbers the distinct combinations of a combined key and a further value. */
    private record Numbering(LongIndex prefixes, LongIndex values, LongIndex pairs) {
        long addPair(long prefix, long value) {
            return pairs.add(LongIndex.toPairKey(prefixes.add(prefix), values.add(value)));
        }

        long findPair(long prefix, long value) {
            int prefixIndex = prefixes.findIndex(prefix);
            int valueIndex = values.findIndex(value);
            return (prefixIndex | valueIndex) < 0 ? -1 : pairs.findIndex(LongIndex.toPairKey(prefixIndex, valueIndex));
        }
    }

    HashJoin(Block build, List<Column> keys) {
        buildKeys = new long[build.getRowCount()];
        double keyCount = 1;
        for (Column key : keys) {
            ValueDictionary dictionary =
                    ValueDictionary.isOrderedInteger(key.type()) ? null : new ValueDictionary(key.type());
            PackedColumn column = build.getColumn(new ColumnForm(key.name(), null, dictionary));
            long minimum = Math.max(column.minimum, PackedColumn.NULL + 1);
            long maximum = Math.max(column.maximum, minimum);
            long span = maximum - minimum;
            Numbering numbering = (span < 0 || keyCount * ((double) span + 1) >= MAX_COMBINED_KEY)
                    ? new Numbering(new LongIndex(), new LongIndex(), new LongIndex())
                    : null;
            digits.add(new Digit(dictionary, minimum, maximum, numbering));
            appendDigit(digits.getLast(), column, buildKeys, true);
            keyCount = numbering != null ? numbering.pairs().getSize() : keyCount * ((double) span + 1);
        }

        int hashedSlotCount = Integer.highestOneBit(buildKeys.length + 1) << 2;
        boolean isDirect = keyCount <= Math.max(hashedSlotCount, MIN_DIRECT_SLOT_COUNT);
        multiplier = isDirect ? 1 : HASH_MULTIPLIER;
        shift = isDirect ? 0 : Long.numberOfLeadingZeros(hashedSlotCount - 1);
        firstRows = new int[isDirect ? (int) keyCount + 1 : hashedSlotCount];
        nextRows = new int[buildKeys.length];
        for (int row = buildKeys.length - 1; row >= 0; row--) {
            if (buildKeys[row] >= 0) {
                int slot = getSlot(buildKeys[row]);
                nextRows[row] = firstRows[slot];
                firstRows[slot] = row + 1;
            }
        }
    }

    /** Passes on the probed and the built rows of all pairs, in non-empty batches and in the order of the probed rows. */
    void findPairs(Block probe, List<Column> keys, BiConsumer<int[], int[]> output) {
        long[] probeKeys = combineKeys(probe, keys);
        int[] candidates = findCandidates(probeKeys);
        int[] probeRows = new int[Math.min(probeKeys.length, MAX_BATCH_PAIRS)];
        int[] buildRows = new int[probeRows.length];
        int count = 0;
        for (int row = 0; row < probeKeys.length; row++) {
            for (int other = candidates[row] - 1; other >= 0; other = nextRows[other] - 1) {
                if (buildKeys[other] != probeKeys[row]) {
                    continue;
                }
                if (count == MAX_BATCH_PAIRS) {
                    output.accept(probeRows.clone(), buildRows.clone());
                    count = 0;
                } else if (count == probeRows.length) {
                    probeRows = Arrays.copyOf(probeRows, Math.min(2 * count, MAX_BATCH_PAIRS));
                    buildRows = Arrays.copyOf(buildRows, probeRows.length);
                }
                probeRows[count] = row;
                buildRows[count++] = other;
            }
        }
        if (count > 0) {
            output.accept(Arrays.copyOf(probeRows, count), Arrays.copyOf(buildRows, count));
        }
    }

    /** Sets the mark of each probed row that has a partner. */
    void markProbedRows(Block probe, List<Column> keys, boolean[] marks) {
        long[] probeKeys = combineKeys(probe, keys);
        int[] candidates = findCandidates(probeKeys);
        for (int row = 0; row < probeKeys.length; row++) {
            marks[row] = findPartner(candidates[row], probeKeys[row]) >= 0;
        }
    }

    /** Sets the mark of each built row that has a partner. Only this method may have set any of them. */
    void markBuiltRows(Block probe, List<Column> keys, boolean[] marks) {
        long[] probeKeys = combineKeys(probe, keys);
        int[] candidates = findCandidates(probeKeys);
        for (int row = 0; row < probeKeys.length; row++) {
            for (int other = findPartner(candidates[row], probeKeys[row]);
                    other >= 0 && !marks[other];
                    other = findPartner(nextRows[other], probeKeys[row])) {
                marks[other] = true;
            }
        }
    }

    /** Returns the first row with a key in a chain that starts at the row candidate - 1, or -1. */
    private int findPartner(int candidate, long key) {
        int row = candidate - 1;
        while (row >= 0 && buildKeys[row] != key) {
            row = nextRows[row] - 1;
        }
        return row;
    }

    /** Loading all first candidates beforehand overlaps their cache misses. */
    private int[] findCandidates(long[] keys) {
        int[] candidates = new int[keys.length];
        for (int row = 0; row < keys.length; row++) {
            int isValid = (int) (~keys[row] >> 63);
            candidates[row] = firstRows[getSlot(keys[row]) & isValid] & isValid;
        }
        return candidates;
    }

    private int getSlot(long key) {
        return (int) ((key * multiplier) >>> shift);
    }

    private long[] combineKeys(Block probe, List<Column> keys) {
        long[] combined = new long[probe.getRowCount()];
        for (int index = 0; index < keys.size(); index++) {
            Digit digit = digits.get(index);
            appendDigit(
                    digit,
                    probe.getColumn(new ColumnForm(keys.get(index).name(), null, digit.dictionary())),
                    combined,
                    false);
        }
        return combined;
    }

    private static void appendDigit(Digit digit, PackedColumn column, long[] keys, boolean isBuilding) {
        long nullCode = column.dictionary == null ? -1 : column.dictionary.getNullCode();
        Numbering numbering = digit.numbering();
        long[] values = ScanCursor.borrowVector();
        for (int start = 0; start < keys.length; start += values.length) {
            int count = Math.min(values.length, keys.length - start);
            column.readRange(start, count, values);
            if (nullCode >= 0) {
                PackedColumn.replace(values, count, nullCode, PackedColumn.NULL);
            }
            if (numbering == null) {
                appendValues(values, count, digit.minimum(), digit.maximum(), keys, start);
            }
            for (int index = 0; numbering != null && index < count; index++) {
                long key = keys[start + index];
                keys[start + index] = (key < 0 || values[index] == PackedColumn.NULL)
                        ? -1
                        : isBuilding ? numbering.addPair(key, values[index]) : numbering.findPair(key, values[index]);
            }
        }
        ScanCursor.returnVector(values);
    }

    private static void appendValues(long[] values, int count, long minimum, long maximum, long[] keys, int start) {
        long radix = maximum - minimum + 1;
        for (int index = 0; index < count; index++) {
            long key = keys[start + index];
            long isOutside = Flags.isLess(values[index], minimum) | Flags.isLess(maximum, values[index]);
            keys[start + index] = (key * radix + values[index] - minimum) | -isOutside | (key >> 63);
        }
    }
}
