package dev.carpool.sql;

import dev.carpool.core.aggregate.Fragment;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expressions;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.PartitionedResidual;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.Assignment;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A relation in which placeholders replace the constant timestamps of the select list, such as {@code now()}, so that its
 * decomposition serves all their values.
 */
record OutputTimestamps(Relation relation, List<Expression.Literal> values) {
    /** No SQL text of a user has this character. */
    private static final String PLACEHOLDER_PREFIX = "\0timestamp";

    static OutputTimestamps extractFrom(Relation relation) {
        List<Expression.Literal> values = new ArrayList<>();
        return new OutputTimestamps(replaceValues(relation, values), values);
    }

    /** Returns the compiled {@link #relation} with the values, unless a placeholder has left the final step of the residual. */
    Optional<CompiledQuery> insertInto(CompiledQuery query) {
        if (values.isEmpty()) {
            return Optional.of(query);
        }
        PartitionedResidual partitioning = query.partitioning();
        if (query.fragments().stream().anyMatch(OutputTimestamps::hasPlaceholder)
                || !query.reductions().isEmpty()
                || (partitioning != null
                        && partitioning.steps().stream()
                                .anyMatch(step -> step.sql().contains(PLACEHOLDER_PREFIX)))) {
            return Optional.empty();
        }
        return Optional.of(new CompiledQuery(
                query.fragments(),
                insertValues(query.residualSql()),
                query.referenceColumns(),
                query.columns(),
                query.returnsEveryRow(),
                query.reductions(),
                partitioning == null
                        ? null
                        : new PartitionedResidual(
                                partitioning.steps(),
                                insertValues(partitioning.finalSql()),
                                partitioning.finalFragmentIndexes())));
    }

    private static Relation replaceValues(Relation relation, List<Expression.Literal> values) {
        return switch (relation) {
            case Relation.Sort sort ->
                new Relation.Sort(replaceValues(sort.input(), values), sort.keys(), sort.limit(), sort.offset());
            case Relation.Project project ->
                new Relation.Project(
                        replaceValues(project.input(), values),
                        project.assignments().stream()
                                .map(assignment ->
                                        new Assignment(assignment.output(), replaceValue(assignment.value(), values)))
                                .toList());
            default -> relation;
        };
    }

    private static Expression replaceValue(Expression value, List<Expression.Literal> values) {
        SqlType type = value.type();
        if (!(value instanceof Expression.Literal literal) || !type.isTimestamp()) {
            return value;
        }
        values.add(literal);
        return new Expression.Call(PLACEHOLDER_PREFIX, getPlaceholder(values.size() - 1), List.of(), type, false);
    }

    private static boolean hasPlaceholder(Fragment fragment) {
        return (fragment.definition().source() instanceof Source.Derived derived
                        && derived.sql().contains(PLACEHOLDER_PREFIX))
                || fragment.definition()
                        .streamExpressions()
                        .flatMap(Expression::streamNodes)
                        .anyMatch(node -> node.isCall(PLACEHOLDER_PREFIX));
    }

    private String insertValues(String sql) {
        String result = sql;
        for (int index = 0; index < values.size(); index++) {
            result = result.replace(getPlaceholder(index), Expressions.toSql(values.get(index)));
        }
        return result;
    }

    private static String getPlaceholder(int index) {
        return PLACEHOLDER_PREFIX + index + "\0";
    }
}
