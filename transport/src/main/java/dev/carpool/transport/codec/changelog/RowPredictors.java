package dev.carpool.transport.codec.changelog;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression.Column;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Proposes values for one column of a logged row from its earlier columns: the previous row's, that of the last row with
 * the same identifier, that value in proportion to a measure, or the previous row's after a related row's measure.
 */
final class RowPredictors {
    /** The commit version and the weight precede it. */
    static final int FIRST_TABLE_COLUMN = 2;

    /** An arbitrary value that stands for NULL. Rows that contain it are not coded here. */
    static final long NULL_VALUE = 0x9E3779B97F4A7C15L;

    private static final int KEY_COUNT = 6;
    private static final int BASE_COUNT = 2;
    private static final int FIRST_RELATED_RULE = 7;
    private static final int FIRST_KEY_RULE = FIRST_RELATED_RULE + 2 * RelatedRows.MEASURE_COUNT;
    static final int RULE_COUNT = FIRST_KEY_RULE + KEY_COUNT * (1 + BASE_COUNT);

    private static final int HISTORY_VALUES = 1 << 18;
    private static final int SLOT_BITS = 15;

    /** The value of each rule in {@link #applicableRules}. */
    final long[] predictions = new long[RULE_COUNT];

    final BitSet applicableRules = new BitSet();

    private final List<String> names;
    private final int[] keys;
    private final int[] measures;

    /** A ring of recent rows. */
    private final List<long[]> history = new ArrayList<>();

    /** For each key column and hash of a value, the position in the ring of the last row that had it. */
    private final char[][] positions;

    private int nextPosition;
    private long[] previous;

    RowPredictors(List<Column> columns) {
        names = columns.stream().map(Column::name).toList();
        keys = IntStream.range(FIRST_TABLE_COLUMN, columns.size())
                .filter(column -> columns.get(column).type().isInteger()
                        || List.of(SqlType.Kind.TEXT, SqlType.Kind.VARCHAR, SqlType.Kind.UUID)
                                .contains(columns.get(column).type().kind()))
                .limit(KEY_COUNT)
                .toArray();
        measures = IntStream.range(FIRST_TABLE_COLUMN, columns.size())
                .filter(column -> columns.get(column).type().isExactNumber())
                .boxed()
                .sorted(Comparator.comparingInt(
                        column -> columns.get(column).type().isInteger() ? columns.size() - column : 0))
                .limit(RelatedRows.MEASURE_COUNT)
                .mapToInt(column -> column)
                .toArray();
        positions = new char[keys.length][1 << SLOT_BITS];
        previous = new long[columns.size()];
    }

    long[] getPreviousRow() {
        return previous;
    }

    void predict(long[] row, int column, RelatedRows relatedRows) {
        applicableRules.clear();
        propose(0, previous[column]);
        propose(1, previous[column] + 1);
        propose(2, -previous[column]);
        propose(3, 0);
        propose(4, 1);
        propose(5, NULL_VALUE);
        relatedRows
                .findNextValue(
                        names.get(column),
                        column == 0 ? 0 : row[0],
                        column == 0 || row[0] == previous[0] ? previous[column] : Long.MIN_VALUE)
                .ifPresent(value -> propose(6, value));
        for (int index = 0; index < keys.length && keys[index] < column; index++) {
            int key = keys[index];
            long[] sums = relatedRows.findSums(names.get(key), row[0], row[key]);
            for (int measure = 0; sums != null && measure < sums.length; measure++) {
                propose(FIRST_RELATED_RULE + 2 * measure, previous[column] - sums[measure]);
                propose(FIRST_RELATED_RULE + 2 * measure + 1, previous[column] + sums[measure]);
            }
            long[] earlier = history.isEmpty() ? previous : history.get(positions[index][getSlot(row[key])]);
            if (earlier[key] == row[key]) {
                predictFromRow(earlier, row, column, FIRST_KEY_RULE + index * (1 + BASE_COUNT));
            }
        }
    }

    void addRow(long[] row) {
        if (nextPosition == history.size()) {
            history.add(row);
        } else {
            history.set(nextPosition, row);
        }
        for (int index = 0; index < keys.length; index++) {
            positions[index][getSlot(row[keys[index]])] = (char) nextPosition;
        }
        nextPosition = (nextPosition + 1) % Math.min(1 << SLOT_BITS, HISTORY_VALUES / row.length);
        previous = row;
    }

    /** Lets a row predict those of the batch's later tables. */
    void addRelatedRow(long[] row, RelatedRows relatedRows) {
        long[] values = IntStream.of(measures).mapToLong(column -> row[column]).toArray();
        relatedRows.addRow(names.getFirst(), 0, row[0], values);
        for (int key : keys) {
            relatedRows.addRow(names.get(key), row[0], row[key], values);
        }
    }

    private void predictFromRow(long[] earlier, long[] row, int column, int firstRule) {
        propose(firstRule, earlier[column]);
        for (int index = 0; index < Math.min(BASE_COUNT, measures.length); index++) {
            int base = measures[index];
            if (base < column && earlier[base] != 0) {
                propose(
                        firstRule + 1 + index,
                        Math.round((double) earlier[column] * (double) row[base] / (double) earlier[base]));
            }
        }
    }

    private void propose(int rule, long value) {
        predictions[rule] = value;
        applicableRules.set(rule);
    }

    private static int getSlot(long value) {
        return (int) ((value * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - SLOT_BITS));
    }
}
