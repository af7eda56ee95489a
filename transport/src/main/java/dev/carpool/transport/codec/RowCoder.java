package dev.carpool.transport.codec;

import java.util.List;
import java.util.stream.IntStream;

/** Codes the rows of a predictive chunk, in either direction: the decoder fills in the columns that the encoder reads. */
final class RowCoder {
    private static final int MAX_EXACT_BUCKET = 32;
    private static final int SLOW_WINDOW = 32;
    private static final int FAST_WINDOW = 4;

    private final long[][] columns;
    private final int keyCount;
    private final List<ColumnCoder> coders;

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
                .toList();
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

    void codeRows(int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            changedKey = keyCount;
            recentResiduals = 0;
            for (ColumnCoder coder : coders) {
                coder.codeValue(row);
            }
        }
    }

    private final class ColumnCoder {
        private final ColumnPlan plan;
        private final int position;
        private final long[] values;
        private final PredictorState predictor;
        private final IntegerModel model;

        /** Moving averages of the residuals' magnitudes since the first sort key changed. */
        private float slowMagnitude;

        private float fastMagnitude;
        private int runLength;
        private int lastResidual;
        private int wasDivisible;
        private long maximum = Long.MIN_VALUE;

        ColumnCoder(BitCoder coder, ColumnPlan plan, int position) {
            this.plan = plan;
            this.position = position;
            this.values = columns[plan.column()];
            this.predictor = new PredictorState(plan, columns);
            this.model = new IntegerModel(coder, values.length);
        }

        void codeValue(int row) {
            boolean isRestart = position < keyCount && changedKey < position;
            long prediction = predictor.predict(row, isRestart);
            if (keyCount > 1 && changedKey == 0) {
                runLength = 0;
            }
            setContexts(row, prediction);
            long residual;
            if (plan.predictor().kind() != Predictor.Kind.REPEAT) {
                residual = model.codeValue(values[row] - prediction, plan.unit());
                values[row] = prediction + residual;
            } else {
                residual = model.codeMatch(values[row] == prediction) ? 0 : 1;
                values[row] = residual == 0
                        ? prediction
                        : plan.origin() + model.codeValue(values[row] - plan.origin(), plan.unit());
            }
            predictor.update(row);
            maximum = Math.max(maximum, values[row]);
            learn(residual);
            if (position < changedKey && (row == 0 || values[row] != values[row - 1])) {
                changedKey = position;
            }
        }

        private void setContexts(int row, long prediction) {
            int state = 4 * Math.min(changedKey, 7) + (predictor.isNewGroup() ? 2 : 0) + wasDivisible;
            int hint = plan.contextColumn() == Predictor.NONE ? 0 : toValueBucket(columns[plan.contextColumn()][row]);
            int slow = toBucket((long) (16 * slowMagnitude));
            // Whether a sort key repeats depends on how far the later keys had come.
            int laterKeys = 0;
            for (int later = position + 1; later < keyCount && row > 0; later++) {
                laterKeys = 31 * laterKeys + coders.get(later).getKeyBucket(row - 1);
            }
            int base = plan.predictor().base() == Predictor.NONE
                    ? laterKeys
                    : toBucket(columns[plan.predictor().base()][row]);
            model.setContexts(
                    ((slow * 256 + hint) * 8 + Math.min(IntegerModel.getLength(runLength), 4)) * 32 + state,
                    ((base * 257 + toBucket((long) (4 * fastMagnitude))) * 32) + state,
                    (toValueBucket(prediction - plan.origin()) * 256 + hint) * 32 + state,
                    ((recentResiduals & 0xffff) * 256 + lastResidual) * 32 + state);
        }

        /** Returns how close a sort key has come to the largest value so far, where its run must end. */
        private int getKeyBucket(int row) {
            return values[row] == plan.origin() ? 0 : 1 + toBucket(maximum - values[row]);
        }

        private void learn(long residual) {
            float magnitude = Math.abs((float) residual);
            runLength++;
            slowMagnitude += (magnitude - slowMagnitude) / Math.min(runLength, SLOW_WINDOW);
            fastMagnitude += (magnitude - fastMagnitude) / Math.min(runLength, FAST_WINDOW);
            lastResidual = toBucket(residual);
            recentResiduals = (recentResiduals << Byte.SIZE) | Math.min(lastResidual & 127, 12);
            wasDivisible = plan.unit() > 1 && residual % plan.unit() == 0 ? 1 : 0;
        }
    }
}
