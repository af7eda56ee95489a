package dev.carpool.transport.codec;

import org.jspecify.annotations.Nullable;

/** Runs a {@link Predictor} down a column. A group that loses its slot to another starts again from the last group. */
final class PredictorState {
    private static final double MEAN_DECAY = 0.875;
    private static final int MAX_ITEMS_PER_BASE = 8;
    private static final int LARGE_CHUNK_ROWS = 4096;

    private final ColumnPlan plan;
    private final Predictor predictor;
    private final long[] values;
    private final long @Nullable [] bases;
    private final long @Nullable [] offsets;
    private final long @Nullable [] firstGroups;
    private final long @Nullable [] secondGroups;
    private final int hashShift;
    private final long[] groupHashes;
    private final long[] lastValues;
    private final long[] divisors;
    private final double[] numerators;
    private final double[] denominators;
    private int slot;
    private int previousSlot;
    private boolean isNewGroup;
    private long prediction;

    PredictorState(ColumnPlan plan, long[][] columns) {
        this.plan = plan;
        this.predictor = plan.predictor();
        this.values = columns[plan.column()];
        this.bases = findColumn(columns, predictor.base());
        this.offsets = findColumn(columns, predictor.offset());
        this.firstGroups = findColumn(columns, predictor.firstGroup());
        this.secondGroups = findColumn(columns, predictor.secondGroup());
        int tableBits = predictor.firstGroup() == Predictor.NONE
                ? 1
                : Math.min(IntegerModel.getLength(values.length) + 1, values.length < LARGE_CHUNK_ROWS ? 9 : 12);
        this.hashShift = Long.SIZE - tableBits;
        this.groupHashes = new long[1 << tableBits];
        this.lastValues = new long[1 << tableBits];
        this.divisors = new long[1 << tableBits];
        this.numerators = new double[1 << tableBits];
        this.denominators = new double[1 << tableBits];
    }

    /** Returns whether the last prediction was for a group without earlier rows. */
    boolean isNewGroup() {
        return isNewGroup;
    }

    /** Returns a positive number that is likely to divide the residual of the last prediction. */
    long getUnit() {
        return predictor.kind() != Predictor.Kind.MULTIPLE ? plan.unit() : isNewGroup ? 1 : divisors[slot];
    }

    /** {@code isRestart} says that the column is a sort key and an earlier sort key has changed. */
    long predict(int row, boolean isRestart) {
        if (predictor.kind() == Predictor.Kind.ORIGIN) {
            return plan.origin();
        }
        long hash =
                ((getValue(firstGroups, row) * 0x9e3779b97f4a7c15L + getValue(secondGroups, row)) * 0xbf58476d1ce4e5b9L)
                        | 1;
        slot = (int) (hash >>> hashShift);
        isNewGroup = groupHashes[slot] != hash;
        int source = isNewGroup ? previousSlot : slot;
        prediction = switch (predictor.kind()) {
            case ORIGIN -> plan.origin();
            case DELTA -> isRestart || row == 0 ? plan.origin() : lastValues[source];
            case REPEAT -> lastValues[source];
            case SCALED -> getValue(bases, row) * plan.unit();
            case MULTIPLE -> getValue(bases, row) * getUnit();
            case RATIO, MEAN_RATIO ->
                getOffset(row)
                        + (denominators[source] == 0
                                ? 0
                                : Math.round(getValue(bases, row) * numerators[source] / denominators[source]));
        };
        groupHashes[slot] = hash;
        return prediction;
    }

    /** Learns from the value of the row that was predicted last. */
    void update(int row) {
        long value = values[row];
        if (predictor.kind() == Predictor.Kind.MULTIPLE) {
            divisors[slot] = findDivisor(value, getValue(bases, row));
        }
        previousSlot = slot;
        lastValues[slot] = value;
        if (predictor.kind() == Predictor.Kind.RATIO || predictor.kind() == Predictor.Kind.MEAN_RATIO) {
            double base = (double) getValue(bases, row);
            double decay = isNewGroup ? 0 : base == 0 ? 1 : getDecay((double) (value - prediction), Math.abs(base));
            numerators[slot] = decay * numerators[slot] + Math.signum(base) * (double) (value - getOffset(row));
            denominators[slot] = decay * denominators[slot] + Math.abs(base);
        }
    }

    /** Keeps or refines the divisor while it explains a value with few items per base, and survives one outlier. */
    private long findDivisor(long value, long base) {
        long perBase = Math.max(1, Math.abs(value / Math.max(1, base)));
        if (isNewGroup) {
            return perBase;
        }
        long refined = IntegerColumn.findCommonDivisor(divisors[slot], value);
        if (refined > perBase / MAX_ITEMS_PER_BASE && refined > divisors[slot] / MAX_ITEMS_PER_BASE) {
            return refined;
        }
        long recent = IntegerColumn.findCommonDivisor(lastValues[slot], value);
        return recent > perBase / MAX_ITEMS_PER_BASE ? recent : divisors[slot];
    }

    /** A ratio grows more precise while errors stay within rounding, and is replaced after a larger one. */
    private double getDecay(double error, double base) {
        if (predictor.kind() == Predictor.Kind.MEAN_RATIO) {
            return MEAN_DECAY;
        }
        return error == 0 ? 1 : Math.abs(error) <= 2 + base / denominators[slot] ? 0.5 : 0;
    }

    private long getOffset(int row) {
        return predictor.offsetSign() * getValue(offsets, row);
    }

    private static long getValue(long @Nullable [] column, int row) {
        return column == null ? 1 : column[row];
    }

    static long @Nullable [] findColumn(long[][] columns, int column) {
        return column == Predictor.NONE ? null : columns[column];
    }
}
