package dev.carpool.sql.function;

import static dev.carpool.sql.function.ExpressionFactory.call;
import static dev.carpool.sql.function.ExpressionFactory.literal;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.SqlType.Kind;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.core.query.QueryContext;
import dev.carpool.sql.value.SystemTypes;
import dev.carpool.sql.value.Types;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/** Renders values in PostgreSQL's text output format. */
public final class TextFormat {
    /** The element kinds whose arrays are always held in their output format. */
    private static final Set<Kind> ARRAY_OUTPUT_KINDS = Set.of(
            Kind.TEXT, Kind.VARCHAR, Kind.SMALLINT, Kind.INTEGER, Kind.BIGINT, Kind.NUMERIC, Kind.DATE, Kind.UUID);

    private TextFormat() {}

    /** Returns a text expression. The context gives the time zone and the format of bytea. */
    public static Expression toText(Expression value, QueryContext context) {
        return new BindingSession(context).run(() -> toText(value));
    }

    /** Returns a text expression. A timestamptz is shown in the time zone of the current session. */
    static Expression toText(Expression input) {
        Expression value = ByteaFunctions.applyOutputFormat(input);
        SqlType type = value.type();
        if (type.isBlankPadded()) {
            return padCharacter(value);
        }
        if (SystemTypes.isVector(type)) {
            return call("array_to_string", value, literal(" "));
        }
        if (SystemTypes.isObjectId(type.isArray() ? type.toElementType() : type)) {
            return call("$output", value);
        }
        String template = switch (type.kind()) {
            case TEXT, VARCHAR ->
                type.isArray()
                                && !ARRAY_OUTPUT_KINDS.contains(
                                        type.toElementType().kind())
                        ? null
                        : "{0}";
            case BOOLEAN -> "left(CAST({0} AS VARCHAR), 1)";
            case NUMERIC -> getNumberTemplate(type);
            case SMALLINT, INTEGER, BIGINT, TIME, UUID -> "CAST({0} AS VARCHAR)";
            case DATE -> "replace(CAST({0} AS VARCHAR), '(BC)', 'BC')";
            case TIMESTAMP -> "regexp_replace(CAST({0} AS VARCHAR), ' \\(BC\\)(.*)', '\\1 BC')";
            case REAL, DOUBLE, TIMESTAMPTZ, INTERVAL -> null;
        };
        if (template == null || value instanceof Literal) {
            return call("$output", value);
        }
        return type.equals(SqlType.TEXT) ? value : new Call("to_text", template, List.of(value), SqlType.TEXT, false);
    }

    /** Restores the trailing spaces of a {@code character(n)} value. Other values are returned unchanged. */
    static Expression padCharacter(Expression value) {
        if (value.type().equals(Types.CHARACTER)) {
            return Casts.relabel(value, SqlType.TEXT);
        }
        return value.type().isBlankPadded()
                ? call("rpad", value, literal(value.type().precision()))
                : value;
    }

    /** Returns SQL that reads a value of type from textSql, which is DuckDB's own text of it. */
    public static String toParsingSql(String textSql, SqlType type) {
        // DuckDB writes up to ten digits of hours, but reads only nine before a colon. The sign of the
        // clock time also applies to the hours before it.
        return "CAST(%s AS %s)"
                .formatted(
                        type.kind() == Kind.INTERVAL
                                ? "regexp_replace(" + textSql + ", '(-?)(\\d+):', '\\2 hours \\100:')"
                                : textSql,
                        type.getDuckDbType());
    }

    /** DuckDB omits the zero before the point if a decimal type has no integer digits. */
    static String getNumberTemplate(SqlType type) {
        return type.scale() > 0 && type.scale() == type.precision()
                ? "replace(CAST({0} AS VARCHAR), '.', '0.')"
                : "CAST({0} AS VARCHAR)";
    }
}
