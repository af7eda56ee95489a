package dev.carpool.transport.protocol;

import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.Catalog;
import java.util.List;

/**
 * A source's confirmation that a version is closed, with the changes up to it.
 *
 * @param omittedAgeMs an upper bound on the age of the oldest commit that the version omits; 0 if there is none
 * @param baseVersion for a copy of the tables, the version at which its initial rows are inserted; otherwise 0
 * @param tables only the tables that changed
 */
public record ChangeReport(long latestCommitVersion, long omittedAgeMs, long baseVersion, List<TableReport> tables) {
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
        output.writeUnsigned(baseVersion);
        for (TableReport report : tables) {
            output.writeElement(catalog.tables(), catalog.getTable(report.table()));
            output.writeRanges(report.dates());
            output.writeList(report.chunks(), WireWriter::writeBytes);
        }
        return output.toByteArray();
    }

    public static ChangeReport decode(byte[] payload, Catalog catalog, long toVersion) {
        WireReader input = new WireReader(payload);
        return new ChangeReport(
                input.readSigned() + toVersion,
                input.readUnsigned(),
                input.readUnsigned(),
                input.readRemaining(in -> new TableReport(
                        in.readElement(catalog.tables()).name(), in.readRanges(), in.readList(WireReader::readBytes))));
    }
}
