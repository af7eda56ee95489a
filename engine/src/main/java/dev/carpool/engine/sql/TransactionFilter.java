package dev.carpool.engine.sql;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.engine.compute.SiteRows;
import dev.carpool.engine.scan.ComputeContext;
import dev.carpool.engine.scan.ScanSource;
import dev.carpool.engine.scan.Split;
import dev.carpool.storage.ChunkScan.LazyBatch;
import dev.carpool.storage.columnar.AggregationPlan;
import dev.carpool.storage.columnar.Block;
import dev.carpool.storage.columnar.BlockLayout;
import dev.carpool.storage.columnar.PackedColumn;
import dev.carpool.storage.columnar.RowRanges;
import dev.carpool.storage.columnar.SemiJoin;
import dev.carpool.storage.columnar.UnsupportedAggregationException;
import dev.carpool.transport.codec.ColumnBatch;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Narrows the input of a derived source to the transactions that have a required row, before DuckDB reads it. */
final class TransactionFilter {
    /** With more transactions the filter saves too little to keep their keys and rows on the heap. */
    private static final int MAX_TRANSACTION_COUNT = 250_000;

    private final ScanSource.StoredRows table;
    private final Column key;
    private final List<AggregateDefinition> keyQueries;

    private TransactionFilter(ScanSource.StoredRows table, Column key, List<AggregateDefinition> keyQueries) {
        this.table = table;
        this.key = key;
        this.keyQueries = keyQueries;
    }

    /** Returns the filter of one of a fragment's tables, or null. */
    static @Nullable TransactionFilter find(ComputeContext context, AggregateDefinition fragment, TableSchema schema) {
        if (!(fragment.source() instanceof Source.Derived derived)
                || derived.datedInput() == null
                || !derived.datedInput().table().equals(schema.name())
                || derived.datedInput().transactionKey().isEmpty()) {
            return null;
        }
        String keyName = derived.datedInput().transactionKey().getFirst();
        Column key = new Column(keyName, schema.getColumn(keyName).type());
        Source.Table source = new Source.Table(schema.name());
        List<AggregateDefinition> keyQueries = derived.structure().requiredRows().stream()
                .filter(row -> row.condition() == null || fragment.predicate().contains(row.condition()))
                .map(row -> new AggregateDefinition(source, row.conjuncts(), List.of(key), List.of()))
                .toList();
        return (keyQueries.isEmpty() || !key.type().isInteger())
                ? null
                : new TransactionFilter(new ScanSource.StoredRows(context, source), key, keyQueries);
    }

    /** Returns some columns of the rows that pass the most selective requirement, or null to read all rows. */
    @Nullable
    List<LazyBatch> findBatches(int siteId, SiteRows rows, List<Column> columns) {
        try {
            List<Split> splits = table.findPatchedSplits(table.listBlocks(siteId, rows));
            SemiJoin transactions = keyQueries.stream()
                    .map(query -> findTransactions(query, splits))
                    .min(Comparator.comparingInt(SemiJoin::getValueCount))
                    .orElseThrow();
            if (transactions.getValueCount() > MAX_TRANSACTION_COUNT) {
                return null;
            }
            BlockLayout layout = table.context().aggregator().createLayout(columns, null, column -> column);
            List<LazyBatch> batches = new ArrayList<>();
            for (Split split : splits) {
                Block block = split.block().get();
                RowRanges selected = transactions.selectRows(block, key.name(), split.dates());
                int rowCount = selected.getDateRuns().getRowCount();
                List<PackedColumn> packed = columns.stream()
                        .map(column -> selected.gatherColumn(List.of(block), layout.getIdentityForm(column)))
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
            return batches;
        } catch (UnsupportedAggregationException e) {
            return null;
        }
    }

    private SemiJoin findTransactions(AggregateDefinition keyQuery, List<Split> splits) {
        AggregationPlan plan = table.plan(keyQuery, table.context().references());
        SemiJoin transactions = new SemiJoin();
        for (int index = 0; index < splits.size() && transactions.getValueCount() <= MAX_TRANSACTION_COUNT; index++) {
            transactions.addValues(
                    plan.aggregateBlock(
                                    splits.get(index).block().get(),
                                    splits.get(index).dates())
                            .finishBlock(1),
                    AggregateRows.getKeyColumn(keyQuery, 0).name());
        }
        return transactions;
    }
}
