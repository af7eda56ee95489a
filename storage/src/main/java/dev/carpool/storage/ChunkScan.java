package dev.carpool.storage;

import dev.carpool.core.SqlText;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ColumnBatch;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Makes chunks readable as a relation, on any connection of a database where {@link ChunkIo#install} has run. */
public final class ChunkScan implements AutoCloseable {
    private static final Map<Long, ChunkScan> OPEN_SCANS = new ConcurrentHashMap<>();
    private static final AtomicLong NEXT_ID = new AtomicLong();

    private final long id = NEXT_ID.incrementAndGet();
    private final List<Column> columns;
    private final List<LazyBatch> batches;

    /** Chunks whose rows all get the same values in the label columns. */
    public record Part(List<Long> labels, List<byte[]> chunks) {}

    /** A batch that is produced when a statement reaches it. Its rows all get the same values in the label columns. */
    public record LazyBatch(List<Long> labels, int estimatedRowCount, Supplier<ColumnBatch> supplier) {}

    private ChunkScan(List<Column> columns, List<LazyBatch> batches) {
        this.columns = List.copyOf(columns);
        this.batches = List.copyOf(batches);
    }

    /** The relation has the rows in no particular order. */
    public static ChunkScan open(List<Column> columns, List<byte[]> chunks) {
        return openParts(columns, List.of(new Part(List.of(), chunks)));
    }

    /** {@code columns} lists the label columns, which have integer types, and then the columns of the chunks. */
    public static ChunkScan openParts(List<Column> columns, List<Part> parts) {
        return openBatches(
                columns,
                parts.stream()
                        .flatMap(part -> part.chunks().stream()
                                .map(chunk -> new LazyBatch(
                                        part.labels(), ChunkCodec.getRowCount(chunk), () -> ChunkCodec.decode(chunk))))
                        .toList());
    }

    /** Like {@link #open}, for rows that are decoded already. */
    public static ChunkScan openDecoded(List<Column> columns, List<ColumnBatch> batches) {
        return openBatches(
                columns,
                batches.stream()
                        .map(batch -> new LazyBatch(List.of(), batch.rowCount(), () -> batch))
                        .toList());
    }

    /** {@code columns} lists the label columns, which have integer types, and then the columns of the batches. */
    public static ChunkScan openBatches(List<Column> columns, List<LazyBatch> batches) {
        ChunkScan scan = new ChunkScan(columns, batches);
        OPEN_SCANS.put(scan.id, scan);
        return scan;
    }

    static ChunkScan getOpenScan(long id) {
        ChunkScan scan = OPEN_SCANS.get(id);
        if (scan == null) {
            throw new IllegalStateException("Chunk scan is not open: id=" + id);
        }
        return scan;
    }

    /** Returns a relation that is valid after FROM and before an alias, until this scan closes. */
    public String getRelationSql() {
        return IntStream.range(0, columns.size())
                .mapToObj(index -> "CAST(c%d AS %s) AS %s"
                        .formatted(
                                index,
                                columns.get(index).type().getDuckDbType(),
                                SqlText.quoteIdentifier(columns.get(index).name())))
                .collect(Collectors.joining(", ", "(SELECT ", " FROM %s(%d))".formatted(ChunkScanFunction.NAME, id)));
    }

    List<Column> getColumns() {
        return columns;
    }

    List<LazyBatch> getBatches() {
        return batches;
    }

    @Override
    public void close() {
        OPEN_SCANS.remove(id);
    }
}
