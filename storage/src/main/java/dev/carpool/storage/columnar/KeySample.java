package dev.carpool.storage.columnar;

import java.util.Arrays;
import java.util.List;

/**
 * A sample of aggregate rows by the hash of one key column, so it has either all or none of the aggregate rows with
 * equal keys.
 */
public final class KeySample {

    private static final int HASH_BITS = 20;
    private static final int SAMPLING_INTERVAL = 64;

    /** It differs from that of {@link ColumnBlock#partition}, so that a sample can be partitioned. */
    private static final long HASH_MULTIPLIER = 0xD6E8FEB86659FD93L;

    private final int keyIndex;
    private final long[] words = new long[(1 << HASH_BITS) / Long.SIZE];

    /** The sample includes every key of requiredAggregateRows. */
    public KeySample(int keyIndex, List<ColumnBlock> requiredAggregateRows) {
        this.keyIndex = keyIndex;
        Arrays.fill(words, 0, words.length / SAMPLING_INTERVAL, -1L);
        for (ColumnBlock block : requiredAggregateRows) {
            for (long hash : block.computeHashes(keyIndex)) {
                int bit = toBitIndex(hash);
                words[bit >>> 6] |= 1L << bit;
            }
        }
    }

    /** Returns the rows of an undated block that are in the sample, or else the others. */
    public ColumnBlock selectRows(ColumnBlock block, boolean isSampled) {
        long[] hashes = block.computeHashes(keyIndex);
        int[] rows = new int[hashes.length];
        int inversion = isSampled ? 0 : 1;
        int count = 0;
        for (int row = 0; row < hashes.length; row++) {
            int bit = toBitIndex(hashes[row]);
            rows[count] = row;
            count += ((int) (words[bit >>> 6] >>> bit) & 1) ^ inversion;
        }
        return block.selectRows(Arrays.copyOf(rows, count));
    }

    private static int toBitIndex(long hash) {
        return (int) ((hash * HASH_MULTIPLIER) >>> (Long.SIZE - HASH_BITS));
    }
}
