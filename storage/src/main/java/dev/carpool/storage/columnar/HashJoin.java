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

    /** The first row of each slot's key, plus 1. A key whose slot is taken has the next free one. */
    private final int[] firstRows;

    /** For each row, the next one with its key, plus 1. */
    private final int[] nextRows;

    private final boolean isDirect;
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
            for (int start = 0; start < buildKeys.length; start += ScanCursor.VECTOR_SIZE) {
                appendDigit(
                        digits.getLast(),
                        column,
                        start,
                        Math.min(ScanCursor.VECTOR_SIZE, buildKeys.length - start),
                        buildKeys,
                        start,
                        true);
            }
            keyCount = numbering != null ? numbering.pairs().getSize() : keyCount * ((double) span + 1);
        }

        int hashedSlotCount = Integer.highestOneBit(buildKeys.length + 1) << 2;
        isDirect = keyCount <= Math.max(hashedSlotCount, MIN_DIRECT_SLOT_COUNT);
        shift = Long.numberOfLeadingZeros(hashedSlotCount - 1);
        firstRows = new int[isDirect ? (int) keyCount + 1 : hashedSlotCount];
        nextRows = new int[buildKeys.length];
        for (int row = buildKeys.length - 1; row >= 0; row--) {
            if (buildKeys[row] >= 0) {
                int slot = findSlot(buildKeys[row]);
                nextRows[row] = firstRows[slot];
                firstRows[slot] = row + 1;
            }
        }
    }

    /** Passes on the probed and the built rows of all pairs, in non-empty batches and in the order of the probed rows. */
    void findPairs(Block probe, List<Column> keys, BiConsumer<int[], int[]> output) {
        int[] probeRows = new int[Math.min(probe.getRowCount(), MAX_BATCH_PAIRS)];
        int[] buildRows = new int[probeRows.length];
        int count = 0;
        for (Probe vector = new Probe(probe, keys); vector.advance(); ) {
            for (int index = 0; index < vector.count; index++) {
                for (int other = vector.findFirstPartner(index); other >= 0; other = nextRows[other] - 1) {
                    if (count == MAX_BATCH_PAIRS) {
                        output.accept(probeRows.clone(), buildRows.clone());
                        count = 0;
                    } else if (count == probeRows.length) {
                        probeRows = Arrays.copyOf(probeRows, Math.min(2 * count, MAX_BATCH_PAIRS));
                        buildRows = Arrays.copyOf(buildRows, probeRows.length);
                    }
                    probeRows[count] = vector.start + index;
                    buildRows[count++] = other;
                }
            }
        }
        if (count > 0) {
            output.accept(Arrays.copyOf(probeRows, count), Arrays.copyOf(buildRows, count));
        }
    }

    /** Sets the mark of each probed row that has a partner. */
    void markProbedRows(Block probe, List<Column> keys, boolean[] marks) {
        for (Probe vector = new Probe(probe, keys); vector.advance(); ) {
            for (int index = 0; index < vector.count; index++) {
                marks[vector.start + index] = vector.findFirstPartner(index) >= 0;
            }
        }
    }

    /** Sets the mark of each built row that has a partner. Only this method may have set any of them. */
    void markBuiltRows(Block probe, List<Column> keys, boolean[] marks) {
        Probe vector = new Probe(probe, keys);
        vector.skipRepeatedKeys();
        while (vector.advance()) {
            for (int index = 0; index < vector.count; index++) {
                for (int other = vector.findFirstPartner(index);
                        other >= 0 && !marks[other];
                        other = nextRows[other] - 1) {
                    marks[other] = true;
                }
            }
        }
    }

    /** A cursor over the keys of a block, one vector at a time. */
    private final class Probe {
        private final List<PackedColumn> columns = new ArrayList<>();
        private final long[] keys;

        /** The first row of each key's slot plus 1. Loading them all beforehand overlaps their cache misses. */
        private final int[] candidates;

        private int rowCount;
        int start;
        int count;

        Probe(Block block, List<Column> keyColumns) {
            for (int index = 0; index < digits.size(); index++) {
                columns.add(block.getColumn(new ColumnForm(
                        keyColumns.get(index).name(), null, digits.get(index).dictionary())));
            }
            rowCount = block.getRowCount();
            keys = new long[Math.min(rowCount, ScanCursor.VECTOR_SIZE)];
            candidates = new int[keys.length];
        }

        /** Reads one key for each run, if the only key column has runs. The positions are then no row numbers. */
        void skipRepeatedKeys() {
            PackedColumn column = columns.getFirst();
            if (columns.size() == 1 && column.hasRuns()) {
                columns.set(0, PackedColumn.pack(column.getStoredValues(), column.dictionary, null));
                rowCount = column.size;
            }
        }

        /** Returns false after the last row. */
        boolean advance() {
            start += count;
            count = Math.min(keys.length, rowCount - start);
            if (count == 0) {
                return false;
            }
            Arrays.fill(keys, 0);
            for (int index = 0; index < digits.size(); index++) {
                appendDigit(digits.get(index), columns.get(index), start, count, keys, 0, false);
            }
            for (int index = 0; index < count; index++) {
                int validMask = (int) (~keys[index] >> 63);
                candidates[index] = firstRows[getSlot(keys[index]) & validMask] & validMask;
            }
            return true;
        }

        /** Returns a built row with the key at an index of the vector, or -1. */
        int findFirstPartner(int index) {
            int row = candidates[index] - 1;
            return (isDirect || row < 0 || buildKeys[row] == keys[index]) ? row : firstRows[findSlot(keys[index])] - 1;
        }
    }

    /** Returns the slot that has a key, or the free one for it. */
    private int findSlot(long key) {
        int slot = getSlot(key);
        while (!isDirect && firstRows[slot] != 0 && buildKeys[firstRows[slot] - 1] != key) {
            slot = (slot + 1) & (firstRows.length - 1);
        }
        return slot;
    }

    private int getSlot(long key) {
        return (int) (isDirect ? key : (key * HASH_MULTIPLIER) >>> shift);
    }

    /** Appends a vector of a column's rows to the keys from an offset on. */
    private static void appendDigit(
            Digit digit, PackedColumn column, int start, int count, long[] keys, int offset, boolean isBuilding) {
        long[] values = ScanCursor.borrowVector();
        column.readRange(start, count, values);
        if (column.dictionary != null && column.dictionary.getNullCode() >= 0) {
            PackedColumn.replace(values, count, column.dictionary.getNullCode(), PackedColumn.NULL);
        }
        Numbering numbering = digit.numbering();
        if (numbering == null) {
            appendValues(values, count, digit.minimum(), digit.maximum() - digit.minimum(), keys, offset);
        }
        for (int index = 0; numbering != null && index < count; index++) {
            long key = keys[offset + index];
            keys[offset + index] = (key < 0 || values[index] == PackedColumn.NULL)
                    ? -1
                    : isBuilding ? numbering.addPair(key, values[index]) : numbering.findPair(key, values[index]);
        }
        ScanCursor.returnVector(values);
    }

    /** The difference of a value outside the range is negative or above span, even where it wraps around. */
    private static void appendValues(long[] values, int count, long minimum, long span, long[] keys, int offset) {
        for (int index = 0; index < count; index++) {
            long key = keys[offset + index];
            long difference = values[index] - minimum;
            keys[offset + index] = (key * (span + 1) + difference) | ((key | difference | (span - difference)) >> 63);
        }
    }
}
