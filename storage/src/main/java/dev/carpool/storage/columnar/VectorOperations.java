package dev.carpool.storage.columnar;

/** The loops of {@link RowFunction}s over the first count integers of vectors. The JIT compiler vectorizes them. */
final class VectorOperations {
    private VectorOperations() {}

    static void apply(RowFunction.UnaryOperator operator, long[] values, int count) {
        switch (operator) {
            case IS_TRUE -> {
                for (int index = 0; index < count; index++) {
                    values[index] = Flags.isTrue(values[index]);
                }
            }
            case IS_NOT_NULL -> {
                for (int index = 0; index < count; index++) {
                    values[index] = Flags.isNotNull(values[index]);
                }
            }
            case NULL_TO_ZERO -> PackedColumn.replace(values, count, PackedColumn.NULL, 0);
            case BOOLEAN_CODE -> PackedColumn.replace(values, count, PackedColumn.NULL, 2);
        }
    }

    static void apply(RowFunction.Operator operator, long[] values, long[] operands, int count) {
        switch (operator) {
            case AND -> {
                for (int index = 0; index < count; index++) {
                    values[index] = values[index] & operands[index];
                }
            }
            case OR -> {
                for (int index = 0; index < count; index++) {
                    values[index] = values[index] | operands[index];
                }
            }
            case ADD -> {
                for (int index = 0; index < count; index++) {
                    values[index] = values[index] + operands[index];
                }
            }
            case SUBTRACT -> {
                for (int index = 0; index < count; index++) {
                    values[index] = values[index] - operands[index];
                }
            }
            case MULTIPLY -> {
                for (int index = 0; index < count; index++) {
                    values[index] = values[index] * operands[index];
                }
            }
            case EQUAL -> {
                for (int index = 0; index < count; index++) {
                    values[index] = 1 - Flags.isNonZero(values[index] ^ operands[index]);
                }
            }
            case NOT_EQUAL -> {
                for (int index = 0; index < count; index++) {
                    values[index] = Flags.isNonZero(values[index] ^ operands[index]);
                }
            }
            case LESS -> {
                for (int index = 0; index < count; index++) {
                    values[index] = Flags.isLess(values[index], operands[index]);
                }
            }
            case LESS_OR_EQUAL -> {
                for (int index = 0; index < count; index++) {
                    values[index] = 1 - Flags.isLess(operands[index], values[index]);
                }
            }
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

    /** Replaces the values whose flag is 1. */
    static void select(long[] flags, long[] replacements, long[] values, int count) {
        for (int index = 0; index < count; index++) {
            values[index] = Flags.select(flags[index], replacements[index], values[index]);
        }
    }
}
