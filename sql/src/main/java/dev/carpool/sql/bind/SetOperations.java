package dev.carpool.sql.bind;

import static dev.carpool.core.ErrorCode.STATEMENT_TOO_COMPLEX;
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
import dev.carpool.sql.function.BindingSession;
import dev.carpool.sql.function.Comparisons;
import dev.carpool.sql.function.Conditionals;
import dev.carpool.sql.function.ExpressionFactory;
import dev.carpool.sql.function.MixedScale;
import dev.carpool.sql.parser.Query;
import dev.carpool.sql.parser.QueryBody;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.SetKind;
import dev.carpool.sql.plan.Relation.SortKey;
import dev.carpool.sql.rewrite.Predicates;
import dev.carpool.sql.rewrite.Relations;
import dev.carpool.sql.value.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Builds UNION, INTERSECT and EXCEPT, also over types whose equal values have several representations. */
final class SetOperations {
    private static final int MAX_OPERAND_COUNT = 500;

    private final BindContext context;

    SetOperations(BindContext context) {
        this.context = context;
    }

    static void checkWidths(SetKind kind, Plan left, Plan right) {
        if (left.values().size() != right.values().size()) {
            throw fail(SYNTAX_ERROR, "each %s query must have the same number of columns", kind);
        }
    }

    /** Binds a chain of equal operators as one operation, since DuckDB needs stack and exponential time for nested ones. */
    Plan bind(QueryBody.SetOperation operation, Function<Query, Plan> operandBinding) {
        List<Query> operands = new ArrayList<>(List.of(operation.right()));
        Query left = operation.left();
        while (left.body() instanceof QueryBody.SetOperation inner
                && inner.kind() == operation.kind()
                && (inner.isAll() == operation.isAll() || (inner.isAll() && inner.kind() != SetKind.EXCEPT))
                && !left.hasClauses()) {
            operands.add(inner.right());
            left = inner.left();
        }
        operands.add(left);
        if (operands.size() > MAX_OPERAND_COUNT) {
            throw fail(
                    STATEMENT_TOO_COMPLEX,
                    "a chain of %s has more than %d queries",
                    operation.kind(),
                    MAX_OPERAND_COUNT);
        }
        return combine(
                operation.kind(),
                operation.isAll(),
                operands.reversed().stream().map(operandBinding).toList());
    }

    /** Applies the operator from left to right. */
    Plan combine(SetKind kind, boolean isAll, List<Plan> operands) {
        if (operands.size() == 1) {
            return operands.getFirst();
        }
        operands.forEach(operand -> checkWidths(kind, operands.getFirst(), operand));
        if (kind == SetKind.UNION || operands.size() == 2) {
            return createOperation(kind, isAll, operands);
        }

        List<List<Expression>> columns = IntStream.range(
                        0, operands.getFirst().values().size())
                .mapToObj(index -> convertColumn(kind, operands, index))
                .toList();
        if (IntStream.range(0, columns.size())
                .anyMatch(index -> canMergeValues(
                        operands, index, columns.get(index).getFirst().type()))) {
            return operands.stream()
                    .reduce((left, right) -> createOperation(kind, isAll, List.of(left, right)))
                    .orElseThrow();
        }
        List<Plan> converted = selectOperands(operands, columns);
        int splitIndex = kind == SetKind.EXCEPT ? 1 : operands.size() / 2;
        List<Plan> rest = converted.subList(splitIndex, converted.size());
        return createOperation(
                kind,
                isAll,
                List.of(
                        combine(kind, isAll, converted.subList(0, splitIndex)),
                        kind == SetKind.EXCEPT ? combine(SetKind.UNION, true, rest) : combine(kind, isAll, rest)));
    }

    /** Returns whether the conversion of the first two operands to type can make different values equal. */
    private static boolean canMergeValues(List<Plan> operands, int columnIndex, SqlType type) {
        return !type.isExactNumber()
                && operands.subList(0, 2).stream()
                        .map(operand -> operand.values().get(columnIndex).type())
                        .noneMatch(operandType -> operandType.kind() == type.kind());
    }

    /** Gives each operand its value of each column. */
    private static List<Plan> selectOperands(List<Plan> operands, List<List<Expression>> columns) {
        return IntStream.range(0, operands.size())
                .mapToObj(index -> new Plan(
                        operands.get(index).relation(),
                        operands.getFirst().names(),
                        columns.stream().map(column -> column.get(index)).toList()))
                .toList();
    }

    /** Only a UNION may have more than two operands. */
    private Plan createOperation(SetKind kind, boolean isAll, List<Plan> operands) {
        Plan first = operands.getFirst();

        if (first.values().isEmpty()) {
            throw unsupported("a set operation without columns");
        }

        List<List<Expression>> columns = new ArrayList<>();
        List<Column> output = new ArrayList<>();
        Function<List<Expression>, Expression> addColumn = column -> {
            columns.add(column);
            output.add(context.createColumn(column.getFirst().type()));
            return output.getLast();
        };
        List<Expression> values = new ArrayList<>();
        for (int index = 0; index < first.values().size(); index++) {
            List<Expression> column = convertColumn(kind, operands, index);
            if (column.getFirst().type().kind() == Kind.NUMERIC
                    && !Conditionals.haveOneScale(column)
                    && Conditionals.findCommonExactType(column).isPresent()) {
                values.add(MixedScale.of(
                        addColumn.apply(Comparisons.toCommonKeys(column)),
                        addColumn.apply(
                                column.stream().map(MixedScale::getScale).toList())));
            } else {
                values.add(addColumn.apply(Conditionals.convertToOneType(kind.name(), column)));
            }
            int columnIndex = index;
            BindingSession.recordModifierSources(
                    values.getLast(),
                    operands.stream()
                            .map(operand -> operand.values().get(columnIndex))
                            .toList());
        }

        boolean needsKeys = values.stream().anyMatch(value -> Comparisons.needsKey(value.type()));
        boolean isTagged = needsKeys && kind != SetKind.UNION;
        Expression isLeft = isTagged
                ? addColumn.apply(List.of(ExpressionFactory.TRUE, ExpressionFactory.FALSE))
                : ExpressionFactory.TRUE;
        boolean prefersFirstOperand = kind == SetKind.UNION
                && !isAll
                && values.stream().anyMatch(value -> value.type().equals(Types.CHARACTER));
        Expression operandIndex = prefersFirstOperand
                ? addColumn.apply(IntStream.range(0, operands.size())
                        .<Expression>mapToObj(ExpressionFactory::literal)
                        .toList())
                : literal(0);
        List<Relation> inputs = selectOperands(operands, columns).stream()
                .map(operand -> operand.materialize(context).relation())
                .toList();
        Plan plan = new Plan(
                Relations.createSetOperation(
                        needsKeys ? SetKind.UNION : kind, needsKeys || isAll, inputs, output, context::createColumn),
                first.names(),
                values);
        if (isTagged) {
            return filterTagged(plan, isLeft, kind, isAll);
        }
        if (prefersFirstOperand) {
            return keepFirstRows(plan, operandIndex);
        }
        return needsKeys && !isAll ? GroupBuilder.removeDuplicates(context, plan) : plan;
    }

    /** Of equal rows, keeps one with the least operandIndex, so that a character value has the padding of that operand. */
    private Plan keepFirstRows(Plan union, Expression operandIndex) {
        List<Expression> indexedValues = Predicates.concat(union.values(), List.of(operandIndex));
        Plan distinct = GroupBuilder.removeDuplicates(
                context,
                new Plan(union.relation(), Predicates.concat(union.names(), List.of("operand_index")), indexedValues));
        List<Expression> values = distinct.values().subList(0, union.values().size());
        WindowCalls windows = new WindowCalls(context);
        Expression number = windows.add(
                "row_number",
                List.of(),
                new WindowCalls.Over(
                        values, List.of(new SortKey(distinct.values().getLast(), false, false)), null),
                SqlType.BIGINT);
        return new Plan(
                new Relation.Filter(windows.attachTo(distinct.relation()), compare("=", number, literal(1))),
                union.names(),
                values);
    }

    /** PostgreSQL resolves the type for one operand after another, so an early value can be converted several times. */
    private static List<Expression> convertColumn(SetKind kind, List<Plan> operands, int index) {
        List<Expression> values =
                new ArrayList<>(List.of(operands.getFirst().values().get(index)));
        for (Plan operand : operands.subList(1, operands.size())) {
            Expression value = operand.values().get(index);
            boolean needsConversion = Types.isUnknown(value.type())
                    || !value.type().equals(values.getLast().type());
            values.add(value);
            if (needsConversion || values.size() == 2) {
                values = new ArrayList<>(Conditionals.convertToCommonType(kind.name(), values));
            }
        }
        return values;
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
