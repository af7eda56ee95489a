package dev.carpool.storage.segment;

import java.io.DataOutputStream;
import java.io.IOException;
import java.util.Arrays;

/** A bitmap in a page. Each 8 words are preceded by the number of bits that are set before them. It is not thread-safe. */
final class RankedBitmap {
    private static final int WORDS_PER_RANK = 8;
    private static final int ENTRY_BYTES = Integer.BYTES + WORDS_PER_RANK * Long.BYTES;

    /** The offset in the page after the bitmap. */
    final int endOffset;

    private final PageReader page;
    private final int entriesOffset;
    private final int wordCount;

    RankedBitmap(PageReader page, int offset) {
        this.page = page.createSibling();
        wordCount = this.page.readInt(offset);
        entriesOffset = offset + Integer.BYTES;
        endOffset = entriesOffset + Integer.BYTES * Math.ceilDiv(wordCount, WORDS_PER_RANK) + Long.BYTES * wordCount;
    }

    static void write(DataOutputStream output, long[] words) throws IOException {
        output.writeInt(words.length);
        int rank = 0;
        for (int index = 0; index < words.length; index++) {
            if (index % WORDS_PER_RANK == 0) {
                output.writeInt(rank);
            }
            output.writeLong(words[index]);
            rank += Long.bitCount(words[index]);
        }
    }

    long readWord(int index) {
        return page.readLong(getEntryOffset(index) + Integer.BYTES + index % WORDS_PER_RANK * Long.BYTES);
    }

    long[] readWords() {
        long[] words = new long[wordCount];
        Arrays.setAll(words, this::readWord);
        return words;
    }

    boolean isSet(int bit) {
        return (readWord(bit >>> 6) >>> bit & 1) != 0;
    }

    /** Returns the number of set bits before a bit. */
    int countBitsBefore(int bit) {
        int lastIndex = bit >>> 6;
        int count = page.readInt(getEntryOffset(lastIndex));
        for (int index = lastIndex - lastIndex % WORDS_PER_RANK; index < lastIndex; index++) {
            count += Long.bitCount(readWord(index));
        }
        return count + Long.bitCount(readWord(lastIndex) & ((1L << bit) - 1));
    }

    private int getEntryOffset(int wordIndex) {
        return entriesOffset + wordIndex / WORDS_PER_RANK * ENTRY_BYTES;
    }
}
