package dev.carpool.core.aggregate;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import java.util.List;
import java.util.stream.Stream;

/**
 * Relational operators that the columnar engine runs without SQL. Expressions read the columns of an operator's inputs,
 * {@link AggregateRows#SITE} and reference tables, and cannot fail. A column's name is a number that is unique in the plan,
 * a dot, and the name of the table column that it copies, if there is one.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "@")
public sealed interface RowPlan {
    /** {@code SELECT outputs FROM plan}. */
    record Query(RowPlan plan, List<Expression> outputs) {
        public Stream<Expression> streamExpressions() {
            return Stream.concat(outputs.stream(), plan.streamNodes().flatMap(node -> switch (node) {
                case Input _ -> Stream.empty();
                case Filter filter -> filter.conjuncts().stream();
                case Join join -> join.conjuncts().stream();
                case Aggregate aggregate -> aggregate.definition().streamExpressions();
                case Limit limit -> limit.keys().stream().map(SortKey::value);
            }));
        }
    }

    /** Some columns of a site table or a fragment. */
    record Input(String table, List<String> storedNames, List<Column> outputs) implements RowPlan {}

    /** Keeps the rows for which all conjuncts are true. */
    record Filter(RowPlan input, List<Expression> conjuncts) implements RowPlan {}

    /** A MARK join returns each left row once, without the right columns. */
    enum JoinKind {
        INNER,
        LEFT,
        MARK
    }

    /**
     * Pairs the rows whose keys are equal and not NULL, and for which the conjuncts are true.
     *
     * @param isMatched a further output, which is false for a left row without a partner
     */
    record Join(
            JoinKind kind,
            RowPlan left,
            RowPlan right,
            List<Column> leftKeys,
            List<Column> rightKeys,
            List<Expression> conjuncts,
            Column isMatched)
            implements RowPlan {}

    /**
     * The aggregate rows of a definition over an input, which replaces its source.
     *
     * @param outputs names for the columns of {@link AggregateRows}
     */
    record Aggregate(RowPlan input, AggregateDefinition definition, List<Column> outputs) implements RowPlan {}

    /** An item of ORDER BY. */
    record SortKey(Expression value, boolean isDescending, boolean isNullsFirst) {}

    /** The first rowCount rows by some keys, in any order. */
    record Limit(RowPlan input, List<SortKey> keys, long rowCount) implements RowPlan {}

    /** Returns a column of a plan. */
    static Column createColumn(int number, String copiedName, SqlType type) {
        return new Column(number + "." + copiedName, type);
    }

    /** Returns the table column that a column of a plan copies, or a name for one that it does not. */
    static Column getCopiedColumn(Column column) {
        return new Column(column.name().substring(column.name().indexOf('.') + 1), column.type());
    }

    /** Returns the columns of this operator's rows. */
    default List<Column> listOutputs() {
        return switch (this) {
            case Input input -> input.outputs();
            case Filter filter -> filter.input().listOutputs();
            case Join join ->
                Stream.of(
                                join.left().listOutputs(),
                                join.kind() == JoinKind.MARK
                                        ? List.<Column>of()
                                        : join.right().listOutputs(),
                                List.of(join.isMatched()))
                        .flatMap(List::stream)
                        .toList();
            case Aggregate aggregate -> aggregate.outputs();
            case Limit limit -> limit.input().listOutputs();
        };
    }

    /** Returns this operator and all below it. */
    default Stream<RowPlan> streamNodes() {
        return Stream.concat(
                Stream.of(this),
                switch (this) {
                    case Input _ -> Stream.empty();
                    case Filter filter -> filter.input().streamNodes();
                    case Join join ->
                        Stream.concat(join.left().streamNodes(), join.right().streamNodes());
                    case Aggregate aggregate -> aggregate.input().streamNodes();
                    case Limit limit -> limit.input().streamNodes();
                });
    }
}
