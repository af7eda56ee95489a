package dev.carpool.gateway.copy;

import static dev.carpool.sql.value.SqlErrors.fail;
import static dev.carpool.sql.value.SqlErrors.unsupported;

import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.protocol.PageValues;
import dev.carpool.transport.codec.ZstdFrames;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Util;

/** Writes one Parquet file as a stream. Each page of a result becomes a data page of each column, and several form a row group. */
public final class ParquetEncoder {
    private static final byte[] MAGIC = "PAR1".getBytes(StandardCharsets.US_ASCII);
    private static final int COMPRESSION_LEVEL = 1;

    /** A row group is buffered, and ends at this compressed size. */
    private static final long ROW_GROUP_BYTES = 4 << 20;

    private static final int MAX_ROW_GROUP_ROWS = 500_000;

    private final List<ParquetColumn> columns;
    private final List<RowGroup> rowGroups = new ArrayList<>();
    private long position;

    /** The data pages of some rows, one for each column. */
    public record Page(int rowCount, List<ColumnPage> columns) {}

    /** A data page with its header. */
    @SuppressWarnings("ArrayRecordComponent") // Pages are never compared.
    record ColumnPage(byte[] bytes, int uncompressedLength) {}

    /** Receives the file's bytes. */
    @FunctionalInterface
    public interface Output {
        void writeBytes(byte[] bytes) throws IOException;
    }

    /** Throws unless there is a column, and all names differ. */
    public ParquetEncoder(List<String> names, List<SqlType> types) {
        if (names.isEmpty()) {
            throw unsupported("a Parquet file without columns");
        }
        Set<String> seenNames = new HashSet<>();
        for (String name : names) {
            if (!seenNames.add(name)) {
                throw fail(
                        ErrorCode.DUPLICATE_COLUMN,
                        "column \"%s\" specified more than once; a Parquet file needs distinct names",
                        name);
            }
        }
        columns = IntStream.range(0, names.size())
                .mapToObj(index -> new ParquetColumn(names.get(index), types.get(index)))
                .toList();
    }

    /** Any thread may call it. */
    public Page encodePage(PageValues values) {
        return new Page(
                values.getRowCount(),
                IntStream.range(0, columns.size())
                        .mapToObj(index -> compressPage(
                                values.getRowCount(), columns.get(index).encodeValues(values, index, columns.size())))
                        .toList());
    }

    /** Writes the whole file, once, and returns its number of rows. */
    public long writeFile(Iterator<Page> pages, Output output) throws IOException {
        writeBytes(output, MAGIC);
        while (pages.hasNext()) {
            List<Page> group = new ArrayList<>();
            int rowCount = 0;
            for (long byteCount = 0;
                    pages.hasNext() && byteCount < ROW_GROUP_BYTES && rowCount < MAX_ROW_GROUP_ROWS; ) {
                group.add(pages.next());
                rowCount += group.getLast().rowCount();
                byteCount += group.getLast().columns().stream()
                        .mapToLong(page -> page.bytes().length)
                        .sum();
            }
            if (rowCount > 0) {
                writeRowGroup(group, rowCount, output);
            }
        }
        long rowCount = rowGroups.stream().mapToLong(RowGroup::getNum_rows).sum();
        List<SchemaElement> schema = Stream.concat(
                        Stream.of(new SchemaElement("schema").setNum_children(columns.size())),
                        columns.stream().map(ParquetColumn::getElement))
                .toList();
        ByteArrayOutputStream footer = new ByteArrayOutputStream();
        Util.writeFileMetaData(new FileMetaData(1, schema, rowCount, rowGroups).setCreated_by("Carpool"), footer);
        footer.writeBytes(ByteBuffer.allocate(Integer.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(footer.size())
                .array());
        footer.writeBytes(MAGIC);
        writeBytes(output, footer.toByteArray());
        return rowCount;
    }

    private void writeRowGroup(List<Page> pages, int rowCount, Output output) throws IOException {
        List<ColumnChunk> chunks = new ArrayList<>();
        long groupBytes = 0;
        for (int index = 0; index < columns.size(); index++) {
            long offset = position;
            long uncompressedBytes = 0;
            for (Page page : pages) {
                writeBytes(output, page.columns().get(index).bytes());
                uncompressedBytes += page.columns().get(index).uncompressedLength();
            }
            SchemaElement element = columns.get(index).getElement();
            chunks.add(new ColumnChunk(0)
                    .setMeta_data(new ColumnMetaData(
                            element.getType(),
                            List.of(Encoding.PLAIN, Encoding.RLE),
                            List.of(element.getName()),
                            CompressionCodec.ZSTD,
                            rowCount,
                            uncompressedBytes,
                            position - offset,
                            offset)));
            groupBytes += uncompressedBytes;
        }
        rowGroups.add(new RowGroup(chunks, groupBytes, rowCount));
    }

    private void writeBytes(Output output, byte[] bytes) throws IOException {
        output.writeBytes(bytes);
        position += bytes.length;
    }

    private static ColumnPage compressPage(int rowCount, byte[] body) {
        byte[] compressed = ZstdFrames.compress(body, COMPRESSION_LEVEL);
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try {
            Util.writePageHeader(
                    new PageHeader(PageType.DATA_PAGE, body.length, compressed.length)
                            .setData_page_header(
                                    new DataPageHeader(rowCount, Encoding.PLAIN, Encoding.RLE, Encoding.RLE)),
                    bytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        int uncompressedLength = bytes.size() + body.length;
        bytes.writeBytes(compressed);
        return new ColumnPage(bytes.toByteArray(), uncompressedLength);
    }
}
