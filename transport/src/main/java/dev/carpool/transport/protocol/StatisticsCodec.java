package dev.carpool.transport.protocol;

import dev.carpool.core.IntRanges;
import dev.carpool.core.statistics.TableStatistics;
import dev.carpool.core.statistics.TableStatistics.ColumnStatistics;
import dev.carpool.core.statistics.TableStatistics.PairCounts;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Encodes a site's statistics by table name. */
public final class StatisticsCodec {
    private static final double ENTROPY_SCALE = 256;
    private static final double FRACTION_SCALE = 10_000;

    private StatisticsCodec() {}

    public static byte[] encode(Map<String, TableStatistics> statisticsByTable) {
        WireWriter output = new WireWriter();
        statisticsByTable.forEach((tableName, statistics) -> {
            List<String> names = List.copyOf(statistics.columns().keySet());
            output.writeString(tableName);
            output.writeList(names, WireWriter::writeString);
            output.writeUnsigned(statistics.rowCount());
            output.writeRanges(statistics.dates());
            for (String name : names) {
                ColumnStatistics column =
                        Objects.requireNonNull(statistics.columns().get(name), name);
                output.writeUnsigned(column.distinctCount());
                output.writeUnsigned(Math.round(column.entropyBits() * ENTROPY_SCALE));
                output.writeUnsigned(Math.round(column.nullFraction() * FRACTION_SCALE));
                output.writeUnsigned(Math.round(column.gapBits() * ENTROPY_SCALE));
            }
            output.writeList(statistics.determinant(), (out, name) -> out.writeElement(names, name));
            output.writeList(statistics.determinedColumns(), (out, name) -> out.writeElement(names, name));
            output.writeUnsigned(statistics.pairCounts().rowCount());
            output.writeList(statistics.pairCounts().columns(), (out, name) -> out.writeElement(names, name));
            output.writeList(statistics.pairCounts().counts(), WireWriter::writeUnsigned);
        });
        return output.toByteArray();
    }

    public static Map<String, TableStatistics> decode(byte[] payload) {
        WireReader input = new WireReader(payload);
        Map<String, TableStatistics> statisticsByTable = new HashMap<>();
        while (input.hasRemaining()) {
            String tableName = input.readString();
            List<String> names = input.readList(WireReader::readString);
            long rowCount = input.readUnsigned();
            IntRanges dates = input.readRanges();
            Map<String, ColumnStatistics> columns = new HashMap<>();
            for (String name : names) {
                columns.put(
                        name,
                        new ColumnStatistics(
                                input.readUnsigned(),
                                input.readUnsigned() / ENTROPY_SCALE,
                                input.readUnsigned() / FRACTION_SCALE,
                                input.readUnsigned() / ENTROPY_SCALE));
            }
            List<String> determinant = input.readList(in -> in.readElement(names));
            List<String> determinedColumns = input.readList(in -> in.readElement(names));
            PairCounts pairCounts = new PairCounts(
                    input.readUnsigned(),
                    input.readList(in -> in.readElement(names)),
                    input.readList(WireReader::readUnsigned));
            statisticsByTable.put(
                    tableName,
                    new TableStatistics(rowCount, dates, columns, determinant, determinedColumns, pairCounts));
        }
        return statisticsByTable;
    }
}
