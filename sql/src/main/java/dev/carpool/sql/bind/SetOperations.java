package dev.carpool.sql.bind;

import static dev.carpool.core.ErrorCode.SYNTAX_ERROR;
import static dev.carpool.sql.function.ExpressionFactory.and;
import static dev.carpool.sql.function.ExpressionFactory.compare;
import static dev.carpool.sql.function.ExpressionFactory.literal;
import static dev.carpool.sql.function.ExpressionFactory.not;
import static dev.carpool.sql.value.SqlErrors.fail;
import static dev.carpool.sql.value.SqlErrors.unsupported;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.SqlType.Kind;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.sql.function.AggregateExpander;
import dev.carpool.sql.function.Comparisons;
import dev.carpool.sql.function.Conditionals;
import dev.carpool.sql.function.ExpressionFactory;
import dev.carpool.sql.function.MixedScale;
import dev.carpool.sql.parser.QueryBody;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.SetKind;
import dev.carpool.sql.plan.Relation.SortKey;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Builds UNION, INTERSECT and EXCEPT, also over types whose equal values have several representations. */
final class SetOperations {
    private final BindContext context;

    SetOperations(BindContext context) {
        this.context = context;
    }

    static void checkWidths(SetKind kind, Plan left, Plan right) {
        if (left.values().size() != right.values().size()) {
            throw fail(SYNTAX_ERROR, "each %s query must have the same number of columns", kind);
        }
    }

    Plan combine(QueryBody.SetOperation operation, Plan left, Plan right) {
        SetKind kind = operation.kind();
        checkWidths(kind, left, right);
        if (left.values().isEmpty()) {
            throw unsupported("a set operation without columns");
        }
        List<Expression> leftValues = new ArrayList<>();
        List<Expression> rightValues = new ArrayList<>();
        List<Column> output = new ArrayList<>();
        Function<List<Expression>, Expression> addColumn = pair -> {
            leftValues.add(pair.getFirst());
            rightValues.add(pair.getLast());
            output.add(context.createColumn(pair.getFirst().type()));
            return output.getLast();
        };
        List<Expression> values = new ArrayList<>();
        for (int index = 0; index < left.values().size(); index++) {
            List<Expression> pair = Conditionals.convertToCommonType(
                    kind.name(),
                    List.of(left.values().get(index), right.values().get(index)));
            if (pair.getFirst().type().kind() == Kind.NUMERIC
                    && !Conditionals.haveOneScale(pair)
                    && Conditionals.findCommonExactType(pair).isPresent()) {
                values.add(MixedScale.of(
                        addColumn.apply(Comparisons.toCommonKeys(pair)),
                        addColumn.apply(pair.stream().map(MixedScale::getScale).toList())));
            } else {
                values.add(addColumn.apply(Conditionals.convertToOneType(kind.name(), pair)));
            }
        }
        boolean needsKeys = values.stream().anyMatch(value -> Comparisons.needsKey(value.type()));
        boolean isTagged = needsKeys && kind != SetKind.UNION;
        Expression isLeft = isTagged
                ? addColumn.apply(List.of(ExpressionFactory.TRUE, ExpressionFactory.FALSE))
                : ExpressionFactory.TRUE;
        Relation relation = new Relation.SetOperation(
                needsKeys ? SetKind.UNION : kind,
                needsKeys || operation.isAll(),
                new Plan(left.relation(), left.names(), leftValues)
                        .materialize(context)
                        .relation(),
                new Plan(right.relation(), right.names(), rightValues)
                        .materialize(context)
                        .relation(),
                output);
        Plan plan = new Plan(relation, left.names(), values);
        if (isTagged) {
            return filterTagged(plan, isLeft, kind, operation.isAll());
        }
        return needsKeys && !operation.isAll() ? GroupBuilder.removeDuplicates(context, plan) : plan;
    }

    /** Numbers the left rows among their equals, and keeps them depending on the number of equal right rows. */
    private Plan filterTagged(Plan union, Expression isLeft, SetKind kind, boolean isAll) {
        WindowCalls windows = new WindowCalls(context);
        WindowCalls.Over equalRows = new WindowCalls.Over(union.values(), List.of(), null);
        Expression rightCount = new AggregateExpander(windows.createSink(equalRows), false, not(isLeft), List.of())
                .countRows(List.of());
        Expression number = windows.add(
                "row_number",
                List.of(),
                new WindowCalls.Over(union.values(), List.of(new SortKey(isLeft, true, false)), null),
                SqlType.BIGINT);
        Expression isKept = compare(kind == SetKind.INTERSECT ? "<=" : ">", number, rightCount);
        Expression predicate =
                and(List.of(isLeft, isKept, isAll ? ExpressionFactory.TRUE : compare("=", number, literal(1))));
        return new Plan(
                new Relation.Filter(windows.attachTo(union.relation()), predicate), union.names(), union.values());
    }
}
