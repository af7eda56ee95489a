package dev.carpool.sql.bind;

import static dev.carpool.sql.function.ExpressionFactory.and;
import static dev.carpool.sql.value.SqlErrors.unsupported;
import static java.util.Objects.requireNonNull;

import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expressions;
import dev.carpool.sql.function.ExpressionFactory;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.ApplyKind;
import dev.carpool.sql.plan.Relation.JoinKind;
import dev.carpool.sql.plan.Relation.TableFunction;
import dev.carpool.sql.plan.Relation.WindowCall;
import dev.carpool.sql.rewrite.Predicates;
import dev.carpool.sql.rewrite.Relations;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The subqueries, set-returning and volatile functions whose columns a relation needs for its expressions. */
final class Stage {
    private final List<UnaryOperator<Relation>> steps = new ArrayList<>();
    private final Set<Column> outputs = new HashSet<>();
    private final boolean allowsTableFunction;
    private final Set<Column> comparedColumns = new HashSet<>();
    private @Nullable TableFunction function;
    private int functionStepIndex;
    private final List<Supplier<Expression>> guards = new ArrayList<>();

    Stage(boolean allowsTableFunction) {
        this.allowsTableFunction = allowsTableFunction;
    }

    boolean isEmpty() {
        return steps.isEmpty();
    }

    /** Binds an expression that is evaluated only where guard is true. */
    Expression bindGuarded(Supplier<Expression> guard, Supplier<Expression> binding) {
        guards.add(guard);
        Expression result = binding.get();
        guards.removeLast();
        return result;
    }

    Column addSubquery(ApplyKind kind, Relation unguarded, @Nullable Expression comparison, Column output) {
        // A subquery runs for all rows, so its select list must not fail on those that a CASE keeps away from it.
        Relation subquery = Relations.streamExpressions(unguarded).anyMatch(Expressions::canFail)
                ? addFilter(unguarded, and(guards.stream().map(Supplier::get).toList()))
                : unguarded;
        comparedColumns.addAll(
                Relations.getColumns(Stream.ofNullable(comparison).toList()));
        steps.add(input -> VolatileSubqueries.attachSubquery(
                input, subquery, (rows, query) -> new Relation.Apply(rows, kind, query, comparison, output)));
        outputs.add(output);
        return output;
    }

    /** Evaluates SQL once for each row. No rewrite copies a Window operator or moves it below an aggregation. */
    Column addVolatile(String sql, Column output) {
        steps.add(input -> new Relation.Window(input, List.of(new WindowCall(output, sql, List.of()))));
        outputs.add(output);
        return output;
    }

    /** All set-returning functions of a stage advance together, so they become one step. */
    void addTableFunction(TableFunction added) {
        if (!allowsTableFunction) {
            throw unsupported("a set-returning function outside FROM and the select list");
        }
        TableFunction merged = function == null ? added : mergeFunctions(function, added);
        if (function != null) {
            steps.remove(functionStepIndex);
        }
        function = merged;
        functionStepIndex = steps.size();
        steps.add(input -> input.equals(Plan.SINGLE_ROW)
                ? merged
                : new Relation.Join(JoinKind.INNER, input, merged, ExpressionFactory.TRUE, true));
    }

    private TableFunction mergeFunctions(TableFunction first, TableFunction second) {
        if (!Collections.disjoint(
                first.output(), Predicates.concat(comparedColumns, Relations.getColumns(second.lists())))) {
            throw unsupported(
                    "a set-returning function that is nested in another one, or compared with a subquery before another one,");
        }
        return new TableFunction(
                Predicates.concat(first.lists(), second.lists()),
                null,
                Predicates.concat(first.output().subList(0, first.lists().size()), second.output()));
    }

    Relation attachTo(Relation input) {
        Relation relation = input;
        for (UnaryOperator<Relation> step : steps) {
            relation = step.apply(relation);
        }
        return relation;
    }

    /** Filters the input. The conjuncts that need no subquery come first, so that subqueries see fewer rows. */
    Relation filter(Relation input, Expression predicate) {
        if (isEmpty()) {
            return addFilter(input, predicate);
        }
        List<Expression> conjuncts =
                predicate instanceof Call call && call.name().equals("and") ? call.arguments() : List.of(predicate);
        Map<Boolean, List<Expression>> needsSubquery = conjuncts.stream()
                .collect(Collectors.partitioningBy(
                        conjunct -> Expressions.streamColumns(conjunct).anyMatch(outputs::contains)));
        Relation filtered = addFilter(input, and(requireNonNull(needsSubquery.get(false))));
        return addFilter(attachTo(filtered), and(requireNonNull(needsSubquery.get(true))));
    }

    private static Relation addFilter(Relation input, Expression predicate) {
        return predicate.equals(ExpressionFactory.TRUE) ? input : new Relation.Filter(input, predicate);
    }
}
