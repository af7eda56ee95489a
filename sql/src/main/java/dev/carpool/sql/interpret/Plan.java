package dev.carpool.sql.interpret;

import static dev.carpool.sql.interpret.UnsupportedSqlException.require;

import dev.carpool.core.catalog.SqlType;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A planned relation, with the names and types of its columns.
 *
 * @param canFail whether it has an expression that {@link Scalar#canFail}
 */
record Plan(Operator operator, List<Field> fields, boolean canFail) {
    /** A column. {@code type} is null if the interpreter does not support it. */
    record Field(String qualifier, String name, @Nullable SqlType type) {}

    Plan withOperator(Operator newOperator) {
        return new Plan(newOperator, fields, canFail);
    }

    Plan markFailingIf(boolean condition) {
        return new Plan(operator, fields, canFail || condition);
    }

    /** Call this for an input whose rows the next operator may drop. DuckDB can drop them before it evaluates them. */
    Plan requireInfallible() {
        require(!canFail, "an expression that can fail below a filter, a join or a limit");
        return this;
    }

    /** Resolves a column. {@code qualifier} is null for an unqualified name. */
    Scalar resolveColumn(@Nullable String qualifier, String name) {
        int[] indexes = IntStream.range(0, fields.size())
                .filter(index -> fields.get(index).name.equals(name)
                        && (qualifier == null || fields.get(index).qualifier.equals(qualifier)))
                .toArray();
        require(indexes.length == 1, "a correlated or ambiguous name");
        return getColumn(indexes[0]);
    }

    Scalar getColumn(int index) {
        SqlType type = fields.get(index).type;
        if (type == null) {
            throw new UnsupportedSqlException("the type of a column");
        }
        return Scalar.createReference(index, type, false);
    }
}
