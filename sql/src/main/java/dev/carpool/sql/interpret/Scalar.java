package dev.carpool.sql.interpret;

import dev.carpool.core.catalog.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A planned scalar expression.
 *
 * @param canFail whether it can raise an error that a query can reasonably cause, unlike a count past 64 bits
 */
record Scalar(SqlType type, Form form, List<Scalar> operands, boolean canFail, Binding binding) {
    /** Computes the columns that an expression reads, and returns the reader of its values. */
    interface Binding {
        RowReader bind(Rows rows, Execution execution);
    }

    /** What the planner needs to know about an expression's top node. */
    sealed interface Form {}

    /** A column of the input. {@code isAggregate} is set for the result of an aggregate or window function. */
    record Reference(int index, boolean isAggregate) implements Form {}

    /** A constant. DuckDB gives an untyped one, which is an integer or NULL without a cast, the type of its context. */
    record Constant(@Nullable Object value, boolean isTyped) implements Form {}

    /** An operator or function. */
    record Operation(String name) implements Form {}

    static Scalar createReference(int index, SqlType type, boolean isAggregate) {
        return new Scalar(type, new Reference(index, isAggregate), List.of(), false, (rows, _) -> {
            @Nullable Object[] values = rows.columns().get(index).getValues();
            return row -> values[row];
        });
    }

    static Scalar createConstant(@Nullable Object value, SqlType type, boolean isTyped) {
        RowReader reader = _ -> value;
        return new Scalar(type, new Constant(value, isTyped), List.of(), false, (_, _) -> reader);
    }

    /** {@code combiner} receives the readers of the operands. */
    static Scalar createOperation(
            String name, SqlType type, List<Scalar> operands, Function<RowReader[], RowReader> combiner) {
        boolean canFail = operands.stream().anyMatch(Scalar::canFail);
        return new Scalar(type, new Operation(name), operands, canFail, (rows, execution) -> {
            execution.reserveValues(rows.rowCount() / 8);
            RowReader[] readers = new RowReader[operands.size()];
            for (int index = 0; index < readers.length; index++) {
                readers[index] = operands.get(index).binding.bind(rows, execution);
            }
            return combiner.apply(readers);
        });
    }

    /** Returns a function of this expression that maps NULL to NULL. */
    Scalar map(String name, SqlType resultType, UnaryOperator<Object> function) {
        return createOperation(name, resultType, List.of(this), readers -> row -> {
            Object value = readers[0].read(row);
            return value == null ? null : function.apply(value);
        });
    }

    /** Returns a function of this expression and other that is NULL if either is. */
    Scalar combine(String name, Scalar other, SqlType resultType, BinaryOperator<Object> function) {
        return createOperation(name, resultType, requireEvaluated(List.of(this, other)), readers -> row -> {
            Object left = readers[0].read(row);
            Object right = readers[1].read(row);
            return left == null || right == null ? null : function.apply(left, right);
        });
    }

    /** DuckDB replaces a call with NULL if a constant argument is NULL, and then raises no error of the others. */
    static List<Scalar> requireEvaluated(List<Scalar> arguments) {
        UnsupportedSqlException.require(
                arguments.stream().noneMatch(Scalar::canFail)
                        || arguments.stream().noneMatch(Scalar::mayBeConstantNull),
                "an argument that can fail beside NULL");
        return arguments;
    }

    private boolean mayBeConstantNull() {
        return (findConstant() == null && readsOnly(_ -> false))
                || (!isOperation("case") && operands.stream().anyMatch(Scalar::mayBeConstantNull));
    }

    Scalar markFailingIf(boolean condition) {
        return condition ? new Scalar(type, form, operands, true, binding) : this;
    }

    boolean isOperation(String name) {
        return form instanceof Operation operation && operation.name.equals(name);
    }

    boolean isUntyped() {
        return form instanceof Constant constant && !constant.isTyped;
    }

    /** Returns the value of a constant, and null for NULL or any other expression. */
    @Nullable
    Object findConstant() {
        return form instanceof Constant constant ? constant.value : null;
    }

    /** Returns whether the index of each column that it reads satisfies condition. */
    boolean readsOnly(IntPredicate condition) {
        return form instanceof Reference reference
                ? condition.test(reference.index)
                : operands.stream().allMatch(operand -> operand.readsOnly(condition));
    }

    LazyColumn evaluate(Rows rows, Execution execution) {
        return form instanceof Reference reference
                ? rows.columns().get(reference.index)
                : execution.createColumn(rows.rowCount(), () -> binding.bind(rows, execution));
    }

    static List<LazyColumn> evaluateAll(List<Scalar> scalars, Rows rows, Execution execution) {
        List<LazyColumn> columns = new ArrayList<>(scalars.size());
        scalars.forEach(scalar -> columns.add(scalar.evaluate(rows, execution)));
        return columns;
    }
}
