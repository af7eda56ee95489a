package dev.carpool.transport.protocol;

import dev.carpool.core.catalog.Catalog;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import dev.carpool.transport.codec.Compression;
import dev.carpool.transport.codec.changelog.ChangeLogCodec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;

/**
 * Encodes, or decodes, successive {@link ChangeReport} values, each with what the earlier ones have taught. A hub
 * continues a stream only after it has decoded the stream's last report, and otherwise starts a new one. So a request that
 * fails, is cancelled or is repeated can never leave the two ends with different states. It is not thread-safe.
 */
public final class ChangeStream {
    private static final int OUTLINE_CAPACITY = 32;

    private final ChangeLogCodec codec;
    private final InternTable<Outline> outlines =
            new InternTable<>(OUTLINE_CAPACITY, (output, outline) -> outline.write(output), Outline::read);

    /** A report without its times and without the rows of its logged tables, which mostly equals an earlier one. */
    private record Outline(List<String> loggedTables, ByteBuffer report) {
        void write(WireWriter output) {
            output.writeList(loggedTables, WireWriter::writeString);
            output.writeBytes(getReportBytes());
        }

        byte[] getReportBytes() {
            byte[] bytes = new byte[report.remaining()];
            report.get(0, bytes);
            return bytes;
        }

        static Outline read(WireReader input) {
            return new Outline(input.readList(WireReader::readString), ByteBuffer.wrap(input.readBytes()));
        }
    }

    private ChangeStream(ChangeLogCodec codec) {
        this.codec = codec;
    }

    public static ChangeStream createEncoder() {
        return new ChangeStream(ChangeLogCodec.createEncoder());
    }

    public static ChangeStream createDecoder() {
        return new ChangeStream(ChangeLogCodec.createDecoder());
    }

    public byte[] encode(ChangeReport report, SiteRequest.Advance request, Catalog catalog) {
        List<String> loggedTables = new ArrayList<>();
        List<ColumnBatch> loggedRows = new ArrayList<>();
        List<ChangeReport.TableReport> tables = new ArrayList<>();
        for (ChangeReport.TableReport table : report.tables()) {
            List<byte[]> chunks = new ArrayList<>();
            for (byte[] chunk : table.chunks()) {
                ColumnBatch rows = ChunkCodec.decode(chunk);
                if (table.chunks().size() == 1
                        && ChangeLogCodec.canEncode(getLoggedTable(table.table(), request, catalog), rows)) {
                    loggedTables.add(table.table());
                    loggedRows.add(rows);
                } else {
                    chunks.add(ChunkCodec.encode(rows, Compression.COMPACT));
                }
            }
            tables.add(new ChangeReport.TableReport(table.table(), table.dates(), chunks));
        }
        Outline outline = new Outline(
                loggedTables,
                ByteBuffer.wrap(
                        new ChangeReport(0, 0, 0, report.layout(), tables, report.merges()).encode(catalog, 0)));
        boolean hasChunks = tables.stream().anyMatch(table -> !table.chunks().isEmpty());
        WireWriter output = new WireWriter();
        output.writeSigned(report.latestCommitVersion() - getLastVersion(loggedRows, request));
        output.writeUnsigned(2 * report.omittedAgeMs() + (hasChunks ? 1 : 0));
        if (hasChunks) {
            outline.write(output);
        } else {
            outlines.write(output, outline);
        }
        output.writeRawBytes(codec.encode(
                loggedTables.stream()
                        .map(table -> getLoggedTable(table, request, catalog))
                        .toList(),
                loggedRows));
        return output.toByteArray();
    }

    public ChangeReport decode(byte[] payload, SiteRequest.Advance request, Catalog catalog) {
        WireReader input = new WireReader(payload);
        long versionOffset = input.readSigned();
        long ageAndFlag = input.readUnsigned();
        Outline outline = ageAndFlag % 2 == 1 ? Outline.read(input) : outlines.read(input);
        List<ColumnBatch> loggedRows = codec.decode(
                outline.loggedTables.stream()
                        .map(table -> getLoggedTable(table, request, catalog))
                        .toList(),
                input.readRemainingBytes());
        ChangeReport report = ChangeReport.decode(outline.getReportBytes(), catalog, 0);
        List<ChangeReport.TableReport> tables = new ArrayList<>();
        for (ChangeReport.TableReport table : report.tables()) {
            int index = outline.loggedTables.indexOf(table.table());
            tables.add(
                    index < 0
                            ? table
                            : new ChangeReport.TableReport(
                                    table.table(),
                                    table.dates(),
                                    ChunkCodec.encodeFast(List.of(loggedRows.get(index)))));
        }
        return new ChangeReport(
                getLastVersion(loggedRows, request) + versionOffset,
                ageAndFlag / 2,
                0,
                report.layout(),
                tables,
                report.merges());
    }

    /** The site's latest commit is usually the last logged one. */
    private static long getLastVersion(List<ColumnBatch> batches, SiteRequest.Advance request) {
        return batches.stream()
                .flatMapToLong(rows ->
                        LongStream.of(((ColumnVector.Longs) rows.columns().getFirst()).getValues()))
                .max()
                .orElse(request.toVersion());
    }

    private static ChangeLogCodec.LoggedTable getLoggedTable(
            String table, SiteRequest.Advance request, Catalog catalog) {
        return new ChangeLogCodec.LoggedTable(
                catalog.getTable(table),
                Objects.requireNonNull(request.changeColumns().get(table), table));
    }
}
