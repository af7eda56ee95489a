package dev.carpool.transport.codec;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Divides the rows of chunks by a hash of some columns. Every process gives equal values the same partition. */
public final class ChunkPartitioner {
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    private ChunkPartitioner() {}

    /** Returns the chunks of each partition, with {@link Compression#FAST} and the rows in their order. */
    public static List<List<byte[]>> partitionChunks(
            List<byte[]> chunks, List<Integer> keyIndexes, int partitionCount) {
        List<List<byte[]>> partitions = Stream.<List<byte[]>>generate(ArrayList::new)
                .limit(partitionCount)
                .toList();
        for (byte[] chunk : chunks) {
            ColumnBatch batch = ChunkCodec.decode(chunk);
            int[][] rowsByPartition = groupRows(computeHashes(batch, keyIndexes), partitionCount);
            for (int partition = 0; partition < partitionCount; partition++) {
                int[] rows = rowsByPartition[partition];
                if (rows.length > 0) {
                    partitions.get(partition).add(ChunkCodec.encode(batch.selectRows(rows), Compression.FAST));
                }
            }
        }
        return partitions;
    }

    /** NULL hashes as 0, in either representation. */
    private static long[] computeHashes(ColumnBatch batch, List<Integer> keyIndexes) {
        long[] hashes = new long[batch.rowCount()];
        for (int keyIndex : keyIndexes) {
            ColumnVector column = batch.columns().get(keyIndex);
            for (int row = 0; row < hashes.length; row++) {
                long value = switch (column) {
                    case ColumnVector.Longs longs -> longs.isNull(row) ? 0 : longs.get(row);
                    case ColumnVector.Texts texts -> Objects.hashCode(texts.get(row));
                };
                long mixed = (hashes[row] + value) * MULTIPLIER;
                hashes[row] = (mixed ^ (mixed >>> 32)) * MULTIPLIER;
            }
        }
        return hashes;
    }

    private static int[][] groupRows(long[] hashes, int partitionCount) {
        int[] rowCounts = new int[partitionCount];
        for (long hash : hashes) {
            rowCounts[toPartition(hash, partitionCount)]++;
        }
        int[][] rows = Arrays.stream(rowCounts).mapToObj(int[]::new).toArray(int[][]::new);
        for (int row = hashes.length - 1; row >= 0; row--) {
            int partition = toPartition(hashes[row], partitionCount);
            rows[partition][--rowCounts[partition]] = row;
        }
        return rows;
    }

    private static int toPartition(long hash, int partitionCount) {
        return (int) (((hash >>> 32) * partitionCount) >>> 32);
    }
}
