package dev.carpool.transport.codec;

import dev.carpool.transport.codec.CodingTable.Column;
import dev.carpool.transport.codec.Predictor.Kind;
import org.jspecify.annotations.Nullable;

/** Runs a {@link Predictor} down a column. A group that loses its slot to another starts again from the last group. */
final class PredictorState {
    static final int CONTEXT_COUNT = 32;
    private static final double GROUP_MEAN_DECAY = 0.875;
    private static final double MEAN_DECAY = 0.97;
    private static final int MAX_ITEMS_PER_BASE = 8;
    private static final int MAX_TABLE_BITS = 13;
    private static final int NESTED_TABLE_BITS = 6;

    private final Kind kind;
    private final long[] values;
    private final long origin;
    private final long maximum;
    private final long unit;
    private final long symbolUnit;
    private final long offsetSign;
    private final long factorUnit;
    private final double meanDecay;
    private final double inverseUnit;
    private final long @Nullable [] bases;
    private final long @Nullable [] offsets;
    private final long @Nullable [] factors;
    private final long @Nullable [] firstGroups;
    private final long @Nullable [] secondGroups;
    private final int hashShift;
    private final @Nullable Group[] groups;
    private Group group = new Group();
    private boolean isNewGroup = true;
    private boolean hasRows;
    private long base;
    private long offset;
    private long prediction;
    private int context;

    private static final class Group {
        long hash;
        long lastValue;

        /** For REPEAT the value before lastValue, for RATIO the last base, and for MULTIPLE the divisor. */
        long auxiliary;

        double numerator;
        double denominator;
        double ratio;
        double earlierRatio;
    }

    PredictorState(CodingTable table, int columnIndex, Predictor predictor, int rowCount) {
        Column column = table.getColumn(columnIndex);
        this.kind = predictor.kind();
        this.values = column.values;
        this.origin = hasOrigin(predictor, column) ? column.minimum : 0;
        this.maximum = column.maximum;
        this.unit = column.unit;
        this.symbolUnit = kind == Kind.ASCENDING || kind == Kind.CATEGORY ? 1 : unit;
        this.inverseUnit = 1.0 / unit;
        this.offsetSign = predictor.offsetSign();
        this.factorUnit = predictor.factor() == Predictor.NONE ? 1 : table.getColumn(predictor.factor()).unit;
        this.bases = findValues(table, predictor.base());
        this.offsets = findValues(table, predictor.offset());
        this.factors = findValues(table, predictor.factor());
        this.firstGroups = findValues(table, predictor.firstGroup());
        this.secondGroups = findValues(table, predictor.secondGroup());
        this.meanDecay = firstGroups == null ? MEAN_DECAY : GROUP_MEAN_DECAY;
        int tableBits = firstGroups != null && predictor.firstGroup() != table.sortColumn()
                ? Math.min(RangeCoder.getLength(rowCount) + 1, MAX_TABLE_BITS)
                : secondGroups != null ? NESTED_TABLE_BITS : 1;
        this.hashShift = Long.SIZE - tableBits;
        this.groups = new Group[1 << tableBits];
        group.lastValue = origin;
    }

    /** Returns whether a predictor reads the column's minimum. */
    static boolean hasOrigin(Predictor predictor, Column column) {
        return switch (predictor.kind()) {
            case ASCENDING, REPEAT, CATEGORY, DELTA -> true;
            case ORIGIN ->
                predictor.base() == Predictor.NONE && column.unit == 1 && predictor.factor() == Predictor.NONE;
            case MEAN_RATIO -> predictor.base() == Predictor.NONE;
            default -> false;
        };
    }

    static boolean hasMaximum(Predictor predictor) {
        return predictor.kind() == Kind.ASCENDING || predictor.kind().isCategorical();
    }

    long predict(int row) {
        base = bases == null ? 1 : bases[row];
        offset = offsets == null ? 0 : offsetSign * offsets[row];
        isNewGroup = !hasRows;
        if (firstGroups != null) {
            long hash = (firstGroups[row] * 0x9e3779b97f4a7c15L + (secondGroups == null ? 0 : secondGroups[row]))
                    * 0xbf58476d1ce4e5b9L;
            if (hash != group.hash || isNewGroup) {
                selectGroup(hash);
            }
        }
        prediction = switch (kind) {
            case ORIGIN, CATEGORY -> addSizeContext(origin + offset, base);
            case ASCENDING -> predictKey(row);
            case DELTA, REPEAT -> group.lastValue;
            case SCALED -> addSizeContext(base * unit, base);
            case MULTIPLE -> addSizeContext(base * getUnit(row), base);
            case RATIO -> predictFromRatio();
            case MEAN_RATIO -> predictFromMean();
        };
        return prediction;
    }

    /** Returns whether the last prediction was for a group without earlier rows. */
    boolean isNewGroup() {
        return isNewGroup;
    }

    long getGroupHash() {
        return group.hash;
    }

    long getOffset() {
        return offset;
    }

    /** Returns the second most likely value, or the last prediction if there is none. */
    long getAlternative() {
        if (kind == Kind.RATIO && group.earlierRatio != 0 && !isNewGroup) {
            return offset + round(base * group.earlierRatio);
        }
        return kind == Kind.REPEAT ? group.auxiliary : prediction;
    }

    /** Returns a number that is likely to divide the value without its offset, or 0 if the factor is irregular. */
    long getUnit(int row) {
        long found = kind != Kind.MULTIPLE ? unit : isNewGroup ? 1 : group.auxiliary;
        if (factors != null) {
            long quotient = factors[row] / factorUnit;
            found = quotient * factorUnit == factors[row] ? Math.abs(quotient) : 0;
        }
        return found >>> Integer.SIZE == 0 ? found : 0;
    }

    /** Returns a positive number that is likely to divide the residual. */
    long getSymbolUnit() {
        return kind == Kind.MULTIPLE && !isNewGroup ? Math.max(1, group.auxiliary) : symbolUnit;
    }

    /** Returns the logarithm of the quantity with which the residual of the last prediction grows. */
    float getSizeLog() {
        return switch (kind) {
            case ASCENDING -> Logarithms.log2((float) (maximum - prediction - base + 1) / (base + 1) + 1);
            case ORIGIN, SCALED -> Logarithms.log2Magnitude(base);
            default -> Logarithms.log2Magnitude(prediction - offset);
        };
    }

    /** Returns a number below CONTEXT_COUNT that tells how reliable the last prediction is. */
    int getContext() {
        return context;
    }

    /** Learns the value of the row that was predicted last. */
    void update(long value) {
        hasRows = true;
        switch (kind) {
            case REPEAT -> group.auxiliary = value == group.lastValue ? group.auxiliary : group.lastValue;
            case MULTIPLE -> group.auxiliary = findDivisor(value);
            case RATIO -> {
                if (value != prediction || base != group.auxiliary || isNewGroup) {
                    addRatio(value, value == prediction && !isNewGroup ? 1 : getRatioDecay(value));
                }
            }
            case MEAN_RATIO -> addRatio(value, isNewGroup ? 0 : meanDecay);
            default -> {}
        }
        group.lastValue = value;
    }

    private long addSizeContext(long predicted, long size) {
        context = bases == null && kind != Kind.MEAN_RATIO ? 0 : getHalfOctave(size) & (CONTEXT_COUNT - 1);
        return predicted;
    }

    /** The context compares the keys that the run can still skip with the keys that it still has. */
    private long predictKey(int row) {
        isNewGroup = row == 0 || bases == null || bases[row - 1] == 1;
        long key = isNewGroup ? origin : values[row - 1] + 1;
        long slack = maximum - key - base + 1;
        context = slack == 0
                ? 0
                : Math.max(1, Math.min(CONTEXT_COUNT - 1, getHalfOctave(slack) - getHalfOctave(base) + 14));
        return key;
    }

    /** The context tells how far the ratio is extrapolated, and in which direction the product is rounded. */
    private long predictFromRatio() {
        double size = Math.abs((double) base);
        context = isNewGroup
                ? 0
                : base == group.auxiliary ? 1 : 2 * size <= group.denominator ? 2 : size <= group.denominator ? 3 : 4;
        double exact = base * group.ratio;
        double rounded = Math.rint(exact);
        context += isNewGroup || exact == rounded ? 0 : (exact > rounded ? 8 : 16);
        return offset + (long) rounded;
    }

    private long predictFromMean() {
        long unitCount = round(base * group.ratio * inverseUnit);
        return addSizeContext(group.denominator == 0 ? origin : offset + unitCount * unit, unitCount);
    }

    private void selectGroup(long hash) {
        int slot = (int) (hash >>> hashShift);
        Group found = groups[slot];
        isNewGroup = found == null || found.hash != hash;
        if (found == null) {
            found = new Group();
            groups[slot] = found;
        }
        if (isNewGroup) {
            found.hash = hash;
            found.lastValue = group.lastValue;
            found.auxiliary = group.auxiliary;
            found.numerator = group.numerator;
            found.denominator = group.denominator;
            found.ratio = group.ratio;
            found.earlierRatio = 0;
        }
        group = found;
    }

    private void addRatio(long value, double decay) {
        if (base != 0) {
            group.numerator = decay * group.numerator + (double) (base < 0 ? offset - value : value - offset);
            group.denominator = decay * group.denominator + Math.abs((double) base);
            group.ratio = group.numerator / group.denominator;
            group.auxiliary = base;
        }
    }

    /** A ratio grows more precise while errors stay within rounding, and is replaced after a larger one. */
    private double getRatioDecay(long value) {
        if (isNewGroup || base == 0 || group.denominator == 0) {
            return 0;
        }
        if (Math.abs((double) (value - prediction)) <= 2 + Math.abs((double) base) / group.denominator) {
            return 1;
        }
        group.earlierRatio = group.ratio;
        return 0;
    }

    /** Keeps or refines the divisor while it explains a value with few items per base, and survives one outlier. */
    private long findDivisor(long value) {
        long divisor = group.auxiliary;
        if (value == prediction && !isNewGroup) {
            return divisor;
        }
        long perBase = Math.max(1, Math.abs(value / Math.max(1, base)));
        if (isNewGroup) {
            return perBase;
        }
        long refined = IntegerColumn.findCommonDivisor(value, divisor);
        if (refined > perBase / MAX_ITEMS_PER_BASE && refined > divisor / MAX_ITEMS_PER_BASE) {
            return refined;
        }
        long recent = IntegerColumn.findCommonDivisor(group.lastValue, value);
        return recent > perBase / MAX_ITEMS_PER_BASE ? recent : divisor;
    }

    private static int getHalfOctave(long value) {
        int zeroCount = Long.numberOfLeadingZeros(value);
        return (int) (value << zeroCount >>> (Long.SIZE - 2)) - 2 * zeroCount;
    }

    private static long round(double value) {
        return (long) Math.rint(value);
    }

    private static long @Nullable [] findValues(CodingTable table, int column) {
        return column == Predictor.NONE ? null : table.getColumn(column).values;
    }
}
