package dev.carpool.storage;

import dev.carpool.core.SqlText;
import dev.carpool.core.expression.Expression.Column;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Makes chunks readable as a relation, on any connection of a database where {@link ChunkIo#install} has run. */
public final class ChunkScan implements AutoCloseable {
    private static final Map<Long, ChunkScan> OPEN_SCANS = new ConcurrentHashMap<>();
    private static final AtomicLong NEXT_ID = new AtomicLong();

    private final long id = NEXT_ID.incrementAndGet();
    private final List<Column> columns;
    private final List<Part> parts;

    /** Chunks whose rows all get the same values in the label columns. */
    public record Part(List<Long> labels, List<byte[]> chunks) {}

    private ChunkScan(List<Column> columns, List<Part> parts) {
        this.columns = List.copyOf(columns);
        this.parts = List.copyOf(parts);
    }

    /** The relation has the rows in no particular order. */
    public static ChunkScan open(List<Column> columns, List<byte[]> chunks) {
        return openParts(columns, List.of(new Part(List.of(), chunks)));
    }

    /** {@code columns} lists the label columns, which have integer types, and then the columns of the chunks. */
    public static ChunkScan openParts(List<Column> columns, List<Part> parts) {
        ChunkScan scan = new ChunkScan(columns, parts);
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

    List<Part> getParts() {
        return parts;
    }

    @Override
    public void close() {
        OPEN_SCANS.remove(id);
    }
}
