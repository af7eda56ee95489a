package dev.carpool.sql.bind;

import static dev.carpool.core.ErrorCode.AMBIGUOUS_COLUMN;
import static dev.carpool.core.ErrorCode.INVALID_COLUMN_REFERENCE;
import static dev.carpool.core.ErrorCode.SYNTAX_ERROR;
import static dev.carpool.sql.function.ExpressionFactory.and;
import static dev.carpool.sql.function.ExpressionFactory.call;
import static dev.carpool.sql.function.ExpressionFactory.coalesce;
import static dev.carpool.sql.function.ExpressionFactory.compare;
import static dev.carpool.sql.function.ExpressionFactory.literal;
import static dev.carpool.sql.function.ExpressionFactory.or;
import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.core.Lists;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.sql.function.Comparisons;
import dev.carpool.sql.function.ExpressionFactory;
import dev.carpool.sql.function.IntegerFunctions;
import dev.carpool.sql.function.Literals;
import dev.carpool.sql.parser.Node;
import dev.carpool.sql.parser.Query;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.SortKey;
import dev.carpool.sql.rewrite.Predicates;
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
        List<SortKey> keys = Lists.map(
                getItems(),
                item -> new SortKey(
                        findOutput(item.value(), plan.names(), plan.values(), "ORDER BY")
                                .map(plan.values()::get)
                                .orElseGet(() -> binder.bind(item.value())),
                        item.isDescending(),
                        item.isNullsFirst()));
        return new Plan(sort(stage.attachTo(plan.relation()), keys, List.of()), plan.names(), plan.values());
    }

    /** The tieBreakers order rows with equal keys, but WITH TIES ignores them. */
    Relation sort(Relation input, List<SortKey> keys, List<SortKey> tieBreakers) {
        if (query.isWithTies() && keys.isEmpty()) {
            throw fail(SYNTAX_ERROR, "WITH TIES cannot be specified without ORDER BY clause");
        }
        Stage stage = new Stage(false);
        Expression offset =
                coalesce(List.of(bindRowCount(query.offset(), "OFFSET", stage), Literals.of(0L, SqlType.BIGINT)));
        Expression limit = bindRowCount(query.limit(), "LIMIT", stage);
        List<SortKey> allKeys = Predicates.concat(keys, tieBreakers);
        List<SortKey> sortKeys = Comparisons.toKeys(allKeys);
        if (!query.isWithTies()
                && limit instanceof Literal
                && Literals.findValue(offset) instanceof Long skippedCount) {
            long rowCount = Literals.findValue(limit) instanceof Long value ? value : -1;
            Relation sorted = sortKeys.isEmpty() && rowCount < 0 && skippedCount == 0
                    ? input
                    : new Relation.Sort(input, sortKeys, rowCount, skippedCount);
            return query.offset() == null && query.limit() == null ? sorted : OptimizationFences.addFence(sorted);
        }
        WindowCalls windows = new WindowCalls(queries.getContext());
        WindowCalls.Over order = new WindowCalls.Over(List.of(), keys, null);
        Expression number =
                windows.add("row_number", List.of(), new WindowCalls.Over(List.of(), allKeys, null), SqlType.BIGINT);
        Expression rank = query.isWithTies() ? windows.add("rank", List.of(), order, SqlType.BIGINT) : number;
        Expression isWithinLimit = and(List.of(
                compare(">", limit, literal(0)),
                compare("<=", ExpressionFactory.arithmetic("-", rank, offset), limit)));
        Expression isKept =
                and(List.of(compare(">", number, offset), or(List.of(ExpressionFactory.isNull(limit), isWithinLimit))));
        return new Relation.Sort(new Relation.Filter(windows.attachTo(stage.attachTo(input)), isKept), sortKeys, -1, 0);
    }

    private Expression bindRowCount(@Nullable Node node, String clause, Stage stage) {
        if (node == null) {
            return ExpressionFactory.nullOf(SqlType.BIGINT);
        }
        Expression count =
                new ExpressionBinder(queries, new Scope(outer, List.of()), stage, clause).bindAs(node, SqlType.BIGINT);
        if (Literals.findValue(count) instanceof Long constant) {
            return Literals.of(IntegerFunctions.checkRowCount(constant, clause), SqlType.BIGINT);
        }
        return call("$row_count", count, literal(clause));
    }
}
