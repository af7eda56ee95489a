package dev.carpool.hub.execute;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.KeyValues;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ChunkPartitioner;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Drops aggregate rows that cannot match another input of a join, before they are partitioned and sent. It has a Bloom
 * filter with one hash function for each key column, since one column of a composite key has far fewer values than the
 * whole key.
 */
final class KeyFilter {
    private static final int HASH_BITS = 19;

    private static final int WORD_COUNT = (1 << HASH_BITS) / Long.SIZE;

    /** A column is not filtered in a chunk in which this many evenly spaced rows all pass. */
    private static final int SAMPLED_ROW_COUNT = 32;

    /** The most selective one is first. */
    private final List<ColumnFilter> columns;

    private record ColumnFilter(int columnIndex, BitSet hashes) {
        boolean acceptsSample(long[] values) {
            for (int row = 0; row < values.length; row += Math.ceilDiv(values.length, SAMPLED_ROW_COUNT)) {
                if (!hashes.get(toBitIndex(values[row]))) {
                    return false;
                }
            }
            return true;
        }

        int[] findAcceptedRows(long[] values) {
            int[] rows = new int[values.length];
            int rowCount = 0;
            for (int row = 0; row < values.length; row++) {
                rows[rowCount] = row;
                rowCount += hashes.get(toBitIndex(values[row])) ? 1 : 0;
            }
            return Arrays.copyOf(rows, rowCount);
        }
    }

    /** Creates the filter of some columns from the results of {@link #encodeHashes} on as many columns of the other input. */
    KeyFilter(List<byte[]> encodedHashes, List<Integer> keyIndexes) {
        List<ColumnFilter> filters = keyIndexes.stream()
                .map(index -> new ColumnFilter(index, new BitSet()))
                .toList();
        for (int chunk = 0; chunk < encodedHashes.size(); chunk += 1 + keyIndexes.size()) {
            List<ColumnVector> words =
                    ChunkCodec.decode(encodedHashes.get(chunk)).columns();
            for (int index = 0; index < filters.size(); index++) {
                filters.get(index).hashes().or(BitSet.valueOf(((ColumnVector.Longs) words.get(index)).getValues()));
            }
        }
        columns = filters.stream()
                .sorted(Comparator.comparingInt(filter -> filter.hashes().cardinality()))
                .toList();
    }

    /** Returns a chunk with the bits of a Bloom filter for each key column of some aggregate rows, and then a chunk with the values of each. */
    static List<byte[]> encodeHashes(List<byte[]> chunks, List<Integer> keyIndexes) {
        long[][] words = new long[keyIndexes.size()][WORD_COUNT];
        List<KeyValues> values =
                Stream.generate(KeyValues::new).limit(keyIndexes.size()).toList();
        for (byte[] chunk : chunks) {
            ColumnBatch aggregateRows = ChunkCodec.decode(chunk);
            for (int index = 0; index < words.length; index++) {
                for (long value :
                        ChunkPartitioner.toHashInputs(aggregateRows.columns().get(keyIndexes.get(index)))) {
                    words[index][toBitIndex(value) / Long.SIZE] |= 1L << toBitIndex(value);
                }
                if (aggregateRows.columns().get(keyIndexes.get(index)) instanceof ColumnVector.Longs keys) {
                    addValues(keys, values.get(index));
                }
            }
        }
        Stream<ColumnBatch> valueBatches = values.stream()
                .map(KeyValues::toArray)
                .map(array -> new ColumnBatch(array.length, List.of(ColumnVector.Longs.of(array))));
        return ChunkCodec.encodeFast(Stream.concat(
                        Stream.of(new ColumnBatch(
                                WORD_COUNT,
                                Arrays.stream(words)
                                        .<ColumnVector>map(ColumnVector.Longs::of)
                                        .toList())),
                        valueBatches)
                .toList());
    }

    /** Returns a definition without most rows whose keys the other input lacks, given that input's results of {@link #encodeHashes}. */
    static AggregateDefinition restrictKeys(
            AggregateDefinition definition, List<byte[]> encodedHashes, List<Integer> keyIndexes) {
        AggregateDefinition restricted = definition;
        for (int index = 0; index < keyIndexes.size(); index++) {
            KeyValues values = new KeyValues();
            for (int chunk = 1 + index; chunk < encodedHashes.size(); chunk += 1 + keyIndexes.size()) {
                values.addArray(((ColumnVector.Longs) ChunkCodec.decode(encodedHashes.get(chunk))
                                .columns()
                                .getFirst())
                        .getValues());
            }
            restricted = values.restrictKey(restricted, keyIndexes.get(index));
        }
        return restricted;
    }

    private static void addValues(ColumnVector.Longs keys, KeyValues values) {
        for (int row = 0; row < keys.size(); row++) {
            if (!keys.isNull(row)) {
                values.addValue(keys.get(row));
            }
        }
    }

    /** Returns a superset of the aggregate rows whose keys the other input has. */
    ColumnBatch filterRows(ColumnBatch aggregateRows) {
        ColumnBatch kept = aggregateRows;
        for (ColumnFilter column : columns) {
            long[] values = ChunkPartitioner.toHashInputs(kept.columns().get(column.columnIndex()));
            if (!column.acceptsSample(values)) {
                kept = kept.selectRows(column.findAcceptedRows(values));
            }
        }
        return kept;
    }

    private static int toBitIndex(long value) {
        return (int) (ChunkPartitioner.hashValue(value) >>> Integer.SIZE) & ((1 << HASH_BITS) - 1);
    }
}
