package dev.carpool.storage.columnar;

import dev.carpool.transport.codec.multiset.LongIndex;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Numbers distinct tuples of 64-bit integers from 0, in the order of their first insertion. A tuple has one prefix, and
 * one integer from each of some vectors. Each prefix has its own hash table, so the rows of one site or week probe a table
 * that fits a core's cache. It is not thread-safe.
 */
final class TupleIndex {

    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final int NARROW_BITS = 31;

    /** This bit is clear if the bits above it identify the tuple, which is then one value of at most NARROW_BITS. */
    private static final long AMBIGUOUS_HASH = 1L << Integer.SIZE;

    private static final int TABLE_OVERHEAD_BYTES = 80;
    private static final int SMALL_VALUE_COUNT = 1 << 15;
    private static final int MIN_SMALL_VALUE = -(1 << 12);

    /** Hashing this many values repays an array of the small ones. */
    private static final int MIN_SMALL_LOOKUPS = 8192;

    private final int width;
    private final List<HashTable> tables = new ArrayList<>();
    private LongIndex prefixes = new LongIndex();
    /** A single value whose offset from this one has NARROW_BITS is identified by its hash. It is chosen near the first value other than NULL. */
    private long origin = PackedColumn.NULL;

    private long tableBytes;

    /** The index of each tuple's table. It is 0 for the tuples beyond the end. */
    private int[] tableIndexes = {};

    private long[] tuples = {};
    private int size;

    private static final class HashTable {
        /** Each slot holds the high half of a hash and an index plus 1, or 0 if it is empty. The hash's high bits select the slot. */
        long[] slots = {};

        int size;

        long lookupCount;

        /** For each small single value, and last for NULL, its index plus 1, or 0 if that is not known. It is empty until there are many lookups. */
        int[] smallIndexes = {};
    }

    TupleIndex(int vectorCount) {
        width = vectorCount;
    }

    int size() {
        return size;
    }

    long getPrefix(int index) {
        return prefixes.getValue(width == 0 ? index : index < tableIndexes.length ? tableIndexes[index] : 0);
    }

    long getValue(int index, int vectorIndex) {
        return tuples[index * width + vectorIndex];
    }

    long getByteCount() {
        return tableBytes + (long) Long.BYTES * tuples.length + (long) Integer.BYTES * tableIndexes.length;
    }

    /** Writes the index of each row's tuple, and adds the new tuples. A run of equal tuples is hashed once. */
    void addAll(long prefix, long[][] vectors, int count, long[] indexes) {
        int tableIndex = addPrefix(prefix);
        if (width == 0) {
            size = tables.size();
            Arrays.fill(indexes, 0, count, tableIndex);
            return;
        }
        HashTable table = tables.get(tableIndex);
        if (width == 1 && isMostlySmall(vectors[0], count)) {
            table.lookupCount += count;
            if (table.lookupCount > MIN_SMALL_LOOKUPS) {
                addSmallValues(tableIndex, vectors[0], count, indexes);
                return;
            }
        }
        hashAll(tableIndex, vectors, count, indexes);
    }

    /**
     * Like {@link #addAll}, without a hash table, for single values that repeat only in adjacent rows of a prefix. An
     * instance must not use both methods.
     */
    void appendAll(long prefix, long[] values, int count, long[] indexes) {
        int tableIndex = addPrefix(prefix);
        int previousSize = size;
        reserveTuples(count);
        long[] target = tuples;
        int last = size - 1;
        if (last < 0 || getPrefix(last) != prefix) {
            target[++last] = values[0];
        }
        long previous = target[last];
        for (int row = 0; row < count; row++) {
            last += (int) Flags.isNonZero(values[row] ^ previous);
            previous = values[row];
            target[last] = previous;
            indexes[row] = last;
        }
        size = last + 1;
        recordTable(tableIndex, previousSize);
    }

    /** Returns the index of a new single value of the first prefix, which {@link #addAll} will not find. */
    int appendValue(long value) {
        reserveTuples(1);
        tuples[size] = value;
        return size++;
    }

    private static boolean isSmall(long value) {
        return Long.compareUnsigned(value - MIN_SMALL_VALUE, SMALL_VALUE_COUNT) < 0;
    }

    /** Samples three of the first count values. */
    private static boolean isMostlySmall(long[] values, int count) {
        return isSmall(values[0])
                ? isSmall(values[count / 2]) || isSmall(values[count - 1])
                : isSmall(values[count / 2]) && isSmall(values[count - 1]);
    }

    private int addPrefix(long prefix) {
        int tableIndex = prefixes.add(prefix);
        if (tableIndex == tables.size()) {
            tables.add(new HashTable());
            tableBytes += TABLE_OVERHEAD_BYTES;
        }
        return tableIndex;
    }

    private void reserveTuples(int addedCount) {
        if ((size + addedCount) * width > tuples.length) {
            tuples = Arrays.copyOf(tuples, Math.max(size + addedCount, 2 * size) * width);
        }
    }

    /** Records the table of the tuples from an index on. */
    private void recordTable(int tableIndex, int firstIndex) {
        if (tableIndex > 0) {
            tableIndexes =
                    size <= tableIndexes.length ? tableIndexes : Arrays.copyOf(tableIndexes, tuples.length / width);
            Arrays.fill(tableIndexes, firstIndex, size, tableIndex);
        }
    }

    /** Hashes only the values that are large, or that it has not seen. */
    private void addSmallValues(int tableIndex, long[] values, int count, long[] indexes) {
        HashTable table = tables.get(tableIndex);
        if (table.smallIndexes.length == 0) {
            table.smallIndexes = new int[SMALL_VALUE_COUNT + 1];
            tableBytes += (long) Integer.BYTES * SMALL_VALUE_COUNT;
        }
        int[] smallIndexes = table.smallIndexes;
        long[] missedRows = ScanCursor.borrowVector();
        int missCount = 0;
        for (int row = 0; row < count; row++) {
            long offset = values[row] - MIN_SMALL_VALUE;
            int entry = (offset & -SMALL_VALUE_COUNT) == 0
                    ? smallIndexes[(int) offset]
                    : values[row] == PackedColumn.NULL ? smallIndexes[SMALL_VALUE_COUNT] : 0;
            indexes[row] = entry - 1L;
            if (entry == 0) {
                missedRows[missCount++] = row;
            }
        }
        if (missCount > 0) {
            long[] missedValues = ScanCursor.borrowVector();
            long[] found = ScanCursor.borrowVector();
            for (int miss = 0; miss < missCount; miss++) {
                missedValues[miss] = values[(int) missedRows[miss]];
            }
            hashAll(tableIndex, new long[][] {missedValues}, missCount, found);
            for (int miss = 0; miss < missCount; miss++) {
                indexes[(int) missedRows[miss]] = found[miss];
                if (isSmall(missedValues[miss])) {
                    smallIndexes[(int) missedValues[miss] - MIN_SMALL_VALUE] = (int) found[miss] + 1;
                } else if (missedValues[miss] == PackedColumn.NULL) {
                    smallIndexes[SMALL_VALUE_COUNT] = (int) found[miss] + 1;
                }
            }
            ScanCursor.returnVector(found);
            ScanCursor.returnVector(missedValues);
        }
        ScanCursor.returnVector(missedRows);
    }

    private void hashAll(int tableIndex, long[][] vectors, int count, long[] indexes) {
        // Until the last loop, indexes holds a flag for each row that starts a run.
        VectorOperations.fill(indexes, count, 0);
        indexes[0] = 1;
        for (long[] vector : vectors) {
            flagChanges(vector, count, indexes);
        }
        long[] runs = ScanCursor.borrowVector();
        boolean isOneRun = VectorOperations.countFlags(indexes, count) == 1;
        int runCount = 0;
        for (int row = 0; row < (isOneRun ? 1 : count); row++) {
            runs[runCount] = row;
            runCount += (int) indexes[row];
        }
        HashTable table = tables.get(tableIndex);
        // A new table is likely to grow as large as its predecessor.
        reserveSlots(
                table,
                Math.max(
                        table.size + runCount,
                        (table.size == 0 && tableIndex > 0) ? tables.get(tableIndex - 1).size : 0));
        reserveTuples(runCount);
        int previousSize = size;
        addRows(table.slots, vectors, runs, runCount);
        table.size += size - previousSize;
        recordTable(tableIndex, previousSize);
        if (isOneRun) {
            VectorOperations.fill(indexes, count, runs[0]);
        } else {
            int run = -1;
            for (int row = 0; row < count; row++) {
                run += (int) indexes[row];
                indexes[row] = runs[run];
            }
        }
        ScanCursor.returnVector(runs);
    }

    /** Like {@link #addAll}, for columns of any length. Returns the index of each row's tuple. */
    int[] addColumns(List<long[]> columns, int rowCount) {
        int[] indexes = new int[rowCount];
        long[][] vectors = new long[width][Math.min(rowCount, ScanCursor.VECTOR_SIZE)];
        long[] found = ScanCursor.borrowVector();
        for (int start = 0; start < rowCount; start += ScanCursor.VECTOR_SIZE) {
            int count = Math.min(ScanCursor.VECTOR_SIZE, rowCount - start);
            for (int column = 0; column < width; column++) {
                System.arraycopy(columns.get(column), start, vectors[column], 0, count);
            }
            addAll(0, vectors, count, found);
            for (int row = 0; row < count; row++) {
                indexes[start + row] = (int) found[row];
            }
        }
        ScanCursor.returnVector(found);
        return indexes;
    }

    private static void flagChanges(long[] vector, int count, long[] flags) {
        for (int row = 1; row < count; row++) {
            flags[row] |= Flags.isNonZero(vector[row] ^ vector[row - 1]);
        }
    }

    /** Replaces rows by the indexes of their tuples. Loading all first slots beforehand overlaps their cache misses. */
    private void addRows(long[] slots, long[][] vectors, long[] rows, int count) {
        long[] hashes = ScanCursor.borrowVector();
        long[] firstEntries = ScanCursor.borrowVector();
        for (int index = 0; origin == PackedColumn.NULL && index < count; index++) {
            long value = vectors[0][(int) rows[index]];

            origin = value == PackedColumn.NULL
                    ? origin
                    : (value >>> NARROW_BITS == 0 || value < 0) ? 0 : value - (1L << (NARROW_BITS - 1));
        }
        computeHashes(vectors, rows, count, hashes);
        int shift = Long.numberOfLeadingZeros(slots.length - 1);
        for (int index = 0; index < count; index++) {
            firstEntries[index] = slots[(int) (hashes[index] >>> shift)];
        }
        for (int index = 0; index < count; index++) {
            int row = (int) rows[index];
            rows[index] = isMatch(firstEntries[index], hashes[index], vectors, row)
                    ? (int) firstEntries[index] - 1
                    : addRow(slots, hashes[index], vectors, row);
        }
        ScanCursor.returnVector(firstEntries);
        ScanCursor.returnVector(hashes);
    }

    private void computeHashes(long[][] vectors, long[] rows, int count, long[] hashes) {
        if (vectors.length == 1) {
            long[] vector = vectors[0];
            long lowest = origin == PackedColumn.NULL ? 0 : origin;
            for (int index = 0; index < count; index++) {
                hashes[index] = vector[(int) rows[index]];
            }
            for (int index = 0; index < count; index++) {
                long offset = hashes[index] - lowest;
                hashes[index] = Flags.select(
                        Flags.isNonZero(offset >>> NARROW_BITS) | (1 - Flags.isNotNull(hashes[index])),
                        hashWideValue(hashes[index]),
                        hashNarrowValue(offset));
            }
            return;
        }
        VectorOperations.fill(hashes, count, 0);
        for (long[] vector : vectors) {
            for (int index = 0; index < count; index++) {
                hashes[index] = hashWideValue(hashes[index] + vector[(int) rows[index]]);
            }
        }
    }

    private int addRow(long[] slots, long hash, long[][] vectors, int row) {
        int mask = slots.length - 1;
        int slot = (int) (hash >>> Long.numberOfLeadingZeros(mask));
        for (; slots[slot] != 0; slot = (slot + 1) & mask) {
            if (isMatch(slots[slot], hash, vectors, row)) {
                return (int) slots[slot] - 1;
            }
        }
        slots[slot] = (hash >>> Integer.SIZE << Integer.SIZE) | (size + 1);
        tuples[size * width] = vectors[0][row];
        for (int index = 1; index < width; index++) {
            tuples[size * width + index] = vectors[index][row];
        }
        return size++;
    }

    private boolean isMatch(long entry, long hash, long[][] vectors, int row) {
        if ((entry ^ hash) >>> Integer.SIZE != 0 || entry == 0) {
            return false;
        }
        if ((hash & AMBIGUOUS_HASH) == 0) {
            return true;
        }
        int position = ((int) entry - 1) * width;
        long difference = tuples[position] ^ vectors[0][row];
        for (int index = 1; index < width; index++) {
            difference |= tuples[position + index] ^ vectors[index][row];
        }
        return difference == 0;
    }

    private static long hashWideValue(long value) {
        long product = value * HASH_MULTIPLIER;
        return ((product ^ (product >>> Integer.SIZE)) * HASH_MULTIPLIER) | AMBIGUOUS_HASH;
    }

    /** Each step is a bijection of NARROW_BITS bits. */
    private static long hashNarrowValue(long value) {
        long product = (value * HASH_MULTIPLIER) & Integer.MAX_VALUE;
        return ((product ^ (product >>> (NARROW_BITS / 2))) * HASH_MULTIPLIER) << (Long.SIZE - NARROW_BITS);
    }

    /** Makes room for a number of tuples. The entries keep their order, so growing writes the new slots sequentially. */
    private void reserveSlots(HashTable table, int capacity) {
        long[] oldSlots = table.slots;
        if (2 * capacity <= oldSlots.length) {
            return;
        }
        long[] slots = new long[Integer.highestOneBit(capacity) << 2];
        table.slots = slots;
        tableBytes += (long) Long.BYTES * (slots.length - oldSlots.length);
        int mask = slots.length - 1;
        int entryCount = 0;
        for (long entry : oldSlots) {
            oldSlots[entryCount] = entry;
            entryCount += (int) Flags.isNonZero(entry);
        }
        for (int index = 0; index < entryCount; index++) {
            int slot = (int) (oldSlots[index] >>> Long.numberOfLeadingZeros(mask));
            while (slots[slot] != 0) {
                slot = (slot + 1) & mask;
            }
            slots[slot] = oldSlots[index];
        }
    }
}
