package dev.carpool.transport.protocol;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.Catalog;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A source's confirmation that a version is closed, with the changes up to it.
 *
 * @param omittedAgeMs an upper bound on the age of the oldest commit that the version omits; 0 if there is none
 * @param baseVersion for a copy of the tables, the version at which its initial rows are inserted; otherwise 0
 * @param layout null unless the tables are the reference tables
 * @param tables only the tables that changed
 */
public record ChangeReport(
        long latestCommitVersion,
        long omittedAgeMs,
        long baseVersion,
        @Nullable ReferenceLayout layout,
        List<TableReport> tables) {
    /**
     * The changes of one table.
     *
     * @param dates the dates of the changed rows; ALL if the table has no date column
     * @param chunks signed rows: the commit version, the weight, then the requested columns
     */
    public record TableReport(String table, IntRanges dates, List<byte[]> chunks) {}

    public byte[] encode(Catalog catalog, long toVersion) {
        WireWriter output = new WireWriter();
        output.writeSigned(latestCommitVersion - toVersion);
        output.writeUnsigned(omittedAgeMs);
        output.writeBoolean(layout != null);
        if (layout != null) {
            output.writeUnsigned(baseVersion);
            layout.write(output);
        }
        for (TableReport report : tables) {
            output.writeElement(catalog.getSnapshot().tableNames(), report.table());
            output.writeRanges(report.dates());
            output.writeList(report.chunks(), WireWriter::writeBytes);
        }
        return output.toByteArray();
    }

    public static ChangeReport decode(byte[] payload, Catalog catalog, long toVersion) {
        WireReader input = new WireReader(payload);
        long latestCommitVersion = input.readSigned() + toVersion;
        long omittedAgeMs = input.readUnsigned();
        boolean hasLayout = input.readBoolean();
        long baseVersion = hasLayout ? input.readUnsigned() : 0;
        ReferenceLayout layout = hasLayout ? ReferenceLayout.read(input) : null;
        List<String> names = catalog.getSnapshot().tableNames();
        List<TableReport> tables = new ArrayList<>();
        while (input.hasRemaining()) {
            int index = input.readIndex(Integer.MAX_VALUE);
            IntRanges dates = input.readRanges();
            List<byte[]> chunks = input.readList(WireReader::readBytes);
            // The sender may have a newer catalog. A layout reveals that, but a site table's changed dates would be
            // lost.
            if (index < names.size()) {
                tables.add(new TableReport(names.get(index), dates, chunks));
            } else if (layout == null) {
                throw new CarpoolException(
                        ErrorCode.CANNOT_CONNECT_NOW,
                        "A site reports changes of a table that catalog_version=%d lacks"
                                .formatted(catalog.getSnapshot().version()));
            }
        }
        return new ChangeReport(latestCommitVersion, omittedAgeMs, baseVersion, layout, tables);
    }
}
