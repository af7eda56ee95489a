package dev.carpool.storage.columnar;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Computes a 64-bit integer for each selected row. Arithmetic throws ArithmeticException on overflow. */
sealed interface RowFunction {
    /** Writes the results to the start of output. Returns whether one may be {@link PackedColumn#NULL}. */
    boolean evaluate(ScanCursor cursor, long[] output);

    /** The same number for every row. */
    record Constant(long value) implements RowFunction {
        @Override
        public boolean evaluate(ScanCursor cursor, long[] output) {
            Arrays.fill(output, 0, cursor.selection.count, value);
            return false;
        }
    }

    /** The values of an expression over one column. */
    record Value(int columnIndex, CodedExpression expression) implements RowFunction {
        @Override
        public boolean evaluate(ScanCursor cursor, long[] output) {
            PackedColumn column =
                    expression.maps().isEmpty() ? cursor.getBlock().findNumbers(columnIndex) : null;
            if (column != null) {
                column.read(cursor.selection, output);
                return column.hasNulls();
            }
            int count = cursor.readCodes(columnIndex, output);
            expression.mapCodes(output, count, cursor.tables);
            long[] numbers = expression.values().getNumbers();
            for (int index = 0; index < count; index++) {
                output[index] = numbers[(int) output[index]];
            }
            return expression.values().getNullCode() >= 0;
        }
    }

    /** The dictionary codes of an expression over one column, which identify values that are not integers. */
    record Code(int columnIndex, CodedExpression expression) implements RowFunction {
        @Override
        public boolean evaluate(ScanCursor cursor, long[] output) {
            int count = cursor.readCodes(columnIndex, output);
            expression.mapCodes(output, count, cursor.tables);
            PackedColumn.replace(output, count, expression.values().getNullCode(), PackedColumn.NULL);
            return true;
        }
    }

    /** 1 where a condition over one column is true, and 0 where it is false or NULL. */
    record Condition(int columnIndex, CodedExpression expression) implements RowFunction {
        @Override
        public boolean evaluate(ScanCursor cursor, long[] output) {
            expression.mapToFlags(output, cursor.readCodes(columnIndex, output), cursor.tables);
            return false;
        }
    }

    /** The operators of {@link Binary}. AND and OR combine the flags of conditions. */
    enum Operator {
        AND,
        OR,
        ADD,
        SUBTRACT,
        MULTIPLY
    }

    /** An operator whose result is NULL if an operand is. */
    record Binary(Operator operator, RowFunction left, RowFunction right) implements RowFunction {
        /** Combines functions from left to right. Returns null if there are none. */
        static @Nullable RowFunction reduce(Operator operator, List<RowFunction> operands) {
            return operands.stream()
                    .reduce((first, second) -> new Binary(operator, first, second))
                    .orElse(null);
        }

        @Override
        public boolean evaluate(ScanCursor cursor, long[] output) {
            long[] operands = cursor.borrowVector();
            boolean hasLeftNulls = left.evaluate(cursor, output);
            boolean hasRightNulls = right.evaluate(cursor, operands);
            for (int index = 0; index < cursor.selection.count; index++) {
                boolean isNull = output[index] == PackedColumn.NULL || operands[index] == PackedColumn.NULL;
                output[index] = isNull ? PackedColumn.NULL : apply(output[index], operands[index]);
            }
            cursor.returnVector(operands);
            return hasLeftNulls || hasRightNulls;
        }

        private long apply(long first, long second) {
            long result = switch (operator) {
                case AND -> first & second;
                case OR -> first | second;
                case ADD -> Math.addExact(first, second);
                case SUBTRACT -> Math.subtractExact(first, second);
                case MULTIPLY -> Math.multiplyExact(first, second);
            };
            if (result == PackedColumn.NULL) {
                throw new ArithmeticException("The result is the integer that represents NULL");
            }
            return result;
        }
    }
}
