package dev.carpool.transport.codec.multiset;

import dev.carpool.transport.codec.DecisionModel;
import dev.carpool.transport.codec.Logarithms;
import dev.carpool.transport.codec.RangeCoder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Codes a value that is the rounded product of its base and a ratio that rarely changes for a key, such as an amount
 * from a quantity and a product's price. Each value narrows the interval in which the ratio must lie.
 */
final class RatioModel extends PartitionModel {
    /** The value of one unit of the base is an integer. */
    private static final int INTEGER_PRICES = 1;

    /** Its last decimal digit is far from uniform. */
    private static final int PRICE_POINTS = 2;

    /** Products are rounded towards zero. */
    private static final int TRUNCATED = 4;

    private static final int HISTORY_MASK = 63;
    private static final int HIT = 1;
    private static final int REVERTED = 2;
    private static final int CHANGED = 3;
    private static final int NEAR_DECISION = 0;
    private static final int NEAR_SIGN_DECISION = 1;
    private static final int DIVISIBLE_DECISION = 2;
    private static final int ZERO_DECISION = 3;
    private static final int SIGN_DECISION = 4;
    private static final int DECISION_SIZE = 256;

    private final StateTable<State> states = new StateTable<>(State::new);
    private final ShareModel commonShares;
    private final ShareModel predictedShares;
    private final ShareModel earlierShares;
    private final DecisionModel decisions;
    private final BitCounters digits;
    private final NumberModel numbers;
    private final PercentageModel percentages;
    private final long unit;
    private final double inverseUnit;
    private final double rounding;
    private final boolean hasIntegerPrices;

    /** The magnitude of the current base, and its sign. Values are negated with it. */
    private double size;

    private long sign;

    /** The model of a later column plus this one, which is the total of which this one is a part. */
    private @Nullable RatioModel totals;

    private double covariance;
    private double variance = 1e-3;

    private static final class State {
        double low;
        double high;
        double ratio;
        double earlierRatio;
        float meanRatio;
        int contextHash;
        int time;
        int changeTime;
        short changePeriod;
        byte history;
        byte commonHistory;
    }

    RatioModel(RangeCoder coder, StagePlan plan) {
        super(coder, plan);
        commonShares = new ShareModel(coder);
        predictedShares = new ShareModel(coder);
        earlierShares = new ShareModel(coder);
        decisions = new DecisionModel(coder, (SIGN_DECISION + 1) * DECISION_SIZE, 2, 1);
        digits = new BitCounters(coder, 16, 1);
        numbers = new NumberModel(coder);
        percentages = new PercentageModel(coder);
        unit = plan.stage().base() == Stage.NONE ? 1 : plan.unit();
        inverseUnit = 1.0 / (double) unit;
        rounding = plan.stage().hasOption(TRUNCATED) ? 1e-6 : 0.5 + 1e-6;
        hasIntegerPrices = plan.stage().hasOption(INTEGER_PRICES);
    }

    @Override
    void linkModels(List<PartitionModel> models) {
        Stage own = plan.stage();
        totals = null;
        for (PartitionModel model : models) {
            Stage stage = model.plan.stage();
            if (model instanceof RatioModel ratios
                    && stage.offset() == own.column()
                    && stage.hasOption(Stage.ADD_OFFSET)
                    && stage.key() == own.key()
                    && stage.base() == own.base()) {
                totals = ratios;
            }
        }
    }

    @Override
    long prefetchState(int index) {
        State state = states.getState(index);
        return Double.doubleToRawLongBits(state.low) + state.commonHistory;
    }

    @Override
    void codePartition(Runs runs, int rowCount) {
        State state = states.getState(stateIndex);
        int remaining = rowCount;
        for (int index = 0; index < commonValues.length && remaining > 0; index++) {
            int count = commonShares.codeCandidate(
                    runs,
                    commonValues[index],
                    remaining,
                    2 * (index * CONTEXT_COUNT + context) + (base == 0 ? 1 : 0),
                    2 * state.commonHistory + stateIndex % 2,
                    state.history == 0 ? 0 : 1 + getBucket(time - state.time));
            state.commonHistory =
                    (byte) ((4 * state.commonHistory + ShareModel.getOutcome(count, remaining)) & HISTORY_MASK);
            remaining -= count;
        }
        if (remaining > 0) {
            codeProducts(runs, remaining, state);
        }
    }

    private void codeProducts(Runs runs, int rowCount, State state) {
        sign = base >> 63 | 1;
        size = base == 0 ? 1 : Math.abs((double) base);
        int remaining = rowCount;
        int uncertainty = 0;
        int situation = (state.contextHash == (int) contextValue ? 0 : 2) + (state.time == time ? 1 : 0);
        long predicted = multiply(state.ratio);
        if (state.history != 0) {
            uncertainty = getUncertainty(state, predicted);
            int period = getBucket(state.changePeriod);
            int count = predictedShares.codeCandidate(
                    runs,
                    sign * predicted,
                    remaining,
                    16 * uncertainty + 4 * situation + (state.history & 3),
                    getBucket(time - state.time) * BUCKET_COUNT + (state.time == time ? state.history & 15 : period),
                    state.time == time ? 0 : getPhase(state) * BUCKET_COUNT + period);
            if (count > 0) {
                narrowRatio(state, predicted);
                remaining -= count;
            }
        }
        if (remaining > 0) {
            codeMisses(runs, remaining, state, uncertainty, situation + (remaining < rowCount ? 4 : 0));
        } else if (state.time != time) {
            addOutcome(state, HIT);
        }
        state.time = time;
        state.contextHash = (int) contextValue;
    }

    /** Compares the time since the last change with the time between the last two. */
    private int getPhase(State state) {
        int excess = time - state.changeTime - state.changePeriod;
        return 8 + Integer.signum(excess) * Math.min(7, RangeCoder.getLength(Math.abs(excess)));
    }

    /** Returns a number below 16 that grows with the share of the ratio's interval that gives other values. */
    private int getUncertainty(State state, long predicted) {
        double low = state.low * size + rounding - (double) predicted;
        double high = state.high * size + rounding - (double) predicted;
        if (low > -0.001 && high < 1.001) {
            return 0;
        }
        int share = Math.clamp((int) (7 * (Math.max(0, -low) + Math.max(0, high - 1)) / (high - low)), 0, 6);
        return 1 + share + (base % unit == 0 ? 0 : 7);
    }

    private void codeMisses(Runs runs, int rowCount, State state, int uncertainty, int situation) {
        int remaining = rowCount;
        boolean keepsRatio = situation >= 4;
        long earlier = multiply(state.earlierRatio);
        if (state.earlierRatio != 0 && Math.abs(earlier - multiply(state.ratio)) > 1) {
            int count = earlierShares.codeCandidate(
                    runs, sign * earlier, remaining, situation, state.history, RangeCoder.getLength(earlier));
            if (count > 0 && !keepsRatio) {
                replaceRatio(state, earlier, REVERTED);
                keepsRatio = true;
            }
            remaining -= count;
        }
        for (int rank = 0; remaining > 0; rank++) {
            int run = runs.removeFirst();
            long actual = sign * runs.values[run];
            long predicted = multiply(state.ratio);
            long tolerance = 1 + (long) ((state.high - state.low) * size / 2);
            long error = actual - predicted;
            long value;
            if (uncertainty > 0
                    && codeDecision(
                            NEAR_DECISION,
                            error != 0 && error >= -tolerance && error <= tolerance && error != Long.MIN_VALUE,
                            2 * uncertainty + situation % 2,
                            getBucket(time - state.time) / 2 * 8 + getBucket(state.changePeriod) / 2)) {
                double excess = (state.low + state.high) / 2 * size + rounding - (double) predicted;
                int direction =
                        codeDecision(NEAR_SIGN_DECISION, error > 0, 0, Math.clamp((int) (9 * excess), 0, 8)) ? 1 : -1;
                value = predicted
                        + direction
                                * (tolerance == 1
                                        ? 1
                                        : numbers.codeMagnitude(
                                                direction * error, Logarithms.log2Magnitude(tolerance), 15));
                narrowRatio(state, value);
            } else {
                value = codeNewValue(actual, state, situation);
                if (!keepsRatio) {
                    replaceRatio(state, value, CHANGED);
                }
            }
            int count = earlierShares.codeCount(runs.counts[run], remaining, rank);
            runs.add(sign * value, count);
            remaining -= count;
        }
    }

    /** Codes the price of one unit if the value is a multiple of one, and otherwise the value. */
    private long codeNewValue(long actual, State state, int situation) {
        long unitCount = base % unit == 0 ? Math.max(1, Math.abs(base / unit)) : 0;
        boolean isPrice = unitCount == 1
                || (unitCount > 1
                        && codeDecision(DIVISIBLE_DECISION, actual % unitCount == 0, 0, (int) Math.min(unitCount, 63)));
        long factor = isPrice ? unitCount : 1;
        long target = actual / factor;
        double scale = size / (double) factor;
        int digit = 0;
        int radix = isPrice && plan.stage().hasOption(PRICE_POINTS) ? 10 : 1;
        if (radix > 1) {
            digit = digits.codeSymbol(Math.floorMod(target, radix), 4, 0);
            target = Math.floorDiv(target, radix);
        }

        double totalRatio = totals == null ? 0 : totals.states.getState(totals.findStateIndex(key)).ratio;
        boolean hasTotal = totalRatio * size >= 1;
        double ratio = hasTotal
                ? totalRatio * percentages.codeShare(actual, totalRatio * size, contextValue, stateIndex % 2)
                : state.ratio + (state.meanRatio - state.ratio) * getReversion();
        boolean isNew = state.history == 0 && !hasTotal;
        double center = (ratio * scale - digit) / radix;
        long expected = Math.round(center);
        long error = target - expected;
        float sizeLog = Logarithms.log2((float) (isNew ? scale / radix : Math.abs(center) + 1));
        int kind = hasTotal ? 5 : isNew ? 0 : 1 + situation / 2;
        long result = expected;
        if (!codeDecision(
                ZERO_DECISION,
                error == 0,
                2 * kind + ((expected * radix + digit) * factor == multiply(state.ratio) ? 1 : 0),
                isNew ? 0 : Math.clamp((int) (2 * sizeLog), 1, 63))) {
            int direction =
                    codeDecision(SIGN_DECISION, error > 0, kind, isNew ? 0 : state.ratio > state.meanRatio ? 1 : 2)
                            ? 1
                            : -1;
            result += direction * numbers.codeMagnitude(direction * error, sizeLog, 2 * kind + stateIndex % 2);
        }
        long value = (result * radix + digit) * factor;
        if (hasTotal) {
            percentages.addValue(value, totalRatio * size);
        }
        return value;
    }

    private boolean codeDecision(int decision, boolean bit, int first, int second) {
        return decisions.codeBit(
                bit, 0, decision * DECISION_SIZE + first, decision * DECISION_SIZE + DECISION_SIZE / 2 + second);
    }

    private long multiply(double ratio) {
        return (long) Math.floor(ratio * size + rounding);
    }

    /** Intersects the interval with that of a value. If they are disjoint, the value's replaces it. */
    private void narrowRatio(State state, long value) {
        double inverse = 1 / size;
        double low = ((double) value - rounding) * inverse;
        double high = low + inverse;
        if (low <= state.low && high >= state.high) {
            return;
        }
        boolean isDisjoint = low >= state.high || high <= state.low;
        state.low = isDisjoint ? low : Math.max(low, state.low);
        state.high = isDisjoint ? high : Math.min(high, state.high);
        state.ratio = (state.low + state.high) / 2;
        double price = Math.rint(state.ratio * (double) unit - 1e-3) * inverseUnit;
        if (hasIntegerPrices && price >= state.low && price < state.high) {
            state.ratio = price;
            if (price - inverseUnit < state.low && price + inverseUnit >= state.high) {
                state.low = price;
                state.high = price;
            }
        }
    }

    private void replaceRatio(State state, long value, int outcome) {
        double previous = state.ratio;
        state.earlierRatio = previous;
        state.low = -Double.MAX_VALUE;
        state.high = Double.MAX_VALUE;
        narrowRatio(state, value);
        if (state.meanRatio > 0 && previous > 0 && state.ratio > 0) {
            double norm = state.meanRatio + previous + state.ratio;
            double deviation = (state.meanRatio - previous) / norm;
            covariance += deviation * (state.ratio - previous) / norm;
            variance += deviation * deviation;
        }
        state.meanRatio += (float) (state.ratio - state.meanRatio) * (state.history == 0 ? 1 : 0.3f);
        if (state.history != 0 && time != state.changeTime) {
            state.changePeriod = (short) Math.min(time - state.changeTime, Short.MAX_VALUE);
        }
        state.changeTime = time;
        addOutcome(state, outcome);
    }

    /** Returns how far new ratios have moved to their key's mean: 0 for a random walk, and 1 for independent draws. */
    private double getReversion() {
        return covariance / variance;
    }

    private static void addOutcome(State state, int outcome) {
        state.history = (byte) ((4 * state.history + outcome) & HISTORY_MASK);
    }
}
