package dev.carpool.transport.codec;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Codes the rows of a predictive chunk, in either direction: the decoder fills in the columns that the encoder reads. */
final class RowCoder {
    private static final int MAX_EXACT_BUCKET = 32;
    private static final int SLOW_WINDOW_BITS = 5;
    private static final int FAST_WINDOW_BITS = 2;
    private static final int FRACTION_BITS = 10;

    private final long[][] columns;
    private final int keyCount;
    private final ColumnCoder[] coders;

    /** The position of the first sort key that differs from the previous row, or keyCount while none has. */
    private int changedKey;

    /** The residual buckets of the columns coded last in this row, a byte each. */
    private int recentResiduals;

    /** {@code plans} is in coding order, and starts with the {@code keyCount} columns by which the rows are sorted. */
    RowCoder(BitCoder coder, long[][] columns, List<ColumnPlan> plans, int keyCount) {
        this.columns = columns;
        this.keyCount = keyCount;
        this.coders = IntStream.range(0, plans.size())
                .mapToObj(position -> new ColumnCoder(coder, plans.get(position), position))
                .toArray(ColumnCoder[]::new);
    }

    /** Maps small values to themselves, and others to their length and next bit. The result fits a byte. */
    static int toBucket(long value) {
        long magnitude = Math.abs(value);
        int length = IntegerModel.getLength(magnitude);
        int bucket = length <= 3 ? (int) magnitude : Math.min(127, 2 * length + (int) (magnitude >>> (length - 2) & 1));
        return value < 0 ? 128 + bucket : bucket;
    }

    static int toValueBucket(long value) {
        return value >= 0 && value < MAX_EXACT_BUCKET ? (int) value : Math.min(255, MAX_EXACT_BUCKET + toBucket(value));
    }

    /**
     * Codes the sort keys row by row, since each depends on the others. The other columns follow one at a time, so that
     * one model's tables stay in the CPU's cache.
     */
    void codeRows(int rowCount) {
        int[] changedKeys = new int[rowCount];
        int[] rowResiduals = new int[rowCount];
        for (int row = 0; row < rowCount; row++) {
            changedKey = keyCount;
            recentResiduals = 0;
            for (int position = 0; position < keyCount; position++) {
                coders[position].codeValue(row);
            }
            changedKeys[row] = changedKey;
            rowResiduals[row] = recentResiduals;
        }
        for (int position = keyCount; position < coders.length; position++) {
            for (int row = 0; row < rowCount; row++) {
                changedKey = changedKeys[row];
                recentResiduals = rowResiduals[row];
                coders[position].codeValue(row);
                rowResiduals[row] = recentResiduals;
            }
        }
    }

    private final class ColumnCoder {
        private final ColumnPlan plan;
        private final int position;
        private final long[] values;
        private final PredictorState predictor;
        private final IntegerModel model;
        private final MatchGate gate;
        private final long @Nullable [] hints;

        /** Moving averages of the residuals' magnitudes since the first sort key changed, in fixed point. */
        private long slowMagnitude;

        private long fastMagnitude;
        private int runLength;
        private int lastResidual;
        private int wasDivisible;
        private long maximum = Long.MIN_VALUE;

        ColumnCoder(BitCoder coder, ColumnPlan plan, int position) {
            this.plan = plan;
            this.position = position;
            this.values = columns[plan.column()];
            this.predictor = new PredictorState(plan, columns);
            this.gate = new MatchGate(coder, values.length);
            this.hints = PredictorState.findColumn(columns, plan.contextColumn());
            this.model = new IntegerModel(coder, values.length);
        }

        void codeValue(int row) {
            boolean isRestart = position < keyCount && changedKey < position;
            long prediction = predictor.predict(row, isRestart);
            if (keyCount > 1 && changedKey == 0) {
                runLength = 0;
            }
            int state = 4 * Math.min(changedKey, 7) + (predictor.isNewGroup() ? 2 : 0) + wasDivisible;
            int hint = hints == null ? 0 : toValueBucket(hints[row]);
            int gateContext =
                    4 * (32 * hint + state) + (lastResidual == 0 ? 2 : 0) + ((recentResiduals & 0xff) == 0 ? 1 : 0);
            long residual = 0;
            if (gate.codeCertainMatch(gateContext, values[row] == prediction)) {
                values[row] = prediction;
            } else {
                setContexts(row, prediction, state, hint);
                residual = codeResidual(row, prediction);
            }
            gate.update(residual == 0);
            long unit = predictor.getUnit();
            wasDivisible = unit > 1 && (residual == 0 || residual % unit == 0) ? 1 : 0;
            predictor.update(row);
            maximum = Math.max(maximum, values[row]);
            learn(wasDivisible == 1 && residual != 0 ? residual / unit : residual);
            if (position < changedKey && (row == 0 || values[row] != values[row - 1])) {
                changedKey = position;
            }
        }

        /** Returns the residual, which for a category is only whether the prediction missed. */
        private long codeResidual(int row, long prediction) {
            if (plan.predictor().kind() != Predictor.Kind.REPEAT) {
                values[row] = prediction + model.codeValue(values[row] - prediction, predictor.getUnit());
                return values[row] - prediction;
            }
            boolean isMatch = model.codeMatch(values[row] == prediction);
            values[row] =
                    isMatch ? prediction : plan.origin() + model.codeValue(values[row] - plan.origin(), plan.unit());
            return isMatch ? 0 : 1;
        }

        private void setContexts(int row, long prediction, int state, int hint) {
            int slow = toBucket(slowMagnitude >> (FRACTION_BITS - 4));
            // Whether a sort key repeats depends on how far the later keys had come.
            int laterKeys = 0;
            for (int later = position + 1; later < keyCount && row > 0; later++) {
                laterKeys = 31 * laterKeys + coders[later].getKeyBucket(row - 1);
            }
            int base = plan.predictor().base() == Predictor.NONE
                    ? laterKeys
                    : toBucket(columns[plan.predictor().base()][row]);
            model.setContexts(
                    ((slow * 256 + hint) * 8 + Math.min(IntegerModel.getLength(runLength), 4)) * 32 + state,
                    ((base * 257 + toBucket(fastMagnitude >> (FRACTION_BITS - 2))) * 32) + state,
                    (toValueBucket(prediction - plan.origin()) * 256 + hint) * 32 + state,
                    ((recentResiduals & 0xffff) * 256 + lastResidual) * 32 + state);
        }

        /** Returns how close a sort key has come to the largest value so far, where its run must end. */
        private int getKeyBucket(int row) {
            return values[row] == plan.origin() ? 0 : 1 + toBucket(maximum - values[row]);
        }

        private void learn(long residual) {
            long magnitude = Math.abs(residual) << FRACTION_BITS;
            int windowBits = IntegerModel.getLength(runLength++);
            slowMagnitude += (magnitude - slowMagnitude) >> Math.min(windowBits, SLOW_WINDOW_BITS);
            fastMagnitude += (magnitude - fastMagnitude) >> Math.min(windowBits, FAST_WINDOW_BITS);
            lastResidual = toBucket(residual);
            recentResiduals = (recentResiduals << Byte.SIZE) | Math.min(lastResidual & 127, 12);
        }
    }
}
