package dev.carpool.site.scan;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.storage.ChunkIo;
import dev.carpool.storage.ChunkScan;
import dev.carpool.storage.ChunkScan.LazyBatch;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.Compression;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** Aggregate rows whose keys may repeat. Java merges them if they are few, and otherwise DuckDB, which spills. */
final class PartialResult {
    /** The heap that merging and sorting take for each value. */
    private static final int BYTES_PER_VALUE = 32;

    private final ScanInputs inputs;
    private final AggregateDefinition definition;
    private final long maxBytes;
    private final List<LazyBatch> batches = new ArrayList<>();
    private long decodedBytes;
    private long heldBytes;

    /** {@code maxBytes} limits the heap that the decoded rows may take. */
    PartialResult(ScanInputs inputs, long maxBytes) {
        this.inputs = inputs;
        this.definition = inputs.definition();
        this.maxBytes = maxBytes;
    }

    /** Returns the rows of a SELECT, or throws PROGRAM_LIMIT_EXCEEDED if they take more than maxBytes. */
    ColumnBatch queryRows(String selectSql) {
        PartialResult rows = new PartialResult(inputs, maxBytes);
        inputs.call(connection ->
                ChunkIo.exportBatches(connection, selectSql, AggregateRows.getTypes(inputs.definition()), batch -> {
                    rows.addRows(batch);
                    if (rows.decodedBytes > maxBytes) {
                        throw new CarpoolException(
                                ErrorCode.PROGRAM_LIMIT_EXCEEDED, "Aggregate rows exceed max_bytes=" + maxBytes);
                    }
                }));
        return rows.decodeRows();
    }

    /** Adds encoded rows, which {@code conversion} gives the definition's columns. */
    void addChunks(List<byte[]> chunks, UnaryOperator<ColumnBatch> conversion) {
        for (byte[] chunk : chunks) {
            int rowCount = ChunkCodec.getRowCount(chunk);
            batches.add(new LazyBatch(List.of(), rowCount, () -> conversion.apply(ChunkCodec.decode(chunk))));
            decodedBytes += estimateBytes(rowCount) + 4L * chunk.length;
            heldBytes += chunk.length;
        }
    }

    PartialResult addRows(ColumnBatch rows) {
        if (rows.rowCount() > 0) {
            batches.add(new LazyBatch(List.of(), rows.rowCount(), () -> rows));
            decodedBytes += estimateBytes(rows.rowCount()) + 4 * rows.getTextLength();
        }
        return this;
    }

    /** Returns the size of the encoded rows. */
    long getHeldBytes() {
        return heldBytes;
    }

    /** Returns one row for each key, unless its counts and sums are all 0. Throws PROGRAM_LIMIT_EXCEEDED if they are many. */
    ColumnBatch mergeRows() {
        Optional<ColumnBatch> merged = decodedBytes > maxBytes ? Optional.empty() : mergeInJava();
        return new AggregateRowBatches(definition).removeZeroRows(merged.orElseGet(() -> {
            try (ChunkScan scan = openScan()) {
                return queryRows(getMergeSql(scan));
            }
        }));
    }

    /**
     * Passes one row for each key to output, and returns whether Java could merge them. Beyond maxBytes, the rows may
     * borrow up to half of a pool from its caches, until output returns.
     */
    boolean tryMergeInJava(MemoryPool memory, Consumer<ColumnBatch> output) {
        long excessBytes = decodedBytes - maxBytes;
        try (MemoryPool.Reservation reservation = excessBytes > 0 && excessBytes <= memory.getCapacityBytes() / 2
                ? memory.tryReserve(MemoryPool.Purpose.MERGE, excessBytes).orElse(null)
                : null) {
            Optional<ColumnBatch> rows = excessBytes > 0 && reservation == null ? Optional.empty() : mergeInJava();
            rows.ifPresent(output);
            return rows.isPresent();
        }
    }

    private Optional<ColumnBatch> mergeInJava() {
        return new AggregateRowBatches(definition).mergeKeys(decodeRows());
    }

    /** Merges rows with positive counts in DuckDB, and encodes them for a link. */
    void exportInSql(Compression compression, Consumer<byte[]> output) {
        try (ChunkScan scan = openScan()) {
            inputs.exportAggregateRows(getMergeSql(scan), compression, output);
        }
    }

    private ColumnBatch decodeRows() {
        return AggregateRowBatches.concatenate(
                batches.stream().map(batch -> batch.supplier().get()).toList());
    }

    private ChunkScan openScan() {
        return ChunkScan.openBatches(AggregateRows.getColumns(definition), batches);
    }

    private String getMergeSql(ChunkScan scan) {
        return Rollup.fromOwnAggregateRows(definition)
                .toSql(scan.getRelationSql(), inputs.catalog(), UnaryOperator.identity());
    }

    private long estimateBytes(int rowCount) {
        return (long) BYTES_PER_VALUE
                * rowCount
                * (definition.keys().size() + 1 + definition.measures().size());
    }
}
