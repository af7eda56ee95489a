package dev.carpool.bench.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/** Collects one column of a row group, and encodes it as a dictionary page and a data page. */
public final class ColumnWriter {
    private static final int ZSTD_LEVEL = 1;

    private final SchemaElement column;
    private final Map<String, Integer> textIndexes = new LinkedHashMap<>();
    /** The values other than NULL. A text is held as its dictionary index. */
    private long[] values = new long[1024];
    /** For each row, 0 for NULL and otherwise 1. */
    private int[] definitionLevels = new int[1024];

    private int valueCount;
    private int rowCount;

    ColumnWriter(SchemaElement column) {
        this.column = column;
    }

    /** Appends an integer, an unscaled decimal, a date in epoch days or a timestamp in epoch microseconds. */
    public void appendLong(long value) {
        appendLevel(1);
        values[valueCount++] = value;
    }

    public void appendNullable(@Nullable Number value) {
        if (value == null) {
            appendLevel(0);
        } else {
            appendLong(value.longValue());
        }
    }

    public void appendText(String text) {
        Integer index = textIndexes.get(text);
        if (index == null) {
            index = textIndexes.size();
            textIndexes.put(text, index);
        }
        appendLong(index);
    }

    void append(@Nullable Object value) {
        switch (value) {
            case null -> appendLevel(0);
            case String text -> appendText(text);
            case BigDecimal number ->
                appendLong(number.scaleByPowerOfTen(column.getScale()).longValueExact());
            case LocalDate date -> appendLong(date.toEpochDay());
            case LocalDateTime time -> appendLong(toEpochMicros(time));
            case Boolean flag -> appendLong(flag ? 1 : 0);
            default -> appendLong(((Number) value).longValue());
        }
    }

    public static long toEpochMicros(LocalDateTime time) {
        return TimeUnit.SECONDS.toMicros(time.toEpochSecond(ZoneOffset.UTC))
                + time.getLong(ChronoField.MICRO_OF_SECOND);
    }

    int getRowCount() {
        return rowCount;
    }

    /** Appends the column's pages to output, and empties this writer. The offsets are relative to output. */
    ColumnMetaData encode(ByteArrayOutputStream output) throws IOException {
        int startOffset = output.size();
        boolean hasDictionary = column.getType() != Type.BOOLEAN;
        Encoding encoding = hasDictionary ? Encoding.RLE_DICTIONARY : Encoding.PLAIN;
        ColumnMetaData metadata = new ColumnMetaData()
                .setType(column.getType())
                .setEncodings(List.of(encoding, Encoding.RLE))
                .setPath_in_schema(List.of(column.getName()))
                .setCodec(CompressionCodec.ZSTD)
                .setNum_values(rowCount)
                .setStatistics(new Statistics().setNull_count((long) rowCount - valueCount));
        ByteBuffer page = allocateBuffer(rowCount / 8 + 3 * valueCount + 64).position(Integer.BYTES);
        HybridEncoder.encode(definitionLevels, rowCount, 1, page);
        page.putInt(0, page.position() - Integer.BYTES);
        // The levels are encoded, so their array is free.
        int[] indexes = definitionLevels;
        if (hasDictionary) {
            metadata.setDictionary_page_offset(startOffset);
            int entryCount = column.getType() == Type.BYTE_ARRAY
                    ? writeTextDictionary(indexes, metadata, output)
                    : writeNumberDictionary(indexes, metadata, output);
            int bitWidth = entryCount <= 1 << 8 ? 8 : entryCount <= 1 << 16 ? 16 : 24;
            HybridEncoder.encode(indexes, valueCount, bitWidth, page.put((byte) bitWidth));
        } else {
            copyValues(indexes);
            HybridEncoder.packBits(indexes, valueCount, page);
        }
        metadata.setData_page_offset(output.size());
        PageHeader header = new PageHeader()
                .setType(PageType.DATA_PAGE)
                .setData_page_header(new DataPageHeader(rowCount, encoding, Encoding.RLE, Encoding.RLE));
        writePage(header, page, metadata, output);
        rowCount = 0;
        valueCount = 0;
        textIndexes.clear();
        return metadata.setTotal_compressed_size((long) output.size() - startOffset);
    }

    private void appendLevel(int definitionLevel) {
        if (rowCount == definitionLevels.length) {
            definitionLevels = Arrays.copyOf(definitionLevels, 2 * rowCount);
            values = Arrays.copyOf(values, 2 * rowCount);
        }
        definitionLevels[rowCount++] = definitionLevel;
    }

    private void copyValues(int[] indexes) {
        for (int index = 0; index < valueCount; index++) {
            indexes[index] = (int) values[index];
        }
    }

    private int writeTextDictionary(int[] indexes, ColumnMetaData metadata, ByteArrayOutputStream output)
            throws IOException {
        copyValues(indexes);
        List<byte[]> entries =
                textIndexes.keySet().stream().map(text -> text.getBytes(UTF_8)).toList();
        ByteBuffer page = allocateBuffer(
                entries.stream().mapToInt(entry -> Integer.BYTES + entry.length).sum());
        entries.forEach(entry -> page.putInt(entry.length).put(entry));
        return writeDictionaryPage(page, entries.size(), metadata, output);
    }

    /** Sets indexes, and moves the distinct values to the start of {@link #values}. */
    private int writeNumberDictionary(int[] indexes, ColumnMetaData metadata, ByteArrayOutputStream output)
            throws IOException {
        // Open addressing. A slot holds 1 plus an entry's index, or 0.
        int[] slots = new int[2 * Integer.highestOneBit(valueCount + 1)];
        int entryCount = 0;
        for (int index = 0; index < valueCount; index++) {
            long value = values[index];
            int slot = (int) ((value * 0x9e3779b97f4a7c15L) >>> 40) & (slots.length - 1);
            while (slots[slot] != 0 && values[slots[slot] - 1] != value) {
                slot = (slot + 1) & (slots.length - 1);
            }
            if (slots[slot] == 0) {
                values[entryCount] = value;
                slots[slot] = ++entryCount;
            }
            indexes[index] = slots[slot] - 1;
        }
        if (entryCount > 0) {
            var summary = Arrays.stream(values, 0, entryCount).summaryStatistics();
            metadata.getStatistics()
                    .setMin_value(encodePlain(new long[] {summary.getMin()}, 1).array())
                    .setMax_value(encodePlain(new long[] {summary.getMax()}, 1).array());
        }
        return writeDictionaryPage(encodePlain(values, entryCount), entryCount, metadata, output);
    }

    private ByteBuffer encodePlain(long[] numbers, int count) {
        boolean isLong = column.getType() == Type.INT64;
        ByteBuffer buffer = allocateBuffer(count * (isLong ? Long.BYTES : Integer.BYTES));
        for (int index = 0; index < count; index++) {
            if (isLong) {
                buffer.putLong(numbers[index]);
            } else {
                buffer.putInt(Math.toIntExact(numbers[index]));
            }
        }
        return buffer;
    }

    private static int writeDictionaryPage(
            ByteBuffer page, int entryCount, ColumnMetaData metadata, ByteArrayOutputStream output) throws IOException {
        PageHeader header = new PageHeader()
                .setType(PageType.DICTIONARY_PAGE)
                .setDictionary_page_header(new DictionaryPageHeader(entryCount, Encoding.PLAIN));
        writePage(header, page, metadata, output);
        return entryCount;
    }

    private static void writePage(
            PageHeader header, ByteBuffer page, ColumnMetaData metadata, ByteArrayOutputStream output)
            throws IOException {
        byte[] content = new byte[page.position()];
        page.get(0, content);
        byte[] compressed = Zstd.compress(content, ZSTD_LEVEL);
        int startOffset = output.size();
        Util.writePageHeader(
                header.setUncompressed_page_size(page.position()).setCompressed_page_size(compressed.length), output);
        metadata.setTotal_uncompressed_size(
                metadata.getTotal_uncompressed_size() + output.size() - startOffset + page.position());
        output.write(compressed);
    }

    private static ByteBuffer allocateBuffer(int capacity) {
        return ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN);
    }
}
