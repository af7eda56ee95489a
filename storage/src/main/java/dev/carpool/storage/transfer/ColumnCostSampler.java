package dev.carpool.storage.transfer;

import static dev.carpool.core.SqlText.quoteIdentifier;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.DateRanges;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.statistics.TableStatistics;
import dev.carpool.storage.ChunkIo;
import dev.carpool.storage.Database;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.Compression;
import dev.carpool.transport.protocol.ColumnCosts;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Measures the {@link ColumnCosts} of a site's table on its latest rows. */
public final class ColumnCostSampler {
    private static final int SAMPLE_ROWS = 20_000;

    private ColumnCostSampler() {}

    /** {@code snapshotSql} is the table at a recent version. */
    public static ColumnCosts measureCosts(
            Database database, TableSchema table, String snapshotSql, TableStatistics statistics) {
        List<ColumnSchema> columns = table.columns().stream()
                .filter(column -> !column.name().equals(table.siteColumn()))
                .toList();
        String sql = "SELECT %s FROM %s AS t WHERE %s LIMIT %d"
                .formatted(
                        columns.stream()
                                .map(column -> quoteIdentifier(column.name()))
                                .collect(Collectors.joining(", ")),
                        snapshotSql,
                        table.findDateColumn()
                                .map(date -> DateRanges.toPredicateSql(
                                        quoteIdentifier(date.name()), getSampleDates(statistics)))
                                .orElse("true"),
                        SAMPLE_ROWS);
        long[] byteCounts = new long[columns.size()];
        long rowCount = database.call(connection -> ChunkIo.exportBatches(
                connection, sql, columns.stream().map(ColumnSchema::type).toList(), batch -> {
                    for (int index = 0; index < byteCounts.length; index++) {
                        byteCounts[index] += ChunkCodec.encode(
                                        new ColumnBatch(
                                                batch.rowCount(),
                                                List.of(batch.columns().get(index))),
                                        Compression.COMPACT)
                                .length;
                    }
                }));
        Map<String, ColumnCosts.ColumnCost> costs = new LinkedHashMap<>();
        for (int index = 0; index < byteCounts.length; index++) {
            costs.put(
                    columns.get(index).name(),
                    new ColumnCosts.ColumnCost(
                            8.0 * (double) byteCounts[index] / (double) Math.max(1, rowCount), List.of()));
        }
        return new ColumnCosts(costs);
    }

    private static IntRanges getSampleDates(TableStatistics statistics) {
        IntRanges dates = statistics.dates();
        if (statistics.rowCount() <= SAMPLE_ROWS || dates.isEmpty()) {
            return IntRanges.ALL;
        }
        int end = dates.getEnd(dates.getRangeCount() - 1);
        return IntRanges.range(
                (int) (end - Math.ceilDiv(SAMPLE_ROWS * dates.getSize(), statistics.rowCount()) - 1), end);
    }
}
