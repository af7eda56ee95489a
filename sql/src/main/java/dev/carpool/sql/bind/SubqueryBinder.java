package dev.carpool.sql.bind;

import static dev.carpool.core.ErrorCode.SYNTAX_ERROR;
import static dev.carpool.core.ErrorCode.WRONG_OBJECT_TYPE;
import static dev.carpool.sql.function.ExpressionFactory.and;
import static dev.carpool.sql.function.ExpressionFactory.call;
import static dev.carpool.sql.function.ExpressionFactory.caseWhen;
import static dev.carpool.sql.function.ExpressionFactory.cast;
import static dev.carpool.sql.function.ExpressionFactory.coalesce;
import static dev.carpool.sql.function.ExpressionFactory.isNotNull;
import static dev.carpool.sql.function.ExpressionFactory.literal;
import static dev.carpool.sql.function.ExpressionFactory.not;
import static dev.carpool.sql.function.ExpressionFactory.nullOf;
import static dev.carpool.sql.function.ExpressionFactory.or;
import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.sql.function.AggregateExpander;
import dev.carpool.sql.function.BindingSession;
import dev.carpool.sql.function.Casts;
import dev.carpool.sql.function.Comparisons;
import dev.carpool.sql.function.ExpressionFactory;
import dev.carpool.sql.function.Literals;
import dev.carpool.sql.function.TableFunctions;
import dev.carpool.sql.parser.Node;
import dev.carpool.sql.parser.Query;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.ApplyKind;
import dev.carpool.sql.plan.Relation.SortKey;
import dev.carpool.sql.rewrite.Relations;
import dev.carpool.sql.value.Types;
import java.util.List;
import java.util.stream.IntStream;

/** Binds the subqueries in an expression, and ANY and ALL over arrays. */
final class SubqueryBinder {
    private final ExpressionBinder binder;
    private final BindContext context;

    SubqueryBinder(ExpressionBinder binder) {
        this.binder = binder;
        this.context = binder.queries().getContext();
    }

    private Plan bindQuery(Query query) {
        return binder.queries().bind(query, binder.scope());
    }

    Expression bind(Node.Subquery subquery) {
        Plan plan = bindQuery(subquery.query());
        if (subquery.kind() == Node.SubqueryKind.EXISTS) {
            Relation rows = new Plan(plan.relation(), List.of(), List.of())
                    .project(context)
                    .relation();
            return binder.stage().addSubquery(ApplyKind.EXISTS, rows, null, context.createColumn(SqlType.BOOLEAN));
        }
        if (plan.values().size() != 1) {
            throw fail(SYNTAX_ERROR, "subquery must return only one column");
        }
        context.getColumnNames().recordName(subquery.query(), plan.names().getFirst());
        return addScalar(subquery.kind() == Node.SubqueryKind.ARRAY ? collectArray(plan) : plan, 0);
    }

    /** Binds a subquery of at most one row: once for each column, or as one array of texts if it is not repeatable. */
    List<Expression> bindRow(Query query) {
        Plan plan = bindQuery(query);
        IntStream indexes = IntStream.range(0, plan.values().size());
        if (plan.values().size() < 2 || Relations.isRepeatable(plan.relation())) {
            return indexes.mapToObj(index -> addScalar(index == 0 ? plan : bindQuery(query), index))
                    .toList();
        }
        Expression texts = ExpressionBinder.createArray(
                plan.values().stream().map(value -> cast(value, SqlType.TEXT)).toList());
        Expression row = addScalar(new Plan(plan.relation(), List.of("row"), List.of(texts)), 0);
        return indexes.mapToObj(index -> Casts.convertExplicitly(
                        call("$subscript", row, literal(index + 1)),
                        Casts.resolveUnknown(plan.values().get(index)).type()))
                .toList();
    }

    private Expression addScalar(Plan plan, int columnIndex) {
        Plan column = new Plan(
                        plan.relation(),
                        List.of(plan.names().get(columnIndex)),
                        List.of(plan.values().get(columnIndex)))
                .materialize(context);
        return BindingSession.recordModifierSources(
                binder.stage()
                        .addSubquery(
                                ApplyKind.SCALAR,
                                column.relation(),
                                null,
                                context.createColumn(column.values().getFirst().type())),
                column.values());
    }

    private Plan collectArray(Plan plan) {
        GroupBuilder group = new GroupBuilder(context);
        List<SortKey> order = plan.relation() instanceof Relation.Sort sort ? sort.keys() : List.of();
        Expression array = new AggregateExpander(group::addCall, false, ExpressionFactory.TRUE, order)
                .expand("array_agg", plan.values());
        return new Plan(
                group.build(plan.relation(), List.of(List.of())),
                plan.names(),
                List.of(BindingSession.recordModifierSources(
                        coalesce(List.of(array, Literals.of(List.of(), array.type()))), plan.values())));
    }

    Expression bind(Node.Quantified quantified) {
        List<Expression> left = binder.bindRow(quantified.left());
        if (quantified.right() instanceof Node.Subquery subquery && subquery.kind() == Node.SubqueryKind.ROWS) {
            Plan plan = bindQuery(subquery.query()).project(context);
            return addQuantified(quantified, left, plan.relation(), plan.values());
        }
        Expression right = binder.bind(quantified.right());
        Expression array = Types.isUnknown(right.type())
                ? Casts.convert(right, Types.toArrayType(left.getFirst().type()))
                : right;
        if (!array.type().isArray() || left.size() != 1) {
            throw fail(
                    WRONG_OBJECT_TYPE,
                    "op ANY/ALL (array) requires a scalar on the left side and an array on the right side");
        }
        if (Literals.isNull(array)) {
            return nullOf(SqlType.BOOLEAN);
        }
        if (Literals.findValue(array) instanceof List<?> elements) {
            context.countSteps(elements.size());
            return expandList(
                    quantified,
                    left,
                    elements.stream()
                            .<Expression>map(element -> Literals.of(element, Types.getElementType(array.type())))
                            .toList());
        }
        if (array instanceof Call call && call.name().equals("$array")) {
            return expandList(quantified, left, call.arguments());
        }
        Relation rows = TableFunctions.create("unnest", List.of(array), context::createColumn);
        return caseWhen(List.of(
                isNotNull(array),
                addQuantified(quantified, left, rows, List.of(rows.getOutput().getFirst())),
                nullOf(SqlType.BOOLEAN)));
    }

    private static Expression expandList(Node.Quantified quantified, List<Expression> left, List<Expression> elements) {
        if (quantified.symbol().equals(quantified.isAll() ? "<>" : "=")) {
            Expression isMember = Comparisons.createAnyEqual(left.getFirst(), elements);
            return quantified.isAll() ? not(isMember) : isMember;
        }
        List<Expression> terms = elements.stream()
                .map(element -> RowComparisons.create(quantified.symbol(), left, List.of(element)))
                .toList();
        return quantified.isAll() ? and(terms) : or(terms);
    }

    private Expression addQuantified(
            Node.Quantified quantified, List<Expression> left, Relation rows, List<Expression> right) {
        Expression comparison = RowComparisons.create(quantified.symbol(), left, right);
        Column result = binder.stage()
                .addSubquery(
                        ApplyKind.ANY,
                        rows,
                        quantified.isAll() ? not(comparison) : comparison,
                        context.createColumn(SqlType.BOOLEAN));
        return quantified.isAll() ? not(result) : result;
    }
}
