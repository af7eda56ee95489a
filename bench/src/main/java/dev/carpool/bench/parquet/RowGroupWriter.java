package dev.carpool.bench.parquet;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.jspecify.annotations.Nullable;

/** Encodes consecutive rows as row groups in memory. */
public final class RowGroupWriter {
    /** DuckDB's row group size, so that an import can write each row group as it is read. */
    public static final int ROWS_PER_GROUP = 122_880;

    private final ColumnWriter[] columns;
    private final ByteArrayOutputStream pages = new ByteArrayOutputStream();
    private final List<RowGroup> rowGroups = new ArrayList<>();

    RowGroupWriter(List<SchemaElement> schema) {
        columns = schema.stream().map(ColumnWriter::new).toArray(ColumnWriter[]::new);
    }

    public ColumnWriter getColumn(int index) {
        return columns[index];
    }

    public void appendRow(List<@Nullable Object> values) {
        for (int index = 0; index < columns.length; index++) {
            columns[index].append(values.get(index));
        }
        endRow();
    }

    /** Ends a row after each column has received a value. */
    public void endRow() {
        if (columns[0].getRowCount() == ROWS_PER_GROUP) {
            endRowGroup();
        }
    }

    void endRowGroup() {
        if (columns[0].getRowCount() == 0) {
            return;
        }
        RowGroup rowGroup = new RowGroup(new ArrayList<>(), 0, columns[0].getRowCount());
        try {
            for (ColumnWriter column : columns) {
                ColumnMetaData metadata = column.encode(pages);
                rowGroup.addToColumns(new ColumnChunk(0).setMeta_data(metadata));
                rowGroup.setTotal_byte_size(rowGroup.getTotal_byte_size() + metadata.getTotal_uncompressed_size());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        rowGroups.add(rowGroup);
    }

    /** Writes the pages to a file that is at fileOffset, and returns the metadata of the row groups. */
    List<RowGroup> writePages(OutputStream output, long fileOffset) throws IOException {
        pages.writeTo(output);
        for (RowGroup rowGroup : rowGroups) {
            for (ColumnChunk chunk : rowGroup.getColumns()) {
                ColumnMetaData column = chunk.getMeta_data();
                column.setData_page_offset(column.getData_page_offset() + fileOffset);
                if (column.isSetDictionary_page_offset()) {
                    column.setDictionary_page_offset(column.getDictionary_page_offset() + fileOffset);
                }
            }
        }
        return rowGroups;
    }
}
