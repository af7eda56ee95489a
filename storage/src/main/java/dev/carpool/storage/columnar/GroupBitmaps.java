package dev.carpool.storage.columnar;

import dev.carpool.transport.codec.multiset.LongIndex;
import java.util.Arrays;

/**
 * For each value, a bitmap of the groups in which it occurs. Both are numbered from 0. The rows of one customer, say, then
 * touch one cache line, whichever groups they fall into. It is not thread-safe.
 */
final class GroupBitmaps {
    /** The words of later groups are mostly 0, so they are hashed. */
    private static final int MAX_STRIDE = 8;

    private static final int BYTES_PER_HASHED_WORD = 32;

    /** The first words of each value's bitmap. */
    private long[] words = {};

    private int stride = 1;
    private int valueCount;

    /** Numbers the pairs of a value and the index of a later word. */
    private final LongIndex hashedPositions = new LongIndex();

    private long[] hashedWords = {};

    /** Receives one word of a bitmap. */
    interface WordConsumer {
        void accept(int value, int wordIndex, long bits);
    }

    /** Makes room for the values and groups below two counts. */
    void reserve(int newValueCount, int groupCount) {
        int newStride = stride;
        while (newStride < MAX_STRIDE && newStride * Long.SIZE < groupCount) {
            newStride *= 2;
        }
        if (newStride > stride) {
            long[] widened = new long[Math.multiplyExact(2 * newStride, newValueCount)];
            for (int value = 0; value < valueCount; value++) {
                System.arraycopy(words, value * stride, widened, value * newStride, stride);
            }
            words = widened;
            stride = newStride;
        } else if ((long) newValueCount * stride > words.length) {
            words = Arrays.copyOf(words, Math.multiplyExact(2 * stride, newValueCount));
        }
        valueCount = newValueCount;
    }

    /** Sets some bits of a word, and returns its previous bits. */
    long addWord(int value, int wordIndex, long bits) {
        int position = wordIndex < stride ? value * stride + wordIndex : findHashedPosition(value, wordIndex);
        long[] target = wordIndex < stride ? words : hashedWords;
        long previous = target[position];
        target[position] = previous | bits;
        return previous;
    }

    /** Passes on the words that are not 0. */
    void forEachWord(WordConsumer consumer) {
        for (int value = 0; value < valueCount; value++) {
            for (int wordIndex = 0; wordIndex < stride; wordIndex++) {
                if (words[value * stride + wordIndex] != 0) {
                    consumer.accept(value, wordIndex, words[value * stride + wordIndex]);
                }
            }
        }
        for (int position = 0; position < hashedPositions.getSize(); position++) {
            long pair = hashedPositions.getValue(position);
            consumer.accept((int) (pair >>> Integer.SIZE), (int) pair, hashedWords[position]);
        }
    }

    long getByteCount() {
        return (long) Long.BYTES * words.length + (long) BYTES_PER_HASHED_WORD * hashedWords.length;
    }

    private int findHashedPosition(int value, int wordIndex) {
        int position = hashedPositions.add(LongIndex.toPairKey(value, wordIndex));
        if (position == hashedWords.length) {
            hashedWords = Arrays.copyOf(hashedWords, 2 * position + 16);
        }
        return position;
    }
}
