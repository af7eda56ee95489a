package dev.carpool.transport.codec;

/**
 * Codes the values of one column, given their predictions. A value is a series of decisions: whether it equals the
 * prediction or the alternative, whether the unit divides it, its last digit, and the sign and magnitude of what
 * remains. Up to three hints, which describe the row's earlier columns, are the contexts of these decisions.
 */
final class ValueCoder {
    static final int MAX_HINTS = 3;
    static final int DIGIT_COUNT = 10;

    /** The outcome before a group's first value. The others are those of {@link Hints#getOutcome}. */
    static final int NO_HISTORY = 3;

    private static final int MATCH = 0;
    private static final int ALTERNATIVE = 1;
    private static final int DIVISIBLE = 2;
    private static final int SIGN = 3;
    private static final int FLAG_COUNT = 4;

    private static final int OUTCOME_COUNT = 4;
    private static final int SCALE_STATE_COUNT = 4 * OUTCOME_COUNT;
    private static final float FIRST_VARIANCE = 2;
    private static final float HINT_VARIANCE = 1.5f;
    private static final float RECENT_RATE = 0.15f;
    private static final float MIN_RATE = 0.004f;
    private static final float HINT_PRIOR = 16;
    private static final float RECENT_GAIN = 0.01f;

    private final RangeCoder coder;
    private final ColumnPlan plan;
    private final DecisionModel flags;
    private final MagnitudeModel magnitudes;
    private final CategoryModel digits;
    private final int hintRows;
    private final int contextRows;

    /** Pairs of a mean and a count. The means of a value's contexts add up to the expected logarithm of its residual. */
    private final float[] scales;

    private int context;
    private int outcome;
    private int escaped;
    private int hint0;
    private int hint1;
    private int hint2;
    private float recentError;
    private float recentWeight;
    private int residualHint;

    ValueCoder(RangeCoder coder, ColumnPlan plan, boolean hasEscapes, boolean hasHints, boolean hasContexts) {
        this.coder = coder;
        this.plan = plan;
        this.hintRows = hasHints ? Hints.VALUE_COUNT : 1;
        this.contextRows = 2 * OUTCOME_COUNT * (hasContexts ? PredictorState.CONTEXT_COUNT : 1);
        this.flags = new DecisionModel(
                coder, FLAG_COUNT * (contextRows + (OUTCOME_COUNT + 2 + 1) * hintRows), FIRST_VARIANCE, HINT_VARIANCE);
        this.magnitudes = new MagnitudeModel(coder, hintRows, hasEscapes ? 8 : 4);
        this.digits = new CategoryModel(coder, DIGIT_COUNT - 1, plan.hasDigit() ? 32 : 0, plan.hasDigit());
        this.scales = new float[2 * (SCALE_STATE_COUNT + 2 * MAX_HINTS * hintRows)];
    }

    /**
     * Sets the contexts of the next value.
     *
     * @param hints the three hints, packed by {@link Hints#packHint}
     * @param outcome how the group's previous value was coded
     * @param hasEscaped whether a {@link SymbolTable} has excluded the frequent values
     */
    void setContexts(int context, int hints, int outcome, boolean hasEscaped) {
        this.context = context;
        this.outcome = outcome;
        this.escaped = hasEscaped ? 1 : 0;
        hint0 = Hints.unpackHint(hints, 0);
        hint1 = Hints.unpackHint(hints, 1);
        hint2 = Hints.unpackHint(hints, 2);
        recentError = outcome == NO_HISTORY ? 0 : recentError;
    }

    /** Codes whether the value equals the prediction. If not, another method must code it. */
    boolean codeMatch(boolean isMatch) {
        return escaped == 0 && codeFlag(MATCH, isMatch);
    }

    boolean codeAlternative(boolean isMatch) {
        return codeFlag(ALTERNATIVE, isMatch);
    }

    /** Returns the hint that describes the residual of the last call of {@link #codeMiss}. */
    int getResidualHint() {
        return residualHint;
    }

    /**
     * Codes a value that differs from the prediction. A multiple of {@code unit} costs as much as its quotient, and a
     * unit of 0 marks the value as irregular.
     */
    long codeMiss(long value, long prediction, long unit, float sizeLog) {
        boolean isIrregular = unit == 0 || (unit > 1 && !codeFlag(DIVISIBLE, !coder.isDecoder() && value % unit == 0));
        long step = isIrregular ? 1 : unit;
        long remainder = 0;
        if (plan.hasDigit() && !isIrregular) {
            remainder =
                    step * digits.codeValue(Math.floorMod(value / step, DIGIT_COUNT), unit == 1 ? 0 : DIGIT_COUNT * 2);
            step *= DIGIT_COUNT;
        }
        long nearest = step == 1 ? prediction : findNearestQuotient(prediction - remainder, step);
        long residual = (step == 1 || coder.isDecoder() ? value : Math.floorDiv(value, step)) - nearest;
        // The residual can be 0 only if rounding has moved the prediction.
        long shift = nearest * step + remainder == prediction ? 0 : 1;
        boolean isNegative = codeFlag(SIGN, residual < 0);
        long actual = isNegative ? -residual : residual + shift;
        long magnitude = codeMagnitude(
                actual == Long.MIN_VALUE ? Long.MAX_VALUE : actual,
                plan.intercept() + plan.slopeQuarters() * 0.25f * sizeLog - Logarithms.log2((float) step),
                isIrregular ? 1 : 0,
                isNegative ? 1 : 0);
        residualHint = Hints.describeResidual(magnitude, isNegative, isIrregular);
        if (magnitude == Long.MAX_VALUE && coder.codeFlag(actual == Long.MIN_VALUE)) {
            magnitude = Long.MIN_VALUE;
        }
        return (nearest + (isNegative ? -magnitude : magnitude - shift)) * step + remainder;
    }

    static long findNearestQuotient(long dividend, long divisor) {
        return Math.floorDiv(dividend + divisor / 2, divisor);
    }

    private long codeMagnitude(long magnitude, float baseLog, int irregular, int negative) {
        float[] table = scales;
        int state = 2 * (4 * outcome + 2 * escaped + irregular);
        int slot0 = 2 * (SCALE_STATE_COUNT + 2 * hint0 + irregular);
        int slot1 = 2 * (SCALE_STATE_COUNT + 2 * (hintRows + hint1) + irregular);
        int slot2 = 2 * (SCALE_STATE_COUNT + 2 * (2 * hintRows + hint2) + irregular);
        float contextLog = baseLog + table[state] + table[slot0] + table[slot1] + table[slot2];
        float expectedLog = contextLog + recentWeight * recentError;
        long result = magnitudes.codeMagnitude(magnitude, expectedLog, 4 * escaped + 2 * irregular + negative, hint0);
        float actualLog = Logarithms.log2((float) result);
        float error = actualLog - expectedLog;
        updateMean(table, state, error);
        updateMean(table, slot0, error);
        updateMean(table, slot1, error);
        updateMean(table, slot2, error);
        recentWeight += RECENT_GAIN * (recentError < 0 ? -error : error) * (Math.abs(recentError) < 8 ? 0.5f : 0);
        recentError += RECENT_RATE * (actualLog - contextLog - recentError);
        return result;
    }

    private static void updateMean(float[] table, int slot, float error) {
        float rate = table[slot + 1] + 1 / HINT_PRIOR;
        table[slot] += error * rate;
        table[slot + 1] -= 2 * rate * (rate - MIN_RATE);
    }

    private boolean codeFlag(int flag, boolean bit) {
        return flags.codeBit(
                bit,
                0,
                FLAG_COUNT * (2 * (context * OUTCOME_COUNT + outcome) + escaped) + flag,
                FLAG_COUNT * (contextRows + hint0 * OUTCOME_COUNT + outcome) + flag,
                FLAG_COUNT * (contextRows + OUTCOME_COUNT * hintRows + hint1 * 2 + (outcome == NO_HISTORY ? 1 : 0))
                        + flag,
                FLAG_COUNT * (contextRows + (OUTCOME_COUNT + 2) * hintRows + hint2) + flag);
    }
}
