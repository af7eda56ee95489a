package dev.carpool.transport.codec;

import dev.carpool.transport.codec.CodingTable.Column;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Codes sort keys as the levels of a trie, in either direction. A node is a run of rows that agree on the keys so far. A
 * level has the row count of each node, and then one value for each node. The decoder then knows how many values remain
 * under a parent, which predicts the gap to the next.
 */
final class KeyCoder {
    private static final int MAX_EXACT_REMAINDER = 7;

    private final RangeCoder coder;
    private final int rowCount;
    private final Hints hints;
    private final List<Column> keys = new ArrayList<>();

    /** The first row of each node of the last level, followed by rowCount. */
    private int[] starts;

    /** Each level adds its hints to {@code hints}. */
    KeyCoder(RangeCoder coder, int rowCount, Hints hints) {
        this.coder = coder;
        this.rowCount = rowCount;
        this.hints = hints;
        this.starts = new int[] {0, rowCount};
    }

    /** Returns the columns by which the rows are sorted, most significant first, until they identify each row. */
    static List<Integer> findSortKeys(List<Column> columns, List<Integer> candidates) {
        List<Integer> sortKeys = new ArrayList<>();
        int[] tiedRows = new int[columns.getFirst().values.length - 1];
        Arrays.setAll(tiedRows, index -> index + 1);
        int tiedCount = tiedRows.length;
        for (int index = 0; index < candidates.size() && tiedCount > 0; index++) {
            long[] values = columns.get(candidates.get(index)).values;
            if (!sortKeys.contains(candidates.get(index)) && isAscending(values, tiedRows, tiedCount)) {
                sortKeys.add(candidates.get(index));
                tiedCount = retainTies(values, tiedRows, tiedCount);
                index = -1;
            }
        }
        return sortKeys;
    }

    /** Codes the next key, and returns the first row of each of its nodes, followed by the row count. */
    int[] codeKey(Column key) {
        int[] parentStarts = starts;
        starts = codeStarts(key.values);
        int nodeCount = starts.length - 1;
        Column remainders = countRemainingNodes(parentStarts);
        List<Column> columns = new ArrayList<>();
        List<Integer> ancestors = new ArrayList<>();
        for (Column ancestor : keys) {
            ancestors.add(columns.size());
            columns.add(ancestor.selectRows(starts, nodeCount));
        }
        Column nodes = key.selectRows(starts, nodeCount);
        columns.add(nodes);
        columns.add(remainders);
        CodingTable table = new CodingTable(columns, keys.isEmpty() ? Predictor.NONE : 0, new boolean[0]);
        byte[] spans = describeSpans();
        Hints nodeHints = hints.selectRows(starts, nodeCount);
        nodeHints.addValues(remainders);
        nodeHints.addHint(() -> spans);
        ColumnPlan plan = coder.isDecoder()
                ? ColumnCoder.UNKNOWN_PLAN
                : new PlanSearch(table, ancestors, 1).findKeyPlan(keys.size(), keys.size() + 1);
        byte[] residuals = ColumnCoder.codeColumn(coder, table, keys.size(), plan, nodeHints);
        if (coder.isDecoder() && nodeCount < rowCount) {
            expandValues(nodes.values, key.values);
        }
        int[] levelStarts = starts;
        hints.addValues(key);
        hints.addHint(() -> expandHint(residuals, levelStarts, true));
        hints.addHint(() -> expandHint(spans, levelStarts, false));
        keys.add(key);
        return starts;
    }

    /** Codes the row count of each node: 1 or the previous node's count, whichever is more common, or a residual. */
    private int[] codeStarts(long[] values) {
        int[] found = coder.isDecoder() ? new int[rowCount + 1] : findStarts(values);
        if (coder.codeFlag(found.length == rowCount + 1)) {
            Arrays.setAll(found, row -> row);
            return found;
        }
        boolean isRepeating = coder.codeFlag(!coder.isDecoder() && hasRepeatingSpans(found));
        int intercept = coder.codeIndex(RangeCoder.getLength(rowCount / found.length / 2), Integer.SIZE);
        ColumnPlan plan = new ColumnPlan(0, ColumnCoder.UNKNOWN_PLAN.predictor(), false, true, 0, intercept);
        boolean hasHints = !keys.isEmpty() && rowCount >= Hints.VALUE_COUNT;
        boolean hasSymbols = rowCount >= ColumnCoder.MIN_ROWS_FOR_SYMBOLS && !keys.isEmpty();
        ValueCoder models = new ValueCoder(coder, plan, hasSymbols, hasHints, false);
        SymbolTable symbols = new SymbolTable(coder, hasSymbols ? rowCount / 8 : 0);
        // Each level has added three hints: its values, its residuals and its row counts.
        byte[] parentHints = hasHints ? hints.getHint(hints.getCount() - 1) : new byte[0];
        byte[] grandparentHints = hasHints && keys.size() > 1 ? hints.getHint(hints.getCount() - 4) : parentHints;
        int node = 0;
        int span = 1;
        for (int parent = 0; parent + 1 < starts.length; parent++) {
            int start = starts[parent];
            int context =
                    hasHints ? Hints.packHint(Hints.packHint(0, 1, parentHints[start]), 2, grandparentHints[start]) : 0;
            for (int row = start; row < starts[parent + 1]; row += span) {
                int remaining = starts[parent + 1] - row;
                int packed = hasHints ? Hints.packHint(context, 0, Math.min(remaining, MAX_EXACT_REMAINDER)) : 0;
                span = remaining == 1
                        ? 1
                        : codeSpan(
                                models,
                                symbols,
                                hasSymbols ? symbols.findRow(packed) : -1,
                                packed,
                                found[node + 1] - row,
                                Math.min(remaining, isRepeating ? span : 1));
                found[++node] = row + span;
            }
        }
        return found.length == node + 1 ? found : Arrays.copyOf(found, node + 1);
    }

    private static int codeSpan(
            ValueCoder models, SymbolTable symbols, int symbolRow, int hints, int span, int prediction) {
        boolean isMature = symbols.isMature(symbolRow);
        int symbol =
                isMature ? symbols.codeSymbol(symbolRow, SymbolTable.toSymbol(span - prediction)) : SymbolTable.ESCAPE;
        if (symbol != SymbolTable.ESCAPE) {
            return prediction + (int) SymbolTable.toResidual(symbol);
        }
        models.setContexts(0, hints, 0, isMature);
        int result = models.codeMatch(span == prediction) ? prediction : (int) models.codeMiss(span, prediction, 1, 0);
        symbols.addSymbol(symbolRow, SymbolTable.toSymbol(result - prediction));
        return result;
    }

    private int[] findStarts(long[] values) {
        int[] found = new int[rowCount + 1];
        int count = 0;
        for (int parent = 0; parent + 1 < starts.length; parent++) {
            found[count++] = starts[parent];
            for (int row = starts[parent] + 1; row < starts[parent + 1]; row++) {
                found[count] = row;
                count += values[row] != values[row - 1] ? 1 : 0;
            }
        }
        found[count] = rowCount;
        return Arrays.copyOf(found, count + 1);
    }

    private Column countRemainingNodes(int[] parentStarts) {
        long[] counts = new long[starts.length - 1];
        int parent = parentStarts.length - 2;
        int count = 0;
        for (int node = counts.length - 1; node >= 0; node--) {
            counts[node] = ++count;
            if (starts[node] == parentStarts[parent]) {
                parent--;
                count = 0;
            }
        }
        return new Column(counts);
    }

    private byte[] describeSpans() {
        byte[] spans = new byte[starts.length - 1];
        for (int node = 0; node < spans.length; node++) {
            spans[node] = (byte) Hints.describeValue(starts[node + 1] - starts[node]);
        }
        return spans;
    }

    private void expandValues(long[] nodeValues, long[] values) {
        for (int node = 0; node < nodeValues.length; node++) {
            for (int row = starts[node]; row < starts[node + 1]; row++) {
                values[row] = nodeValues[node];
            }
        }
    }

    private static byte[] expandHint(byte[] nodeHints, int[] starts, boolean isFirstRowOnly) {
        if (starts[nodeHints.length] == nodeHints.length) {
            return nodeHints;
        }
        byte[] hint = new byte[starts[nodeHints.length]];
        for (int node = 0; node < nodeHints.length; node++) {
            hint[starts[node]] = nodeHints[node];
            for (int row = starts[node] + 1; row < starts[node + 1]; row++) {
                hint[row] = isFirstRowOnly ? Hints.REPEATED_KEY : nodeHints[node];
            }
        }
        return hint;
    }

    private static boolean hasRepeatingSpans(int[] starts) {
        int balance = 0;
        for (int node = 2; node < starts.length; node++) {
            int span = starts[node] - starts[node - 1];
            balance += span == 1 ? -2 : span == starts[node - 1] - starts[node - 2] ? 2 : -1;
        }
        return balance > 0;
    }

    private static boolean isAscending(long[] values, int[] tiedRows, int tiedCount) {
        boolean hasIncrease = false;
        for (int index = 0; index < tiedCount; index++) {
            int row = tiedRows[index];
            if (values[row] < values[row - 1]) {
                return false;
            }
            hasIncrease |= values[row] > values[row - 1];
        }
        return hasIncrease;
    }

    private static int retainTies(long[] values, int[] tiedRows, int tiedCount) {
        int count = 0;
        for (int index = 0; index < tiedCount; index++) {
            int row = tiedRows[index];
            tiedRows[count] = row;
            count += values[row] == values[row - 1] ? 1 : 0;
        }
        return count;
    }
}
