package dev.carpool.transport.protocol;

import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.statistics.TableStatistics;
import dev.carpool.core.statistics.TableStatistics.ColumnStatistics;
import dev.carpool.core.statistics.TableStatistics.PairCounts;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Encodes a site's statistics by table name, with positions in the catalog instead of names. */
public final class StatisticsCodec {
    private static final double ENTROPY_SCALE = 256;
    private static final double FRACTION_SCALE = 10_000;

    private StatisticsCodec() {}

    /** Each table's statistics must have an entry for every column. */
    public static byte[] encode(Map<String, TableStatistics> statisticsByTable, Catalog catalog) {
        WireWriter output = new WireWriter();
        statisticsByTable.forEach((tableName, statistics) -> {
            TableSchema table = catalog.getTable(tableName);
            List<String> names = getColumnNames(table);
            output.writeElement(catalog.tables(), table);
            output.writeUnsigned(statistics.rowCount());
            output.writeRanges(statistics.dates());
            for (String name : names) {
                ColumnStatistics column =
                        Objects.requireNonNull(statistics.columns().get(name), name);
                output.writeUnsigned(column.distinctCount());
                output.writeUnsigned(Math.round(column.entropyBits() * ENTROPY_SCALE));
                output.writeUnsigned(Math.round(column.nullFraction() * FRACTION_SCALE));
            }
            output.writeList(statistics.determinant(), (out, name) -> out.writeElement(names, name));
            output.writeList(statistics.determinedColumns(), (out, name) -> out.writeElement(names, name));
            output.writeUnsigned(statistics.pairCounts().rowCount());
            output.writeList(statistics.pairCounts().columns(), (out, name) -> out.writeElement(names, name));
            output.writeList(statistics.pairCounts().counts(), WireWriter::writeUnsigned);
        });
        return output.toByteArray();
    }

    public static Map<String, TableStatistics> decode(byte[] payload, Catalog catalog) {
        WireReader input = new WireReader(payload);
        Map<String, TableStatistics> statisticsByTable = new HashMap<>();
        while (input.hasRemaining()) {
            TableSchema table = input.readElement(catalog.tables());
            List<String> names = getColumnNames(table);
            long rowCount = input.readUnsigned();
            IntRanges dates = input.readRanges();
            Map<String, ColumnStatistics> columns = new HashMap<>();
            for (String name : names) {
                columns.put(
                        name,
                        new ColumnStatistics(
                                input.readUnsigned(),
                                input.readUnsigned() / ENTROPY_SCALE,
                                input.readUnsigned() / FRACTION_SCALE));
            }
            List<String> determinant = input.readList(in -> in.readElement(names));
            List<String> determinedColumns = input.readList(in -> in.readElement(names));
            PairCounts pairCounts = new PairCounts(
                    input.readUnsigned(),
                    input.readList(in -> in.readElement(names)),
                    input.readList(WireReader::readUnsigned));
            statisticsByTable.put(
                    table.name(),
                    new TableStatistics(rowCount, dates, columns, determinant, determinedColumns, pairCounts));
        }
        return statisticsByTable;
    }

    private static List<String> getColumnNames(TableSchema table) {
        return table.columns().stream().map(ColumnSchema::name).toList();
    }
}
