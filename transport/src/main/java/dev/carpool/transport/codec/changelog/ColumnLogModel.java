package dev.carpool.transport.codec.changelog;

import dev.carpool.transport.codec.DecisionModel;
import dev.carpool.transport.codec.Logarithms;
import dev.carpool.transport.codec.RangeCoder;
import dev.carpool.transport.codec.multiset.NumberModel;
import dev.carpool.transport.codec.multiset.ValueDictionary;
import java.util.BitSet;
import java.util.OptionalLong;

/** Codes one column of logged rows: the predictions with the best hit rates in turn, and after those the value itself. */
final class ColumnLogModel {
    static final int SITUATION_COUNT = 8;

    private static final int MAX_ATTEMPTS = 3;
    private static final float MIN_HIT_RATE = 0.04f;
    private static final int MAX_USE_COUNT = 255;
    private static final int MAX_VALUE_COUNT = 1 << 14;
    private static final int RATE_BUCKET_COUNT = 17;
    private static final int RULE_SLOT_COUNT = SITUATION_COUNT * RowPredictors.RULE_COUNT;

    private final boolean isTime;
    private final DecisionModel hits;
    private final DecisionModel flags;
    private final NumberModel differences;
    private final ValueDictionary dictionary;
    private final float[] hitRates = new float[RULE_SLOT_COUNT];
    private final int[] useCounts = new int[RULE_SLOT_COUNT];

    ColumnLogModel(RangeCoder coder, boolean isTime) {
        this.isTime = isTime;
        hits = new DecisionModel(coder, MAX_ATTEMPTS * (RATE_BUCKET_COUNT + RULE_SLOT_COUNT), 1, 2);
        flags = new DecisionModel(coder, 8, 4, 4);
        differences = new NumberModel(coder);
        dictionary = new ValueDictionary(coder, MAX_VALUE_COUNT);
    }

    long codeValue(long actual, long previous, RowPredictors predictors, int situation) {
        int firstSlot = situation * RowPredictors.RULE_COUNT;
        long value = codePrediction(actual, predictors, firstSlot)
                .orElseGet(() -> isTime ? previous + codeDifference(actual - previous) : dictionary.codeValue(actual));
        BitSet rules = predictors.applicableRules;
        for (int rule = rules.nextSetBit(0); rule >= 0; rule = rules.nextSetBit(rule + 1)) {
            int slot = firstSlot + rule;
            useCounts[slot] = Math.min(useCounts[slot] + 1, MAX_USE_COUNT);
            hitRates[slot] +=
                    ((predictors.predictions[rule] == value ? 1 : 1e-6f) - hitRates[slot]) / (useCounts[slot] + 0.5f);
        }
        return value;
    }

    private OptionalLong codePrediction(long actual, RowPredictors predictors, int firstSlot) {
        BitSet rules = (BitSet) predictors.applicableRules.clone();
        for (int attempt = 0; attempt < MAX_ATTEMPTS && !rules.isEmpty(); attempt++) {
            int best = rules.nextSetBit(0);
            for (int rule = best; rule >= 0; rule = rules.nextSetBit(rule + 1)) {
                best = hitRates[firstSlot + rule] > hitRates[firstSlot + best] ? rule : best;
            }
            float rate = hitRates[firstSlot + best];
            if (rate < MIN_HIT_RATE) {
                break;
            }
            long predicted = predictors.predictions[best];
            int firstWeight = attempt * (RATE_BUCKET_COUNT + RULE_SLOT_COUNT);
            float logOdds = 0.7f * Logarithms.log2(rate / (1.002f - rate)) / (1 + attempt);
            if (hits.codeBit(
                    actual == predicted,
                    logOdds,
                    firstWeight + (int) (rate * (RATE_BUCKET_COUNT - 1)),
                    firstWeight + RATE_BUCKET_COUNT + firstSlot + best)) {
                return OptionalLong.of(predicted);
            }
            for (int rule = rules.nextSetBit(0); rule >= 0; rule = rules.nextSetBit(rule + 1)) {
                rules.set(rule, predictors.predictions[rule] != predicted);
            }
        }
        return OptionalLong.empty();
    }

    /** Microseconds are often whole milliseconds or seconds. */
    private long codeDifference(long actual) {
        if (codeFlag(0, actual == 0)) {
            return 0;
        }
        long unit = codeFlag(1, actual < 0) ? -1 : 1;
        for (int flag = 2; flag < 4 && codeFlag(flag, actual % (1000 * unit) == 0); flag++) {
            unit *= 1000;
        }
        return unit * differences.codeMagnitude(actual / unit, 0, unit < 0 ? 0 : 1);
    }

    private boolean codeFlag(int flag, boolean bit) {
        return flags.codeBit(bit, 0, 2 * flag, 2 * flag + 1);
    }
}
