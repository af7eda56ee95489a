package dev.carpool.storage.columnar;

import dev.carpool.core.aggregate.Measure;
import dev.carpool.storage.columnar.AggregationPlan.KeyPart;
import dev.carpool.storage.columnar.AggregationPlan.Term;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lets a scan take each run of rows with equal keys and filter operands, such as the lines of a receipt, for one row. The
 * cursor selects the first rows of the runs. No run crosses a multiple of the vector size. It is not thread-safe.
 */
final class RunSelection {

    private final ScanCursor cursor;
    private final ScanCursor rowCursor;
    private final List<RunBitmap> bitmaps;
    private final List<Term> terms;

    /** The terms whose arguments have one value in each run. */
    private final BitSet constantTerms;

    /** A bit for the first row of each run, and one after the last run. Bit 0 stands for the row origin. */
    private long[] starts = {};

    /** The row after each selected run. */
    private final int[] ends = new int[ScanCursor.VECTOR_SIZE];

    private int origin;
    private int nextRow;
    private int endRow;
    private int selectedCount;

    private RunSelection(ScanCursor cursor, List<RunBitmap> bitmaps, List<Term> terms, BitSet constantTerms) {
        this.cursor = cursor;
        this.bitmaps = bitmaps;
        this.terms = terms;
        this.constantTerms = constantTerms;
        rowCursor = new ScanCursor(cursor);
    }

    /** Returns null unless the cursor's block stores every operand of the keys, filters and distinct counts in runs. */
    static @Nullable RunSelection find(AggregationPlan.Steps steps, ScanCursor cursor) {
        List<RunBitmap> bitmaps = new ArrayList<>();
        for (KeyPart part : steps.parts()) {
            if (!part.isConstant() && !collectBitmaps(part.codes(), cursor, bitmaps)) {
                return null;
            }
        }
        if (!steps.numberKeys().stream().allMatch(key -> collectBitmaps(key, cursor, bitmaps))) {
            return null;
        }
        BitSet constantTerms = new BitSet();
        for (int index = 0; index < steps.terms().size(); index++) {
            Term term = steps.terms().get(index);
            List<RunBitmap> termBitmaps = new ArrayList<>();
            if (term.arguments().stream().allMatch(argument -> collectBitmaps(argument, cursor, termBitmaps))) {
                constantTerms.set(index);
                bitmaps.addAll(termBitmaps);
            } else if (term.kind() == Measure.Kind.COUNT_DISTINCT || term.dictionary() != null) {
                return null;
            }
        }
        return new RunSelection(cursor, bitmaps, steps.terms(), constantTerms);
    }

    /** Divides the rows from start, inclusive, to end into runs. */
    void startRange(int start, int end) {
        origin = start - start % ScanCursor.VECTOR_SIZE;
        nextRow = start;
        endRow = end;
        int wordCount = Math.ceilDiv(end - origin, Long.SIZE);
        long[] words = new long[wordCount + 1];
        for (RunBitmap bitmap : bitmaps) {
            for (int index = 0; index < wordCount; index++) {
                words[index] |= bitmap.getWords()[origin / Long.SIZE + index];
            }
        }
        for (int index = 0; index < words.length; index += ScanCursor.VECTOR_SIZE / Long.SIZE) {
            words[index] |= 1;
        }
        words[(end - origin) >>> 6] |= 1L << (end - origin);
        starts = words;
    }

    /** Moves the cursor to the next vector of runs. Returns false if the range has none left. */
    boolean selectNextRuns() {
        int[] rows = cursor.getRowList();
        int count = 0;
        int word = (nextRow - origin) >>> 6;
        long bits = starts[word] & (-2L << (nextRow - origin));
        while (count < rows.length && nextRow < endRow) {
            rows[count++] = nextRow;
            while (bits == 0) {
                bits = starts[++word];
            }
            nextRow = origin + word * Long.SIZE + Long.numberOfTrailingZeros(bits);
            bits &= bits - 1;
        }
        selectedCount = count;
        cursor.selectListedRows(count);
        return count > 0;
    }

    /** Prepares {@link #evaluateTerm}, after the filters have narrowed the cursor. */
    void findRunEnds() {
        int[] rows = cursor.getRowList();
        if (cursor.count == selectedCount) {
            System.arraycopy(rows, 1, ends, 0, selectedCount - 1);
            ends[selectedCount - 1] = nextRow;
            return;
        }
        for (int index = 0; index < cursor.count; index++) {
            ends[index] = getRunEnd(rows[index]);
        }
    }

    /** Writes the value that each selected run contributes to a term with one argument. */
    void evaluateTerm(int termIndex, long[] output) {
        Term term = terms.get(termIndex);
        if (!constantTerms.get(termIndex)) {
            reduceRuns(term, output);
            return;
        }
        term.arguments().getFirst().evaluate(cursor, output);
        if (term.kind() == Measure.Kind.SUM) {
            int[] rows = cursor.getRowList();
            for (int index = 0; index < cursor.count; index++) {
                output[index] *= ends[index] - rows[index];
            }
        }
    }

    private void reduceRuns(Term term, long[] output) {
        int[] rows = cursor.getRowList();
        long[] values = ScanCursor.borrowVector();
        int index = 0;
        while (index < cursor.count) {
            int first = rows[index];
            int end = Math.min(endRow, first - first % ScanCursor.VECTOR_SIZE + ScanCursor.VECTOR_SIZE);
            rowCursor.selectRange(first, end - first);
            term.arguments().getFirst().evaluate(rowCursor, values);
            if (term.kind() == Measure.Kind.SUM && ends[index] == end) {
                output[index++] = sumValues(values, end - first);
            } else if (term.kind() == Measure.Kind.SUM) {
                computePrefixSums(values, end - first);
                output[index] = values[ends[index] - first - 1];
                for (index++; index < cursor.count && rows[index] < end; index++) {
                    output[index] = values[ends[index] - first - 1] - values[rows[index] - first - 1];
                }
            } else {
                long sign = term.kind() == Measure.Kind.MIN ? -1 : 1;
                for (; index < cursor.count && rows[index] < end; index++) {
                    output[index] = findExtreme(values, rows[index] - first, ends[index] - first, sign);
                }
            }
        }
        ScanCursor.returnVector(values);
    }

    private int getRunEnd(int row) {
        int word = (row - origin) >>> 6;
        long bits = starts[word] & (-2L << (row - origin));
        while (bits == 0) {
            bits = starts[++word];
        }
        return origin + word * Long.SIZE + Long.numberOfTrailingZeros(bits);
    }

    /** Adds the runs of a function's inputs. Returns false if one is stored by row. */
    static boolean collectBitmaps(RowFunction function, ScanCursor cursor, List<RunBitmap> bitmaps) {
        return switch (function) {
            case RowFunction.Input input -> {
                RunBitmap runs = cursor.columns[input.inputIndex()].runs;
                yield runs != null && bitmaps.add(runs);
            }
            case RowFunction.Mapped mapped ->
                mapped.isConstant() || collectBitmaps(new RowFunction.Input(mapped.inputIndex()), cursor, bitmaps);
            default -> function.getOperands().stream().allMatch(operand -> collectBitmaps(operand, cursor, bitmaps));
        };
    }

    private static long sumValues(long[] values, int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += values[index];
        }
        return sum;
    }

    private static void computePrefixSums(long[] values, int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += values[index];
            values[index] = sum;
        }
    }

    /** NULL is its own negation, and less than every number. */
    private static long findExtreme(long[] values, int start, int end, long sign) {
        long extreme = PackedColumn.NULL;
        for (int index = start; index < end; index++) {
            extreme = Math.max(extreme, values[index] * sign);
        }
        return extreme * sign;
    }
}
