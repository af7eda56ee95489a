package dev.carpool.transport.codec.multiset;

import dev.carpool.transport.codec.RangeCoder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * How one column is coded. The rows are partitioned by the input columns, and a model codes the multiset of the column's
 * values in each partition. A component that names an input column is {@link #NONE} when unused.
 *
 * @param options bits whose meaning depends on the kind
 * @param date the outermost input, whose changes are the models' clock
 * @param key the input for each of whose values the model keeps a state, such as a product
 * @param context an input that selects probabilities
 * @param base the input to which the value is proportional
 * @param offset an input that is subtracted from the value first, or added with {@link #ADD_OFFSET}
 */
record Stage(int column, Kind kind, int options, int date, int key, int context, int base, int offset) {
    static final int NONE = -1;
    static final int ADD_OFFSET = 8;

    /** The option for a key that does not recur on later dates, such as a receipt: all its values share one state. */
    static final int SHARED_STATE = 16;

    /** The models. */
    enum Kind {
        DELTA(1),
        HISTOGRAM(0),
        DISTRIBUTION(1),
        REPEAT(0),
        RATIO(3);

        final int optionCount;

        Kind(int optionCount) {
            this.optionCount = optionCount;
        }
    }

    static Stage of(int column, Kind kind, int date, int key) {
        return new Stage(column, kind, 0, date, key, NONE, NONE, NONE);
    }

    boolean hasOption(int option) {
        return (options & option) != 0;
    }

    Stage toggleOption(int option) {
        return new Stage(column, kind, options ^ option, date, key, context, base, offset);
    }

    Stage withContext(int input) {
        return new Stage(column, kind, options, date, key, input, base, offset);
    }

    Stage withBase(int input) {
        return new Stage(column, kind, options, date, key, context, input, offset);
    }

    Stage withOffset(int input) {
        return new Stage(column, kind, options, date, key, context, base, input);
    }

    /** Returns the distinct inputs, from the outermost partition to the innermost. */
    List<Integer> getInputs() {
        List<Integer> inputs = new ArrayList<>();
        for (int input : new int[] {date, key, base, context, offset}) {
            if (input != NONE && !inputs.contains(input)) {
                inputs.add(input);
            }
        }
        return inputs;
    }

    Stage mapColumns(IntUnaryOperator mapping) {
        return new Stage(
                mapping.applyAsInt(column),
                kind,
                options,
                mapping.applyAsInt(date),
                mapping.applyAsInt(key),
                mapping.applyAsInt(context),
                mapping.applyAsInt(base),
                mapping.applyAsInt(offset));
    }

    /** Writes this stage, or ignores it and returns the one read. */
    Stage code(RangeCoder coder, int columnCount) {
        IntUnaryOperator inputCoder = input -> coder.codeIndex(input + 1, columnCount + 1) - 1;
        List<Kind> kinds = List.of(Kind.values());
        return new Stage(
                coder.codeIndex(column, columnCount),
                kinds.get(coder.codeIndex(kinds.indexOf(kind), kinds.size())),
                coder.codeIndex(options, 2 * SHARED_STATE),
                inputCoder.applyAsInt(date),
                inputCoder.applyAsInt(key),
                inputCoder.applyAsInt(context),
                inputCoder.applyAsInt(base),
                inputCoder.applyAsInt(offset));
    }
}
