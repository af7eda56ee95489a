package dev.carpool.site.segment;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.core.expression.Expressions;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Functions of a column that have few values, and that can replace the column as the operand of some operations. A
 * base aggregate that groups by {@code sign(quantity)} thereby serves {@code quantity < 0}.
 */
public final class Coarsenings {
    private static final Set<String> COMPARISONS = Set.of("=", "<>", "<", "<=", ">", ">=");
    private static final Pattern HOUR_OR_COARSER =
            Pattern.compile("(extract|date_trunc)_(hour|day|dow|isodow|doy|week|month|quarter|year|isoyear)");
    private static final Pattern WHOLE_HOUR = Pattern.compile("\\d{4}-\\d\\d-\\d\\d( \\d\\d:00:00(\\.0*)?)?");
    private static final Pattern ZERO = Pattern.compile("0+(\\.0*)?");

    private Coarsenings() {}

    static boolean hasSign(SqlType type) {
        return type.isExactNumber() && (type.kind() != SqlType.Kind.NUMERIC || type.precision() > type.scale());
    }

    static Expression createSign(Column column) {
        String template = "CAST(sign({0}) AS %s)".formatted(column.type().getDuckDbType());
        return new Call("sign", template, List.of(column), column.type(), false);
    }

    static Expression createHour(Column column) {
        return new Call("date_trunc_hour", "date_trunc('hour', {0})", List.of(column), column.type(), false);
    }

    /** Returns an expression that is NULL exactly if the column is. */
    static Expression createNullIndicator(Column column) {
        return column.type().kind() == SqlType.Kind.NUMERIC && hasSign(column.type())
                ? createSign(column)
                : new Call(
                        "case",
                        "(CASE WHEN {0} THEN {1} ELSE {2} END)",
                        List.of(
                                Expressions.isNotNull(column),
                                new Literal("true", SqlType.BOOLEAN),
                                new Literal(null, SqlType.BOOLEAN)),
                        SqlType.BOOLEAN,
                        false);
    }

    /** Returns an equivalent expression in which coarsenings replace columns wherever they can. */
    public static Expression rewrite(Expression expression) {
        if (expression instanceof Call call) {
            List<Expression> arguments = call.arguments();
            if (arguments.size() == 1 && arguments.getFirst() instanceof Column column) {
                if (call.name().equals("is_null") || call.name().equals("is_not_null")) {
                    return call.mapChildren(_ -> createNullIndicator(column));
                }
                if (column.type().equals(SqlType.TIMESTAMP)
                        && (HOUR_OR_COARSER.matcher(call.name()).matches()
                                || call.template().equals("CAST({0} AS DATE)"))) {
                    return call.mapChildren(_ -> createHour(column));
                }
            }
            if (isHourBound(call)) {
                return call.mapChildren(argument -> argument instanceof Column column ? createHour(column) : argument);
            }
            if (COMPARISONS.contains(call.name()) && arguments.stream().anyMatch(Coarsenings::isZero)) {
                return call.mapChildren(argument -> argument instanceof Column column && hasSign(column.type())
                        ? createSign(column)
                        : rewrite(argument));
            }
        }
        return expression.mapChildren(Coarsenings::rewrite);
    }

    public static Measure rewrite(Measure measure) {
        return measure.filter().isEmpty()
                ? measure
                : new Measure(measure.kind(), measure.arguments(), rewrite(measure.filter()));
    }

    /** The keys and measures of the result may be in another order, and fewer. */
    public static AggregateDefinition rewrite(AggregateDefinition definition) {
        if (definition.determinedKeys().isEmpty()
                && definition
                        .streamExpressions()
                        .allMatch(expression -> rewrite(expression).equals(expression))) {
            return definition;
        }
        return new AggregateDefinition(
                definition.source(),
                rewrite(definition.predicate()),
                rewrite(definition.keys()),
                definition.measures().stream().map(Coarsenings::rewrite).toList());
    }

    private static List<Expression> rewrite(List<Expression> expressions) {
        return expressions.stream().map(Coarsenings::rewrite).toList();
    }

    /** Returns whether a call tests that a timestamp column is before a whole hour, or is not. */
    private static boolean isHourBound(Call call) {
        List<Expression> operands = switch (call.name()) {
            case "<", ">=" -> call.arguments();
            case ">", "<=" -> call.arguments().reversed();
            default -> List.of();
        };
        return operands.size() == 2
                && operands.stream().allMatch(operand -> operand.type().equals(SqlType.TIMESTAMP))
                && operands.getFirst() instanceof Column
                && operands.getLast() instanceof Literal(String text, SqlType _)
                && text != null
                && WHOLE_HOUR.matcher(text).matches();
    }

    private static boolean isZero(Expression expression) {
        return expression instanceof Literal(String text, SqlType type)
                && text != null
                && type.isExactNumber()
                && ZERO.matcher(text).matches();
    }
}
