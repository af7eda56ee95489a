package dev.carpool.storage.segment;

import dev.carpool.core.Checksums;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import dev.carpool.transport.codec.Compression;
import java.io.ByteArrayOutputStream;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Builds one segment. It may reorder the rows. */
public final class SegmentWriter {
    private static final SecureRandom ID_GENERATOR = new SecureRandom();

    private final List<Column> columns;
    private final int dateIndex;
    private final List<SegmentHeader.Block> blocks = new ArrayList<>();
    private final ByteArrayOutputStream body = new ByteArrayOutputStream();

    public SegmentWriter(List<Column> columns, @Nullable String dateName) {
        this.columns = List.copyOf(columns);
        dateIndex = dateName == null
                ? -1
                : columns.stream().map(Column::name).toList().indexOf(dateName);
        if (dateName != null && dateIndex < 0) {
            throw new IllegalArgumentException("dateName=%s is not in columns=%s".formatted(dateName, columns));
        }
    }

    public void add(ColumnBatch rows) {
        if (rows.rowCount() == 0) {
            return;
        }
        List<SegmentHeader.Page> pages = new ArrayList<>();
        for (ColumnVector vector : rows.columns()) {
            byte[] page = ChunkCodec.encode(new ColumnBatch(rows.rowCount(), List.of(vector)), Compression.FAST);
            pages.add(new SegmentHeader.Page(body.size(), page.length, Checksums.computeCrc32c(page)));
            body.writeBytes(page);
        }
        IntSummaryStatistics dates = IntStream.range(0, rows.rowCount())
                .map(row -> dateIndex < 0
                        ? 0
                        : (int) ((ColumnVector.Longs) rows.columns().get(dateIndex)).get(row))
                .summaryStatistics();
        blocks.add(new SegmentHeader.Block(rows.rowCount(), dates.getMin(), dates.getMax(), pages));
    }

    public Segment finish() {
        SegmentHeader header =
                new SegmentHeader(ID_GENERATOR.nextLong(), columns, dateIndex, List.copyOf(blocks), body.size());
        byte[] headerBytes = header.toBytes();
        return new Segment(
                header,
                MemorySegment.ofArray(ByteBuffer.allocate(headerBytes.length + body.size())
                        .put(headerBytes)
                        .put(body.toByteArray())
                        .array()));
    }
}
