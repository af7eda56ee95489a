package dev.carpool.engine.sql;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.engine.compute.SiteRows;
import dev.carpool.engine.scan.ComputeContext;
import dev.carpool.engine.scan.ComputeMetrics;
import dev.carpool.engine.scan.ScanSource;
import dev.carpool.engine.scan.Split;
import dev.carpool.storage.ChunkScan.LazyBatch;
import dev.carpool.storage.columnar.AggregationPlan;
import dev.carpool.storage.columnar.Block;
import dev.carpool.storage.columnar.BlockLayout;
import dev.carpool.storage.columnar.PackedColumn;
import dev.carpool.storage.columnar.RowFilter;
import dev.carpool.storage.columnar.RowRanges;
import dev.carpool.storage.columnar.UnsupportedAggregationException;
import dev.carpool.transport.codec.ColumnBatch;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Narrows one table of a derived source to the rows that can matter, before DuckDB reads it. */
final class FilteredInput {
    /** More rows are streamed unfiltered, instead of being kept on the heap. */
    private static final int MAX_ROW_COUNT = 2_500_000;

    private final ScanSource.StoredRows table;
    private final List<Source.ScanFilter> scanFilters;
    private final @Nullable TransactionFilter transactionFilter;

    private FilteredInput(
            ScanSource.StoredRows table,
            List<Source.ScanFilter> scanFilters,
            @Nullable TransactionFilter transactionFilter) {
        this.table = table;
        this.scanFilters = scanFilters;
        this.transactionFilter = transactionFilter;
    }

    /** Returns null if the fragment can need every row of the table. */
    static @Nullable FilteredInput find(ComputeContext context, AggregateDefinition fragment, String tableName) {
        if (!(fragment.source() instanceof Source.Derived derived)) {
            return null;
        }
        List<Source.ScanFilter> filters = derived.structure().scanFilters().stream()
                .filter(filter -> filter.table().equals(tableName))
                .toList();
        TransactionFilter transactionFilter =
                TransactionFilter.find(context, fragment, context.catalog().getTable(tableName));
        return (filters.isEmpty() && transactionFilter == null)
                ? null
                : new FilteredInput(
                        new ScanSource.StoredRows(context, new Source.Table(tableName)), filters, transactionFilter);
    }

    /** Returns some columns of the rows of the required transactions, or else of those that pass a scan's filter. Returns null to read all rows. */
    @Nullable
    List<LazyBatch> findBatches(int siteId, SiteRows rows, List<Column> columns) {
        try {
            List<Split> splits = table.findPatchedSplits(table.listBlocks(siteId, rows));
            Function<Split, RowRanges> selector =
                    transactionFilter == null ? null : transactionFilter.findSelector(splits);
            if (selector == null && scanFilters.isEmpty()) {
                return null;
            }
            return gatherRows(splits, selector != null ? selector : createFilterSelector(), columns);
        } catch (UnsupportedAggregationException e) {
            return null;
        }
    }

    private Function<Split, RowRanges> createFilterSelector() {
        List<AggregationPlan> plans = scanFilters.stream()
                .map(filter -> table.plan(
                        new AggregateDefinition(
                                new Source.Table(table.table()), filter.conjuncts(), List.of(), List.of()),
                        table.context().references()))
                .toList();
        return split -> {
            Block block = split.block().get();
            ComputeMetrics.SCANNED_ROWS.increment(block.getDateRuns().countRows(split.dates()));
            BitSet rows = new BitSet();
            for (AggregationPlan plan : plans) {
                for (int row : RowFilter.findRows(plan, block, split.dates())) {
                    rows.set(row);
                }
            }
            return RowRanges.select(block, rows.stream().toArray(), null);
        };
    }

    private @Nullable List<LazyBatch> gatherRows(
            List<Split> splits, Function<Split, RowRanges> selector, List<Column> columns) {
        List<RowRanges> selections = new ArrayList<>();
        long totalRowCount = 0;
        for (Split split : splits) {
            selections.add(selector.apply(split));
            totalRowCount += selections.getLast().getDateRuns().getRowCount();
            if (totalRowCount > MAX_ROW_COUNT) {
                return null;
            }
        }

        BlockLayout layout = table.context().aggregator().createLayout(columns, null, column -> column);
        List<LazyBatch> batches = new ArrayList<>();
        for (int index = 0; index < splits.size(); index++) {
            RowRanges selected = selections.get(index);
            int rowCount = selected.getDateRuns().getRowCount();
            if (rowCount > 0) {
                List<Block> sources = List.of(splits.get(index).block().get());
                List<PackedColumn> packed = columns.stream()
                        .map(column -> selected.gatherColumn(sources, layout.getIdentityForm(column)))
                        .toList();
                batches.add(new LazyBatch(
                        List.of(),
                        rowCount,
                        () -> new ColumnBatch(
                                rowCount,
                                packed.stream()
                                        .map(column -> column.toVector(rowCount))
                                        .toList())));
            }
        }
        return batches;
    }
}
