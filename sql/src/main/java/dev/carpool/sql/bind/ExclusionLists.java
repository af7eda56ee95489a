package dev.carpool.sql.bind;

import static dev.carpool.sql.function.ExpressionFactory.not;
import static dev.carpool.sql.function.ExpressionFactory.or;

import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expressions;
import dev.carpool.sql.function.ExpressionFactory;
import dev.carpool.sql.rewrite.Relations;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The planner and DuckDB take over quadratic time in the number of conjuncts, as in {@code a <> 1 AND a <> 2 AND ...}. */
final class ExclusionLists {
    private static final int MAX_SEPARATE_COUNT = 64;

    private ExclusionLists() {}

    /** Replaces many exclusions over the same columns by one negated OR. It comes first, so it still guards the others. */
    static List<Expression> mergeExclusions(List<Expression> conjuncts) {
        if (conjuncts.size() <= MAX_SEPARATE_COUNT) {
            return conjuncts;
        }
        Map<Set<Column>, List<Expression>> exclusionsByColumns = conjuncts.stream()
                .filter(ExclusionLists::isExclusion)
                .collect(Collectors.groupingBy(
                        conjunct -> Relations.getColumns(List.of(conjunct)), LinkedHashMap::new, Collectors.toList()));
        List<Expression> result = new ArrayList<>(conjuncts);
        for (List<Expression> exclusions : exclusionsByColumns.values()) {
            if (exclusions.size() > MAX_SEPARATE_COUNT) {
                result.removeAll(Set.copyOf(exclusions));
                result.addFirst(
                        not(or(exclusions.stream().map(ExpressionFactory::not).toList())));
            }
        }
        return result;
    }

    private static boolean isExclusion(Expression conjunct) {
        return (conjunct.isCall("<>") || conjunct.isCall("not") || conjunct.isCall("or"))
                && !Expressions.canFail(conjunct);
    }
}
