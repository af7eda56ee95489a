package dev.carpool.storage.columnar;

import dev.carpool.transport.codec.ColumnBatch;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * For each group, a set of codes. Both are numbered from 0. A set is a list, in which a code may repeat, until a bitmap
 * is about as small. It is not thread-safe.
 */
final class CodeSets {
    /** Up to this many groups, bitmaps take little memory, so they replace even short lists. */
    private static final int FEW_GROUPS = 128;

    private static final int[] NO_CODES = {};

    /** An element is null while its group has a list. */
    private long[][] bitmaps = {};

    private int[][] lists = {};
    private int[] listSizes = {};
    private int groupCount;
    private int wordCount;
    private long byteCount;

    /** All its words are 0 between calls. */
    private long[] scratchBitmap = {};

    /** Makes room for the groups and the codes below two counts. */
    void reserve(int newGroupCount, int codeCount) {
        if (newGroupCount > bitmaps.length) {
            int oldCapacity = bitmaps.length;
            int capacity = Math.max(newGroupCount, 2 * oldCapacity);
            bitmaps = Arrays.copyOf(bitmaps, capacity);
            lists = Arrays.copyOf(lists, capacity);
            listSizes = Arrays.copyOf(listSizes, capacity);
            Arrays.fill(lists, oldCapacity, capacity, NO_CODES);
        }
        groupCount = Math.max(groupCount, newGroupCount);
        if (codeCount > (long) wordCount * Long.SIZE) {
            wordCount = Math.max(Math.ceilDiv(codeCount, Long.SIZE), wordCount * 3 / 2);
            for (int group = 0; group < groupCount; group++) {
                if (bitmaps[group] != null) {
                    byteCount += (long) Long.BYTES * (wordCount - bitmaps[group].length);
                    bitmaps[group] = Arrays.copyOf(bitmaps[group], wordCount);
                }
            }
        }
    }

    long getByteCount() {
        return byteCount;
    }

    void addCode(int group, int code) {
        long[] bitmap = bitmaps[group];
        if (bitmap != null) {
            bitmap[code >>> 6] |= 1L << code;
        } else {
            appendCode(group, code);
        }
    }

    /** Adds the first count codes to one group. */
    void addCodes(int group, long[] codes, int count) {
        int index = 0;
        for (; index < count && bitmaps[group] == null; index++) {
            appendCode(group, (int) codes[index]);
        }
        for (long[] bitmap = bitmaps[group]; index < count; index++) {
            bitmap[(int) (codes[index] >>> 6)] |= 1L << codes[index];
        }
    }

    /** Adds each of the first count codes to its own group. */
    void addCodes(long[] groups, long[] codes, int count) {
        for (int index = 0; index < count; index++) {
            addCode((int) groups[index], (int) codes[index]);
        }
    }

    /** Adds a set of another instance, which must not be used afterwards. This one has room for its codes. */
    void takeSet(int group, CodeSets other, int otherGroup) {
        long[] added = other.bitmaps[otherGroup];
        if (added == null) {
            for (int index = 0; index < other.listSizes[otherGroup]; index++) {
                addCode(group, other.lists[otherGroup][index]);
            }
        } else if (bitmaps[group] == null) {
            replaceList(group, added.length == wordCount ? added : Arrays.copyOf(added, wordCount));
        } else {
            addBitmap(added, bitmaps[group]);
        }
    }

    /** Returns the size of each set, without one code, which may be -1. */
    long[] countCodes(int omittedCode) {
        long[] counts = new long[groupCount];
        for (int group = 0; group < groupCount; group++) {
            removeRepeats(group, omittedCode);
            counts[group] = bitmaps[group] == null ? listSizes[group] : countBits(bitmaps[group]);
        }
        return counts;
    }

    /** Returns the {@link GroupedValues#words} of the sets, without one code, which may be -1. */
    ColumnBatch toWords(IntToLongFunction getValue, int omittedCode) {
        int listedCount = 0;
        for (int group = 0; group < groupCount; group++) {
            removeRepeats(group, omittedCode);
            listedCount += listSizes[group];
        }
        GroupedValues.WordWriter writer = new GroupedValues.WordWriter(listedCount + countBitmapWords());
        for (int group = 0; group < groupCount; group++) {
            for (int index = 0; index < listSizes[group]; index++) {
                writer.addWord(getValue.applyAsLong(lists[group][index]), group / Long.SIZE, 1L << group);
            }
        }
        long[] groupBits = new long[Long.SIZE];
        for (int first = 0; first < groupCount; first += Long.SIZE) {
            int[] groups = findBitmapGroups(first);
            for (int word = 0; groups.length > 0 && word < wordCount; word++) {
                for (long codes = transposeWord(groups, word, groupBits); codes != 0; codes &= codes - 1) {
                    int bit = Long.numberOfTrailingZeros(codes);
                    writer.addWord(getValue.applyAsLong(word * Long.SIZE + bit), first / Long.SIZE, groupBits[bit]);
                    groupBits[bit] = 0;
                }
            }
        }
        return writer.toBatch();
    }

    /** Returns the groups that have a bitmap among the 64 from firstGroup on. */
    private int[] findBitmapGroups(int firstGroup) {
        return IntStream.range(firstGroup, Math.min(groupCount, firstGroup + Long.SIZE))
                .filter(group -> bitmaps[group] != null)
                .toArray();
    }

    /** Returns the number of words that {@link #toWords} writes for the groups with bitmaps. */
    private int countBitmapWords() {
        long count = 0;
        for (int first = 0; first < groupCount; first += Long.SIZE) {
            int[] groups = findBitmapGroups(first);
            long[] union = new long[groups.length == 0 ? 0 : wordCount];
            for (int group : groups) {
                addBitmap(bitmaps[group], union);
            }
            count += countBits(union);
        }
        return Math.toIntExact(count);
    }

    private static void addBitmap(long[] added, long[] bitmap) {
        for (int word = 0; word < Math.min(added.length, bitmap.length); word++) {
            bitmap[word] |= added[word];
        }
    }

    /** Sets the bits of the groups of each code in one word of their bitmaps, and returns the union of those words. */
    private long transposeWord(int[] groups, int word, long[] groupBits) {
        long union = 0;
        for (int group : groups) {
            union |= bitmaps[group][word];
            for (long codes = bitmaps[group][word]; codes != 0; codes &= codes - 1) {
                groupBits[Long.numberOfTrailingZeros(codes)] |= 1L << group;
            }
        }
        return union;
    }

    private void appendCode(int group, int code) {
        int[] list = lists[group];
        int size = listSizes[group];
        if (size == list.length) {
            if (size >= (groupCount <= FEW_GROUPS ? wordCount / 16 : 2 * wordCount)) {
                replaceList(group, new long[wordCount]);
                addCode(group, code);
                return;
            }
            list = Arrays.copyOf(list, 2 * size + 16);
            lists[group] = list;
            byteCount += (long) Integer.BYTES * (list.length - size);
        }
        list[size] = code;
        listSizes[group] = (size > 0 && list[size - 1] == code) ? size : size + 1;
    }

    private void replaceList(int group, long[] bitmap) {
        for (int index = 0; index < listSizes[group]; index++) {
            bitmap[lists[group][index] >>> 6] |= 1L << lists[group][index];
        }
        byteCount += (long) Long.BYTES * bitmap.length - (long) Integer.BYTES * lists[group].length;
        bitmaps[group] = bitmap;
        lists[group] = NO_CODES;
        listSizes[group] = 0;
    }

    /** It also removes one code, which may be -1. */
    private void removeRepeats(int group, int omittedCode) {
        if (bitmaps[group] != null) {
            if (omittedCode >= 0 && omittedCode >>> 6 < wordCount) {
                bitmaps[group][omittedCode >>> 6] &= ~(1L << omittedCode);
            }
            return;
        }
        long[] seen = scratchBitmap.length == wordCount ? scratchBitmap : new long[wordCount];
        scratchBitmap = seen;
        int[] list = lists[group];
        int size = 0;
        for (int index = 0; index < listSizes[group]; index++) {
            int code = list[index];
            if (code != omittedCode) {
                list[size] = code;
                size += (int) (~seen[code >>> 6] >>> code) & 1;
                seen[code >>> 6] |= 1L << code;
            }
        }
        listSizes[group] = size;
        for (int index = 0; index < size; index++) {
            seen[list[index] >>> 6] = 0;
        }
    }

    private static long countBits(long[] bitmap) {
        long count = 0;
        for (long word : bitmap) {
            count += Long.bitCount(word);
        }
        return count;
    }
}
