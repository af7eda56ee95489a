package dev.carpool.storage.schema;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.syntax.Token;
import dev.carpool.core.syntax.TypeName;
import dev.carpool.storage.value.ArrayText;
import dev.carpool.storage.value.ValueParser;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a DEFAULT that consists of literals, casts, arrays and the operators +, -, * and ||, as PostgreSQL would. One that
 * calls a function, such as now() or nextval(), is no constant.
 */
final class ConstantDefaults {
    private static final SqlType NUMERIC = SqlType.numeric(0, SqlType.VARIABLE_SCALE);
    private static final SqlType BPCHAR = SqlType.character(ValueParser.MAX_TEXT_LENGTH);
    private static final Pattern RELATIVE_TIME = Pattern.compile("(?i)\\s*(now|today|tomorrow|yesterday)\\b.*");

    private final DdlCursor tokens;
    private final ColumnTypes types;
    private boolean isConstant = true;
    private @Nullable String error;

    /** A value in PostgreSQL's text format. An untyped literal has no type. */
    private record Value(@Nullable String text, @Nullable SqlType type) {
        static final Value NULL = new Value(null, null);
    }

    private ConstantDefaults(DdlCursor tokens, ColumnTypes types) {
        this.tokens = tokens;
        this.types = types;
    }

    /**
     * Returns the value of the constant at the cursor, which does not move.
     *
     * @throws CarpoolException for any other expression, and for a value that the column cannot hold
     */
    static ColumnSchema.DefaultValue evaluateDefault(DdlCursor cursor, ColumnTypes types, ColumnDefinition column) {
        ConstantDefaults parser = new ConstantDefaults(cursor.copyListItem(), types);
        Value value = parser.castValue(parser.readExpression(), column, false);
        if (parser.isConstant && parser.tokens.isAtAny("to")) {
            throw new CarpoolException(
                    ErrorCode.FEATURE_NOT_SUPPORTED, "Carpool does not evaluate a range of interval fields");
        }
        if (!parser.isConstant || !ColumnDefinition.isConstraintStartOrEnd(parser.tokens.peek())) {
            throw new CarpoolException(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "Carpool evaluates only literals, casts, arrays and the operators +, -, * and ||");
        }
        if (parser.error != null) {
            throw new CarpoolException(ErrorCode.FEATURE_NOT_SUPPORTED, parser.error);
        }
        return new ColumnSchema.DefaultValue(value.text);
    }

    private Value readExpression() {
        Value value = readSum();
        while (isConstant && tokens.peek().type() == Token.Type.OPERATOR) {
            value = applyOperator(tokens.next().text(), value, readSum());
        }
        return value;
    }

    private Value readSum() {
        Value value = readProduct();
        while (isConstant && tokens.isAtAny("+", "-")) {
            value = applyOperator(tokens.next().text(), value, readProduct());
        }
        return value;
    }

    private Value readProduct() {
        Value value = readSigned();
        while (isConstant && tokens.isAtAny("*")) {
            value = applyOperator(tokens.next().text(), value, readSigned());
        }
        return value;
    }

    private Value readSigned() {
        if (tokens.isAtAny("+", "-")) {
            String sign = tokens.next().text();
            Value value = readSigned();
            boolean isDecimalZero =
                    isDecimal(value.type) && value.text != null && value.text.matches("(?i)[0.]+(e.*)?");
            return isNumber(value.type) && value.text != null && value.text.matches("[\\d.].*") && !isDecimalZero
                    ? new Value(sign + value.text, value.type)
                    : applyOperator(sign, new Value("0", NUMERIC), value);
        }
        Value value = readPrimary();
        while (isConstant && tokens.accept("::")) {
            value = castValue(value, types.readType(tokens), true);
        }
        return value;
    }

    private Value readPrimary() {
        if (tokens.peek().type() == Token.Type.NUMBER || tokens.peek().type() == Token.Type.STRING) {
            Token literal = tokens.next();
            return new Value(literal.text(), literal.type() == Token.Type.NUMBER ? NUMERIC : null);
        }
        if (tokens.isAtAny("true", "false")) {
            return new Value(tokens.next().text(), SqlType.BOOLEAN);
        }
        if (tokens.accept("null")) {
            return Value.NULL;
        }
        if (tokens.accept("(")) {
            Value value = readExpression();
            isConstant &= tokens.accept(")");
            return value;
        }
        if (tokens.accept("cast", "(")) {
            Value value = readExpression();
            isConstant &= tokens.accept("as");
            value = isConstant ? castValue(value, types.readType(tokens), true) : value;
            isConstant &= tokens.accept(")");
            return value;
        }
        if (tokens.accept("array", "[")) {
            // No site holds an array with several dimensions.
            isConstant &= !tokens.isAtAny("array");
            List<Value> elements = tokens.isAtAny("]") ? List.of() : tokens.parseList(this::readExpression);
            isConstant &= tokens.accept("]");
            return new Value(
                    ArrayText.format(
                            elements.stream()
                                    .map(ConstantDefaults::getElementText)
                                    .toList(),
                            Object::toString),
                    null);
        }
        return readTypedLiteral();
    }

    /** Reads a form such as {@code DATE '2026-01-01'}. Anything else that starts with a name is not a constant. */
    private Value readTypedLiteral() {
        try {
            ColumnDefinition type = types.readType(tokens);
            if (tokens.peek().type() == Token.Type.STRING) {
                String text = tokens.next().text();
                String unit = TypeName.isIntervalField(tokens.peek())
                        ? " " + tokens.next().text()
                        : "";
                return castValue(new Value(text + unit, null), type, true);
            }
        } catch (CarpoolException e) {
            // The arguments of a function are no type modifiers.
        }
        isConstant = false;
        return Value.NULL;
    }

    private Value applyOperator(String operator, Value left, Value right) {
        if (left.text == null || right.text == null) {
            // NULL leaves an array unchanged.
            isConstant &= !String.valueOf(left.text).startsWith("{")
                    && !String.valueOf(right.text).startsWith("{");
            return Value.NULL;
        }
        if (operator.equals("||") && isText(left.type) && isText(right.type) && !left.text.startsWith("{")) {
            return new Value(
                    convertText(left.text, left.type, SqlType.TEXT, false)
                            + convertText(right.text, right.type, SqlType.TEXT, false),
                    SqlType.TEXT);
        }
        if (!isDecimal(left.type)
                || !isDecimal(right.type)
                || !Set.of("+", "-", "*").contains(operator)) {
            return refuse("Carpool does not evaluate its operator " + operator);
        }
        BigDecimal first = new BigDecimal(left.text.strip());
        BigDecimal second = new BigDecimal(right.text.strip());
        BigDecimal result = operator.equals("*")
                ? first.multiply(second)
                : first.add(operator.equals("-") ? second.negate() : second);
        return new Value(result.toPlainString(), NUMERIC);
    }

    /** Keeps the written text of a value that its type holds exactly. Of the types that Carpool lacks, it accepts bpchar and name. */
    private Value castValue(Value value, ColumnDefinition target, boolean isExplicit) {
        SqlType type = target.type;
        String text = value.text;
        if (text == null) {
            return value;
        }
        if (type == null) {
            String item = String.valueOf(target.unsupportedItem);
            if (item.matches("(?i)type (pg_catalog\\.)?(bpchar|n)") && isText(value.type)) {
                return new Value(text, BPCHAR);
            }
            return item.matches("(?i)type (pg_catalog\\.)?(bpchar|name|n|char|character)(\\[])?")
                    ? value
                    : refuse("it uses the " + item);
        }
        if (type.kind().name().matches("DATE|TIME.*")
                && RELATIVE_TIME.matcher(text).matches()) {
            isConstant = false;
            return Value.NULL;
        }
        try {
            String converted = type.isArray()
                    ? convertArray(text, type.toElementType(), isExplicit)
                    : convertText(text, value.type, type, isExplicit);
            String canonical = ValueParser.parse(converted, type);
            return target.timePrecision == null || ValueParser.fitsTimePrecision(canonical, target.timePrecision)
                    ? new Value(converted, type)
                    : refuse("it has more fractional digits than its type");
        } catch (CarpoolException e) {
            return refuse(String.valueOf(e.getMessage()));
        }
    }

    /** An array has no type here, so an element loses the padding or exponent that its type would not print. */
    private static @Nullable String getElementText(Value element) {
        if (element.text == null || element.type == null) {
            return element.text;
        }
        boolean hasExponent = isDecimal(element.type) && element.text.matches("(?i).*e.*");
        return element.type.isBlankPadded() || hasExponent
                ? ValueParser.parse(element.text, element.type)
                : element.text;
    }

    private static String convertArray(String text, SqlType elementType, boolean isExplicit) {
        List<@Nullable Object> converted =
                ArrayText.parse(text, element -> convertText(element, null, elementType, isExplicit));
        return converted.equals(ArrayText.parse(text, element -> element))
                ? text
                : ArrayText.format(converted, Object::toString);
    }

    private static String convertText(String text, @Nullable SqlType from, SqlType to, boolean isExplicit) {
        if (to.isString()) {
            if (from != null
                    && !isText(from)
                    && !isDecimal(from)
                    && !from.equals(SqlType.BOOLEAN)
                    && from.findEnumLabels().isEmpty()) {
                throw new CarpoolException(
                        ErrorCode.FEATURE_NOT_SUPPORTED,
                        "Carpool does not cast %s to text".formatted(from.getPostgresName()));
            }
            String printed =
                    from == null || (from.equals(BPCHAR) && to.isBlankPadded()) ? text : ValueParser.parse(text, from);
            boolean isTruncated =
                    isExplicit && to.precision() > 0 && printed.codePointCount(0, printed.length()) > to.precision();
            return isTruncated ? printed.substring(0, printed.offsetByCodePoints(0, to.precision())) : printed;
        }
        if (SqlType.JSONB.equals(from) && to.equals(SqlType.JSON)) {
            return ValueParser.parse(text, SqlType.JSONB);
        }
        if (!isNumber(to) || !text.strip().matches("[+-]?[\\d.].*")) {
            return text;
        }
        BigDecimal number = new BigDecimal(ValueParser.parse(text, NUMERIC));
        boolean isFromFloat = isNumber(from) && !isDecimal(from);
        boolean isFromReal = from != null && from.kind() == SqlType.Kind.REAL;
        if (isFromFloat && to.kind() == SqlType.Kind.NUMERIC) {
            // PostgreSQL keeps only the digits that every float of the type has.
            BigDecimal digits = new BigDecimal(
                    isFromReal ? number.floatValue() : number.doubleValue(),
                    new MathContext(isFromReal ? 6 : 15, RoundingMode.HALF_EVEN));
            return convertText(digits.stripTrailingZeros().toPlainString(), NUMERIC, to, isExplicit);
        }
        if (to.isExactNumber()) {
            BigDecimal rounded = number.setScale(
                    to.scale(), isFromFloat && to.isInteger() ? RoundingMode.HALF_EVEN : RoundingMode.HALF_UP);
            return rounded.compareTo(number) == 0 && !text.matches("(?i).*e.*") ? text : rounded.toPlainString();
        }
        if (to.kind() == SqlType.Kind.NUMERIC) {
            return from != null && from.isExactNumber() ? ValueParser.parse(text, from) : text;
        }
        String rounded = to.kind() == SqlType.Kind.REAL
                ? Float.toString(number.floatValue())
                : Double.toString(isFromReal ? number.floatValue() : number.doubleValue());
        return rounded.contains("Infinity") || new BigDecimal(rounded).compareTo(number) == 0 ? text : rounded;
    }

    private Value refuse(String reason) {
        error = Objects.requireNonNullElse(error, reason);
        return Value.NULL;
    }

    private static boolean isText(@Nullable SqlType type) {
        return type == null || type.isString();
    }

    private static boolean isDecimal(@Nullable SqlType type) {
        return type != null && (type.isInteger() || type.kind() == SqlType.Kind.NUMERIC);
    }

    private static boolean isNumber(@Nullable SqlType type) {
        return isDecimal(type)
                || (type != null && (type.kind() == SqlType.Kind.REAL || type.kind() == SqlType.Kind.DOUBLE));
    }
}
