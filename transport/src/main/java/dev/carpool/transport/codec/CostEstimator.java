package dev.carpool.transport.codec;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Estimates, on a sample of a chunk's rows, the bits that a column costs under a plan. */
final class CostEstimator {
    private static final int STRIP_COUNT = 16;
    private static final int STRIP_ROWS = 128;
    private static final int SYMBOL_COUNT = 160;
    private static final int CONTEXT_COUNT = 256;
    private static final int MAX_SAMPLE_ROWS = STRIP_COUNT * STRIP_ROWS;

    /** The bits that an adaptive coder spends on a sequence: log2 of a factorial, with a prior of 1/4 per symbol. */
    private static final float[] SYMBOL_BITS = new float[MAX_SAMPLE_ROWS];

    private static final float[] CONTEXT_BITS = new float[MAX_SAMPLE_ROWS];

    static {
        for (int count = 0; count < MAX_SAMPLE_ROWS; count++) {
            SYMBOL_BITS[count] = (float) (Math.log(count + 0.125) / Math.log(2));
            CONTEXT_BITS[count] = (float) (Math.log(count + 2.0) / Math.log(2));
        }
    }

    private final long[][] sample;
    private final int[] changedKeys;
    private final List<Integer> keys;
    private final short[] symbolCounts = new short[CONTEXT_COUNT * SYMBOL_COUNT];
    private final short[] contextCounts = new short[CONTEXT_COUNT];
    private final int[] usedCells;

    CostEstimator(long[][] columns, List<Integer> keys) {
        int rowCount = columns[0].length;
        int[] rows = IntStream.range(0, Math.min(rowCount, MAX_SAMPLE_ROWS))
                .map(index -> rowCount <= MAX_SAMPLE_ROWS
                        ? index
                        : index / STRIP_ROWS * (rowCount / STRIP_COUNT) + index % STRIP_ROWS)
                .toArray();
        this.keys = keys;
        this.sample = Arrays.stream(columns)
                .map(values -> Arrays.stream(rows).mapToLong(row -> values[row]).toArray())
                .toArray(long[][]::new);
        this.usedCells = new int[rows.length];
        this.changedKeys = new int[rows.length];
        for (int row = 1; row < rows.length; row++) {
            while (changedKeys[row] < keys.size()
                    && sample[keys.get(changedKeys[row])][row] == sample[keys.get(changedKeys[row])][row - 1]) {
                changedKeys[row]++;
            }
        }
    }

    /** Returns the power of ten that saves the most bits by dividing a column's values. */
    long findUnit(int column) {
        long bestUnit = 1;
        double bestSaving = sample[column].length / 4.0;
        long divisibleCount = 1;
        for (long unit = 10; unit <= 1_000_000 && divisibleCount > 0; unit *= 10) {
            long divisor = unit;
            divisibleCount = Arrays.stream(sample[column])
                    .filter(value -> value != 0 && value % divisor == 0)
                    .count();
            double saving = (divisibleCount - 2.0 * sample[column].length / unit) * IntegerModel.getLength(unit);
            if (saving > bestSaving) {
                bestSaving = saving;
                bestUnit = unit;
            }
        }
        return bestUnit;
    }

    /** Codes the sign and length of each residual in one context, and counts its other bits as incompressible. */
    double estimateBits(ColumnPlan plan) {
        PredictorState predictor = new PredictorState(plan, sample);
        long[] values = sample[plan.column()];
        int position = keys.indexOf(plan.column());
        boolean isRepeat = plan.predictor().kind() == Predictor.Kind.REPEAT;
        double bits = 0;
        int lastLength = 0;
        for (int row = 0; row < values.length; row++) {
            boolean isRestart = changedKeys[row] < position;
            long residual = values[row] - predictor.predict(row, isRestart);
            long unit = predictor.getUnit();
            predictor.update(row);
            residual = isRepeat && residual != 0 ? values[row] - plan.origin() + 1 : residual;
            boolean isDivisible = unit > 1 && residual != 0 && residual % unit == 0;
            int length = IntegerModel.getLength(Math.abs(isDivisible ? residual / unit : residual));
            int symbol = 2 * (isDivisible ? 65 + Math.min(length, 14) : length) + (residual < 0 ? 1 : 0);
            int context = plan.contextColumn() != Predictor.NONE
                    ? RowCoder.toValueBucket(sample[plan.contextColumn()][row])
                    : isRestart || predictor.isNewGroup() ? CONTEXT_COUNT - 1 : lastLength / 2;
            usedCells[row] = context * SYMBOL_COUNT + symbol;
            bits += CONTEXT_BITS[contextCounts[context]++]
                    - SYMBOL_BITS[symbolCounts[usedCells[row]]++]
                    + Math.max(0, length - 1);
            lastLength = length;
        }
        Arrays.fill(contextCounts, (short) 0);
        for (int cell : usedCells) {
            symbolCounts[cell] = 0;
        }
        return bits;
    }
}
