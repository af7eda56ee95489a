package dev.carpool.sql.bind;

import static dev.carpool.core.ErrorCode.AMBIGUOUS_COLUMN;
import static dev.carpool.core.ErrorCode.INVALID_COLUMN_REFERENCE;
import static dev.carpool.core.ErrorCode.INVALID_ROW_COUNT_IN_LIMIT_CLAUSE;
import static dev.carpool.core.ErrorCode.INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE;
import static dev.carpool.core.ErrorCode.SYNTAX_ERROR;
import static dev.carpool.sql.function.ExpressionFactory.compare;
import static dev.carpool.sql.function.ExpressionFactory.literal;
import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.sql.function.Comparisons;
import dev.carpool.sql.function.Literals;
import dev.carpool.sql.parser.Node;
import dev.carpool.sql.parser.Query;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.SortKey;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The ORDER BY, LIMIT and OFFSET clauses of a query. */
record Ordering(QueryBinder queries, Query query, @Nullable Scope outer) {
    List<Node.SortItem> getItems() {
        return query.orderBy();
    }

    /**
     * Returns the index of the output column that a clause's item names by its position or its name.
     *
     * @param values compared to decide whether equally named columns are ambiguous
     */
    static Optional<Integer> findOutput(Node item, List<String> names, List<?> values, String clause) {
        if (item instanceof Node.Constant(Node.ConstantKind kind, String text)) {
            if (kind != Node.ConstantKind.NUMBER || text == null || !text.matches("-?\\d{1,9}")) {
                throw fail(SYNTAX_ERROR, "non-integer constant in %s", clause);
            }
            int position = Integer.parseInt(text);
            if (position < 1 || position > names.size()) {
                throw fail(INVALID_COLUMN_REFERENCE, "%s position %d is not in select list", clause, position);
            }
            return Optional.of(position - 1);
        }
        if (!(item instanceof Node.Name(List<String> parts)) || parts.size() != 1) {
            return Optional.empty();
        }
        List<Integer> matches = IntStream.range(0, names.size())
                .filter(index -> names.get(index).equals(parts.getFirst()))
                .boxed()
                .toList();
        if (matches.stream().map(values::get).distinct().count() > 1) {
            throw fail(AMBIGUOUS_COLUMN, "%s \"%s\" is ambiguous", clause, parts.getFirst());
        }
        return matches.stream().findFirst();
    }

    /** Applies the clauses to a query other than a SELECT, where only the output columns are visible. */
    Plan sortOutput(Plan plan) {
        List<Field> fields = IntStream.range(0, plan.names().size())
                .mapToObj(index ->
                        new Field(null, plan.names().get(index), plan.values().get(index), false, List.of()))
                .toList();
        Stage stage = new Stage(false);
        ExpressionBinder binder = new ExpressionBinder(queries, new Scope(outer, fields), stage, "ORDER BY");
        List<SortKey> keys = getItems().stream()
                .map(item -> new SortKey(
                        findOutput(item.value(), plan.names(), plan.values(), "ORDER BY")
                                .map(plan.values()::get)
                                .orElseGet(() -> binder.bind(item.value())),
                        item.isDescending(),
                        item.isNullsFirst()))
                .toList();
        return new Plan(sort(stage.attachTo(plan.relation()), keys), plan.names(), plan.values());
    }

    Relation sort(Relation input, List<SortKey> keys) {
        long limit = bindRowCount(query.limit(), "LIMIT", INVALID_ROW_COUNT_IN_LIMIT_CLAUSE)
                .orElse(-1L);
        long offset = bindRowCount(query.offset(), "OFFSET", INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE)
                .orElse(0L);
        List<SortKey> sortKeys = Comparisons.toKeys(keys);
        if (!query.isWithTies() || limit <= 0) {
            return sortKeys.isEmpty() && limit < 0 && offset == 0
                    ? input
                    : new Relation.Sort(input, sortKeys, limit, offset);
        }
        if (keys.isEmpty()) {
            throw fail(SYNTAX_ERROR, "WITH TIES cannot be specified without ORDER BY clause");
        }
        WindowCalls windows = new WindowCalls(queries.getContext());
        Expression rank = windows.add("rank", List.of(), new WindowCalls.Over(List.of(), keys, null), SqlType.BIGINT);
        return new Relation.Sort(
                new Relation.Filter(windows.attachTo(input), compare("<=", rank, literal(limit + offset))),
                sortKeys,
                -1,
                offset);
    }

    private Optional<Long> bindRowCount(@Nullable Node node, String clause, ErrorCode negativeCode) {
        if (node == null) {
            return Optional.empty();
        }
        Literal count = new ExpressionBinder(queries, new Scope(outer, List.of()), new Stage(false), clause)
                .bindConstant(node, SqlType.BIGINT);
        if (!(Literals.findValue(count) instanceof Long value)) {
            return Optional.empty();
        }
        if (value < 0) {
            throw fail(negativeCode, "%s must not be negative", clause);
        }
        // DuckDB rejects counts from 2^62, which no result reaches.
        return Optional.of(Math.min(value, 1L << 60));
    }
}
