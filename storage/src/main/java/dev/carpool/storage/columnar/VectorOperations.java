package dev.carpool.storage.columnar;

/** The loops of {@link RowFunction}s over the first count integers of vectors. The JIT compiler vectorizes a loop that has a method of its own. */
final class VectorOperations {
    private VectorOperations() {}

    static void apply(RowFunction.UnaryOperator operator, long[] values, int count) {
        switch (operator) {
            case IS_TRUE -> testTrue(values, count);
            case IS_NOT_NULL -> testNotNull(values, count);
            case NULL_TO_ZERO -> PackedColumn.replace(values, count, PackedColumn.NULL, 0);
            case BOOLEAN_CODE -> PackedColumn.replace(values, count, PackedColumn.NULL, 2);
        }
    }

    static void apply(RowFunction.Operator operator, long[] values, long[] operands, int count) {
        switch (operator) {
            case AND -> conjoin(values, operands, count);
            case OR -> disjoin(values, operands, count);
            case ADD -> add(values, operands, count);
            case SUBTRACT -> subtract(values, operands, count);
            case MULTIPLY -> multiply(values, operands, count);
            case EQUAL, NOT_DISTINCT -> testEqual(values, operands, count);
            case NOT_EQUAL -> testNotEqual(values, operands, count);
            case LESS -> testLess(values, operands, count);
            case LESS_OR_EQUAL -> testLessOrEqual(values, operands, count);
            case COALESCE -> coalesce(values, operands, count);
            case GREATEST -> selectExtremes(values, operands, count, 1);
            case LEAST -> selectExtremes(values, operands, count, -1);
        }
    }

    static void applyToNullable(RowFunction.Operator operator, long[] values, long[] operands, int count) {
        if (operator == RowFunction.Operator.OR) {
            for (int index = 0; index < count; index++) {
                long union = values[index] | operands[index];
                values[index] = Flags.select(Flags.isTrue(union), 1, union);
            }
            return;
        }
        long[] flags = ScanCursor.borrowVector();
        for (int index = 0; index < count; index++) {
            flags[index] = Flags.isNotNull(values[index]) & Flags.isNotNull(operands[index]);
        }
        apply(operator, values, operands, count);
        for (int index = 0; index < count; index++) {
            values[index] = Flags.select(flags[index], values[index], PackedColumn.NULL);
        }
        ScanCursor.returnVector(flags);
    }

    /** Unlike the loop of Arrays.fill, this one has a profile of long vectors, for which the JIT compiler unrolls it. */
    static void fill(long[] values, int count, long value) {
        for (int index = 0; index < count; index++) {
            values[index] = value;
        }
    }

    /** Appends a lowest digit to each value. */
    static void appendDigits(long[] values, long radix, long[] digits, int count) {
        for (int index = 0; index < count; index++) {
            values[index] = values[index] * radix + digits[index];
        }
    }

    /** Returns the number of flags that are 1. */
    static long countFlags(long[] flags, int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += flags[index];
        }
        return sum;
    }

    /** Replaces the values whose flag is 1. */
    static void select(long[] flags, long[] replacements, long[] values, int count) {
        for (int index = 0; index < count; index++) {
            values[index] = Flags.select(flags[index], replacements[index], values[index]);
        }
    }

    private static void testTrue(long[] values, int count) {
        for (int index = 0; index < count; index++) {
            values[index] = Flags.isTrue(values[index]);
        }
    }

    private static void testNotNull(long[] values, int count) {
        for (int index = 0; index < count; index++) {
            values[index] = Flags.isNotNull(values[index]);
        }
    }

    private static void conjoin(long[] values, long[] operands, int count) {
        for (int index = 0; index < count; index++) {
            values[index] = values[index] & operands[index];
        }
    }

    private static void disjoin(long[] values, long[] operands, int count) {
        for (int index = 0; index < count; index++) {
            values[index] = values[index] | operands[index];
        }
    }

    private static void add(long[] values, long[] operands, int count) {
        for (int index = 0; index < count; index++) {
            values[index] = values[index] + operands[index];
        }
    }

    private static void subtract(long[] values, long[] operands, int count) {
        for (int index = 0; index < count; index++) {
            values[index] = values[index] - operands[index];
        }
    }

    private static void multiply(long[] values, long[] operands, int count) {
        for (int index = 0; index < count; index++) {
            values[index] = values[index] * operands[index];
        }
    }

    private static void coalesce(long[] values, long[] operands, int count) {
        for (int index = 0; index < count; index++) {
            values[index] = Flags.select(Flags.isNotNull(values[index]), values[index], operands[index]);
        }
    }

    /** NULL is its own negation, and less than every number, so it loses with either sign. */
    private static void selectExtremes(long[] values, long[] operands, int count, long sign) {
        for (int index = 0; index < count; index++) {
            values[index] = Math.max(values[index] * sign, operands[index] * sign) * sign;
        }
    }

    private static void testEqual(long[] values, long[] operands, int count) {
        for (int index = 0; index < count; index++) {
            values[index] = 1 - Flags.isNonZero(values[index] ^ operands[index]);
        }
    }

    private static void testNotEqual(long[] values, long[] operands, int count) {
        for (int index = 0; index < count; index++) {
            values[index] = Flags.isNonZero(values[index] ^ operands[index]);
        }
    }

    private static void testLess(long[] values, long[] operands, int count) {
        for (int index = 0; index < count; index++) {
            values[index] = Flags.isLess(values[index], operands[index]);
        }
    }

    private static void testLessOrEqual(long[] values, long[] operands, int count) {
        for (int index = 0; index < count; index++) {
            values[index] = 1 - Flags.isLess(operands[index], values[index]);
        }
    }
}
