package dev.carpool.storage.segment;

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
        long[] postings = new long[keys.length];
        Arrays.setAll(postings, row -> (keys[row] & KEY_MASK) * zoneCount + row / ZONE_ROWS);
        Arrays.sort(postings);
        int count = 0;
        for (long posting : postings) {
            if (count == 0 || posting != postings[count - 1]) {
                postings[count++] = posting;
            }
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
