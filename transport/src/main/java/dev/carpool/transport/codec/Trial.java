package dev.carpool.transport.codec;

/** Runs a predictor over sampled rows without coding them. The fields describe the last value that missed. */
final class Trial {
    enum Outcome {
        KNOWN,
        MATCH,
        ALTERNATIVE,
        ROUNDING_ERROR,
        MISS
    }

    boolean hasUnit;
    boolean isIrregular;
    boolean isNegative;
    int digit;
    float magnitudeLog;
    float stepLog;
    float sizeLog;
    long groupHash;

    private final CodingTable table;
    private final long[] values;
    private final Predictor predictor;
    private final PredictorState state;
    private int previousRow = -1;

    Trial(CodingTable table, int column, Predictor predictor, int sampleSize) {
        this.table = table;
        this.values = table.getColumn(column).values;
        this.predictor = predictor;
        this.state = new PredictorState(table, column, predictor, sampleSize);
    }

    /** The first row of a strip counts as known, since its predecessors were not seen. */
    Outcome runRow(int row) {
        long value = values[row];
        long prediction = state.predict(row);
        Outcome outcome = Outcome.MISS;
        if (row != previousRow + 1 || table.isKnown(row)) {
            outcome = Outcome.KNOWN;
        } else if (value == prediction && predictor.kind() != Predictor.Kind.CATEGORY) {
            outcome = Outcome.MATCH;
        } else if (value == state.getAlternative() && value != prediction) {
            outcome = Outcome.ALTERNATIVE;
        } else if (predictor.kind().isCategorical()) {
            groupHash = state.getGroupHash();
        } else {
            describeMiss(value - state.getOffset(), prediction - state.getOffset(), state.getUnit(row));
            boolean isRounded = predictor.kind() == Predictor.Kind.RATIO && Math.abs(value - prediction) == 1;
            outcome = isRounded ? Outcome.ROUNDING_ERROR : outcome;
        }
        state.update(value);
        previousRow = row;
        return outcome;
    }

    private void describeMiss(long value, long prediction, long unit) {
        long quotient = unit > 1 ? value / unit : value;
        hasUnit = unit > 1;
        isIrregular = unit == 0 || quotient * unit != value;
        isNegative = value < prediction;
        digit = Math.floorMod(quotient, ValueCoder.DIGIT_COUNT);
        stepLog = hasUnit && !isIrregular ? Logarithms.log2((float) unit) : 0;
        magnitudeLog = Math.max(0, Logarithms.log2Magnitude(value - prediction) - stepLog);
        sizeLog = state.getSizeLog();
    }
}
