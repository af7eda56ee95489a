package dev.carpool.transport.codec.multiset;

import dev.carpool.transport.codec.DecisionModel;
import dev.carpool.transport.codec.Logarithms;
import dev.carpool.transport.codec.RangeCoder;

/**
 * Codes a partition's distinct values in ascending order by their differences, each with its count. The first is
 * relative to the last value of the same key: a time after the previous receipt's, or a stock level after yesterday's.
 */
final class DeltaModel extends PartitionModel {
    /** The first value is relative to the first of the earlier partition, as for line numbers. */
    private static final int FROM_FIRST = 1;

    private static final int HISTORY_COUNT = 64;
    private static final int DECISION_SIZE = 4 * 2 * HISTORY_COUNT;

    private final StateTable<State> states = new StateTable<>(State::new);
    private final State gaps = new State();
    private final ShareModel shares;
    private final DecisionModel decisions;
    private final NumberModel numbers;
    private final long unit;

    private static final class State {
        long value;
        float fallLog;
        float riseLog;

        /** Two bits for each of the last differences: 1 if negative, 2 if zero, 3 if positive. */
        int history;

        int commonHistory;
        int stepsSinceRise;
        int risePeriod;
        boolean isFractional;
    }

    DeltaModel(RangeCoder coder, StagePlan plan) {
        super(coder, plan);
        shares = new ShareModel(coder);
        decisions = new DecisionModel(coder, 3 * DECISION_SIZE, 3, 0.7f);
        numbers = new NumberModel(coder);
        unit = plan.unit();
    }

    @Override
    long prefetchState(int index) {
        State state = states.getState(index);
        return state.value + (state.isFractional ? 1 : 0);
    }

    @Override
    void codePartition(Runs runs, int rowCount) {
        State state = states.getState(stateIndex);
        int remaining = rowCount;
        for (int index = 0; index < commonValues.length && remaining > 0; index++) {
            int count = shares.codeCandidate(
                    runs,
                    commonValues[index],
                    remaining,
                    index * HISTORY_COUNT + state.commonHistory,
                    index * CONTEXT_COUNT + context,
                    RangeCoder.getLength(state.value - commonValues[index]));
            state.commonHistory = (4 * state.commonHistory + ShareModel.getOutcome(count, remaining)) % HISTORY_COUNT;
            remaining -= count;
        }
        for (int rank = 0; remaining > 0; rank++) {
            int run = runs.removeFirst();
            long value = codeValue(runs.values[run], rank == 0 ? state : gaps);
            int count = shares.codeCount(runs.counts[run], remaining, rank);
            runs.add(value, count);
            remaining -= count;
            gaps.value = value;
            state.value = plan.stage().hasOption(FROM_FIRST) ? state.value : value;
        }
    }

    private long codeValue(long actual, State state) {
        long difference = actual - state.value;
        boolean isGap = state == gaps;
        int outcome = 2;
        if (isGap || !codeDecision(0, difference == 0, state)) {
            boolean isRise = isGap || codeDecision(1, difference > 0, state);
            long magnitude = isRise ? difference : -difference;
            state.isFractional = unit > 1 && codeDecision(2, magnitude < 0 || magnitude % unit != 0, state);
            long divisor = state.isFractional ? 1 : unit;
            float ownLog = isRise ? state.riseLog : state.fallLog;
            int kind = isGap ? 0 : state.history == 0 ? 1 : (isRise ? 2 : 3) + (ownLog == 0 ? 2 : 0);
            long quotient = numbers.codeMagnitude(
                    magnitude / divisor, ownLog == 0 ? state.riseLog : ownLog, 2 * kind + (state.isFractional ? 1 : 0));
            float log = 1 + Logarithms.log2Magnitude(quotient);
            float meanLog = ownLog == 0 ? log : ownLog + (log - ownLog) * (stateIndex < 2 || isGap ? 0.06f : 0.25f);
            if (isRise) {
                state.riseLog = meanLog;
                state.risePeriod = state.stepsSinceRise;
                state.stepsSinceRise = 0;
            } else {
                state.fallLog = meanLog;
            }
            state.value += (isRise ? quotient : -quotient) * divisor;
            outcome = isRise ? 3 : 1;
        }
        state.stepsSinceRise = Math.min(state.stepsSinceRise + 1, 1000);
        state.history = 4 * state.history + outcome;
        return state.value;
    }

    private boolean codeDecision(int decision, boolean bit, State state) {
        int first = decision * DECISION_SIZE;
        int changeCount = Integer.bitCount(state.history & 0x55555555);
        int phase = state.risePeriod == 0 ? 0 : 3 + Math.clamp(state.stepsSinceRise - state.risePeriod, -2, 2);
        return decisions.codeBit(
                bit,
                0,
                first + 4 * context + (state == gaps ? 2 : 0) + (state.isFractional ? 1 : 0),
                first + 2 * HISTORY_COUNT + (state.history & (HISTORY_COUNT - 1)),
                first
                        + 4 * HISTORY_COUNT
                        + 7 * changeCount
                        + Math.clamp(
                                (int) (Logarithms.log2Magnitude(state.isFractional ? state.value : state.value / unit)
                                        - state.fallLog
                                        + 2),
                                0,
                                6),
                first + 6 * HISTORY_COUNT + phase * BUCKET_COUNT + getBucket(state.stepsSinceRise));
    }
}
