package dev.carpool.sql.function;

import static dev.carpool.core.ErrorCode.DATATYPE_MISMATCH;
import static dev.carpool.sql.function.ExpressionFactory.cast;
import static dev.carpool.sql.function.ExpressionFactory.compare;
import static dev.carpool.sql.function.ExpressionFactory.nullOf;
import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.core.Lists;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.SqlType.Kind;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.core.expression.Expressions;
import dev.carpool.sql.value.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** CASE, COALESCE, NULLIF, GREATEST and LEAST, whose results keep the scale of the chosen argument. */
public final class Conditionals {
    private static final int MAX_COMMON_SCALE = 18;

    private Conditionals() {}

    /** Converts the values to their common type. Numerics keep their own precision and scale. */
    public static List<Expression> convertToCommonType(String construct, List<Expression> values) {
        List<SqlType> types = Lists.map(values, Expression::type);
        List<SqlType> usedTypes = values.stream()
                .filter(value -> !Literals.isNull(value))
                .map(Expression::type)
                .distinct()
                .toList();
        // Among string types the first one wins, and character values keep their own padding.
        if (Lists.allMatch(types, SqlType::isString)
                && types.stream()
                        .filter(type -> !Types.isUnknown(type))
                        .limit(1)
                        .anyMatch(SqlType::isBlankPadded)) {
            SqlType character = usedTypes.size() == 1 && usedTypes.getFirst().isBlankPadded()
                    ? usedTypes.getFirst()
                    : Types.CHARACTER;
            return Lists.map(values, value -> Casts.convert(value, character));
        }
        SqlType common = Types.findCommonType(types)
                .orElseThrow(() -> fail(
                        DATATYPE_MISMATCH,
                        "%s types %s cannot be matched",
                        construct,
                        types.stream()
                                .filter(type -> !Types.isUnknown(type))
                                .map(Types::describe)
                                .distinct()
                                .collect(Collectors.joining(" and "))));
        return Lists.map(
                values,
                value -> value.type().isBlankPadded()
                                || (common.isString() && value.type().kind() != common.kind())
                        ? cast(value, common)
                        : Casts.convert(value, common));
    }

    /** Converts the values to one exact type, which for numerics of several scales is the variable-scale one. */
    public static List<Expression> convertToOneType(String construct, List<Expression> values) {
        List<Expression> converted = convertToCommonType(construct, values);
        SqlType common = getSharedType(converted);
        SqlType type = common.kind() == Kind.NUMERIC && haveOneScale(converted)
                ? findCommonExactType(converted).orElse(common)
                : common;
        return Lists.map(converted, value -> cast(value, type));
    }

    /** Returns the common type of converted values, without modifiers unless it is a character type. */
    private static SqlType getSharedType(List<Expression> values) {
        SqlType type = values.getFirst().type();
        return type.isBlankPadded() ? type : Types.removeModifiers(type);
    }

    /** Returns the exact type that holds the {@link MixedScale#getValue} of all numerics, if there is one. */
    public static Optional<SqlType> findCommonExactType(List<Expression> values) {
        int integerDigits = 1;
        int scale = 0;
        for (Expression value : values) {
            if (Literals.isNull(value)) {
                continue;
            }
            if (!MixedScale.hasExactValue(value)) {
                return Optional.empty();
            }
            SqlType type = MixedScale.getValue(value).type();
            integerDigits = Math.max(integerDigits, type.getIntegerDigits());
            scale = Math.max(scale, type.scale());
        }
        boolean fits = integerDigits + scale <= SqlType.MAX_PRECISION || scale <= MAX_COMMON_SCALE;
        return fits ? Optional.of(Types.ofDigits(integerDigits, scale)) : Optional.empty();
    }

    /** Returns whether all numerics other than NULL have the same fixed scale. */
    public static boolean haveOneScale(List<Expression> values) {
        return values.stream().noneMatch(MixedScale::isPair)
                && values.stream()
                                .filter(value -> !Literals.isNull(value))
                                .map(value -> value.type().scale())
                                .distinct()
                                .count()
                        <= 1;
    }

    /**
     * Builds an expression that chooses one of the values, which have a common type.
     *
     * @param valueChooser builds the choice among expressions of one exact type
     * @param scaleChooser builds the same choice among the display scales
     */
    private static Expression choose(
            List<Expression> values,
            Function<List<Expression>, Expression> valueChooser,
            Function<List<Expression>, Expression> scaleChooser) {
        SqlType common = getSharedType(values);
        Optional<SqlType> exactType = common.kind() == Kind.NUMERIC ? findCommonExactType(values) : Optional.empty();
        if (exactType.isEmpty()) {
            return valueChooser.apply(Lists.map(values, value -> cast(value, common)));
        }
        Expression choice =
                valueChooser.apply(Lists.map(values, value -> cast(MixedScale.getValue(value), exactType.get())));
        return haveOneScale(values)
                ? choice
                : MixedScale.of(choice, scaleChooser.apply(Lists.map(values, MixedScale::getScale)));
    }

    static Expression createCase(List<Expression> arguments) {
        List<Expression> allResults = new ArrayList<>(List.of(arguments.getLast()));
        for (int index = 1; index < arguments.size(); index += 2) {
            allResults.add(arguments.get(index));
        }
        List<Expression> converted = convertToCommonType("CASE", allResults);
        List<Expression> conditions = new ArrayList<>();
        List<Expression> results = new ArrayList<>();
        Expression otherwise = converted.getFirst();
        for (int index = 1; index < converted.size(); index++) {
            Expression condition = arguments.get(2 * index - 2);
            if (condition.equals(ExpressionFactory.TRUE)) {
                otherwise = converted.get(index);
                break;
            }
            if (!(condition instanceof Literal)) {
                conditions.add(condition);
                results.add(converted.get(index));
            }
        }
        results.add(otherwise);
        return choose(
                results, values -> createTypedCase(conditions, values), scales -> createTypedCase(conditions, scales));
    }

    private static Expression createTypedCase(List<Expression> conditions, List<Expression> results) {
        if (conditions.isEmpty()
                || (results.getFirst() instanceof Literal && Lists.allMatch(results, results.getFirst()::equals))) {
            return results.getFirst();
        }
        List<Expression> arguments = new ArrayList<>();
        StringBuilder template = new StringBuilder("(CASE");
        for (int index = 0; index < conditions.size(); index++) {
            template.append(" WHEN {")
                    .append(2 * index)
                    .append("} THEN {")
                    .append(2 * index + 1)
                    .append('}');
            arguments.add(conditions.get(index));
            arguments.add(results.get(index));
        }
        template.append(" ELSE {").append(arguments.size()).append("} END)");
        arguments.add(results.getLast());
        return new Call(
                "case", template.toString(), arguments, results.getFirst().type(), false);
    }

    /** Returns the result of the first value that satisfies the condition, or else the last result. */
    private static Expression chooseFirst(
            List<Expression> values, UnaryOperator<Expression> condition, List<Expression> results) {
        List<Expression> arguments = new ArrayList<>();
        for (int index = 0; index < values.size() - 1; index++) {
            arguments.add(condition.apply(values.get(index)));
            arguments.add(results.get(index));
        }
        arguments.add(results.getLast());
        return createCase(arguments);
    }

    static Expression createCoalesce(List<Expression> arguments) {
        List<Expression> converted = convertToCommonType("COALESCE", arguments);
        List<Expression> values = new ArrayList<>();
        for (Expression value : converted) {
            if (!Literals.isNull(value) && (values.isEmpty() || !(values.getLast() instanceof Literal))) {
                values.add(value);
            }
        }
        if (values.size() <= 1) {
            return Casts.convertExplicitly(
                    values.isEmpty() ? converted.getFirst() : values.getFirst(), getSharedType(converted));
        }
        return choose(
                values,
                typed -> createVariadic("coalesce", typed),
                scales -> chooseFirst(values, ExpressionFactory::isNotNull, scales));
    }

    private static Expression createVariadic(String name, List<Expression> values) {
        String template = name + "(" + Expressions.joinPlaceholders(0, values.size(), ", ") + ")";
        if (values.stream().skip(1).anyMatch(Expressions::canFail)) {
            // DuckDB evaluates a repeated subexpression for all rows, even one that coalesce skips, unless it is in a
            // CASE.
            template = "(CASE WHEN true THEN " + template + " END)";
        }
        return new Call(name, template, values, values.getFirst().type(), false);
    }

    /** The name is {@code greatest} or {@code least}. */
    static Expression createExtreme(String name, List<Expression> arguments) {
        List<Expression> values = convertToCommonType(name.toUpperCase(Locale.ROOT), arguments);
        if (Lists.allMatch(values, Literal.class::isInstance)) {
            String operator = name.equals("greatest") ? ">" : "<";
            Expression extreme = values.stream()
                    .reduce((best, value) -> Literals.isNull(best)
                                    || compare(operator, value, best).equals(ExpressionFactory.TRUE)
                            ? value
                            : best)
                    .orElseThrow();
            return Casts.convertExplicitly(extreme, getSharedType(values));
        }
        Function<List<Expression>, Expression> chooseExtreme = results -> {
            List<Expression> keys = Comparisons.toCommonKeys(values);
            Expression extreme = createVariadic(name, keys);
            return chooseFirst(keys, key -> compare("=", key, extreme), results);
        };
        return choose(
                values,
                typed -> Comparisons.needsKey(typed.getFirst().type())
                                || Types.isEnum(typed.getFirst().type())
                                // DuckDB's function returns 0 for a real -0.
                                || typed.getFirst().type().kind() == SqlType.Kind.REAL
                        ? chooseExtreme.apply(typed)
                        : createVariadic(name, typed),
                chooseExtreme);
    }

    static Expression createNullIf(Expression value, Expression other) {
        Expression isEqual = compare("=", value, other);
        Expression result = convertToLeftOperand(value, other.type());
        if (MixedScale.isPair(result)) {
            return MixedScale.mapValue(result, exact -> createNullIf(exact, other));
        }
        return createCase(List.of(isEqual, nullOf(result.type()), result));
    }

    /** Converts the value to the left operand type of the equality operator that PostgreSQL chooses. */
    private static Expression convertToLeftOperand(Expression value, SqlType other) {
        SqlType type = value.type();
        if (type.isString() && other.isString()) {
            boolean comparesCharacters = (type.isBlankPadded() || other.isBlankPadded())
                    && !type.equals(SqlType.TEXT)
                    && !other.equals(SqlType.TEXT);
            if (comparesCharacters) {
                return type.isBlankPadded() ? value : Casts.convert(value, Types.CHARACTER);
            }
            return cast(value, SqlType.TEXT);
        }
        boolean hasMixedOperator = (Types.isInteger(type) && Types.isInteger(other))
                || type.kind() == Kind.REAL
                || Set.of(Kind.DATE, Kind.TIMESTAMP).contains(type.kind());
        return hasMixedOperator ? value : Casts.convert(value, Comparisons.getOperandType("=", type, other));
    }
}
