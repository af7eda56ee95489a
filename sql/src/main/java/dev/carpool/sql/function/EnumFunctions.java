package dev.carpool.sql.function;

import static dev.carpool.sql.function.ExpressionFactory.literal;
import static dev.carpool.sql.function.ExpressionFactory.nullOf;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.core.expression.Expressions;
import dev.carpool.sql.value.Types;
import java.util.List;
import java.util.stream.Stream;

/** The order of enums. A value is held as its label, and sorts by the position of that label. */
final class EnumFunctions {
    private EnumFunctions() {}

    static Expression toPosition(Expression value) {
        List<Expression> labels = getLabels(value.type());
        if (value instanceof Literal) {
            return Literals.isNull(value) ? nullOf(SqlType.INTEGER) : literal(labels.indexOf(value) + 1L);
        }
        return createCall("$enum_position", "list_position([%s], {0})", value, labels, SqlType.INTEGER);
    }

    static Expression fromPosition(Expression position, SqlType type) {
        return createCall("$enum_label", "list_extract(CAST([%s] AS VARCHAR[]), {0})", position, getLabels(type), type);
    }

    /** Returns the result of {@code enum_range}. */
    static Expression getRange(SqlType type) {
        return Literals.of(type.findEnumLabels().orElseThrow(), Types.toArrayType(type));
    }

    private static List<Expression> getLabels(SqlType type) {
        return type.findEnumLabels().orElseThrow().stream()
                .<Expression>map(label -> new Literal(label, type))
                .toList();
    }

    private static Expression createCall(
            String name, String template, Expression value, List<Expression> labels, SqlType type) {
        return new Call(
                name,
                template.formatted(Expressions.joinPlaceholders(1, labels.size() + 1, ", ")),
                Stream.concat(Stream.of(value), labels.stream()).toList(),
                type,
                false);
    }
}
