package dev.carpool.storage.transfer;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.storage.ChunkIo;
import dev.carpool.storage.ChunkScan;
import dev.carpool.storage.Database;
import dev.carpool.storage.segment.Segment;
import dev.carpool.storage.segment.SegmentWriter;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.multiset.MultisetCodec;
import dev.carpool.transport.protocol.ColumnRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Turns the chunks of one column transfer into segments. Call it once for each range, in order, from one thread at a
 * time. Each range is coded with the models that the earlier ones left, so after a failure it decodes no further range.
 */
public final class ColumnTransferDecoder {
    private final Database database;
    private final TableSchema table;
    private final ColumnRequest request;
    private final TransferColumns columns;
    private final TransferModels models;
    private final MultisetCodec codec;
    private final List<byte[]> chunks;
    private int nextChunkIndex;

    /** The cluster column of the last range, which saves the next one the search. */
    private @Nullable String clusterName;

    public ColumnTransferDecoder(Database database, TableSchema table, ColumnRequest request, List<byte[]> chunks) {
        this(database, table, request, new TransferModels(), chunks);
    }

    /** {@code models} are those that the request names. They learn from each range. */
    public ColumnTransferDecoder(
            Database database, TableSchema table, ColumnRequest request, TransferModels models, List<byte[]> chunks) {
        this.database = database;
        this.table = table;
        this.request = request;
        this.columns = TransferColumns.of(table, request);
        this.models = models;
        this.codec = models.startDecoding(
                columns.getSchema(),
                !chunks.isEmpty() && TransferChunk.decode(chunks.getFirst()).continuesModels());
        this.chunks = chunks;
    }

    /**
     * Returns the next range, with the given columns and then the added ones.
     *
     * @param given exactly the range's rows at the request's version; null if there are no given columns or no rows
     * @throws CarpoolException DATA_CORRUPTED if {@code given} differs from the site's rows
     */
    public Segment decodeRange(@Nullable Segment given) {
        RangeDecoder range = new RangeDecoder();
        if (columns.givenCount() == 0) {
            while (!range.isComplete) {
                range.addGivenRows(new ColumnBatch(range.chunk.rowCount(), List.of()));
            }
        } else if (given != null && range.chunk.endsRange()) {
            for (int block = 0; block < given.getBlockCount(); block++) {
                range.addGivenRows(given.readBlock(block, request.givenColumns()));
            }
        } else if (given != null) {
            readSortedRows(given, range::addGivenRows);
        }
        if (!range.isComplete) {
            throw createMismatch("fewer");
        }
        Segment rows = range.writer.finish();
        clusterName = rows.getClusterName();
        return rows;
    }

    /** Returns the number of rows that the next {@link #decodeRange} will return. */
    public long countNextRows() {
        long rowCount = 0;
        for (byte[] bytes : chunks.subList(nextChunkIndex, chunks.size())) {
            TransferChunk next = TransferChunk.decode(bytes);
            rowCount += next.rowCount();
            if (next.endsRange()) {
                break;
            }
        }
        return rowCount;
    }

    private void readSortedRows(Segment given, Consumer<ColumnBatch> consumer) {
        // DuckDB would drop the error code of a failure in its table function.
        given.verify();
        List<ChunkScan.LazyBatch> blocks = IntStream.range(0, given.getBlockCount())
                .mapToObj(block -> new ChunkScan.LazyBatch(
                        List.of(),
                        (int) (given.getRowCount() / given.getBlockCount()),
                        () -> given.readBlock(block, request.givenColumns())))
                .toList();
        try (ChunkScan scan = ChunkScan.openBatches(columns.getGivenColumns(), blocks)) {
            database.run(connection -> ChunkIo.exportBatches(
                    connection,
                    "FROM " + scan.getRelationSql() + columns.getOrderSql(),
                    columns.getTypes().subList(0, columns.givenCount()),
                    consumer));
        }
    }

    private TransferChunk readChunk() {
        TransferChunk chunk = TransferChunk.decode(chunks.get(nextChunkIndex++));
        models.addChunk(chunk);
        return chunk;
    }

    private CarpoolException createMismatch(String comparison) {
        return new CarpoolException(
                ErrorCode.DATA_CORRUPTED,
                "A segment of table=%s has %s rows than the site at version=%d"
                        .formatted(request.table(), comparison, request.version()));
    }

    /** Cuts the given rows of one range at the row counts of its chunks, and decodes each chunk with its share. */
    private final class RangeDecoder {
        final SegmentWriter writer = clusterName == null
                ? new SegmentWriter(columns.columns(), table)
                : new SegmentWriter(
                        columns.columns(),
                        table.findDateColumn().map(ColumnSchema::name).orElse(null),
                        List.of(clusterName));
        final List<ColumnBatch> givenBatches = new ArrayList<>();
        TransferChunk chunk = readChunk();
        boolean isComplete = chunk.rowCount() == 0;
        int givenRowCount;

        void addGivenRows(ColumnBatch batch) {
            for (int start = 0; start < batch.rowCount(); ) {
                if (isComplete) {
                    throw createMismatch("more");
                }
                int count = Math.min(batch.rowCount() - start, chunk.rowCount() - givenRowCount);
                givenBatches.add(
                        count == batch.rowCount()
                                ? batch
                                : batch.selectRows(
                                        IntStream.range(start, start + count).toArray()));
                start += count;
                givenRowCount += count;
                if (givenRowCount == chunk.rowCount()) {
                    decodeChunk();
                }
            }
        }

        private void decodeChunk() {
            ColumnBatch given = columns.concatenate(givenBatches);
            givenBatches.clear();
            givenRowCount = 0;
            writer.add(codec.decode(chunk.body(), given));
            isComplete = chunk.endsRange();
            if (!isComplete) {
                chunk = readChunk();
            }
        }
    }
}
