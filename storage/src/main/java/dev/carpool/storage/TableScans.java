package dev.carpool.storage;

import dev.carpool.core.Lists;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.query.TableScan;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The scans of saved tables in one statement. */
public final class TableScans implements AutoCloseable {
    private final FileReader reader;
    private final List<ChunkScan> scans = new ArrayList<>();
    private long rowCount;

    /** The source of table files. DuckDB's threads call it when they reach a file. */
    @FunctionalInterface
    public interface FileReader {
        /** Returns one chunk for each of the columns. */
        List<byte[]> readChunks(UUID fileId, List<Integer> columnIndexes);
    }

    public TableScans(FileReader reader) {
        this.reader = reader;
    }

    /** Returns sql with a relation in place of each {@link TableScan} token. It is valid until this object closes. */
    public String openScans(String sql) {
        return TableScan.replaceTokens(sql, this::openScan);
    }

    /** Returns the rows of the open scans. */
    public long getRowCount() {
        return rowCount;
    }

    @Override
    public void close() {
        scans.forEach(ChunkScan::close);
    }

    private String openScan(TableScan scan) {
        // A relation needs a column, even if only its rows are counted.
        List<Integer> indexes =
                scan.columnIndexes().isEmpty() ? List.of(TableScan.POSITION_INDEX) : scan.columnIndexes();
        List<Column> columns = IntStream.range(0, indexes.size())
                .mapToObj(index -> new Column(
                        indexes.get(index).toString(),
                        scan.types().isEmpty() ? SqlType.BIGINT : scan.types().get(index)))
                .toList();
        List<ChunkScan.LazyBatch> batches = new ArrayList<>();
        long position = 0;
        for (TableScan.Part part : scan.parts()) {
            long firstPosition = position;
            batches.add(
                    new ChunkScan.LazyBatch(List.of(), part.rowCount(), () -> readBatch(part, indexes, firstPosition)));
            position += part.rowCount();
        }
        rowCount += position;
        scans.add(ChunkScan.openBatches(columns, batches));
        return scans.getLast().getRelationSql();
    }

    private ColumnBatch readBatch(TableScan.Part part, List<Integer> indexes, long firstPosition) {
        List<Integer> storedIndexes = Lists.filter(indexes, index -> index != TableScan.POSITION_INDEX);
        Iterator<byte[]> chunks = (storedIndexes.isEmpty()
                        ? List.<byte[]>of()
                        : reader.readChunks(part.fileId(), storedIndexes))
                .iterator();
        List<ColumnVector> vectors = new ArrayList<>();
        for (int index : indexes) {
            vectors.add(
                    index == TableScan.POSITION_INDEX
                            ? ColumnVector.Longs.of(LongStream.range(firstPosition, firstPosition + part.rowCount())
                                    .toArray())
                            : ChunkCodec.decode(chunks.next()).columns().getFirst());
        }
        return new ColumnBatch(part.rowCount(), vectors);
    }
}
