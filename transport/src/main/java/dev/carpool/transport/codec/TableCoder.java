package dev.carpool.transport.codec;

import dev.carpool.transport.codec.CodingTable.Column;
import java.util.ArrayList;
import java.util.List;

/**
 * Codes the varying columns of a chunk in either direction: the sort keys, then the others one at a time. The first row
 * of each value of the first key, such as a product, has no history to be predicted from, so these heads are coded first
 * with plans of their own.
 */
final class TableCoder {
    private static final int MIN_HEAD_COUNT = 200;

    /** A given column may have thousands of unsorted groups, which repeat only in a large sample. */
    private static final int GIVEN_SAMPLE_FACTOR = 16;

    private TableCoder() {}

    /** Codes the columns at {@code pendingIndexes}. Both sides have those at {@code givenIndexes} already. */
    static void codeTable(
            RangeCoder coder, List<Column> columns, List<Integer> pendingIndexes, List<Integer> givenIndexes) {
        int rowCount = columns.getFirst().values.length;
        List<Integer> pending = new ArrayList<>(pendingIndexes);
        for (int index : pending) {
            codeUnit(coder, columns.get(index));
        }
        List<Integer> sortKeys = coder.isDecoder() ? List.of() : KeyCoder.findSortKeys(columns, pending);
        int keyCount = coder.codeIndex(sortKeys.size(), pending.size() + 1);
        Hints hints = new Hints();
        KeyCoder keyCoder = new KeyCoder(coder, rowCount, hints);
        List<Integer> known = new ArrayList<>();
        int[] heads = {};
        for (int level = 0; level < keyCount; level++) {
            known.add(codeNextColumn(coder, pending, coder.isDecoder() ? 0 : sortKeys.get(level)));
            int[] starts = keyCoder.codeKey(columns.get(known.getLast()));
            heads = level == 0 ? starts : heads;
        }
        int sortColumn = keyCount == 0 ? Predictor.NONE : known.getFirst();
        known.addAll(givenIndexes);
        int sampleFactor = givenIndexes.isEmpty() ? 1 : GIVEN_SAMPLE_FACTOR;
        int headCount = heads.length - 1;
        boolean hasHeads = headCount >= MIN_HEAD_COUNT && rowCount - headCount >= MIN_HEAD_COUNT && pending.size() > 1;
        boolean[] isHead = new boolean[hasHeads ? rowCount : 0];
        if (hasHeads) {
            List<Column> headColumns = new ArrayList<>();
            for (Column column : columns) {
                headColumns.add(column.selectRows(heads, headCount));
            }
            codeColumns(
                    coder,
                    new CodingTable(headColumns, sortColumn, new boolean[0]),
                    pending,
                    known,
                    hints.selectRows(heads, headCount),
                    sampleFactor);
            for (int index : pending) {
                for (int head = 0; head < headCount; head++) {
                    columns.get(index).values[heads[head]] = headColumns.get(index).values[head];
                    isHead[heads[head]] = true;
                }
            }
        }
        codeColumns(coder, new CodingTable(columns, sortColumn, isHead), pending, known, hints, sampleFactor);
    }

    private static void codeColumns(
            RangeCoder coder,
            CodingTable table,
            List<Integer> indexes,
            List<Integer> known,
            Hints hints,
            int sampleFactor) {
        List<ColumnPlan> plans = coder.isDecoder() || indexes.isEmpty()
                ? List.of()
                : new PlanSearch(table, known, sampleFactor).findPlans(indexes);
        List<Integer> pending = new ArrayList<>(indexes);
        for (int position = 0; position < indexes.size(); position++) {
            ColumnPlan plan = coder.isDecoder() ? ColumnCoder.UNKNOWN_PLAN : plans.get(position);
            int index = codeNextColumn(coder, pending, plan.column());
            byte[] residuals = ColumnCoder.codeColumn(coder, table, index, plan, hints);
            hints.addValues(table.getColumn(index));
            hints.addHint(() -> residuals);
        }
    }

    /** Codes which of the pending columns is next, and removes it from the list. */
    private static int codeNextColumn(RangeCoder coder, List<Integer> pending, int index) {
        return pending.remove(/* index */ coder.codeIndex(pending.indexOf(index), pending.size()));
    }

    private static void codeUnit(RangeCoder coder, Column column) {
        if (coder.codeBit(column.unit > 1, 1 << (RangeCoder.PROBABILITY_BITS - 3))) {
            int exponent = Long.numberOfTrailingZeros(column.unit);
            column.unit = Math.powExact(10L, 1 + coder.codeIndex(exponent - 1, Column.MAX_UNIT_EXPONENT));
        }
    }
}
