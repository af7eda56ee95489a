package dev.carpool.storage.columnar;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A function from the codes of a dictionary to integers, computed once for each code. It is thread-safe. */
abstract class CodeMap {
    final ValueDictionary input;
    private volatile int[] entries = {};
    private volatile int size;

    CodeMap(ValueDictionary input) {
        this.input = input;
    }

    /**
     * Returns a shared array with an entry for each code below codeCount, which is at most the size of the input.
     *
     * @param tables a snapshot in which the looked-up columns have the version that this map was created for
     */
    final int[] getEntries(int codeCount, @Nullable LookupTables tables) {
        if (size < codeCount) {
            extend(codeCount, tables);
        }
        return entries;
    }

    /** Returns the entries of the codes from start, inclusive, to end. Calls do not overlap. */
    abstract int[] computeEntries(int start, int end, @Nullable LookupTables tables);

    private synchronized void extend(int codeCount, @Nullable LookupTables tables) {
        int start = size;
        int end = input.size();
        if (start < codeCount) {
            int[] added = computeEntries(start, end, tables);
            int[] target = end <= entries.length ? entries : Arrays.copyOf(entries, end + start / 2);
            System.arraycopy(added, 0, target, start, added.length);
            entries = target;
            size = end;
        }
    }
}
