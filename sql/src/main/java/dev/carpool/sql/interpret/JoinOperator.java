package dev.carpool.sql.interpret;

import dev.carpool.sql.plan.Relation.JoinKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A hash join, whose output has the columns of left and then those of right. All expressions refer to those positions.
 *
 * @param remainder the conjuncts other than equalities; null if there are none
 */
record JoinOperator(
        JoinKind kind,
        Operator left,
        Operator right,
        List<Equality> equalities,
        @Nullable Scalar remainder) implements Operator {
    /** A conjunct that compares a key of each input. */
    record Equality(Scalar leftKey, Scalar rightKey, boolean matchesNulls) {}

    static JoinOperator create(JoinKind kind, Operator left, int leftColumnCount, Operator right, Scalar condition) {
        List<Equality> equalities = new ArrayList<>();
        List<Scalar> others = new ArrayList<>();
        for (Scalar conjunct : condition.isOperation("and") ? condition.operands() : List.of(condition)) {
            boolean matchesNulls = conjunct.isOperation(Logic.NOT_DISTINCT);
            Stream.of(conjunct.operands(), conjunct.operands().reversed())
                    .filter(keys -> (matchesNulls || conjunct.isOperation("="))
                            && keys.getFirst().readsOnly(index -> index < leftColumnCount)
                            && keys.getLast().readsOnly(index -> index >= leftColumnCount))
                    .findFirst()
                    .ifPresentOrElse(
                            keys -> equalities.add(new Equality(keys.getFirst(), keys.getLast(), matchesNulls)),
                            () -> others.add(conjunct));
        }
        return new JoinOperator(
                kind, left, right, equalities, others.isEmpty() ? null : Logic.createJunction("and", others));
    }

    @Override
    public Rows execute(Execution execution) {
        Rows leftRows = left.execute(execution);
        Rows rightRows = right.execute(execution);
        // The keys of right read none of the columns before its own.
        Rows shiftedRows = new Rows(rightRows.rowCount(), leftRows.columns()).appendColumns(rightRows.columns());
        JoinIndex index =
                evaluateKey(Equality::rightKey, shiftedRows, execution).getIndex();
        @Nullable
        Object[] keys = evaluateKey(Equality::leftKey, leftRows, execution).getValues();
        Pairs pairs = new Pairs(execution);
        for (int row = 0; row < keys.length; row++) {
            for (int match = index.findFirstRow(keys[row]); match != JoinIndex.END; match = index.findNextRow(match)) {
                pairs.addPair(row, match);
            }
        }
        if (remainder != null) {
            pairs.retainPairs(Operator.findMatchingRows(pairs.toRows(leftRows, rightRows), remainder, execution));
        }
        return (kind == JoinKind.INNER ? pairs : addUnmatchedRows(pairs, keys.length, rightRows.rowCount()))
                .toRows(leftRows, rightRows);
    }

    /** Returns one value for each row, which is NULL if the row can match none. */
    private LazyColumn evaluateKey(Function<Equality, Scalar> keyGetter, Rows rows, Execution execution) {
        List<LazyColumn> parts =
                Scalar.evaluateAll(equalities.stream().map(keyGetter).toList(), rows, execution);
        if (parts.size() == 1 && !equalities.getFirst().matchesNulls) {
            return parts.getFirst();
        }
        execution.reserveValues((long) parts.size() * rows.rowCount());
        return execution.createColumn(rows.rowCount(), () -> {
            parts.forEach(LazyColumn::getValues);
            return row -> {
                List<@Nullable Object> key = new ArrayList<>(parts.size());
                for (LazyColumn part : parts) {
                    Object value = part.getValues()[row];
                    if (value == null && !equalities.get(key.size()).matchesNulls) {
                        return null;
                    }
                    key.add(value);
                }
                return key;
            };
        });
    }

    /** The rows of left keep their order. */
    private Pairs addUnmatchedRows(Pairs matches, int leftRowCount, int rightRowCount) {
        Pairs result = new Pairs(matches.execution);
        BitSet matchedRightRows = new BitSet();
        for (int row = 0, next = 0; row < leftRowCount; row++) {
            if (next == matches.count || matches.leftRows[next] != row) {
                result.addPair(row, -1);
            }
            for (; next < matches.count && matches.leftRows[next] == row; next++) {
                result.addPair(row, matches.rightRows[next]);
                matchedRightRows.set(matches.rightRows[next]);
            }
        }
        for (int row = 0; kind == JoinKind.FULL && row < rightRowCount; row++) {
            if (!matchedRightRows.get(row)) {
                result.addPair(-1, row);
            }
        }
        return result;
    }

    /** Pairs of row indexes, in which -1 stands for a row of NULLs. */
    private static final class Pairs {
        private final Execution execution;
        private int[] leftRows = new int[16];
        private int[] rightRows = new int[16];
        private int count;

        Pairs(Execution execution) {
            this.execution = execution;
        }

        void addPair(int leftRow, int rightRow) {
            if (count == leftRows.length) {
                execution.reserveValues(count);
                leftRows = Arrays.copyOf(leftRows, 2 * count);
                rightRows = Arrays.copyOf(rightRows, 2 * count);
            }
            leftRows[count] = leftRow;
            rightRows[count++] = rightRow;
        }

        /** {@code indexes} are ascending. */
        void retainPairs(int[] indexes) {
            for (count = 0; count < indexes.length; count++) {
                leftRows[count] = leftRows[indexes[count]];
                rightRows[count] = rightRows[indexes[count]];
            }
        }

        Rows toRows(Rows left, Rows right) {
            return execution
                    .selectRows(left, Arrays.copyOf(leftRows, count))
                    .appendColumns(execution
                            .selectRows(right, Arrays.copyOf(rightRows, count))
                            .columns());
        }
    }
}
