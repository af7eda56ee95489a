package dev.carpool.hub.store;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import dev.carpool.transport.codec.Compression;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Adds a few cells to a large encoded result without combining all of it. A fragment may have several rows for a key, as
 * long as each has a positive row count. So only the rows that a signed cell may cancel are combined.
 */
final class PartialCells {
    private static final int FILTER_BITS = 20;
    private static final int MAX_LONG_DIGITS = 18;
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private PartialCells() {}

    /** Returns chunks with positive row counts that add up to {@code chunks} and the signed {@code cells}. */
    static List<byte[]> addCells(
            StoreContext store, AggregateDefinition definition, List<byte[]> chunks, List<ColumnBatch> cells) {
        BitSet cancelledKeys = findCancelledKeys(definition, cells);
        List<byte[]> result = new ArrayList<>();
        List<ColumnBatch> combined = new ArrayList<>(cells);
        for (byte[] chunk : chunks) {
            if (cancelledKeys.isEmpty()) {
                result.add(chunk);
                continue;
            }
            ColumnBatch batch = ChunkCodec.decode(chunk);
            int[] hashes = hashKeys(definition, batch);
            int[] matches = findRows(hashes, cancelledKeys, true);
            if (matches.length == 0) {
                result.add(chunk);
            } else {
                combined.add(batch.selectRows(matches));
                if (matches.length < hashes.length) {
                    result.add(ChunkCodec.encode(
                            batch.selectRows(findRows(hashes, cancelledKeys, false)), Compression.FAST));
                }
            }
        }
        result.addAll(ChunkCodec.encodeFast(CellMerges.combineResults(store, definition, combined)));
        return result;
    }

    /** Returns the key hashes of the cells that cannot stand alone. A collision only combines another row. */
    private static BitSet findCancelledKeys(AggregateDefinition definition, List<ColumnBatch> cells) {
        BitSet keys = new BitSet();
        for (ColumnBatch batch : cells) {
            int[] hashes = hashKeys(definition, batch);
            IntStream.range(0, hashes.length)
                    .filter(row -> !canStandAlone(definition, batch, row))
                    .forEach(row -> keys.set(hashes[row]));
        }
        return keys;
    }

    /** Returns whether a cell's counts are those of some set of rows, since a residual query may test them in each cell. */
    private static boolean canStandAlone(AggregateDefinition definition, ColumnBatch batch, int row) {
        int rowCountIndex = definition.keys().size();
        long rowCount = ((ColumnVector.Longs) batch.columns().get(rowCountIndex)).get(row);
        return rowCount > 0
                && IntStream.range(0, definition.measures().size())
                        .filter(index -> definition.measures().get(index).kind() == Measure.Kind.COUNT)
                        .mapToLong(
                                index -> ((ColumnVector.Longs) batch.columns().get(rowCountIndex + 1 + index)).get(row))
                        .allMatch(count -> count > 0 && count <= rowCount);
    }

    private static int[] findRows(int[] hashes, BitSet keys, boolean isMatch) {
        return IntStream.range(0, hashes.length)
                .filter(row -> keys.get(hashes[row]) == isMatch)
                .toArray();
    }

    /** Leaves out the keys whose equal values can have several representations in a vector. */
    private static int[] hashKeys(AggregateDefinition definition, ColumnBatch batch) {
        long[] hashes = new long[batch.rowCount()];
        for (int index = 0; index < definition.keys().size(); index++) {
            SqlType type = definition.keys().get(index).type();
            if (!type.hasDistinctEqualValues() && !(type.isExactNumber() && type.precision() > MAX_LONG_DIGITS)) {
                ColumnVector vector = batch.columns().get(index);
                for (int row = 0; row < hashes.length; row++) {
                    long value = switch (vector) {
                        case ColumnVector.Longs longs -> longs.get(row);
                        case ColumnVector.Texts texts -> Objects.hashCode(texts.get(row));
                    };
                    hashes[row] = (hashes[row] + value) * HASH_MULTIPLIER;
                }
            }
        }
        return IntStream.range(0, hashes.length)
                .map(row -> (int) (hashes[row] >>> (Long.SIZE - FILTER_BITS)))
                .toArray();
    }
}
