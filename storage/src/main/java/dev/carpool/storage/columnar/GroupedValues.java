package dev.carpool.storage.columnar;

import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ChunkPartitioner;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import dev.carpool.transport.codec.Compression;
import dev.carpool.transport.codec.Varints;
import dev.carpool.transport.codec.multiset.LongIndex;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The distinct integers of some groups, as a bitmap of the groups for each integer. It replaces an aggregate row for each
 * pair of a group and a value where only a distinct count reads those.
 *
 * @param groups the keys of the groups, including those whose values are all NULL
 * @param words a value, the index of a word of its bitmap, and that word. Bit i stands for row i of the groups. A value
 *     and an index may repeat.
 */
public record GroupedValues(ColumnBatch groups, ColumnBatch words) {
    /** No format of {@link ChunkCodec} starts with this byte, so a reader of rows refuses the chunk. */
    private static final byte FORMAT = 64;

    private static final byte COUNTS_FORMAT = 65;

    /** Collects {@link #words}. */
    static final class WordWriter {
        private final long[][] columns = new long[3][];
        private int count;

        WordWriter(int expectedCount) {
            Arrays.setAll(columns, _ -> new long[expectedCount]);
        }

        void addWord(long value, int wordIndex, long bits) {
            if (bits != 0) {
                if (count == columns[0].length) {
                    Arrays.setAll(columns, index -> Arrays.copyOf(columns[index], 2 * count + 16));
                }
                columns[0][count] = value;
                columns[1][count] = wordIndex;
                columns[2][count++] = bits;
            }
        }

        ColumnBatch toBatch() {
            return new ColumnBatch(
                    count,
                    Arrays.stream(columns)
                            .<ColumnVector>map(column -> ColumnVector.Longs.of(
                                    column.length == count ? column : Arrays.copyOf(column, count)))
                            .toList());
        }
    }

    /** Returns whether a chunk is a result of {@link #encodeChunk}. */
    public static boolean isChunk(byte[] chunk) {
        return chunk[0] == FORMAT;
    }

    /** Returns a chunk that replaces all values of a distinct count. Its last column is the number of each group's values. */
    public static byte[] encodeCounts(ColumnBatch counts) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        output.write(COUNTS_FORMAT);
        Varints.write(output, counts.rowCount());
        output.writeBytes(ChunkCodec.encode(counts, Compression.FAST));
        return output.toByteArray();
    }

    /** Returns null unless a chunk is a result of {@link #encodeCounts}. */
    static @Nullable ColumnBatch findCounts(byte[] chunk) {
        if (chunk[0] != COUNTS_FORMAT) {
            return null;
        }
        ByteBuffer input = ByteBuffer.wrap(chunk, 1, chunk.length - 1);
        Varints.read(input);
        return ChunkCodec.decode(Arrays.copyOfRange(chunk, input.position(), chunk.length));
    }

    public static GroupedValues decodeChunk(byte[] chunk) {
        ByteBuffer input = ByteBuffer.wrap(chunk, 1, chunk.length - 1);
        Varints.read(input);
        int wordsOffset = Varints.readInt(input) + input.position();
        return new GroupedValues(
                ChunkCodec.decode(Arrays.copyOfRange(chunk, input.position(), wordsOffset)),
                ChunkCodec.decode(Arrays.copyOfRange(chunk, wordsOffset, chunk.length)));
    }

    /** Returns a chunk whose {@link ChunkCodec#getRowCount} is the number of groups and words. */
    public byte[] encodeChunk() {
        byte[] groupChunk = ChunkCodec.encode(groups, Compression.FAST);
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        output.write(FORMAT);
        Varints.write(output, (long) groups.rowCount() + words.rowCount());
        Varints.write(output, groupChunk.length);
        output.writeBytes(groupChunk);
        output.writeBytes(ChunkCodec.encode(words, Compression.FAST));
        return output.toByteArray();
    }

    /** Divides the values by their hash. The first partition has all groups, and the others at least those of their values. */
    public List<GroupedValues> partition(int partitionCount) {
        int[][] rows = ChunkPartitioner.divideRows(words, List.of(0), partitionCount);
        return IntStream.range(0, partitionCount)
                .mapToObj(index -> {
                    GroupedValues partition = new GroupedValues(groups, words.selectRows(rows[index]));
                    return (index == 0 || groups.rowCount() <= rows[index].length)
                            ? partition
                            : partition.removeEmptyGroups();
                })
                .toList();
    }

    /** Passes on the row of {@link #words} and the group of each bit. */
    void forEachBit(BitConsumer consumer) {
        long[] wordIndexes = getColumn(1);
        long[] bitmaps = getColumn(2);
        for (int row = 0; row < bitmaps.length; row++) {
            for (long bits = bitmaps[row]; bits != 0; bits &= bits - 1) {
                consumer.accept(row, (int) wordIndexes[row] * Long.SIZE + Long.numberOfTrailingZeros(bits));
            }
        }
    }

    /** Adds 1 to {@code counts[countIndexes[group]]} for each bit, other than those of some ascending rows of the words. */
    void countBits(int[] omittedRows, int[] countIndexes, long[] counts) {
        long[] wordIndexes = getColumn(1);
        long[] bitmaps = getColumn(2).clone();
        for (int row : omittedRows) {
            bitmaps[row] = 0;
        }
        for (int row = 0; row < bitmaps.length; row++) {
            for (long bits = bitmaps[row]; bits != 0; bits &= bits - 1) {
                counts[countIndexes[(int) wordIndexes[row] * Long.SIZE + Long.numberOfTrailingZeros(bits)]]++;
            }
        }
    }

    /** Receives one pair of a value and a group. */
    interface BitConsumer {
        void accept(int wordRow, int group);
    }

    long[] getColumn(int index) {
        return ((ColumnVector.Longs) words.columns().get(index)).getValues();
    }

    private GroupedValues removeEmptyGroups() {
        LongIndex usedGroups = new LongIndex();
        WordWriter writer = new WordWriter(words.rowCount());
        long[] values = getColumn(0);
        forEachBit((row, group) -> {
            int newGroup = usedGroups.add(group);
            writer.addWord(values[row], newGroup / Long.SIZE, 1L << newGroup);
        });
        return new GroupedValues(
                groups.selectRows(IntStream.range(0, usedGroups.getSize())
                        .map(index -> (int) usedGroups.getValue(index))
                        .toArray()),
                writer.toBatch());
    }
}
