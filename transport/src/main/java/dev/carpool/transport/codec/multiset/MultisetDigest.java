package dev.carpool.transport.codec.multiset;

import dev.carpool.transport.codec.ColumnVector;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A 64-bit hash of rows that does not depend on their order: the sum of a hash of each row. */
public final class MultisetDigest {
    private static final long NULL_HASH = 0x6A09E667F3BCC909L;
    private static final int TEXT_CACHE_SIZE = 64;

    private final long[] rowHashes;

    public MultisetDigest(int rowCount) {
        rowHashes = new long[rowCount];
    }

    /** Appends columns to the rows, and returns the digest of all columns so far. */
    public long addColumns(List<ColumnVector> columns) {
        for (ColumnVector column : columns) {
            switch (column) {
                case ColumnVector.Longs longs -> addNumbers(longs.getValues(), longs.getNulls());
                case ColumnVector.Texts texts -> addTexts(texts);
            }
        }
        return sumHashes();
    }

    private long sumHashes() {
        long digest = rowHashes.length;
        for (long hash : rowHashes) {
            digest += mix(hash, NULL_HASH);
        }
        return digest;
    }

    private void addNumbers(long[] values, BitSet nulls) {
        long[] words = nulls.toLongArray();
        for (int word = 0; word < words.length; word++) {
            addNulls(word * Long.SIZE, words[word]);
        }
        addValues(rowHashes, values);
    }

    private void addNulls(int firstRow, long nullBits) {
        for (long bits = nullBits; bits != 0; bits &= bits - 1) {
            int row = firstRow + Long.numberOfTrailingZeros(bits);
            rowHashes[row] = mix(rowHashes[row], NULL_HASH);
        }
    }

    /** Appends one value to each row's hash. */
    static void addValues(long[] rowHashes, long[] values) {
        for (int row = 0; row < values.length; row++) {
            rowHashes[row] = mix(rowHashes[row], values[row]);
        }
    }

    private void addTexts(ColumnVector.Texts texts) {
        @Nullable String[] cachedTexts = new String[TEXT_CACHE_SIZE];
        long[] cachedHashes = new long[TEXT_CACHE_SIZE];
        for (int row = 0; row < rowHashes.length; row++) {
            String text = texts.get(row);
            int slot = Objects.hashCode(text) & (TEXT_CACHE_SIZE - 1);
            if (text != null && !text.equals(cachedTexts[slot])) {
                cachedTexts[slot] = text;
                cachedHashes[slot] = hashText(text);
            }
            rowHashes[row] = mix(rowHashes[row], text == null ? NULL_HASH : cachedHashes[slot]);
        }
    }

    private static long hashText(String text) {
        long hash = text.length();
        for (int index = 0; index < text.length(); index++) {
            hash = mix(hash, (long) text.charAt(index) << Integer.SIZE);
        }
        return hash;
    }

    /** One step of SplitMix64. */
    private static long mix(long hash, long value) {
        long mixed = (hash ^ value) + 0x9E3779B97F4A7C15L;
        mixed = (mixed ^ (mixed >>> 30)) * 0xBF58476D1CE4E5B9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
        return mixed ^ (mixed >>> 31);
    }
}
