package dev.carpool.transport.codec;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** Divides the rows of chunks by a hash of some columns. Every process gives equal values the same partition. */
public final class ChunkPartitioner {
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    /** A smaller chunk costs more to set up than to encode. */
    private static final int MIN_OUTPUT_ROWS = 4096;

    private ChunkPartitioner() {}

    /** Divides chunks into the inputs of {@link #partitionBatches}, each with {@code minRowCount} rows and enough for a chunk in every partition. */
    public static List<List<byte[]>> groupChunks(List<byte[]> chunks, int partitionCount, int minRowCount) {
        List<List<byte[]>> groups = new ArrayList<>();
        long missingRowCount = 0;
        for (byte[] chunk : chunks) {
            if (missingRowCount <= 0) {
                groups.add(new ArrayList<>());
                missingRowCount = Math.max(minRowCount, (long) MIN_OUTPUT_ROWS * partitionCount);
            }
            groups.getLast().add(chunk);
            missingRowCount -= ChunkCodec.getRowCount(chunk);
        }
        return groups;
    }

    /**
     * Returns at most one chunk for each partition, with {@link Compression#FAST}.
     *
     * @param batches at least one
     * @param readIndexes the columns that keep their values; the other fixed-width ones become 0, which takes no space
     */
    public static List<List<byte[]>> partitionBatches(
            List<ColumnBatch> batches, List<Integer> keyIndexes, List<Integer> readIndexes, int partitionCount) {
        ColumnBatch batch = ColumnBatch.concatenate(batches);
        int[] orderedRows = orderRows(batch, keyIndexes);
        return Arrays.stream(
                        partitionCount == 1
                                ? new int[][] {orderedRows}
                                : groupRows(orderedRows, computeHashes(batch, keyIndexes), partitionCount))
                .map(rows -> rows.length == 0 ? List.<byte[]>of() : List.of(encodeRows(batch, rows, readIndexes)))
                .toList();
    }

    /** Returns the ascending rows of each partition. */
    public static int[][] divideRows(ColumnBatch batch, List<Integer> keyIndexes, int partitionCount) {
        return groupRows(listRows(batch), computeHashes(batch, keyIndexes), partitionCount);
    }

    private static byte[] encodeRows(ColumnBatch batch, int[] rows, List<Integer> readIndexes) {
        List<ColumnVector> columns = new ArrayList<>();
        for (ColumnVector column : batch.columns()) {
            boolean isDropped = column instanceof ColumnVector.Longs && !readIndexes.contains(columns.size());
            columns.add(isDropped ? ColumnVector.Longs.of(new long[rows.length]) : column.selectRows(rows));
        }
        return ChunkCodec.encode(new ColumnBatch(rows.length, columns), Compression.FAST);
    }

    /** A sorted key is encoded as small differences. Rows with a composite key tend to be in the order of its parts already. */
    private static int[] orderRows(ColumnBatch batch, List<Integer> keyIndexes) {
        if (keyIndexes.size() == 1 && batch.columns().get(keyIndexes.getFirst()) instanceof ColumnVector.Longs key) {
            return AggregateRowOrder.sortRows(new ColumnBatch(batch.rowCount(), List.of(key)), 1, _ -> false);
        }
        return listRows(batch);
    }

    private static int[] listRows(ColumnBatch batch) {
        int[] rows = new int[batch.rowCount()];
        for (int row = 0; row < rows.length; row++) {
            rows[row] = row;
        }
        return rows;
    }

    /** NULL hashes as 0, in either representation. */
    private static long[] computeHashes(ColumnBatch batch, List<Integer> keyIndexes) {
        long[] hashes = new long[batch.rowCount()];
        for (int keyIndex : keyIndexes) {
            long[] values = toHashInputs(batch.columns().get(keyIndex));
            for (int row = 0; row < hashes.length; row++) {
                hashes[row] = hashValue(hashes[row] + values[row]);
            }
        }
        return hashes;
    }

    /** Returns the numbers that stand for a column's values in {@link #hashValue}. The caller must not modify them. */
    public static long[] toHashInputs(ColumnVector column) {
        return switch (column) {
            case ColumnVector.Longs longs -> {
                long[] values = longs.nulls.isEmpty() ? longs.values : longs.values.clone();
                longs.nulls.stream().forEach(row -> values[row] = 0);
                yield values;
            }
            case ColumnVector.Texts texts ->
                texts.values.stream().mapToLong(Objects::hashCode).toArray();
        };
    }

    public static long hashValue(long value) {
        long mixed = value * MULTIPLIER;
        return (mixed ^ (mixed >>> 32)) * MULTIPLIER;
    }

    private static int[][] groupRows(int[] orderedRows, long[] hashes, int partitionCount) {
        int[] rowCounts = new int[partitionCount];
        for (long hash : hashes) {
            rowCounts[toPartition(hash, partitionCount)]++;
        }
        int[][] rows = Arrays.stream(rowCounts).mapToObj(int[]::new).toArray(int[][]::new);
        for (int index = orderedRows.length - 1; index >= 0; index--) {
            int row = orderedRows[index];
            int partition = toPartition(hashes[row], partitionCount);
            rows[partition][--rowCounts[partition]] = row;
        }
        return rows;
    }

    private static int toPartition(long hash, int partitionCount) {
        return (int) (((hash >>> 32) * partitionCount) >>> 32);
    }
}
