package dev.carpool.sql.write;

import static dev.carpool.sql.function.ExpressionFactory.and;
import static dev.carpool.sql.function.ExpressionFactory.caseWhen;
import static dev.carpool.sql.function.ExpressionFactory.isNotNull;
import static dev.carpool.sql.function.ExpressionFactory.isNull;
import static dev.carpool.sql.function.ExpressionFactory.nullOf;
import static dev.carpool.sql.function.ExpressionFactory.or;
import static dev.carpool.sql.rewrite.Predicates.concat;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Conditions;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expressions;
import dev.carpool.sql.function.Comparisons;
import dev.carpool.sql.function.ExpressionFactory;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.Aggregate;
import dev.carpool.sql.plan.Relation.AggregateCall;
import dev.carpool.sql.plan.Relation.Apply;
import dev.carpool.sql.plan.Relation.ApplyKind;
import dev.carpool.sql.plan.Relation.Assignment;
import dev.carpool.sql.plan.Relation.Join;
import dev.carpool.sql.plan.Relation.JoinKind;
import dev.carpool.sql.plan.Relation.Project;
import dev.carpool.sql.plan.Relation.Scan;
import dev.carpool.sql.plan.Relation.ScanColumn;
import dev.carpool.sql.plan.Relation.Sort;
import dev.carpool.sql.plan.Relation.TableFunction;
import dev.carpool.sql.plan.Relation.Window;
import dev.carpool.sql.plan.Relation.WindowCall;
import dev.carpool.sql.plan.Relation.With;
import dev.carpool.sql.rewrite.Predicates;
import dev.carpool.sql.rewrite.Relations;
import dev.carpool.sql.rewrite.SelectBlock;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Replaces correlated subqueries and lateral joins with ordinary joins, because DuckDB's own decorrelation returns wrong
 * rows for some of them and refuses others. A subquery is evaluated for its whole {@link Domain} at once, and each outer
 * row then joins its results. See Neumann and Kemper, "Unnesting Arbitrary Queries", BTW 2015.
 */
final class Decorrelator {
    private static final String SINGLE_ROW_TEMPLATE = "(CASE WHEN {0} > 1"
            + " THEN error('21000: more than one row returned by a subquery used as an expression') ELSE {1} END)";

    private int nameCount;

    /** The relation must not refer to outer columns. Only uncorrelated subqueries remain in the result. */
    Relation rewrite(Relation relation) {
        return hasSubquery(relation)
                ? attachSubquery(relation, rewrite(Relations.getInputs(relation).getFirst()), UnaryOperator.identity())
                : Relations.mapInputs(relation, this::rewrite);
    }

    private static boolean hasSubquery(Relation relation) {
        return relation instanceof Apply || (relation instanceof Join join && join.isLateral());
    }

    Column createColumn(SqlType type) {
        return new Column("d" + nameCount++, type);
    }

    List<Column> createColumns(List<? extends Expression> values) {
        return values.stream().map(value -> createColumn(value.type())).toList();
    }

    /**
     * Applies the subquery of an Apply or a lateral Join to another input.
     *
     * @param outerValues expresses the columns of enclosing queries over input
     */
    Relation attachSubquery(Relation operator, Relation input, UnaryOperator<Expression> outerValues) {
        if (operator instanceof Join join) {
            return attachLateral(join, input, outerValues);
        }
        Apply apply = (Apply) operator;
        Relation subquery = apply.subquery();
        Expression comparison = apply.comparison();
        boolean isSimple = comparison == null || isSimpleComparison(comparison, subquery);
        if (isSimple && Relations.getCorrelatedColumns(subquery).isEmpty()) {
            return new Apply(
                    input,
                    apply.kind(),
                    rewrite(subquery),
                    comparison == null ? null : comparison.mapChildren(outerValues),
                    apply.output());
        }
        if (comparison == null) {
            return evaluateSubquery(
                    input,
                    subquery,
                    outerValues,
                    (outer, rows) -> apply.kind() == ApplyKind.EXISTS
                            ? joinExists(outer, rows, apply.output())
                            : joinScalar(outer, rows, apply));
        }
        if (isRowMembership(comparison, subquery)) {
            return attachRowMembership(apply, comparison, input, outerValues);
        }
        boolean isMembership = isSimple && comparison.isCall("=");
        Expression value = isMembership ? comparison.getChildren().getLast() : comparison;
        Column column = createColumn(value.type());
        return evaluateSubquery(
                input,
                new Project(subquery, List.of(new Assignment(column, value))),
                outerValues,
                (outer, rows) -> isMembership
                        ? joinMembership(
                                outer,
                                rows,
                                outerValues.apply(comparison.getChildren().getFirst()),
                                column,
                                apply.output())
                        : joinAny(outer, rows, column, apply.output()));
    }

    /** Matches the comparisons that DuckDB's {@code ANY} accepts: an outer value with a value of the subquery. */
    private static boolean isSimpleComparison(Expression comparison, Relation subquery) {
        return comparison instanceof Call call
                && Comparisons.isComparison(call.name())
                && !Predicates.usesAny(call.arguments().getFirst(), subquery.getOutput())
                && Predicates.usesOnly(call.arguments().getLast(), subquery.getOutput());
    }

    /** The subquery is evaluated three times, so it must be repeatable and have no subqueries of its own. */
    private static boolean isRowMembership(Expression comparison, Relation subquery) {
        return comparison.isCall("and")
                && !Expressions.canFail(comparison)
                && comparison.getChildren().stream()
                        .allMatch(field -> field.isCall("=") && isSimpleComparison(field, subquery))
                && Relations.isRepeatable(subquery)
                && Relations.streamNodes(subquery).noneMatch(Decorrelator::hasSubquery);
    }

    /** Evaluates {@code (a, b) IN (...)} with a hash join. Only the rows with a NULL are compared with all of the other side. */
    private Relation attachRowMembership(
            Apply apply, Expression comparison, Relation input, UnaryOperator<Expression> outerValues) {
        List<Expression> conditions = new ArrayList<>(List.of(comparison));
        for (int operandIndex : List.of(0, 1)) {
            Expression hasNull = or(comparison.getChildren().stream()
                    .map(field -> isNull(field.getChildren().get(operandIndex)))
                    .toList());
            conditions.add(and(List.of(hasNull, isNull(comparison))));
        }
        List<Column> results = createColumns(conditions);
        Relation rows = input;
        for (int index = 0; index < conditions.size(); index++) {
            Relation matches = new Relation.Filter(apply.subquery(), conditions.get(index));
            rows = attachSubquery(
                    new Apply(rows, ApplyKind.EXISTS, matches, null, results.get(index)), rows, outerValues);
        }
        Expression value = toThreeValued(results.getFirst(), or(List.copyOf(results.subList(1, results.size()))));
        return new Project(
                rows, concat(Relations.toIdentity(input.getOutput()), List.of(new Assignment(apply.output(), value))));
    }

    private Relation attachLateral(Join join, Relation input, UnaryOperator<Expression> outerValues) {
        Relation right = Relations.createFilter(join.right(), Predicates.splitConjuncts(join.condition()));
        SelectBlock block = SelectBlock.of(right);
        if (join.kind() == JoinKind.INNER && block.base() instanceof TableFunction function) {
            return Relations.addColumns(
                    Relations.createFilter(
                            expandFunction(input, function, outerValues),
                            block.conjuncts().stream().map(outerValues).toList()),
                    block.assignments().stream()
                            .map(assignment ->
                                    new Assignment(assignment.output(), outerValues.apply(assignment.value())))
                            .toList());
        }
        return evaluateSubquery(
                input,
                right,
                outerValues,
                (outer, rows) -> new Project(
                        outer.joinRows(join.kind(), rows, List.of()).relation(),
                        Relations.toIdentity(concat(input.getOutput(), right.getOutput()))));
    }

    /** Repeats each row of input for each row of the function, whose operands outerValues expresses over input. */
    static Relation expandFunction(Relation input, TableFunction function, UnaryOperator<Expression> outerValues) {
        List<Expression> lists = function.lists().stream().map(outerValues).toList();
        List<WindowCall> calls = new ArrayList<>();
        for (Expression list : lists) {
            Column value = function.output().get(calls.size());
            calls.add(
                    new WindowCall(value, "CAST(unnest({0}) AS " + value.type().getDuckDbType() + ")", List.of(list)));
        }
        calls.add(new WindowCall(
                function.output().getLast(),
                "unnest(range(1, greatest(len(" + Expressions.joinPlaceholders(0, lists.size(), "), len(") + ")) + 1))",
                lists));
        return new Window(input, calls);
    }

    /** A Project can pass an outer column through under its own name, so both inputs can have that column. */
    static Relation createJoin(JoinKind kind, Relation left, Relation right, List<Expression> conjuncts) {
        Set<Column> rightColumns = Relations.getOutputSet(right);
        boolean hasDuplicates = rightColumns.removeAll(Relations.getOutputSet(left));
        return new Join(
                kind,
                left,
                hasDuplicates ? new Project(right, Relations.toIdentity(rightColumns)) : right,
                and(conjuncts),
                false);
    }

    /**
     * The input of a subquery, joined with what has been computed from the subquery so far.
     *
     * @param identities the domain row of each row
     * @param columns the columns of the input itself
     */
    private record OuterRows(Relation relation, List<Expression> identities, List<Column> columns) {
        OuterRows joinRows(JoinKind kind, DomainRows rows, List<Expression> conjuncts) {
            return new OuterRows(
                    createJoin(
                            kind,
                            relation,
                            rows.relation(),
                            concat(Domain.matchIdentities(identities, rows.keys()), conjuncts)),
                    identities,
                    columns);
        }

        OuterRows joinAggregates(DomainRows rows, AggregateCall... calls) {
            return joinRows(JoinKind.LEFT, rows.aggregateByKeys(List.of(calls)), List.of());
        }

        Relation addResult(Column output, Expression value) {
            return new Project(relation, concat(Relations.toIdentity(columns), List.of(new Assignment(output, value))));
        }
    }

    private Relation evaluateSubquery(
            Relation input,
            Relation subquery,
            UnaryOperator<Expression> outerValues,
            BiFunction<OuterRows, DomainRows, Relation> combiner) {
        List<Column> outerColumns = List.copyOf(Relations.getCorrelatedColumns(subquery));
        // A subquery without outer columns still needs a key, so that its domain has a row only if input has one.
        List<Expression> identities = outerColumns.isEmpty()
                ? List.of(ExpressionFactory.TRUE)
                : outerColumns.stream().map(outerValues).map(Domain::toIdentity).toList();
        Function<Relation, Relation> createBody = rows -> materializeRelation(
                Relations.createAggregate(
                        rows, Relations.toAssignments(createColumns(identities), identities), List.of()),
                table -> combiner.apply(
                        new OuterRows(rows, identities, input.getOutput()),
                        new DomainPushdown(this, new Domain(outerColumns, table)).pushDomain(subquery)));
        return shareRelation(input, createBody);
    }

    /** Calls createBody with a relation that has the rows of input, and that it may use several times. */
    Relation shareRelation(Relation input, Function<Relation, Relation> createBody) {
        // Two evaluations of any other input can differ, as with random(), ties under a limit or sums of floats.
        return SelectBlock.of(input).base() instanceof Scan
                ? createBody.apply(input)
                : materializeRelation(input, createBody);
    }

    /** Calls createBody with a scan that has the distinct output columns of definition. */
    private Relation materializeRelation(Relation definition, Function<? super Scan, Relation> createBody) {
        List<Column> columns = List.copyOf(Relations.getOutputSet(definition));
        List<Column> storedColumns = createColumns(columns);
        Scan scan = new Scan(
                "$with" + nameCount++,
                IntStream.range(0, columns.size())
                        .mapToObj(index -> new ScanColumn(
                                columns.get(index), storedColumns.get(index).name()))
                        .toList());
        return new With(
                scan.name(),
                new Project(definition, Relations.toAssignments(storedColumns, columns)),
                createBody.apply(scan));
    }

    private AggregateCall createCall(String name, SqlType type, Expression... arguments) {
        return new AggregateCall(createColumn(type), name, List.of(arguments), false, null, List.of());
    }

    private Relation joinExists(OuterRows outer, DomainRows rows, Column output) {
        AggregateCall count = createCall("count", SqlType.BIGINT);
        return outer.joinAggregates(rows, count).addResult(output, isNotNull(count.output()));
    }

    private Relation joinScalar(OuterRows outer, DomainRows rows, Apply apply) {
        Column column = apply.subquery().getOutput().getFirst();
        boolean hasAtMostOneRow = switch (SelectBlock.of(apply.subquery()).base()) {
            case Aggregate aggregate -> aggregate.groupingSets().equals(List.of(List.of()));
            case Sort sort -> sort.limit() == 1;
            default -> false;
        };
        if (hasAtMostOneRow) {
            return outer.joinRows(JoinKind.LEFT, rows, List.of()).addResult(apply.output(), column);
        }
        AggregateCall count = createCall("count", SqlType.BIGINT);
        AggregateCall value = createCall("any_value", column.type(), column);
        return outer.joinAggregates(rows, count, value)
                .addResult(
                        apply.output(),
                        new Call(
                                "$single_row",
                                SINGLE_ROW_TEMPLATE,
                                List.of(count.output(), value.output()),
                                column.type(),
                                true));
    }

    /** The comparison is a column of rows. */
    private Relation joinAny(OuterRows outer, DomainRows rows, Column comparison, Column output) {
        AggregateCall hasTrue = createCall("bool_or", SqlType.BOOLEAN, comparison);
        AggregateCall hasNull = createCall("bool_or", SqlType.BOOLEAN, isNull(comparison));
        return outer.joinAggregates(rows, hasTrue, hasNull)
                .addResult(output, toThreeValued(hasTrue.output(), hasNull.output()));
    }

    /** Evaluates {@code value IN (element)} with a hash join, where {@link #joinAny} would compare all pairs. */
    private Relation joinMembership(OuterRows outer, DomainRows rows, Expression value, Column element, Column output) {
        AggregateCall hasNull = createCall("bool_or", SqlType.BOOLEAN, isNull(element));
        Expression isUnknown = and(List.of(isNotNull(hasNull.output()), or(List.of(hasNull.output(), isNull(value)))));
        Expression isEqual = Conditions.createCall("=", "({0} = {1})", List.of(value, element));
        List<Column> summaryKeys = createColumns(rows.keys());
        return materializeRelation(
                Relations.createAggregate(
                        rows.relation(), Relations.toIdentity(concat(rows.keys(), List.of(element))), List.of()),
                elements -> {
                    Relation summary = Relations.createAggregate(
                            elements, Relations.toAssignments(summaryKeys, rows.keys()), List.of(hasNull));
                    return outer.joinRows(JoinKind.LEFT, rows.withRelation(elements), List.of(isEqual))
                            .joinRows(JoinKind.LEFT, new DomainRows(summary, summaryKeys), List.of())
                            .addResult(output, toThreeValued(isNotNull(element), isUnknown));
                });
    }

    private static Expression toThreeValued(Expression isTrue, Expression isUnknown) {
        return caseWhen(
                List.of(isTrue, ExpressionFactory.TRUE, isUnknown, nullOf(SqlType.BOOLEAN), ExpressionFactory.FALSE));
    }
}
