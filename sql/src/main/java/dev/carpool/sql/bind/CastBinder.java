package dev.carpool.sql.bind;

import static dev.carpool.core.ErrorCode.INVALID_PARAMETER_VALUE;
import static dev.carpool.core.ErrorCode.SYNTAX_ERROR;
import static dev.carpool.core.ErrorCode.UNDEFINED_OBJECT;
import static dev.carpool.sql.function.ExpressionFactory.call;
import static dev.carpool.sql.function.ExpressionFactory.cast;
import static dev.carpool.sql.function.ExpressionFactory.literal;
import static dev.carpool.sql.function.ExpressionFactory.nullOf;
import static dev.carpool.sql.value.SqlErrors.fail;
import static dev.carpool.sql.value.SqlErrors.unsupported;

import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.SqlType.Kind;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.sql.function.BindingSession;
import dev.carpool.sql.function.Casts;
import dev.carpool.sql.function.Literals;
import dev.carpool.sql.parser.Node;
import dev.carpool.sql.value.Interval;
import dev.carpool.sql.value.SystemTypes;
import dev.carpool.sql.value.Types;
import dev.carpool.storage.value.TimeUnit;
import java.util.List;
import java.util.Optional;

/** Binds a cast: resolves its type name and applies the modifiers. */
final class CastBinder {
    private static final int MAX_NUMERIC_PRECISION = 1000;

    private CastBinder() {}

    static Expression bind(Node.Cast cast, ExpressionBinder binder) {
        String name = cast.typeName();
        SqlType type = Types.findByName(name)
                .or(() -> binder.queries().getContext().findSystemObjects().flatMap(objects -> objects.findType(name)))
                .or(() -> findEnum(name, binder.queries().getContext().getCatalog()))
                .orElseThrow(() -> fail(UNDEFINED_OBJECT, "type \"%s\" does not exist or is not supported", name));
        if (cast.isArray()) {
            Expression array = bindArray(cast, Types.toArrayType(type), binder);
            if (!cast.modifiers().isEmpty()) {
                // The cast of one element checks the modifiers.
                applyModifiers(nullOf(type), type, cast);
                array = call(
                        "$fit_elements",
                        array,
                        literal(cast.modifiers().getFirst()),
                        literal(getScale(cast.modifiers())));
            }
            return recordModifiers(array, cast);
        }
        Expression value = binder.bind(cast.value());
        if (SystemTypes.isObjectId(type)) {
            return bindObjectId(value, type, binder);
        }
        TimeUnit unit = cast.intervalUnit();
        if (unit != null) {
            Expression interval = value instanceof Literal(String text, SqlType source)
                            && text != null
                            && source.equals(Types.UNKNOWN)
                    ? Literals.of(
                            BindingSession.parseLiteral(text, type, unit, spelling -> Interval.parse(spelling, unit)),
                            type)
                    : Casts.convert(value, type);
            return recordModifiers(
                    unit == TimeUnit.SECOND ? interval : call("date_trunc", literal(unit.getName()), interval), cast);
        }
        return recordModifiers(applyModifiers(value, type, cast), cast);
    }

    private static Expression recordModifiers(Expression result, Node.Cast cast) {
        return replaceModifiers(result, getDeclaredModifiers(cast));
    }

    /** An expression can return its input column. A copy keeps the modifiers of that column's other uses. */
    static Expression replaceModifiers(Expression result, List<Integer> modifiers) {
        return BindingSession.recordModifiers(
                result instanceof Column column ? new Column(column.name(), column.type()) : result, modifiers);
    }

    /** Returns the modifiers that a column of the cast's type can record. */
    private static List<Integer> getDeclaredModifiers(Node.Cast cast) {
        if (cast.intervalUnit() != null) {
            return DeclaredTypes.getModifiers(cast.intervalUnit());
        }
        List<Integer> modifiers = cast.modifiers();
        if (modifiers.isEmpty() || cast.typeName().endsWith("char")) {
            return modifiers;
        }
        int precision = modifiers.getFirst();
        if (!cast.typeName().equals("numeric")) {
            return precision < Casts.MAX_TIME_PRECISION ? modifiers : List.of();
        }
        return List.of(precision, getScale(modifiers));
    }

    private static int getScale(List<Integer> modifiers) {
        return modifiers.size() > 1 ? modifiers.getLast() : 0;
    }

    /** Returns whether a {@link SqlType} can hold the modifiers of a numeric. */
    static boolean isExact(int precision, int scale) {
        return precision <= SqlType.MAX_PRECISION && scale >= 0 && scale <= precision;
    }

    private static Expression applyModifiers(Expression value, SqlType type, Node.Cast cast) {
        String name = cast.typeName();
        List<Integer> modifiers = cast.modifiers();
        if (modifiers.isEmpty()) {
            return Casts.convertExplicitly(value, type);
        }
        int first = modifiers.getFirst();
        return switch (modifiers.size() > (type.kind() == Kind.NUMERIC ? 2 : 1) ? "" : name) {
            case "numeric" -> bindNumeric(value, first, getScale(modifiers));
            case "varchar", "bpchar" -> {
                if (first < 1) {
                    throw fail(INVALID_PARAMETER_VALUE, "length for type %s must be at least 1", name);
                }
                yield Casts.convertExplicitly(
                        value, name.equals("bpchar") ? SqlType.character(first) : new SqlType(Kind.VARCHAR, first, 0));
            }
            case "time", "timestamp", "timestamptz", "interval" ->
                Casts.roundSeconds(Casts.convert(value, type), first);
            default -> throw fail(SYNTAX_ERROR, "invalid type modifiers %s for type \"%s\"", modifiers, name);
        };
    }

    private static Expression bindObjectId(Expression value, SqlType type, ExpressionBinder binder) {
        Expression target = Casts.convert(
                SystemTypes.isObjectId(value.type()) ? Casts.convert(value, SqlType.BIGINT) : value, SqlType.TEXT);
        return Casts.convert(
                binder.inlineSystemFunction("pg_resolve_object", List.of(literal(type.getPostgresName()), target))
                        .orElseThrow(),
                type);
    }

    private static Optional<SqlType> findEnum(String name, Catalog catalog) {
        List<SqlType> types = catalog.tables().stream()
                .flatMap(table -> table.columns().stream())
                .map(column -> column.type().isArray() ? column.type().toElementType() : column.type())
                .filter(type -> Types.isEnum(type) && type.getPostgresName().equals(name))
                .distinct()
                .toList();
        if (types.size() > 1) {
            throw unsupported("a cast to %s, which is the name of several enums,".formatted(name));
        }
        return types.stream().findFirst();
    }

    private static Expression bindNumeric(Expression value, int precision, int scale) {
        if (precision < 1 || precision > MAX_NUMERIC_PRECISION || Math.abs(scale) > MAX_NUMERIC_PRECISION) {
            throw fail(
                    INVALID_PARAMETER_VALUE,
                    "NUMERIC precision %d or scale %d is outside the limit of %d",
                    precision,
                    scale,
                    MAX_NUMERIC_PRECISION);
        }
        if (isExact(precision, scale)) {
            return Casts.convert(value, SqlType.numeric(precision, scale));
        }
        return call("$fit", Casts.convert(value, Types.NUMERIC), literal(precision), literal(scale));
    }

    private static Expression bindArray(Node.Cast cast, SqlType type, ExpressionBinder binder) {

        if (!(cast.value() instanceof Node.Construct(Node.Form form, List<Node> elements)) || form != Node.Form.ARRAY) {
            return Casts.convert(binder.bind(cast.value()), type);
        }
        if (elements.isEmpty()) {
            return Literals.of(List.of(), type);
        }
        return ExpressionBinder.createArray(elements.stream()
                .map(element -> Casts.convertExplicitly(binder.bind(element), Types.getElementType(type)))
                .toList());
    }
}
