package dev.carpool.storage.segment;

import dev.carpool.transport.codec.multiset.PairSorter;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;

/**
 * An inverted index from the keys of a column to the zones of 1,024 rows in which they occur. It is an ascending list of
 * postings, each a number whose high digit is the low bits of a key and whose low digit is a zone.
 */
final class KeyIndex {
    static final int ZONE_ROWS = 1024;

    /** Keys with equal low bits share their postings, which bounds the differences between postings. */
    private static final long KEY_MASK = (1 << 20) - 1;

    private final PackedIntegers postings;
    private final int zoneCount;

    KeyIndex(PageReader page, int offset, int rowCount) {
        postings = new PackedIntegers(page, offset);
        zoneCount = Math.ceilDiv(rowCount, ZONE_ROWS);
    }

    static void write(DataOutputStream output, long[] keys) throws IOException {
        int zoneCount = Math.ceilDiv(keys.length, ZONE_ROWS);
        long[] maskedKeys = new long[keys.length];
        int[] zones = new int[keys.length];
        for (int row = 0; row < keys.length; row++) {
            maskedKeys[row] = keys[row] & KEY_MASK;
            zones[row] = row / ZONE_ROWS;
        }
        // The sort is stable, so each key's zones ascend.
        new PairSorter().sort(maskedKeys, zones, 0, keys.length);
        long[] postings = maskedKeys;
        long previous = -1;
        int count = 0;
        for (int index = 0; index < postings.length; index++) {
            long posting = maskedKeys[index] * zoneCount + zones[index];
            postings[count] = posting;
            count += (int) ((previous - posting) >>> 63);
            previous = posting;
        }
        PackedIntegers.write(output, Arrays.copyOf(postings, count));
    }

    /** Returns a superset of the zones that have one of the keys. */
    BitSet findZones(long[] keys) {
        BitSet zones = new BitSet();
        for (long key : keys) {
            long first = (key & KEY_MASK) * zoneCount;
            for (int index = postings.findLowerBound(0, postings.size, first);
                    index < postings.size && postings.readValue(index) < first + zoneCount;
                    index++) {
                zones.set((int) (postings.readValue(index) - first));
            }
        }
        return zones;
    }
}
