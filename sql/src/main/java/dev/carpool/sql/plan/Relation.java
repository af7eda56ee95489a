package dev.carpool.sql.plan;

import dev.carpool.core.Lists;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A bound, typed relational operator. Every column that an operator introduces has a name that is unique within the
 * query, so a correlated reference is simply a column of an enclosing input. Repeatable CTEs are inlined with fresh
 * names. Subqueries, aggregates and window functions never occur inside an expression.
 */
public sealed interface Relation {
    /** Returns the output columns, in order. */
    default List<Column> getOutput() {
        return switch (this) {
            case Scan scan -> Lists.map(scan.columns(), ScanColumn::output);
            case Filter filter -> filter.input().getOutput();
            case Project project -> Lists.map(project.assignments(), Assignment::output);
            case Join join -> concat(join.left().getOutput(), join.right().getOutput());
            case Apply apply -> concat(apply.input().getOutput(), List.of(apply.output()));
            case Aggregate aggregate ->
                concat(
                        Lists.map(aggregate.keys(), Assignment::output),
                        Lists.map(aggregate.calls(), AggregateCall::output));
            case Window window -> concat(window.input().getOutput(), Lists.map(window.calls(), WindowCall::output));
            case SetOperation operation -> operation.output();
            case Sort sort -> sort.input().getOutput();
            case Values values -> values.output();
            case TableFunction function -> function.output();
            case Recursive recursive -> recursive.output();
            case With with -> with.body().getOutput();
        };
    }

    private static List<Column> concat(List<Column> first, List<Column> second) {
        List<Column> all = new ArrayList<>(first);
        all.addAll(second);
        return Collections.unmodifiableList(all);
    }

    /** Defines a column. */
    record Assignment(Column output, Expression value) {}

    /** Exposes a stored column under a name that is unique within the query. */
    record ScanColumn(Column output, String storedName) {}

    /** Reads a user table, a fragment, or the table of an enclosing {@link Recursive} or {@link With}. */
    record Scan(String name, List<ScanColumn> columns) implements Relation {}

    /** Keeps the rows for which predicate is true. */
    record Filter(Relation input, Expression predicate) implements Relation {}

    /** Outputs exactly the assignments. One that passes a column through may keep its name. */
    record Project(Relation input, List<Assignment> assignments) implements Relation {}

    /** A RIGHT join is bound as LEFT with swapped inputs; a cross join is INNER with a true condition. */
    enum JoinKind {
        INNER,
        LEFT,
        FULL
    }

    /** If isLateral is set, right may refer to the columns of left. */
    record Join(JoinKind kind, Relation left, Relation right, Expression condition, boolean isLateral)
            implements Relation {}

    /** How a subquery's rows become one value. */
    enum ApplyKind {
        /** The only column of the only row; NULL for no row; an error for several. */
        SCALAR,
        EXISTS,
        /** The three-valued OR of the comparison over the rows. IN is ANY; ALL is NOT ANY of the negation. */
        ANY
    }

    /**
     * Adds to each input row the value of a subquery, which may refer to the input's columns.
     *
     * @param comparison for ANY only: a predicate over the columns of the input and of the subquery
     */
    record Apply(
            Relation input,
            ApplyKind kind,
            Relation subquery,
            @Nullable Expression comparison,
            Column output) implements Relation {}

    /** An ORDER BY item. */
    record SortKey(Expression value, boolean isDescending, boolean isNullsFirst) {}

    /**
     * An aggregate function. The binder expands avg, variance and stddev of exact numbers into sum and count calls
     * below a Project, so that only the primitive functions need a partial form.
     *
     * @param name the PostgreSQL function; {@code count} has no arguments for {@code count(*)} and several for a row
     *     argument, which counts every row; {@code grouping} has key output columns as arguments
     * @param orderBy the call's ORDER BY or WITHIN GROUP keys
     */
    record AggregateCall(
            Column output,
            String name,
            List<Expression> arguments,
            boolean isDistinct,
            @Nullable Expression filter,
            List<SortKey> orderBy) {}

    /**
     * GROUP BY, and SELECT DISTINCT.
     *
     * @param groupingSets indexes into keys; a plain GROUP BY has one set of all keys
     */
    record Aggregate(Relation input, List<Assignment> keys, List<List<Integer>> groupingSets, List<AggregateCall> calls)
            implements Relation {}

    /**
     * A window function.
     *
     * @param template the DuckDB SQL of the whole call with its OVER clause, with placeholders for the operands
     */
    record WindowCall(Column output, String template, List<Expression> operands) {
        private static final Pattern PARTITION_CLAUSE = Pattern.compile(" OVER \\(PARTITION BY \\{([0-9{}, ]+)}");

        /** Returns the operands of its PARTITION BY. */
        public List<Expression> getPartitionKeys() {
            Matcher matcher = PARTITION_CLAUSE.matcher(template);
            return matcher.find()
                    ? Stream.of(matcher.group(1).split("}, \\{", -1))
                            .map(index -> operands.get(Integer.parseInt(index)))
                            .toList()
                    : List.of();
        }

        /** Returns whether it repeats each row for the elements of a list, whatever the other rows are. */
        public boolean isExpansion() {
            return template.startsWith("unnest(");
        }
    }

    /** Adds window function columns. */
    record Window(Relation input, List<WindowCall> calls) implements Relation {}

    /** The set operators. */
    enum SetKind {
        UNION,
        INTERSECT,
        EXCEPT
    }

    /** Both inputs have the output's types, by position. */
    record SetOperation(SetKind kind, boolean isAll, Relation left, Relation right, List<Column> output)
            implements Relation {}

    /** ORDER BY, LIMIT and OFFSET. The order survives the Projects above it. A negative limit is no limit. */
    record Sort(Relation input, List<SortKey> keys, long limit, long offset) implements Relation {}

    /** Literal rows. A SELECT without FROM reads one row of no columns. */
    record Values(List<List<Expression>> rows, List<Column> output) implements Relation {}

    /**
     * Set-returning functions that advance together. The output is one value of each, and then the ordinality.
     *
     * @param lists for each function, a call that DuckDB evaluates to a list
     * @param streamTemplate a DuckDB SELECT of the output over the arguments of the only list, which builds no list
     */
    record TableFunction(List<Expression> lists, @Nullable String streamTemplate, List<Column> output)
            implements Relation {}

    /** WITH RECURSIVE: step scans the working table {@code name}, whose stored names are those of output. */
    record Recursive(String name, boolean isAll, Relation seed, Relation step, List<Column> output)
            implements Relation {}

    /** Evaluates definition once, for the scans of {@code name} in body. Their stored names are its column names. */
    record With(String name, Relation definition, Relation body) implements Relation {}
}
