package dev.carpool.sql.function;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.sql.value.Numerics;
import dev.carpool.sql.value.Types;
import dev.carpool.sql.value.Values;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** Converts between literals and the Java values of {@link Values}. */
public final class Literals {
    private Literals() {}

    /** Returns a literal. If type is an unconstrained numeric, the literal gets the fixed scale of its value. */
    public static Literal of(@Nullable Object value, SqlType type) {
        if (value == null) {
            return new Literal(null, type);
        }
        if (value instanceof BigDecimal number && Types.isVariableScale(type)) {
            BigDecimal normalized = Numerics.normalize(number);
            int precision = Math.max(normalized.precision(), normalized.scale() + 1);
            boolean fits = precision <= SqlType.MAX_PRECISION;
            return new Literal(
                    normalized.toPlainString(), fits ? SqlType.numeric(precision, normalized.scale()) : type);
        }
        return new Literal(Values.formatStored(value, type), type);
    }

    public static boolean isNull(Expression expression) {
        return expression instanceof Literal literal && literal.text() == null;
    }

    /** Returns the value of a non-null literal, and null for any other expression. */
    public static @Nullable Object findValue(Expression expression) {
        return expression instanceof Literal(String text, SqlType type) && text != null
                ? Values.parseStored(text, type)
                : null;
    }

    /** Returns the value of a non-null integer or numeric literal, and null for any other expression. */
    public static @Nullable BigDecimal findNumber(Expression expression) {
        return switch (findValue(expression)) {
            case Long number -> BigDecimal.valueOf(number);
            case BigDecimal number -> number;
            case null, default -> null;
        };
    }

    static boolean isNonZeroNumber(Expression expression) {
        return findValue(expression) instanceof Number number && number.doubleValue() != 0;
    }
}
