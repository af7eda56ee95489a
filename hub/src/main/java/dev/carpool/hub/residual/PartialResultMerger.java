package dev.carpool.hub.residual;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.storage.columnar.Aggregation;
import dev.carpool.storage.columnar.BlockLayout;
import dev.carpool.storage.columnar.ColumnAggregator;
import dev.carpool.storage.columnar.UnsupportedAggregationException;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ColumnBatch;
import java.util.List;
import java.util.Set;

/**
 * Adds up the aggregate rows that several hubs send for the same keys. The columnar engine does that several times faster
 * than a residual, which also looks up names for each row before it groups them.
 */
record PartialResultMerger(ColumnAggregator aggregator) {
    /** With fewer, the residual's own grouping costs less than planning a merge. */
    private static final int MIN_ROW_COUNT = 10_000;

    /** Fewer partial results have too few equal keys to repay a merge. */
    private static final int MIN_PARTIAL_RESULT_COUNT = 3;

    /** The dictionaries of text keys are on the heap, and cannot spill. */
    private static final long MAX_DECODED_BYTES =
            Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 64);

    /** Returns chunks with the same totals for each key. They are the given ones if a merge would gain little, or needs DuckDB. */
    List<byte[]> mergeChunks(AggregateDefinition definition, int partialResultCount, List<byte[]> chunks) {
        List<Column> columns = AggregateRows.getColumns(definition);
        long rowCount = ChunkCodec.getRowCount(chunks);
        if (partialResultCount < MIN_PARTIAL_RESULT_COUNT
                || rowCount < MIN_ROW_COUNT
                || Long.BYTES * rowCount * columns.size() > MAX_DECODED_BYTES
                || definition.keys().contains(AggregateRows.SITE)) {
            return chunks;
        }
        try {
            BlockLayout layout = new BlockLayout(columns, Set.of(), null);
            Aggregation aggregation = aggregator
                    .plan(Rollup.fromOwnAggregateRows(definition), layout, null)
                    .start();
            long decodedBytes = 0;
            for (byte[] chunk : chunks) {
                ColumnBatch batch = ChunkCodec.decode(chunk);
                decodedBytes += batch.getDecodedBytes();
                if (decodedBytes > MAX_DECODED_BYTES) {
                    return chunks;
                }
                aggregation.add(layout.createBlock(0, batch), IntRanges.ALL);
            }
            return ChunkCodec.encodeFast(aggregation.finish());
        } catch (UnsupportedAggregationException _) {
            return chunks;
        }
    }
}
