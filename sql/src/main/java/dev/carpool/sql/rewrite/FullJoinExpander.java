package dev.carpool.sql.rewrite;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.sql.function.ExpressionFactory;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.Apply;
import dev.carpool.sql.plan.Relation.Assignment;
import dev.carpool.sql.plan.Relation.Filter;
import dev.carpool.sql.plan.Relation.Join;
import dev.carpool.sql.plan.Relation.JoinKind;
import dev.carpool.sql.plan.Relation.Project;
import java.util.List;

/**
 * Replaces each FULL join inside a subquery, where DuckDB cannot decorrelate it, with a LEFT join and the
 * unmatched rows of the right input.
 */
record FullJoinExpander(ColumnAllocator allocator) {
    /** Each expansion repeats both inputs, so a chain of FULL joins grows exponentially. */
    private static final int MAX_OPERATOR_COUNT = 1000;

    Relation rewrite(Relation relation) {
        return rewrite(relation, false);
    }

    private Relation rewrite(Relation relation, boolean isInsideSubquery) {
        boolean hasSubquery = relation instanceof Apply || (relation instanceof Join join && join.isLateral());
        Relation subquery = hasSubquery ? Relations.getInputs(relation).getLast() : null;
        Relation result =
                Relations.mapInputs(relation, input -> rewrite(input, isInsideSubquery || input.equals(subquery)));
        if (!isInsideSubquery || !(result instanceof Join join) || join.kind() != JoinKind.FULL) {
            return result;
        }
        if (Relations.streamNodes(join).count() > MAX_OPERATOR_COUNT) {
            throw new CarpoolException(
                    ErrorCode.STATEMENT_TOO_COMPLEX,
                    "a FULL join in a subquery expands to more than %d operators".formatted(MAX_OPERATOR_COUNT));
        }
        Column marker = allocator.createColumn(SqlType.BOOLEAN);
        Relation markedLeft =
                Relations.addColumns(join.left(), List.of(new Assignment(marker, ExpressionFactory.TRUE)));
        Relation unmatched = new Filter(
                new Join(JoinKind.LEFT, join.right(), markedLeft, join.condition(), false),
                ExpressionFactory.isNull(marker));
        List<Relation> inputs = List.of(
                new Join(JoinKind.LEFT, join.left(), join.right(), join.condition(), false),
                new Project(unmatched, Relations.toIdentity(join.getOutput())));
        return Relations.createUnionAll(inputs, join.getOutput(), allocator);
    }
}
