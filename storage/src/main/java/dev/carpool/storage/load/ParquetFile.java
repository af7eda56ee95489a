package dev.carpool.storage.load;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.SqlText;
import dev.carpool.core.catalog.SqlType;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.commons.io.IOUtils;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.DecimalType;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/**
 * A Parquet file in a form that DuckDB reads exactly. DuckDB rounds a decimal of over 38 digits, truncates INT96 and zoned
 * nanoseconds, misreads the logical type UNKNOWN, and lets a column hide its row numbers. For such a file, it reads a copy
 * whose footer declares plainer types.
 */
final class ParquetFile implements AutoCloseable {
    static final int MAGIC_BYTES = 4;

    private static final String ROW_NUMBER = "file_row_number";
    private static final byte[] MAGIC = "PAR1".getBytes(StandardCharsets.US_ASCII);
    private static final int TRAILER_BYTES = Integer.BYTES + MAGIC_BYTES;
    private static final int INT96_BYTES = 12;

    private final Path copy;
    private final List<Column> columns = new ArrayList<>();
    private final Set<Integer> retypedLeafIndexes = new HashSet<>();
    private final Map<String, String> timeZones;
    private final Set<String> undecodableNames;
    private final Path readPath;
    private int leafCount;
    private boolean isAltered;

    /**
     * A top-level column.
     *
     * @param isInt96 whether its timestamps are read as 12 bytes
     * @param wideDecimalScale the scale of decimals that are read as the bytes of their unscaled values; otherwise null
     */
    record Column(String name, boolean isInt96, @Nullable Integer wideDecimalScale) {}

    /** {@code copy} is where the altered file is kept until {@link #close}. */
    ParquetFile(Path file, Path copy) throws IOException {
        this.copy = copy;
        try (FileChannel input = FileChannel.open(file)) {
            long footerOffset = findFooterOffset(input);
            FileMetaData footer = Util.readFileMetaData(
                    new BufferedInputStream(Channels.newInputStream(input.position(footerOffset))));
            ParquetChecksums.verifyPages(input, footer);
            timeZones = ArrowSchema.readTimeZones(footer);
            undecodableNames = findUndecodableNames(footer);
            Iterator<SchemaElement> elements = footer.getSchemaIterator();
            for (int remaining = elements.next().getNum_children(); remaining > 0; remaining--) {
                SchemaElement element = elements.next();
                columns.add(alterElement(element.getName(), element, elements));
                if (element.getName().equalsIgnoreCase(ROW_NUMBER)) {
                    element.setName("$" + ROW_NUMBER);
                    isAltered = true;
                }
            }
            readPath = isAltered ? copy : file;
            if (isAltered) {
                writeCopy(input, footerOffset, footer);
            }
        }
    }

    /** Returns the columns in the order of {@link #getScanSql}. */
    List<Column> getColumns() {
        return columns;
    }

    /** Returns the zone in which the writer shows a column's timestamps. The file holds them in UTC. */
    Optional<String> findTimeZone(Column column) {
        return Optional.ofNullable(timeZones.get(column.name()));
    }

    /** Throws FEATURE_NOT_SUPPORTED if DuckDB cannot decode the pages of {@code column}. */
    void checkEncoding(Column column) {
        if (undecodableNames.contains(column.name())) {
            throw new CarpoolException(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "column \"%s\" has the encoding BYTE_STREAM_SPLIT, which is supported only for FLOAT and DOUBLE; export it with another encoding"
                            .formatted(column.name()));
        }
    }

    String getScanSql() {
        // read_parquet takes a glob pattern.
        String pattern = readPath.toAbsolutePath().toString().replaceAll("[\\[*?]", "[$0]");
        return "read_parquet(%s, hive_partitioning = false)".formatted(SqlText.quoteLiteral(pattern));
    }

    @Override
    public void close() throws IOException {
        Files.deleteIfExists(copy);
    }

    /** Consumes the element's descendants, which follow it in depth-first order. */
    private Column alterElement(String name, SchemaElement element, Iterator<SchemaElement> elements) {
        Column column = new Column(name, false, null);
        if (element.getNum_children() > 0 || !element.isSetType()) {
            for (int index = 0; index < element.getNum_children(); index++) {
                column = alterElement(name, elements.next(), elements);
            }
            return column;
        }
        LogicalType logical = Objects.requireNonNullElse(element.getLogicalType(), new LogicalType());
        DecimalType decimal = logical.isSetDECIMAL()
                ? logical.getDECIMAL()
                : new DecimalType(element.getScale(), element.getPrecision());
        if (element.getType() == Type.INT96) {
            element.setType(Type.FIXED_LEN_BYTE_ARRAY).setType_length(INT96_BYTES);
            retypedLeafIndexes.add(leafCount);
            column = new Column(name, true, null);
            isAltered = true;
        } else if (decimal.getPrecision() > SqlType.MAX_PRECISION) {
            element.unsetLogicalType();
            element.unsetConverted_type();
            column = new Column(name, false, decimal.getScale());
            isAltered = true;
        } else if (logical.isSetTIMESTAMP()
                && logical.getTIMESTAMP().isIsAdjustedToUTC()
                && logical.getTIMESTAMP().getUnit().isSetNANOS()) {
            // A timestamp without a zone is read as UTC too.
            logical.getTIMESTAMP().setIsAdjustedToUTC(false);
            isAltered = true;
        } else if (logical.isSetTIME()
                && logical.getTIME().isIsAdjustedToUTC()
                && logical.getTIME().getUnit().isSetNANOS()) {
            logical.getTIME().setIsAdjustedToUTC(false);
            isAltered = true;
        } else if (logical.isSetUNKNOWN()) {
            // DuckDB reads this type as NULL, and cannot skip its rows. parquet-java also writes it for intervals.
            element.unsetLogicalType();
            isAltered = true;
        }
        leafCount++;
        return column;
    }

    private void writeCopy(FileChannel input, long footerOffset, FileMetaData footer) throws IOException {
        for (RowGroup group : footer.getRow_groups()) {
            for (int index : retypedLeafIndexes) {
                group.getColumns()
                        .get(index)
                        .getMeta_data()
                        .setType(Type.FIXED_LEN_BYTE_ARRAY)
                        .unsetStatistics();
            }
        }
        ByteArrayOutputStream encoded = new ByteArrayOutputStream();
        Util.writeFileMetaData(footer, encoded);
        Files.createDirectories(copy.toAbsolutePath().getParent());
        try (OutputStream output = Files.newOutputStream(copy)) {
            IOUtils.copyLarge(Channels.newInputStream(input.position(0)), output, 0, footerOffset);
            encoded.writeTo(output);
            output.write(ByteBuffer.allocate(TRAILER_BYTES)
                    .order(ByteOrder.LITTLE_ENDIAN)
                    .putInt(encoded.size())
                    .put(MAGIC)
                    .array());
        }
    }

    private static Set<String> findUndecodableNames(FileMetaData footer) {
        return footer.getRow_groups().stream()
                .flatMap(group -> group.getColumns().stream())
                .filter(ColumnChunk::isSetMeta_data)
                .map(ColumnChunk::getMeta_data)
                .filter(chunk -> chunk.getEncodings().contains(Encoding.BYTE_STREAM_SPLIT)
                        && chunk.getType() != Type.FLOAT
                        && chunk.getType() != Type.DOUBLE)
                .map(chunk -> chunk.getPath_in_schema().getFirst())
                .collect(Collectors.toSet());
    }

    private static long findFooterOffset(FileChannel input) throws IOException {
        ByteBuffer trailer = ByteBuffer.allocate(TRAILER_BYTES).order(ByteOrder.LITTLE_ENDIAN);
        input.read(trailer, Math.max(0, input.size() - TRAILER_BYTES));
        long offset = input.size() - TRAILER_BYTES - Integer.toUnsignedLong(trailer.getInt(0));
        if (offset < MAGIC_BYTES || !trailer.position(Integer.BYTES).equals(ByteBuffer.wrap(MAGIC))) {
            throw new CarpoolException(
                    ErrorCode.BAD_COPY_FILE_FORMAT,
                    "it does not end with a Parquet footer, so it is incomplete, encrypted or in another format");
        }
        return offset;
    }
}
