package dev.carpool.core.expression;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression.Call;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** Creates conditions that cannot fail, for the filters that the system adds by itself. */
public final class Conditions {
    private Conditions() {}

    public static Expression createCall(String name, String template, List<Expression> arguments) {
        return new Call(name, template, arguments, SqlType.BOOLEAN, false);
    }

    /** {@code values} is not empty. */
    public static Expression createIn(Expression key, List<? extends Expression> values) {
        return createCall(
                "in",
                "({0} IN (" + Expressions.joinPlaceholders(1, values.size() + 1, ", ") + "))",
                Stream.<Expression>concat(Stream.of(key), values.stream()).toList());
    }

    /** Combines at least one condition with the operator {@code and} or {@code or}. */
    public static Expression combine(String operator, List<Expression> conditions) {
        String separator = " " + operator.toUpperCase(Locale.ROOT) + " ";
        return conditions.size() == 1
                ? conditions.getFirst()
                : createCall(
                        operator,
                        "(" + Expressions.joinPlaceholders(0, conditions.size(), separator) + ")",
                        conditions);
    }
}
