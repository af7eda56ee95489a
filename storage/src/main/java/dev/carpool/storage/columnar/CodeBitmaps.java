package dev.carpool.storage.columnar;

import java.util.Arrays;

/** For each group, a bitmap of the dictionary codes that occur in it. Groups are numbered from 0. It is not thread-safe. */
final class CodeBitmaps {
    /** The bitmaps of all groups, one after another. */
    private long[] words = {};

    private int wordsPerGroup;
    private int groupCapacity;

    /** Makes room for the groups and the codes below two counts, or throws {@link UnsupportedAggregationException}. */
    void reserve(int groupCount, int codeCount, long maxBytes) {
        int wordCount = Math.ceilDiv(codeCount, Long.SIZE);
        if (groupCount <= groupCapacity && wordCount <= wordsPerGroup) {
            return;
        }
        if ((long) Long.BYTES * groupCount * wordCount > maxBytes) {
            throw new UnsupportedAggregationException("The bitmaps exceed the memory limit: groupCount=%d, codeCount=%d"
                    .formatted(groupCount, codeCount));
        }
        int newWordsPerGroup = wordCount <= wordsPerGroup ? wordsPerGroup : Math.max(wordCount, wordsPerGroup * 3 / 2);
        int newCapacity = groupCount <= groupCapacity ? groupCapacity : Math.max(groupCount, groupCapacity * 3 / 2);
        long[] newWords = new long[Math.multiplyExact(newCapacity, newWordsPerGroup)];
        for (int group = 0; group < groupCapacity; group++) {
            System.arraycopy(words, group * wordsPerGroup, newWords, group * newWordsPerGroup, wordsPerGroup);
        }
        words = newWords;
        wordsPerGroup = newWordsPerGroup;
        groupCapacity = newCapacity;
    }

    /** Adds the first count codes to one group. */
    void addCodes(int group, long[] codes, int count) {
        long[] target = words;
        int offset = group * wordsPerGroup;
        for (int index = 0; index < count; index++) {
            target[offset + (int) (codes[index] >>> 6)] |= 1L << codes[index];
        }
    }

    /** Adds each of the first count codes to its own group. */
    void addCodes(long[] groups, long[] codes, int count) {
        long[] target = words;
        int stride = wordsPerGroup;
        for (int index = 0; index < count; index++) {
            target[(int) groups[index] * stride + (int) (codes[index] >>> 6)] |= 1L << codes[index];
        }
    }

    /** Returns a copy of a group's bitmap. */
    long[] copyBitmap(int group) {
        return Arrays.copyOfRange(words, group * wordsPerGroup, (group + 1) * wordsPerGroup);
    }
}
