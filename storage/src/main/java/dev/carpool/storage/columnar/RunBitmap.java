package dev.carpool.storage.columnar;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Divides rows into runs, such as the lines of one receipt, with one bit for each row that starts a run. */
public final class RunBitmap {
    private static final int MIN_AVERAGE_RUN_LENGTH = 4;
    private static final int SAMPLE_WORDS = 32;

    private final long[] words;

    /** For each word, the index of the run that is current before it. */
    private final int[] precedingRuns;

    private final int runCount;

    /** The bit of row 0 is set. */
    public RunBitmap(long[] words) {
        this.words = words;
        precedingRuns = new int[words.length];
        int count = 0;
        for (int index = 0; index < words.length; index++) {
            precedingRuns[index] = count - 1;
            count += Long.bitCount(words[index]);
        }
        runCount = count;
    }

    /** Returns the runs of equal values, or null if they, or those of a sample, are too short to save space. */
    public static @Nullable RunBitmap findRuns(long[] values) {
        int sampledRunCount = 0;
        for (int word = 0; word < SAMPLE_WORDS && values.length > 4 * SAMPLE_WORDS * Long.SIZE; word++) {
            sampledRunCount += Long.bitCount(findChanges(values, values.length / SAMPLE_WORDS * word));
        }
        if (sampledRunCount > 3 * SAMPLE_WORDS * Long.SIZE / (2 * MIN_AVERAGE_RUN_LENGTH)) {
            return null;
        }
        long[] words = new long[Math.ceilDiv(values.length, Long.SIZE)];
        int maxRunCount = values.length / MIN_AVERAGE_RUN_LENGTH;
        int runCount = 0;
        for (int index = 0; index < words.length && runCount <= maxRunCount; index++) {
            words[index] = findChanges(values, index * Long.SIZE) | (index == 0 ? 1 : 0);
            runCount += Long.bitCount(words[index]);
        }
        return runCount > 1 && runCount <= maxRunCount ? new RunBitmap(words) : null;
    }

    /** Returns a bit for each of up to 64 rows that differs from the row before it. It has no branch on the values. */
    private static long findChanges(long[] values, int start) {
        long bits = 0;
        long previous = values[Math.max(0, start - 1)];
        int end = Math.min(values.length, start + Long.SIZE);
        for (int row = start; row < end; row++) {
            long difference = values[row] ^ previous;
            previous = values[row];
            bits = (bits >>> 1) | ((difference | -difference) & Long.MIN_VALUE);
        }
        return bits >>> (start - end);
    }

    public long[] getWords() {
        return words;
    }

    public int getRunCount() {
        return runCount;
    }

    /** Returns the value of each run, given the value of each row. */
    public long[] selectRunValues(long[] rowValues) {
        long[] values = new long[runCount];
        int run = 0;
        for (int index = 0; index < words.length; index++) {
            for (long bits = words[index]; bits != 0; bits &= bits - 1) {
                values[run++] = rowValues[index * Long.SIZE + Long.numberOfTrailingZeros(bits)];
            }
        }
        return values;
    }

    /** Returns these runs without the starts of those whose value equals the previous one's, and moves the remaining values to the start of runValues. */
    RunBitmap mergeEqualRuns(long[] runValues) {
        long[] merged = words.clone();
        int run = 0;
        int keptCount = 0;
        for (int index = 0; index < words.length; index++) {
            for (long bits = words[index]; bits != 0; bits &= bits - 1, run++) {
                if (keptCount > 0 && runValues[run] == runValues[keptCount - 1]) {
                    merged[index] ^= Long.lowestOneBit(bits);
                } else {
                    runValues[keptCount++] = runValues[run];
                }
            }
        }
        return new RunBitmap(merged);
    }

    int getRun(int row) {
        return precedingRuns[row >>> 6] + Long.bitCount(words[row >>> 6] << ~row);
    }

    /** Returns the rows of some ascending runs. {@code rowCount} ends the last run. */
    int[] listRows(int[] runs, int rowCount) {
        IntStream.Builder rows = IntStream.builder();
        int word = 0;
        for (int run : runs) {
            while (word + 1 < words.length && precedingRuns[word + 1] < run) {
                word++;
            }
            int row = word * Long.SIZE
                    + Long.numberOfTrailingZeros(Long.expand(1L << (run - precedingRuns[word] - 1), words[word]));
            do {
                rows.add(row++);
            } while (row < rowCount && (words[row >>> 6] >>> row & 1) == 0);
        }
        return rows.build().toArray();
    }

    /** Writes the values of count rows from start on, given the values of their runs from the first on. */
    void expandRuns(int start, int count, long[] runValues, long[] output, int outputOffset) {
        // Each run's first row receives the difference to the previous run, so only the running sum takes a step a row.
        Arrays.fill(output, outputOffset, outputOffset + count, 0);
        int end = start + count;
        int run = 0;
        for (int row = start + 1; row < end; row = (row | (Long.SIZE - 1)) + 1) {
            long bits = (words[row >>> 6] >>> row) & (-1L >>> Math.max(0, Long.SIZE - (end - row)));
            for (int offset = outputOffset + row - start; bits != 0; bits &= bits - 1, run++) {
                output[offset + Long.numberOfTrailingZeros(bits)] = runValues[run + 1] - runValues[run];
            }
        }
        long value = runValues[0];
        for (int index = outputOffset; index < outputOffset + count; index++) {
            value += output[index];
            output[index] = value;
        }
    }

    long getByteCount() {
        return (long) (Long.BYTES + Integer.BYTES) * words.length;
    }
}
