package dev.carpool.sql.bind;

import static dev.carpool.sql.function.ExpressionFactory.and;
import static dev.carpool.sql.value.SqlErrors.unsupported;
import static java.util.Objects.requireNonNull;

import dev.carpool.core.Lists;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expressions;
import dev.carpool.sql.function.ExpressionFactory;
import dev.carpool.sql.parser.Node;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.ApplyKind;
import dev.carpool.sql.plan.Relation.JoinKind;
import dev.carpool.sql.plan.Relation.TableFunction;
import dev.carpool.sql.plan.Relation.WindowCall;
import dev.carpool.sql.rewrite.Predicates;
import dev.carpool.sql.rewrite.Relations;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The subqueries, set-returning and volatile functions whose columns a relation needs for its expressions. */
final class Stage {
    /** An operator that reads the columns in inputs, and adds those in outputs. */
    private record Step(UnaryOperator<Relation> operator, Collection<Column> inputs, List<Column> outputs) {}

    private final List<Step> steps = new ArrayList<>();
    private final Map<Scope, IdentityHashMap<Node, Expression>> boundOperands = new HashMap<>();
    private final Set<Column> outputs = new HashSet<>();
    private final boolean allowsTableFunction;
    private final Set<Column> comparedColumns = new HashSet<>();
    private @Nullable TableFunction function;
    private int functionStepIndex;
    private boolean hasVolatileStep;
    private final List<Supplier<Expression>> guards = new ArrayList<>();

    private boolean appliesGuards = true;

    Stage(boolean allowsTableFunction) {
        this.allowsTableFunction = allowsTableFunction;
    }

    boolean isEmpty() {
        return steps.isEmpty();
    }

    /** The parser repeats the operand of BETWEEN and of a simple CASE, but all of its uses must have one value. */
    Expression bindOnce(Scope scope, Node node, Supplier<Expression> binding) {
        IdentityHashMap<Node, Expression> values = boundOperands.computeIfAbsent(scope, _ -> new IdentityHashMap<>());
        Expression value = values.get(node);
        if (value == null) {
            value = binding.get();
            values.put(node, value);
        }
        return value;
    }

    /** Binds an expression that is evaluated only where guard is true. */
    Expression bindGuarded(Supplier<Expression> guard, Supplier<Expression> binding) {
        guards.add(guard);
        Expression result = binding.get();
        guards.removeLast();
        return result;
    }

    /** Makes the subqueries run for all rows, so that they no longer depend on the columns of their guards. */
    void removeGuards() {
        appliesGuards = false;
    }

    Column addSubquery(ApplyKind kind, Relation subquery, @Nullable Expression comparison, Column output) {
        Expression isReached = and(Lists.map(guards, Supplier::get));
        Set<Column> compared =
                Relations.getColumns(Stream.ofNullable(comparison).toList());
        comparedColumns.addAll(compared);
        hasVolatileStep |= VolatileSubqueries.findVolatileCall(subquery).isPresent();
        Set<Column> inputs = Relations.getCorrelatedColumns(subquery);
        inputs.addAll(compared);
        inputs.addAll(Relations.getColumns(List.of(isReached)));
        steps.add(new Step(
                input -> VolatileSubqueries.attachSubquery(
                        input,
                        subquery,
                        (rows, query) -> SubqueryGuard.guardApply(
                                new Relation.Apply(rows, kind, query, comparison, output),
                                appliesGuards ? isReached : ExpressionFactory.TRUE)),
                inputs,
                List.of(output)));
        outputs.add(output);
        return output;
    }

    /** Evaluates SQL once for each row. No rewrite copies a Window operator or moves it below an aggregation. */
    Column addVolatile(String sql, Column output) {
        hasVolatileStep = true;
        steps.add(new Step(
                input -> new Relation.Window(input, List.of(new WindowCall(output, sql, List.of()))),
                List.of(),
                List.of(output)));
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
        // PostgreSQL evaluates a volatile call for each output row, unless it is an argument of the functions.
        List<Step> laterSteps =
                hasVolatileStep ? findUnneededSteps(0, Relations.getColumns(merged.lists())) : List.of();
        steps.removeAll(laterSteps);
        functionStepIndex = steps.size();
        steps.add(new Step(
                input -> input.equals(Plan.SINGLE_ROW)
                        ? merged
                        : new Relation.Join(JoinKind.INNER, input, merged, ExpressionFactory.TRUE, true),
                Relations.getColumns(merged.lists()),
                merged.output()));
        steps.addAll(laterSteps);
    }

    /**
     * Returns the steps from startIndex on that neededColumns do not depend on, and adds the inputs of the other steps
     * to neededColumns.
     */
    private List<Step> findUnneededSteps(int startIndex, Set<Column> neededColumns) {
        List<Step> unneededSteps = new ArrayList<>();
        for (Step step : steps.subList(startIndex, steps.size()).reversed()) {
            if (Collections.disjoint(step.outputs(), neededColumns)) {
                unneededSteps.addFirst(step);
            } else {
                neededColumns.addAll(step.inputs());
            }
        }
        return unneededSteps;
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
        for (Step step : steps) {
            relation = step.operator().apply(relation);
        }
        return relation;
    }

    /**
     * Moves the set-returning functions, and the later steps that keys do not need, to a new stage. Returns empty, and
     * changes nothing, if there is no such function or if keys depend on one.
     */
    Optional<Stage> extractTableFunctions(List<Expression> keys) {
        if (function == null) {
            return Optional.empty();
        }
        Set<Column> neededColumns = Relations.getColumns(keys);
        Stage later = new Stage(true);
        later.steps.addAll(findUnneededSteps(functionStepIndex, neededColumns));
        if (!Collections.disjoint(function.output(), neededColumns)) {
            return Optional.empty();
        }
        steps.removeAll(later.steps);
        later.function = function;
        function = null;
        return Optional.of(later);
    }

    /** Returns the column that numbers the rows of the set-returning functions for each input row. */
    Column getOrdinality() {
        return requireNonNull(function).output().getLast();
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
