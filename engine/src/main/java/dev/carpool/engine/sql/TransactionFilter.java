package dev.carpool.engine.sql;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.engine.scan.ComputeContext;
import dev.carpool.engine.scan.ScanSource;
import dev.carpool.engine.scan.Split;
import dev.carpool.storage.columnar.AggregationPlan;
import dev.carpool.storage.columnar.RowRanges;
import dev.carpool.storage.columnar.SemiJoin;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Finds the transactions that have a row that a derived source requires. */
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

    /** Returns a function that selects the rows of the transactions that pass the most selective requirement, or null if those are too many. */
    @Nullable
    Function<Split, RowRanges> findSelector(List<Split> splits) {
        SemiJoin transactions = keyQueries.stream()
                .map(query -> findTransactions(query, splits))
                .min(Comparator.comparingInt(SemiJoin::getValueCount))
                .orElseThrow();
        return transactions.getValueCount() > MAX_TRANSACTION_COUNT
                ? null
                : split -> transactions.selectRows(split.block().get(), key.name(), split.dates());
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
