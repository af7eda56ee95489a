package dev.carpool.storage.columnar;

import dev.carpool.core.aggregate.Measure;
import dev.carpool.storage.columnar.AggregationPlan.KeySource;
import dev.carpool.storage.columnar.AggregationPlan.Term;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** Makes an aggregate row of each row of one block that passes a plan's filters. It is not thread-safe. */
final class Projection extends BlockScan {

    private final long[][] columns;
    private final int batchRowCount;
    private final Consumer<ColumnBatch> consumer;
    private int aggregateRowCount;

    /** Passes on a batch whenever it has batchRowCount rows. */
    Projection(AggregationPlan plan, int batchRowCount, Consumer<ColumnBatch> consumer) {
        super(plan, 1);
        this.batchRowCount = batchRowCount;
        this.consumer = consumer;
        columns = new long[plan.outputNames.size()][0];
    }

    /** Returns the rows that have not been passed on. */
    ColumnBatch toBatch() {
        List<ColumnVector> vectors = new ArrayList<>();
        for (int index = 0; index < columns.length; index++) {
            long[] values = columns[index].length == aggregateRowCount
                    ? columns[index]
                    : Arrays.copyOf(columns[index], aggregateRowCount);
            ValueDictionary dictionary = plan.findOutputDictionary(index);
            vectors.add(dictionary == null ? PackedColumn.wrapNumbers(values) : dictionary.decode(values));
        }
        return new ColumnBatch(aggregateRowCount, vectors);
    }

    @Override
    void startBlock(int rowCount, int dateCount) {
        verifyNoOverflow(plan.steps.terms().stream()
                .flatMap(term -> term.arguments().stream())
                .allMatch(argument -> Double.isFinite(argument.getMagnitude(cursor))));
        if (Arrays.stream(partScans).noneMatch(scan -> scan.isFiltering)) {
            resizeColumns(Math.min(rowCount, batchRowCount));
        }
    }

    @Override
    void addSelection(long[] values, long[] scratch) {
        if (aggregateRowCount + cursor.count > batchRowCount) {
            consumer.accept(toBatch());
            aggregateRowCount = 0;
            Arrays.setAll(columns, _ -> new long[batchRowCount]);
        }
        if (aggregateRowCount + cursor.count > columns[0].length) {
            resizeColumns(Math.min(2 * aggregateRowCount + cursor.count, batchRowCount));
        }
        int columnIndex = 0;
        for (KeySource key : plan.steps.keys()) {
            evaluateKey(key, values);
            System.arraycopy(values, 0, columns[columnIndex++], aggregateRowCount, cursor.count);
        }
        for (Term term : plan.steps.terms()) {
            evaluateTerm(term, values, scratch);
            System.arraycopy(values, 0, columns[columnIndex++], aggregateRowCount, cursor.count);
        }
        aggregateRowCount += cursor.count;
    }

    private void resizeColumns(int capacity) {
        Arrays.setAll(columns, index -> Arrays.copyOf(columns[index], capacity));
    }

    private void evaluateKey(KeySource key, long[] output) {
        if (key.partIndex() < 0) {
            plan.steps.numberKeys().get(key.keyIndex()).evaluate(cursor, output);
            return;
        }
        PartScan scan = partScans[key.partIndex()];
        if (scan.part.isConstant()) {
            Arrays.fill(output, 0, cursor.count, cursor.constants[scan.part.constantInput()]);
        } else {
            scan.part.codes().evaluate(cursor, output);
        }
        int[] keyCodes = scan.part.map().getKeyCodes(key.keyIndex());
        for (int row = 0; row < cursor.count; row++) {
            output[row] = keyCodes[scan.entries[(int) output[row]]];
        }
    }

    private void evaluateTerm(Term term, long[] output, long[] scratch) {
        if (term.kind() != Measure.Kind.COUNT_DISTINCT) {
            term.arguments().getFirst().evaluate(cursor, output);
            if (term.dictionary() != null) {
                term.dictionary().encodeNulls(output, cursor.count);
            }
            return;
        }
        Arrays.fill(output, 0, cursor.count, 1);
        for (RowFunction argument : term.arguments()) {
            argument.evaluate(cursor, scratch);
            for (int row = 0; row < cursor.count; row++) {
                output[row] &= Flags.isNotNull(scratch[row]);
            }
        }
    }
}
