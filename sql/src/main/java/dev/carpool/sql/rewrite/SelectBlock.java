package dev.carpool.sql.rewrite;

import dev.carpool.core.expression.Expression;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.Assignment;
import dev.carpool.sql.plan.Relation.Filter;
import dev.carpool.sql.plan.Relation.Project;
import java.util.List;

/**
 * A chain of Filters and Projects, as {@code SELECT assignments FROM base WHERE conjuncts}. The values and
 * the conjuncts are over the columns of base.
 */
public record SelectBlock(Relation base, List<Assignment> assignments, List<Expression> conjuncts) {
    public static SelectBlock of(Relation relation) {
        if (relation instanceof Project project) {
            SelectBlock inner = of(project.input());
            return new SelectBlock(
                    inner.base, inner.getInlining().applyToValues(project.assignments()), inner.conjuncts);
        }
        if (relation instanceof Filter filter) {
            SelectBlock inner = of(filter.input());
            List<Expression> conjuncts = Predicates.concat(
                    inner.conjuncts, List.of(inner.getInlining().apply(filter.predicate())));
            return new SelectBlock(inner.base, inner.assignments, Predicates.splitConjuncts(conjuncts));
        }
        return new SelectBlock(relation, Relations.toIdentity(relation.getOutput()), List.of());
    }

    /** Rewrites expressions over the block's output as expressions over base. */
    public Substitution getInlining() {
        return Substitution.of(assignments);
    }

    /** Returns base with the conjuncts applied. */
    public Relation getFilteredBase() {
        return Relations.createFilter(base, conjuncts);
    }
}
