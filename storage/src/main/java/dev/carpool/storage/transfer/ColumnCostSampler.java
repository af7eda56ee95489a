package dev.carpool.storage.transfer;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.DateRanges;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.statistics.TableStatistics;
import dev.carpool.storage.ChunkIo;
import dev.carpool.storage.Database;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import dev.carpool.transport.codec.multiset.MultisetCodec;
import dev.carpool.transport.codec.multiset.TablePlan;
import dev.carpool.transport.protocol.ColumnCosts;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Chooses the plan of a site's table on its latest rows, and measures its {@link ColumnCosts} by encoding them. */
public final class ColumnCostSampler {
    private static final int SAMPLE_ROWS = 1 << 17;
    private static final int BATCH_ROWS = 1 << 13;

    /** The number of distinct keys grows ever more slowly, so its exponent in the sample is raised to this power. */
    private static final int SATURATION_POWER = 2;

    /** A column may travel without its key if it has under this share of the key's order bits. */
    private static final double MAX_STANDALONE_ORDER_SHARE = 0.8;

    /** The costs of a table's columns under a plan. */
    public record Sample(TablePlan plan, ColumnCosts costs) {}

    private ColumnCostSampler() {}

    /** {@code snapshotSql} is the table at a recent version. */
    public static Sample measureSample(
            Database database, TableSchema table, String snapshotSql, TableStatistics statistics) {
        List<String> names = table.columns().stream()
                .map(ColumnSchema::name)
                .filter(name -> !name.equals(table.siteColumn()))
                .toList();
        TransferColumns columns = TransferColumns.of(table, names, 0);
        int maxRowCount = Math.min(
                SAMPLE_ROWS,
                ColumnTransferEncoder.CHUNK_VALUES / 3 / table.columns().size());
        List<ColumnBatch> batches = List.of();
        // A few outlying dates can leave the latest ones nearly empty.
        for (IntRanges dates : List.of(getLatestDates(statistics, maxRowCount), IntRanges.ALL)) {
            if (!names.isEmpty()
                    && batches.stream().mapToInt(ColumnBatch::rowCount).sum() < maxRowCount / 2) {
                batches = readBatches(
                        database, columns, columns.getSelectSql(table, snapshotSql, dates) + " LIMIT " + maxRowCount);
            }
        }
        if (batches.isEmpty() || batches.getFirst().rowCount() < 2) {
            return new Sample(
                    TablePlan.EMPTY,
                    new ColumnCosts(names.stream()
                            .collect(Collectors.toMap(
                                    name -> name, _ -> new ColumnCosts.ColumnCost(Byte.SIZE, List.of())))));
        }
        ColumnBatch rows = columns.concatenate(batches);
        int middle = findMiddle(rows, columns.dateIndex());
        MultisetCodec.Measurement measurement = MultisetCodec.measureSample(
                columns.getSchema(),
                List.of(
                        rows.selectRows(IntStream.range(0, middle).toArray()),
                        rows.selectRows(IntStream.range(middle, rows.rowCount()).toArray())));
        return new Sample(measurement.plan(), extrapolateCosts(names, measurement.sizes(), middle, rows.rowCount()));
    }

    /** The second part of the sample shows the recurring costs, and both parts the growth of the first occurrences. */
    private static ColumnCosts extrapolateCosts(
            List<String> names, List<MultisetCodec.ChunkSize> sizes, int middle, int rowCount) {
        Map<String, ColumnCosts.ColumnCost> costs = new LinkedHashMap<>();
        for (int index = 0; index < sizes.getLast().columns().size(); index++) {
            MultisetCodec.ColumnSize second = sizes.getLast().columns().get(index);
            MultisetCodec.ColumnSize first = sizes.getFirst().columns().get(index);
            double bitsPerRow = Math.max(1, second.bits() - second.firstOccurrenceBits()) / (rowCount - middle);
            double earlyBits = 1 + Math.max(first.firstOccurrenceBits(), first.bits() - bitsPerRow * middle);
            double totalBits = earlyBits + second.firstOccurrenceBits();
            double exponent = Math.pow(
                    Math.min(1, Math.log(totalBits / earlyBits) / Math.log((double) rowCount / middle)),
                    SATURATION_POWER);
            costs.merge(
                    names.get(second.column()),
                    new ColumnCosts.ColumnCost(
                            bitsPerRow,
                            second.inputs().stream().map(names::get).toList(),
                            second.orderBits() / (rowCount - middle),
                            costs.containsKey(names.get(second.column())) ? second.modeShare() : 0,
                            totalBits / Math.pow(rowCount, exponent),
                            exponent,
                            null),
                    (keyed, standalone) -> addStandaloneCost(keyed, standalone, costs));
        }
        return new ColumnCosts(costs, sizes.getLast().rowOrderBits() / (rowCount - middle));
    }

    /** Lets a column travel without its key if it distinguishes far fewer rows. */
    private static ColumnCosts.ColumnCost addStandaloneCost(
            ColumnCosts.ColumnCost keyed,
            ColumnCosts.ColumnCost standalone,
            Map<String, ColumnCosts.ColumnCost> costs) {
        double keyOrderBits = keyed.parents().stream()
                .filter(parent -> !standalone.parents().contains(parent))
                .mapToDouble(parent -> Objects.requireNonNull(costs.get(parent)).orderBits())
                .sum();
        if (standalone.orderBits() >= MAX_STANDALONE_ORDER_SHARE * keyOrderBits) {
            return keyed;
        }

        return new ColumnCosts.ColumnCost(
                keyed.bitsPerRow(),
                keyed.parents(),
                keyed.orderBits(),
                keyed.modeShare(),
                keyed.firstOccurrenceBits(),
                keyed.growthExponent(),
                standalone);
    }

    /** Returns the start of a date near the middle, if there is one. */
    private static int findMiddle(ColumnBatch rows, int dateIndex) {
        for (int row = rows.rowCount() / 2; dateIndex >= 0 && row > rows.rowCount() / 4; row--) {
            ColumnVector.Longs dates = (ColumnVector.Longs) rows.columns().get(dateIndex);
            if (dates.get(row) != dates.get(row - 1)) {
                return row;
            }
        }
        return rows.rowCount() / 2;
    }

    private static List<ColumnBatch> readBatches(Database database, TransferColumns columns, String sql) {
        List<ColumnBatch> batches = new ArrayList<>();
        AtomicLong textLength = new AtomicLong();
        database.run(connection -> ChunkIo.exportBatches(connection, sql, columns.getTypes(), BATCH_ROWS, batch -> {
            if (textLength.getAndAdd(batch.getTextLength()) < ColumnTransferEncoder.CHUNK_TEXT_LENGTH) {
                batches.add(batch);
            }
        }));
        return batches;
    }

    private static IntRanges getLatestDates(TableStatistics statistics, int rowCount) {
        IntRanges dates = statistics.dates();
        if (statistics.rowCount() <= rowCount || dates.isEmpty()) {
            return IntRanges.ALL;
        }
        return DateRanges.selectLatest(dates, Math.ceilDiv(rowCount * dates.getSize(), statistics.rowCount()) + 1);
    }
}
