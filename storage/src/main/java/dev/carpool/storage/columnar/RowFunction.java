package dev.carpool.storage.columnar;

import dev.carpool.core.expression.QuotientPart;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Computes a 64-bit integer for each selected row. A boolean is 1, 0 or NULL. */
sealed interface RowFunction {
    /** Below 2 to the power of 63 by more than the rounding errors of the bounds. */
    double MAX_MAGNITUDE = 9e18;

    /** Writes the results to the start of output. Returns whether one may be {@link PackedColumn#NULL}. */
    boolean evaluate(ScanCursor cursor, long[] output);

    /**
     * Returns a bound on the absolute results in the cursor's block. It is infinite or NaN if a step can overflow, which
     * {@link #evaluate} does not check.
     */
    double getMagnitude(ScanCursor cursor);

    /** Adds the indexes of the inputs that the function reads. */
    default void collectInputs(BitSet inputs) {
        switch (this) {
            case Input input -> inputs.set(input.inputIndex());
            case Mapped mapped -> inputs.set(mapped.inputIndex());
            default -> getOperands().forEach(operand -> operand.collectInputs(inputs));
        }
    }

    default List<RowFunction> getOperands() {
        return switch (this) {
            case Constant _, Input _, Mapped _ -> List.of();
            case NullableCodes nullable -> List.of(nullable.codes());
            case Shared shared -> List.of(shared.function());
            case Unary unary -> List.of(unary.operand());
            case Scalar scalar -> List.of(scalar.operand());
            case Membership membership -> List.of(membership.operand());
            case Binary binary -> List.of(binary.left(), binary.right());
            case Combined combined -> combined.operands();
            case Quotient quotient -> List.of(quotient.dividend(), quotient.divisor());
            case Choice choice -> List.of(choice.condition(), choice.ifTrue(), choice.otherwise());
        };
    }

    /** The same number for every row. */
    record Constant(long value) implements RowFunction {
        @Override
        public boolean evaluate(ScanCursor cursor, long[] output) {
            VectorOperations.fill(output, cursor.count, value);
            return value == PackedColumn.NULL;
        }

        @Override
        public double getMagnitude(ScanCursor cursor) {
            return value == PackedColumn.NULL ? 0 : Math.abs((double) value);
        }
    }

    /** The numbers or codes of a column. */
    record Input(int inputIndex) implements RowFunction {
        @Override
        public boolean evaluate(ScanCursor cursor, long[] output) {
            cursor.read(inputIndex, output);
            return cursor.columns[inputIndex].hasNulls;
        }

        @Override
        public double getMagnitude(ScanCursor cursor) {
            return cursor.columns[inputIndex].getMagnitude();
        }
    }

    /**
     * An expression over one coded column.
     *
     * @param isConstant whether the column is the site or the date
     * @param returnsCodes whether to return the codes of the results, which also identify values that are not integers
     */
    record Mapped(int inputIndex, boolean isConstant, CodedExpression expression, boolean returnsCodes)
            implements RowFunction {
        @Override
        public boolean evaluate(ScanCursor cursor, long[] output) {
            int count = isConstant ? 1 : cursor.count;
            if (isConstant) {
                output[0] = cursor.constants[inputIndex];
            } else {
                cursor.read(inputIndex, output);
            }
            if (returnsCodes) {
                expression.mapCodes(output, count, getCodeCount(cursor), cursor.tables);
            } else {
                expression.mapToNumbers(output, count, getCodeCount(cursor), cursor.tables);
            }
            Arrays.fill(output, count, Math.max(count, cursor.count), output[0]);
            return !returnsCodes && expression.values().getNullCode() >= 0;
        }

        @Override
        public double getMagnitude(ScanCursor cursor) {
            // Extending the maps adds the block's results to their dictionary.
            expression.mapCodes(new long[0], 0, getCodeCount(cursor), cursor.tables);
            return returnsCodes
                    ? expression.values().size()
                    : expression.values().getMagnitude();
        }

        private int getCodeCount(ScanCursor cursor) {
            return (int) cursor.columns[inputIndex].maximum + 1;
        }
    }

    /**
     * An expression over several operands with few values.
     *
     * @param operands return codes of the map's inputs
     * @param returnsNumbers whether to return the results themselves, instead of their codes
     */
    record Combined(List<RowFunction> operands, CombinationMap map, boolean returnsNumbers) implements RowFunction {
        @Override
        public boolean evaluate(ScanCursor cursor, long[] output) {
            CombinationMap.Table table = map.getTable(cursor.tables);
            int count = cursor.count;
            VectorOperations.fill(output, count, 0);
            long[] codes = ScanCursor.borrowVector();
            for (int index = 0; index < operands.size(); index++) {
                operands.get(index).evaluate(cursor, codes);
                VectorOperations.appendDigits(output, table.codeCounts()[index], codes, count);
            }
            ScanCursor.returnVector(codes);
            int[] entries = table.entries();
            for (int row = 0; row < count; row++) {
                output[row] = entries[(int) output[row]];
            }
            if (returnsNumbers) {
                map.output.replaceWithNumbers(output, count);
            }
            return returnsNumbers && map.output.getNullCode() >= 0;
        }

        @Override
        public double getMagnitude(ScanCursor cursor) {
            // This adds the block's operands to their dictionaries, and then its results to theirs.
            for (RowFunction operand : operands) {
                if (!Double.isFinite(operand.getMagnitude(cursor))) {
                    return Double.POSITIVE_INFINITY;
                }
            }
            map.getTable(cursor.tables);
            return returnsNumbers ? map.output.getMagnitude() : Math.max(0, map.output.size() - 1);
        }
    }

    /** Replaces the code of NULL by NULL. */
    record NullableCodes(RowFunction codes, ValueDictionary dictionary) implements RowFunction {
        @Override
        public boolean evaluate(ScanCursor cursor, long[] output) {
            codes.evaluate(cursor, output);
            PackedColumn.replace(output, cursor.count, dictionary.getNullCode(), PackedColumn.NULL);
            return true;
        }

        @Override
        public double getMagnitude(ScanCursor cursor) {
            return codes.getMagnitude(cursor);
        }
    }

    /** A function that a plan has several times, and that {@link SharedVectors} evaluate once for each selection. */
    record Shared(int vectorIndex, RowFunction function) implements RowFunction {
        @Override
        public boolean evaluate(ScanCursor cursor, long[] output) {
            return cursor.sharedVectors.evaluate(this, cursor, output);
        }

        @Override
        public double getMagnitude(ScanCursor cursor) {
            return function.getMagnitude(cursor);
        }
    }

    /** The operators of {@link Unary}. None returns NULL. */
    enum UnaryOperator {
        IS_TRUE,
        IS_NOT_NULL,
        NULL_TO_ZERO,
        /** Converts a boolean to the code 0, 1 or, for NULL, 2. */
        BOOLEAN_CODE
    }

    /** An operator on one integer. */
    record Unary(UnaryOperator operator, RowFunction operand) implements RowFunction {
        @Override
        public boolean evaluate(ScanCursor cursor, long[] output) {
            if (operand.evaluate(cursor, output) || operator == UnaryOperator.IS_NOT_NULL) {
                VectorOperations.apply(operator, output, cursor.count);
            }
            return false;
        }

        @Override
        public double getMagnitude(ScanCursor cursor) {
            double magnitude = operand.getMagnitude(cursor);
            return (operator == UnaryOperator.NULL_TO_ZERO || !Double.isFinite(magnitude)) ? magnitude : 2;
        }
    }

    /** An operator on an integer and a positive constant. */
    record Scalar(ScalarOperator operator, RowFunction operand, long constant) implements RowFunction {
        @Override
        public boolean evaluate(ScanCursor cursor, long[] output) {
            boolean hasNulls = operand.evaluate(cursor, output);
            operator.apply(output, cursor.count, constant);
            return hasNulls;
        }

        @Override
        public double getMagnitude(ScanCursor cursor) {
            return operator.getMagnitude(operand.getMagnitude(cursor), constant);
        }
    }

    /** Tests whether an integer is in a set without NULL. The result is NULL if the operand is. */
    record Membership(RowFunction operand, ValueSet values) implements RowFunction {
        @Override
        public boolean evaluate(ScanCursor cursor, long[] output) {
            long[] operands = ScanCursor.borrowVector();
            boolean hasNulls = operand.evaluate(cursor, operands);
            for (int index = 0; index < cursor.count; index++) {
                output[index] = (Flags.isNotNull(operands[index]) - 1) & PackedColumn.NULL;
            }
            values.findMatches(operands, cursor.count, index -> output[index] = 1);
            ScanCursor.returnVector(operands);
            return hasNulls;
        }

        @Override
        public double getMagnitude(ScanCursor cursor) {
            return Double.isFinite(operand.getMagnitude(cursor)) ? 1 : Double.POSITIVE_INFINITY;
        }
    }

    /** The operators of {@link Binary}. AND takes operands that are never NULL. */
    enum Operator {
        AND,
        OR,
        ADD,
        SUBTRACT,
        MULTIPLY,
        EQUAL,
        NOT_EQUAL,
        LESS,
        LESS_OR_EQUAL,
        NOT_DISTINCT,
        COALESCE,
        GREATEST,
        LEAST;

        /** Returns whether the operator's own loop has the right result for a NULL operand. */
        boolean handlesNulls() {
            return this == NOT_DISTINCT || this == COALESCE || this == GREATEST || this == LEAST;
        }
    }

    /** An operator on two integers, which treats NULL as SQL does. */
    record Binary(Operator operator, RowFunction left, RowFunction right) implements RowFunction {
        /** Combines at least one function with an associative operator, in a balanced tree. */
        static RowFunction reduce(Operator operator, List<RowFunction> operands) {
            int middle = operands.size() / 2;
            return middle == 0
                    ? operands.getFirst()
                    : new Binary(
                            operator,
                            reduce(operator, operands.subList(0, middle)),
                            reduce(operator, operands.subList(middle, operands.size())));
        }

        @Override
        public boolean evaluate(ScanCursor cursor, long[] output) {
            long[] operands = ScanCursor.borrowVector();
            boolean hasLeftNulls = left.evaluate(cursor, output);
            boolean hasNulls = right.evaluate(cursor, operands) || hasLeftNulls;
            if (hasNulls && !operator.handlesNulls()) {
                VectorOperations.applyToNullable(operator, output, operands, cursor.count);
            } else {
                VectorOperations.apply(operator, output, operands, cursor.count);
            }
            ScanCursor.returnVector(operands);
            return hasNulls;
        }

        @Override
        public double getMagnitude(ScanCursor cursor) {
            double first = left.getMagnitude(cursor);
            double second = right.getMagnitude(cursor);
            double magnitude = switch (operator) {
                case ADD, SUBTRACT -> first + second;
                case MULTIPLY -> first * second;
                case COALESCE, GREATEST, LEAST -> Math.max(first, second);
                default -> Double.isFinite(first + second) ? 1 : Double.POSITIVE_INFINITY;
            };
            return magnitude < MAX_MAGNITUDE ? magnitude : Double.POSITIVE_INFINITY;
        }
    }

    /** A part of the quotient of two exact numbers. */
    record Quotient(QuotientPart part, RowFunction dividend, RowFunction divisor, int dividendScale, int divisorScale)
            implements RowFunction {
        @Override
        public boolean evaluate(ScanCursor cursor, long[] output) {
            long[] divisors = ScanCursor.borrowVector();
            dividend.evaluate(cursor, output);
            divisor.evaluate(cursor, divisors);
            boolean hasNulls = QuotientVector.computePart(this, output, divisors, cursor.count);
            ScanCursor.returnVector(divisors);
            return hasNulls;
        }

        @Override
        public double getMagnitude(ScanCursor cursor) {
            return Double.isFinite(dividend.getMagnitude(cursor) + divisor.getMagnitude(cursor))
                    ? QuotientVector.getMagnitude(part)
                    : Double.POSITIVE_INFINITY;
        }
    }

    /** Selects one of two results by a condition that is never NULL. */
    record Choice(RowFunction condition, RowFunction ifTrue, RowFunction otherwise) implements RowFunction {
        @Override
        public boolean evaluate(ScanCursor cursor, long[] output) {
            long[] flags = ScanCursor.borrowVector();
            condition.evaluate(cursor, flags);
            long trueCount = VectorOperations.countFlags(flags, cursor.count);
            boolean hasNulls = (trueCount == cursor.count ? ifTrue : otherwise).evaluate(cursor, output);
            if (trueCount > 0 && trueCount < cursor.count) {
                long[] selected = ScanCursor.borrowVector();
                hasNulls |= ifTrue.evaluate(cursor, selected);
                VectorOperations.select(flags, selected, output, cursor.count);
                ScanCursor.returnVector(selected);
            }
            ScanCursor.returnVector(flags);
            return hasNulls;
        }

        @Override
        public double getMagnitude(ScanCursor cursor) {
            return Math.max(
                    condition.getMagnitude(cursor),
                    Math.max(ifTrue.getMagnitude(cursor), otherwise.getMagnitude(cursor)));
        }
    }
}
