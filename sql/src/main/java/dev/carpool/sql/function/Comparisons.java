package dev.carpool.sql.function;

import static dev.carpool.core.ErrorCode.UNDEFINED_FUNCTION;
import static dev.carpool.sql.function.ExpressionFactory.and;
import static dev.carpool.sql.function.ExpressionFactory.call;
import static dev.carpool.sql.function.ExpressionFactory.cast;
import static dev.carpool.sql.function.ExpressionFactory.coalesce;
import static dev.carpool.sql.function.ExpressionFactory.isNull;
import static dev.carpool.sql.function.ExpressionFactory.literal;
import static dev.carpool.sql.function.ExpressionFactory.nullOf;
import static dev.carpool.sql.function.ExpressionFactory.or;
import static dev.carpool.sql.value.SqlErrors.fail;
import static java.util.Objects.requireNonNull;

import dev.carpool.core.Lists;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.SqlType.Kind;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.core.expression.Expressions;
import dev.carpool.sql.plan.Relation.SortKey;
import dev.carpool.sql.value.DateTimes;
import dev.carpool.sql.value.Interval;
import dev.carpool.sql.value.Numerics;
import dev.carpool.sql.value.TypedText;
import dev.carpool.sql.value.Types;
import dev.carpool.sql.value.Values;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Comparisons, and the keys by which DuckDB compares values in PostgreSQL's order. */
public final class Comparisons {
    private static final Map<String, String> NEGATED =
            Map.of("=", "<>", "<>", "=", "<", ">=", ">=", "<", ">", "<=", "<=", ">");
    private static final Map<String, String> MIRRORED = Map.of("<", ">", ">", "<", "<=", ">=", ">=", "<=");

    private Comparisons() {}

    /** Returns the operator that gives the same result with its operands swapped. */
    public static String mirror(String operator) {
        return MIRRORED.getOrDefault(operator, operator);
    }

    public static boolean isComparison(String operator) {
        return NEGATED.containsKey(operator);
    }

    /** Returns whether DuckDB's equality on the type's representation differs from PostgreSQL's. */
    public static boolean needsKey(SqlType type) {
        return Types.isVariableScale(type)
                || type.isArray()
                || type.kind() == Kind.INTERVAL
                || type.equals(Types.CHARACTER)
                || Types.isJson(type);
    }

    /** Returns an expression that DuckDB groups as PostgreSQL does the value. */
    public static Expression toKey(Expression value) {
        Expression exact = MixedScale.getValue(Casts.resolveUnknown(value));
        return needsKey(exact.type()) ? toTextKey(exact) : exact;
    }

    /** Returns an expression that DuckDB sorts as PostgreSQL does the value. */
    static Expression toOrderKey(Expression value) {
        return Types.isEnum(value.type()) ? EnumFunctions.toPosition(value) : toKey(value);
    }

    /** Applies {@link #toOrderKey} to the sort keys, and drops the constant ones. */
    public static List<SortKey> toKeys(List<SortKey> keys) {
        return keys.stream()
                .map(key -> new SortKey(toOrderKey(key.value()), key.isDescending(), key.isNullsFirst()))
                .filter(key -> !(key.value() instanceof Literal))
                .toList();
    }

    /** Returns text that is never NULL, and is equal for two rows exactly if they are not distinct. */
    public static Expression toRowKey(List<? extends Expression> values) {
        return call("$array", values.stream().map(Comparisons::toTextKey).toArray(Expression[]::new));
    }

    static Expression toTextKey(Expression value) {
        checkComparable(value.type());
        // A call takes its argument as text, so a character value loses its padding.
        return call("$sort_key", value);
    }

    public static boolean isComparable(SqlType type) {
        return !Objects.equals(type.encodedType(), SqlType.JSON.encodedType());
    }

    static void checkComparable(SqlType type) {
        if (!isComparable(type)) {
            throw fail(
                    UNDEFINED_FUNCTION,
                    "could not identify an equality or ordering operator for type %s",
                    type.getPostgresName());
        }
    }

    /** Returns keys of one type for values of a common type. */
    public static List<Expression> toCommonKeys(List<Expression> values) {
        SqlType common = Types.removeModifiers(values.getFirst().type());
        SqlType type = common.kind() == Kind.NUMERIC
                ? Conditionals.findCommonExactType(values).orElse(common)
                : common;
        return values.stream()
                .map(MixedScale::getValue)
                .map(value -> needsKey(type) ? toTextKey(value) : toOrderKey(cast(value, type)))
                .toList();
    }

    static Optional<Expression> findNegation(Call call) {
        return Optional.ofNullable(NEGATED.get(call.name()))
                .map(operator -> createCall(
                        operator, call.arguments().getFirst(), call.arguments().getLast()));
    }

    static SqlType getOperandType(String operator, SqlType left, SqlType right) {
        SqlType common = Types.findCommonType(List.of(left, right))
                .orElseThrow(() -> OverloadResolver.createUndefinedError(operator, List.of(left, right)));
        checkComparable(common);
        boolean isMixed = !Types.isUnknown(left) && !Types.isUnknown(right) && left.kind() != right.kind();
        return common.kind() == Kind.REAL && isMixed ? SqlType.DOUBLE : common;
    }

    static Expression create(String operator, Expression leftOperand, Expression rightOperand) {
        SqlType type = getOperandType(operator, leftOperand.type(), rightOperand.type());
        Expression left = MixedScale.getValue(Casts.convert(leftOperand, type));
        Expression right = MixedScale.getValue(Casts.convert(rightOperand, type));
        if (ignoresTrailingSpaces(leftOperand.type(), rightOperand.type())) {
            right = call("rtrim", right);
        } else if (ignoresTrailingSpaces(rightOperand.type(), leftOperand.type())) {
            left = call("rtrim", left);
        }
        if (Literals.isNull(left) || Literals.isNull(right)) {
            return nullOf(SqlType.BOOLEAN);
        }
        Object leftValue = Literals.findValue(left);
        Object rightValue = Literals.findValue(right);
        if (leftValue != null && rightValue != null) {
            int order = Values.compare(leftValue, rightValue);
            return literal(operator.contains(order < 0 ? "<" : order == 0 ? "=" : ">"));
        }
        if (leftValue != null) {
            return create(mirror(operator), right, left);
        }
        if (rightValue instanceof LocalDateTime timestamp && Casts.isCast(left)) {
            Optional<Expression> narrowed = narrowTimestampComparison(operator, left, timestamp);
            if (narrowed.isPresent()) {
                return narrowed.get();
            }
        }
        Expression value = left;
        Expression bound = right;
        UnaryOperator<Expression> compareDirectly = operand -> compareOperands(operator, operand, bound, type);
        return QuotientComparisons.findComparison(operator, value, bound, compareDirectly)
                .orElseGet(() -> compareDirectly.apply(value));
    }

    private static Expression compareOperands(String operator, Expression left, Expression right, SqlType type) {
        if (left.type().isExactNumber() && right.type().isExactNumber()) {
            return createExact(operator, Casts.removeWidening(left), Casts.removeWidening(right));
        }
        if (type.isString() || (Types.isEnum(type) && !MIRRORED.containsKey(operator))) {
            return createCall(operator, left, right);
        }
        List<Expression> keys = toCommonKeys(List.of(left, right));
        return createCall(operator, keys.getFirst(), keys.getLast());
    }

    /** An untyped literal or a varchar is compared with a character value as character, but text is not. */
    private static boolean ignoresTrailingSpaces(SqlType type, SqlType other) {
        return type.isBlankPadded()
                && !other.isBlankPadded()
                && (Types.isUnknown(other) || other.kind() == Kind.VARCHAR);
    }

    private static Expression createExact(String operator, Expression left, Expression right) {
        BigDecimal number = Literals.findNumber(right);
        if (number != null) {
            Optional<Literal> fitted = Casts.findExactLiteral(number, left.type());
            if (fitted.isPresent()) {
                return createCall(operator, left, fitted.get());
            }
        } else if (Types.isInteger(left.type()) && Types.isInteger(right.type())) {
            return createCall(operator, left, right);
        }
        List<Expression> keys =
                toCommonKeys(List.of(Casts.convert(left, Types.NUMERIC), Casts.convert(right, Types.NUMERIC)));
        return createCall(operator, keys.getFirst(), keys.getLast());
    }

    /** Compares the input of a cast from date or timestamp instead of its result, which exposes date ranges. */
    private static Optional<Expression> narrowTimestampComparison(
            String operator, Expression cast, LocalDateTime bound) {
        Expression input = cast.getChildren().getFirst();
        if (input.type().kind() == Kind.DATE && cast.type().kind() == Kind.TIMESTAMP) {
            Literal date = Literals.of(bound.toLocalDate(), SqlType.DATE);
            if (bound.toLocalTime().equals(LocalTime.MIDNIGHT)) {
                return Optional.of(create(operator, input, date));
            }
            return MIRRORED.containsKey(operator)
                    ? Optional.of(create(operator.startsWith("<") ? "<=" : ">", input, date))
                    : Optional.empty();
        }
        ZoneId zone = BindingSession.getZone();
        // The conversion is not monotonic near an offset transition.
        boolean isMonotonic =
                DateTimes.getOffset(bound.minusHours(3), zone).equals(DateTimes.getOffset(bound.plusHours(3), zone));
        if (input.type().kind() == Kind.TIMESTAMP && cast.type().kind() == Kind.TIMESTAMPTZ && isMonotonic) {
            return Optional.of(create(operator, input, Literals.of(DateTimes.toLocal(bound, zone), SqlType.TIMESTAMP)));
        }
        return Optional.empty();
    }

    private static Expression createCall(String operator, Expression left, Expression right) {
        Expression typedRight = right instanceof Literal literal && right.type().isString()
                ? new Literal(literal.text(), left.type())
                : right;
        return new Call(operator, "({0} " + operator + " {1})", List.of(left, typedRight), SqlType.BOOLEAN, false);
    }

    public static Expression createNotDistinct(Expression left, Expression right) {
        SqlType type = getOperandType("=", left.type(), right.type());
        List<Expression> operands = List.of(Casts.convert(left, type), Casts.convert(right, type));
        if (Lists.anyMatch(operands, Literals::isNull)) {
            return and(Lists.map(operands, ExpressionFactory::isNull));
        }
        if (Lists.allMatch(operands, Literal.class::isInstance)) {
            return create("=", left, right);
        }
        if (left.type().isBlankPadded() || right.type().isBlankPadded()) {
            return coalesce(List.of(create("=", left, right), and(List.of(isNull(left), isNull(right)))));
        }
        return new Call(
                "is_not_distinct_from",
                "({0} IS NOT DISTINCT FROM {1})",
                toCommonKeys(operands),
                SqlType.BOOLEAN,
                false);
    }

    /** IN converts several constants to one type, where ANY does not. Among string types, that of the value wins. */
    static Expression createIn(Expression value, List<Expression> candidates) {
        List<Expression> constants = Lists.filter(candidates, Literal.class::isInstance);
        SqlType common = Types.findCommonType(Stream.concat(Stream.of(value), constants.stream())
                        .map(Expression::type)
                        .toList())
                .map(type -> type.isString() && value.type().isBlankPadded() ? Types.CHARACTER : type)
                .orElse(null);
        if (common == null || constants.size() < 2) {
            return createAnyEqual(value, candidates);
        }
        return createAnyEqual(value, Lists.map(candidates, candidate -> {
            if (!(candidate instanceof Literal) || (common.isString() && Types.isUnknown(candidate.type()))) {
                return candidate;
            }
            return common.isString() && !common.isBlankPadded()
                    ? ExpressionFactory.cast(candidate, SqlType.TEXT)
                    : Casts.convert(candidate, common);
        }));
    }

    /** Collects the equalities with literals into sorted lists. */
    public static Expression createAnyEqual(Expression value, List<Expression> candidates) {
        Map<Expression, Set<Expression>> literalsByOperand = new LinkedHashMap<>();
        List<Expression> terms = new ArrayList<>();
        for (Expression candidate : candidates) {
            Expression equality = create("=", value, candidate);
            if (equality.isCall("=") && equality.getChildren().getLast() instanceof Literal literal) {
                literalsByOperand
                        .computeIfAbsent(equality.getChildren().getFirst(), _ -> new HashSet<>())
                        .add(literal);
            } else {
                terms.add(equality);
            }
        }
        literalsByOperand.forEach((operand, literals) -> {
            List<Expression> arguments = new ArrayList<>(literals);
            arguments.sort(Comparator.comparing(literal -> requireNonNull(((Literal) literal).text())));
            arguments.addFirst(operand);
            String template = "({0} IN (" + Expressions.joinPlaceholders(1, arguments.size(), ", ") + "))";
            terms.addFirst(
                    literals.size() == 1
                            ? createCall("=", operand, arguments.getLast())
                            : new Call("in", template, arguments, SqlType.BOOLEAN, false));
        });
        return or(terms);
    }

    /** Returns text whose byte order is the order of the values. It contains no space. */
    static String computeSortKey(Object value) {
        return switch (value) {
            case BigDecimal number -> Numerics.toSortKey(number);
            case Long number -> Numerics.toSortKey(BigDecimal.valueOf(number));
            case Double number when Double.isFinite(number) -> Numerics.toSortKey(BigDecimal.valueOf(number));
            case Double number -> number < 0 ? "0" : "3" + number;
            case TypedText typed -> typed.getSortKey();
            case Interval interval -> Numerics.toSortKey(new BigDecimal(interval.getSpanMicros()));
            case List<?> elements ->
                elements.stream()
                        .map(element -> element == null ? "2" : "1" + computeSortKey(element) + "!")
                        .collect(Collectors.joining());
            default -> HexFormat.of().formatHex(value.toString().getBytes(StandardCharsets.UTF_8));
        };
    }
}
