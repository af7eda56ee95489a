package dev.carpool.sql.bind;

import static dev.carpool.sql.function.ExpressionFactory.and;
import static dev.carpool.sql.value.SqlErrors.unsupported;

import dev.carpool.core.expression.Expression;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.JoinKind;
import dev.carpool.sql.rewrite.Relations;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;

/** Builds a join, and attaches each subquery of its condition where its correlated columns are available. */
final class JoinBuilder {
    private final JoinKind kind;
    private final List<Field> leftFields;
    private final List<Field> rightFields;
    private final List<Expression> conditions = new ArrayList<>();
    private final List<UnaryOperator<Relation>> laterFilters = new ArrayList<>();
    private Relation left;
    private Relation right;
    private boolean isLateral;

    JoinBuilder(JoinKind kind, FromBinder.Input left, FromBinder.Input right, boolean isLateral) {
        this.kind = kind;
        this.leftFields = left.fields();
        this.rightFields = right.fields();
        this.left = left.relation();
        this.right = right.relation();
        this.isLateral = isLateral;
    }

    /** Adds a conjunct, which with its subqueries in stage refers to usedFields. */
    void addCondition(Expression conjunct, Stage stage, List<Field> usedFields) {
        if (kind == JoinKind.FULL
                && !isIndependent(stage.attachTo(left), right)
                && !isIndependent(stage.attachTo(right), left)) {
            // The subqueries are evaluated on one input, where a guard cannot read the other.
            stage.removeGuards();
        }
        if (stage.isEmpty()) {
            conditions.add(conjunct);
        } else if (kind == JoinKind.INNER) {
            laterFilters.add(join -> stage.filter(join, conjunct));
        } else if (usedFields.stream().noneMatch(rightFields::contains)
                || (kind == JoinKind.FULL && isIndependent(stage.attachTo(left), right))) {
            left = stage.attachTo(left);
            conditions.add(conjunct);
        } else if (kind == JoinKind.LEFT) {
            isLateral |= usedFields.stream().anyMatch(leftFields::contains);
            right = stage.filter(right, conjunct);
        } else if (isIndependent(stage.attachTo(right), left)) {
            right = stage.attachTo(right);
            conditions.add(conjunct);
        } else {
            throw unsupported("a subquery in a FULL JOIN condition that refers to both inputs");
        }
    }

    Relation build() {
        Relation join = VolatileSubqueries.attachSubquery(
                left, right, (rows, query) -> new Relation.Join(kind, rows, query, and(conditions), isLateral));
        for (UnaryOperator<Relation> filter : laterFilters) {
            join = filter.apply(join);
        }
        return join;
    }

    private static boolean isIndependent(Relation input, Relation otherInput) {
        return Collections.disjoint(Relations.getCorrelatedColumns(input), otherInput.getOutput());
    }
}
