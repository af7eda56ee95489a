package dev.carpool.sql.bind;

import static dev.carpool.core.ErrorCode.INVALID_COLUMN_REFERENCE;
import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.core.Lists;
import dev.carpool.core.expression.Expression;
import dev.carpool.sql.function.Casts;
import dev.carpool.sql.function.ExpressionFactory;
import dev.carpool.sql.function.MixedScale;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.Assignment;
import dev.carpool.sql.plan.Relation.SortKey;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * A bound query before its last projection.
 *
 * @param values the output values, as expressions over the relation; literals can still be untyped
 * @param order the sort keys of a projected subquery with ORDER BY, over the relation's columns
 */
record Plan(Relation relation, List<String> names, List<Expression> values, List<SortKey> order) {
    /** The input of a SELECT without FROM. */
    static final Relation SINGLE_ROW = new Relation.Values(List.of(List.of()), List.of());

    Plan(Relation relation, List<String> names, List<Expression> values) {
        this(relation, names, values, List.of());
    }

    Plan mapRelation(UnaryOperator<Relation> mapper) {
        return new Plan(mapper.apply(relation), names, values, order);
    }

    /** Projects each value to one column. */
    Plan materialize(BindContext context) {
        List<Assignment> assignments = new ArrayList<>();
        List<Expression> columns =
                Lists.map(values, value -> assign(Casts.resolveUnknown(value), assignments, context));
        return new Plan(new Relation.Project(relation, assignments), names, columns);
    }

    /** Projects the values for an enclosing query. A {@link MixedScale} pair stays a pair, of two columns. */
    Plan project(BindContext context) {
        List<Assignment> assignments = new ArrayList<>();
        List<Expression> outputs = values.stream()
                .map(Casts::resolveUnknown)
                .map(value -> MixedScale.isPair(value)
                        ? value.mapChildren(part -> assign(part, assignments, context))
                        : assign(value, assignments, context))
                .toList();
        List<SortKey> keys = (relation instanceof Relation.Sort sort ? sort.keys() : List.<SortKey>of())
                .stream()
                        .map(key -> new SortKey(
                                assign(key.value(), assignments, context), key.isDescending(), key.isNullsFirst()))
                        .toList();
        if (assignments.isEmpty()) {
            assign(ExpressionFactory.TRUE, assignments, context);
        }
        return new Plan(new Relation.Project(relation, assignments), names, outputs, keys);
    }

    private static Expression assign(Expression value, List<Assignment> assignments, BindContext context) {
        assignments.add(new Assignment(context.createColumn(value.type()), value));
        return assignments.getLast().output();
    }

    /** Renames the first columns, as the column list of an alias does. */
    Plan rename(String tableName, List<String> columnNames) {
        if (columnNames.size() > names.size()) {
            throw fail(
                    INVALID_COLUMN_REFERENCE,
                    "table \"%s\" has %d columns available but %d columns specified",
                    tableName,
                    names.size(),
                    columnNames.size());
        }
        return new Plan(
                relation,
                Stream.concat(columnNames.stream(), names.stream().skip(columnNames.size()))
                        .toList(),
                values);
    }
}
