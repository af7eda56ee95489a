package dev.carpool.transport.codec.multiset;

import dev.carpool.transport.codec.RangeCoder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * A stage, with the constants that the encoder has measured for its model.
 *
 * @param commonValues the values that are coded before any other, such as 0 and NULL
 * @param unit a divisor of most values of the base if there is one, and otherwise of the column
 * @param usualContext the most frequent value of the context column
 * @param contextMask the bits that tell its other values apart; 0 if there are too many
 * @param capacity the number of keys, and about that of values, which the model may remember
 */
record StagePlan(Stage stage, List<Long> commonValues, long unit, long usualContext, int contextMask, int capacity) {
    static final StagePlan PLACEHOLDER =
            new StagePlan(Stage.of(0, Stage.Kind.DELTA, Stage.NONE, Stage.NONE), List.of(), 1, 0, 0, 0);
    static final int FULL_CONTEXT_MASK = 7;

    /** A column with at most this many values is categorical. */
    static final int MAX_CATEGORY_COUNT = 16;

    /** The columns of a transfer share one bound on their memory. */
    static int getCapacity(int columnCount) {
        return (1 << 21) / Math.max(8, columnCount);
    }

    static StagePlan create(Stage stage, List<ColumnProfile> profiles) {
        ColumnProfile column = profiles.get(stage.column());
        List<Long> commonValues = stage.offset() != Stage.NONE || stage.kind() == Stage.Kind.HISTOGRAM
                ? List.of()
                : stage.kind() == Stage.Kind.DISTRIBUTION ? column.getFrequentValues() : column.getSpecialValues();
        ColumnProfile context = stage.context() == Stage.NONE ? null : profiles.get(stage.context());
        return new StagePlan(
                stage,
                commonValues,
                stage.base() == Stage.NONE ? column.unit : profiles.get(stage.base()).unit,
                context == null ? 0 : context.mode,
                context != null && context.distinctCount <= MAX_CATEGORY_COUNT ? StagePlan.FULL_CONTEXT_MASK : 0,
                getCapacity(profiles.size()));
    }

    /** Returns this plan for a transfer with other columns. */
    StagePlan mapColumns(IntUnaryOperator mapping, int newCapacity) {
        return new StagePlan(stage.mapColumns(mapping), commonValues, unit, usualContext, contextMask, newCapacity);
    }

    /** Writes this plan, or ignores it and returns the one read. */
    StagePlan code(RangeCoder coder, int columnCount) {
        Stage codedStage = stage.code(coder, columnCount);
        List<Long> values = new ArrayList<>();
        int valueCount = coder.codeIndex(commonValues.size(), DistributionModel.MAX_COMMON_VALUES + 1);
        while (values.size() < valueCount) {
            values.add(coder.codeNumber(coder.isDecoder() ? 0 : commonValues.get(values.size())));
        }
        return new StagePlan(
                codedStage,
                values,
                coder.codeNumber(unit - 1) + 1,
                coder.codeNumber(usualContext),
                coder.codeFlag(contextMask != 0) ? FULL_CONTEXT_MASK : 0,
                getCapacity(columnCount));
    }

    PartitionModel createModel(RangeCoder coder) {
        return switch (stage.kind()) {
            case DELTA -> new DeltaModel(coder, this);
            case HISTOGRAM -> new HistogramModel(coder, this);
            case DISTRIBUTION -> new DistributionModel(coder, this);
            case REPEAT -> new RepeatModel(coder, this);
            case RATIO -> new RatioModel(coder, this);
        };
    }
}
