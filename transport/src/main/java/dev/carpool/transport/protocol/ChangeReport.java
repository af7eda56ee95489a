package dev.carpool.transport.protocol;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.MergeIntervals;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.transport.codec.ChunkCodec;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A source's confirmation that a version is closed, with the changes up to it.
 *
 * @param omittedAgeMs an upper bound on the age of the oldest commit that the version omits; 0 if there is none
 * @param baseVersion for a copy of the tables, the version at which its initial rows are inserted; otherwise 0
 * @param layout null unless the tables are the reference tables
 * @param tables only the tables that changed
 * @param merges those that contain the version from which the changes start, or a later one
 */
@JsonIgnoreProperties("precedes_merge") // The stored reference copies of format 2 have it.
public record ChangeReport(
        long latestCommitVersion,
        long omittedAgeMs,
        long baseVersion,
        @Nullable ReferenceLayout layout,
        List<TableReport> tables,
        MergeIntervals merges) {
    private static final int LAYOUT_FLAG = 1;
    private static final int MERGE_FLAG = 2;
    private static final int TABLE_MERGE_FLAG = 4;

    public ChangeReport {
        // The stored reference copies of formats 1 and 2 have no merges.
        merges = Objects.requireNonNullElse(merges, MergeIntervals.EMPTY);
    }

    public ChangeReport(
            long latestCommitVersion,
            long omittedAgeMs,
            long baseVersion,
            @Nullable ReferenceLayout layout,
            List<TableReport> tables) {
        this(latestCommitVersion, omittedAgeMs, baseVersion, layout, tables, MergeIntervals.EMPTY);
    }

    /**
     * The changes of one table.
     *
     * @param dates the dates of the changed rows; ALL if the table has no date column
     * @param chunks signed rows: the commit version, the weight, then the requested columns
     */
    public record TableReport(String table, IntRanges dates, List<byte[]> chunks) {
        /** Returns bytes that may follow an encoded report. The chunks of several parts of one table are concatenated. */
        public byte[] encodePart(Catalog catalog) {
            WireWriter output = new WireWriter();
            write(output, catalog);
            return output.toByteArray();
        }

        private void write(WireWriter output, Catalog catalog) {
            output.writeElement(catalog.getSnapshot().tableNames(), table);
            output.writeRanges(dates);
            output.writeList(chunks, WireWriter::writeBytes);
        }
    }

    public byte[] encode(Catalog catalog, long toVersion) {
        long chunkBytes = tables.stream()
                .mapToLong(table -> ChunkCodec.getByteCount(table.chunks()))
                .sum();
        // A buffer that doubles would hold a copy of the reference tables several times.
        WireWriter output = new WireWriter(Math.toIntExact(chunkBytes + chunkBytes / 64));
        output.writeSigned(latestCommitVersion - toVersion);
        output.writeUnsigned(omittedAgeMs);
        boolean hasMerges = !merges.intervals().isEmpty();
        boolean hasTableMerges = !merges.byTable().isEmpty();
        output.writeUnsigned((layout == null ? 0 : LAYOUT_FLAG)
                | (hasMerges ? MERGE_FLAG : 0)
                | (hasTableMerges ? TABLE_MERGE_FLAG : 0));
        if (hasMerges) {
            writeIntervals(output, merges);
        }
        if (hasTableMerges) {
            output.writeList(List.copyOf(merges.byTable().keySet()), (writer, name) -> {
                writer.writeString(name);
                writeIntervals(writer, merges.getTableMerges(name));
            });
        }
        if (layout != null) {
            output.writeUnsigned(baseVersion);
            layout.write(output);
        }
        tables.forEach(report -> report.write(output, catalog));
        return output.toByteArray();
    }

    private static void writeIntervals(WireWriter output, MergeIntervals merges) {
        output.writeList(merges.intervals(), (writer, interval) -> {
            writer.writeUnsigned(interval.startVersion());
            writer.writeUnsigned(interval.endVersion());
        });
    }

    private static List<MergeIntervals.Interval> readIntervals(WireReader input) {
        return input.readList(reader -> new MergeIntervals.Interval(reader.readUnsigned(), reader.readUnsigned()));
    }

    public static ChangeReport decode(byte[] payload, Catalog catalog, long toVersion) {
        WireReader input = new WireReader(payload);
        long latestCommitVersion = input.readSigned() + toVersion;
        long omittedAgeMs = input.readUnsigned();
        long flags = input.readUnsigned();
        List<MergeIntervals.Interval> intervals = (flags & MERGE_FLAG) == 0 ? List.of() : readIntervals(input);
        Map<String, MergeIntervals> byTable = new TreeMap<>();
        if ((flags & TABLE_MERGE_FLAG) != 0) {
            input.readList(reader -> Map.entry(reader.readString(), new MergeIntervals(readIntervals(reader))))
                    .forEach(entry -> byTable.put(entry.getKey(), entry.getValue()));
        }
        MergeIntervals merges = new MergeIntervals(intervals, byTable);
        boolean hasLayout = (flags & LAYOUT_FLAG) != 0;
        long baseVersion = hasLayout ? input.readUnsigned() : 0;
        ReferenceLayout layout = hasLayout ? ReferenceLayout.read(input) : null;
        List<String> names = catalog.getSnapshot().tableNames();
        Map<String, TableReport> tables = new LinkedHashMap<>();
        while (input.hasRemaining()) {
            int index = input.readIndex(Integer.MAX_VALUE);
            IntRanges dates = input.readRanges();
            List<byte[]> chunks = input.readList(WireReader::readBytes);
            // The sender may have a newer catalog. A layout reveals that, but a site table's changed dates would be
            // lost.
            if (index < names.size()) {
                tables.computeIfAbsent(names.get(index), name -> new TableReport(name, dates, new ArrayList<>()))
                        .chunks()
                        .addAll(chunks);
            } else if (layout == null) {
                throw new CarpoolException(
                        ErrorCode.CANNOT_CONNECT_NOW,
                        "A site reports changes of a table that catalog_version=%d lacks"
                                .formatted(catalog.getSnapshot().version()));
            }
        }
        return new ChangeReport(
                latestCommitVersion, omittedAgeMs, baseVersion, layout, List.copyOf(tables.values()), merges);
    }
}
