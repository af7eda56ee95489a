package dev.carpool.storage.segment;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.Checksums;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Json;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.storage.columnar.DateRuns;
import dev.carpool.storage.columnar.ValueBounds;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The start of a segment's bytes: the format version, the length and CRC-32C of the directory, and the directory. The
 * body follows, with one page for each block and column.
 *
 * @param dateIndex the index of the date column, or -1
 * @param clusterIndex the index of the column by which the rows of each date of a block are sorted, or -1
 */
record SegmentHeader(
        int formatVersion,
        long id,
        List<Column> columns,
        int dateIndex,
        int clusterIndex,
        List<BlockEntry> blocks,
        long bodyLength) {
    static final int FORMAT_VERSION = 2;
    private static final int PREFIX_LENGTH = 3 * Integer.BYTES;

    /** Thousands of segments have the same columns, so they share one list, which a reader then examines once. */
    private static final Cache<List<Column>, List<Column>> COLUMN_LISTS =
            Caffeine.newBuilder().maximumSize(1024).build();

    /** A large store's restart reads 100,000 types, of which a few differ. */
    private static final LoadingCache<String, SqlType> TYPES_BY_JSON =
            Caffeine.newBuilder().maximumSize(1024).build(json -> Json.fromText(json, SqlType.class));

    SegmentHeader {
        columns = COLUMN_LISTS.get(columns, list -> list);
    }

    /** {@code parentIndex} is the index of the column that pages may be predicted by, or -1. */
    record BlockEntry(DateRuns dateRuns, int parentIndex, List<Page> pages) {}

    /**
     * One column of one block. The offset is relative to the body.
     *
     * @param bounds those of the page's numbers or codes; null in format version 1
     */
    record Page(
            long offset, int length, int checksum, @Nullable ValueBounds bounds, boolean hasDictionary) {}

    byte[] toBytes() {
        ByteArrayOutputStream directory = new ByteArrayOutputStream();
        try (DataOutputStream output = new DataOutputStream(directory)) {
            output.writeLong(id);
            output.writeShort(dateIndex);
            output.writeShort(clusterIndex);
            output.writeShort(columns.size());
            for (Column column : columns) {
                output.writeUTF(column.name());
                output.writeUTF(Json.toText(column.type()));
            }
            output.writeInt(blocks.size());
            for (BlockEntry block : blocks) {
                output.writeInt(block.dateRuns().getRunCount());
                for (int run = 0; run < block.dateRuns().getRunCount(); run++) {
                    output.writeInt(block.dateRuns().getDate(run));
                    output.writeInt(block.dateRuns().getStart(run + 1));
                }
                output.writeShort(block.parentIndex());
                for (Page page : block.pages()) {
                    output.writeInt(page.length());
                    output.writeInt(page.checksum());
                    ValueBounds bounds = Objects.requireNonNull(page.bounds());
                    output.writeLong(bounds.minimum());
                    output.writeLong(bounds.maximum());
                    output.writeBoolean(bounds.hasNulls());
                    output.writeBoolean(page.hasDictionary());
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        byte[] bytes = directory.toByteArray();
        return ByteBuffer.allocate(PREFIX_LENGTH + bytes.length)
                .putInt(FORMAT_VERSION)
                .putInt(bytes.length)
                .putInt(Checksums.computeCrc32c(bytes))
                .put(bytes)
                .array();
    }

    static SegmentHeader read(MemorySegment bytes) {
        try {
            ByteBuffer prefix = ByteBuffer.wrap(bytes.asSlice(0, PREFIX_LENGTH).toArray(ValueLayout.JAVA_BYTE));
            int formatVersion = prefix.getInt();
            if (formatVersion < 1 || formatVersion > FORMAT_VERSION) {
                throw new IOException("unknown formatVersion=" + formatVersion);
            }
            byte[] directory = bytes.asSlice(PREFIX_LENGTH, prefix.getInt()).toArray(ValueLayout.JAVA_BYTE);
            if (Checksums.computeCrc32c(directory) != prefix.getInt()) {
                throw new IOException("checksum mismatch");
            }
            SegmentHeader header =
                    readDirectory(new DataInputStream(new ByteArrayInputStream(directory)), formatVersion);
            long expectedLength = PREFIX_LENGTH + directory.length + header.bodyLength();
            if (bytes.byteSize() != expectedLength) {
                throw new IOException("length=%d, expectedLength=%d".formatted(bytes.byteSize(), expectedLength));
            }
            return header;
        } catch (IOException | IndexOutOfBoundsException | InternalError e) {
            throw new CarpoolException(ErrorCode.DATA_CORRUPTED, "Cannot read a segment header: " + e.getMessage(), e);
        }
    }

    private static SegmentHeader readDirectory(DataInputStream input, int formatVersion) throws IOException {
        long id = input.readLong();
        int dateIndex = input.readShort();
        int clusterIndex = input.readShort();
        List<Column> columns = new ArrayList<>();
        for (int remaining = input.readShort(); remaining > 0; remaining--) {
            columns.add(new Column(input.readUTF(), TYPES_BY_JSON.get(input.readUTF())));
        }
        List<BlockEntry> blocks = new ArrayList<>();
        long offset = 0;
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            int[] dates = new int[input.readInt()];
            int[] starts = new int[dates.length + 1];
            for (int run = 0; run < dates.length; run++) {
                dates[run] = input.readInt();
                starts[run + 1] = input.readInt();
            }
            int parentIndex = input.readShort();
            List<Page> pages = new ArrayList<>();
            for (int index = 0; index < columns.size(); index++) {
                pages.add(
                        formatVersion == 1
                                ? new Page(offset, input.readInt(), input.readInt(), null, false)
                                : new Page(
                                        offset,
                                        input.readInt(),
                                        input.readInt(),
                                        new ValueBounds(input.readLong(), input.readLong(), input.readBoolean()),
                                        input.readBoolean()));
                offset += pages.getLast().length();
            }
            blocks.add(new BlockEntry(
                    new DateRuns(dateIndex < 0 ? new int[0] : dates, starts), parentIndex, List.copyOf(pages)));
        }
        return new SegmentHeader(
                formatVersion, id, List.copyOf(columns), dateIndex, clusterIndex, List.copyOf(blocks), offset);
    }
}
