package dev.carpool.gateway.session;

import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.SqlType.Kind;
import dev.carpool.core.query.ResultColumn;
import dev.carpool.gateway.types.WireType;
import dev.carpool.sql.value.Numerics;
import dev.carpool.sql.value.Types;
import dev.carpool.sql.value.Types.Category;
import dev.carpool.sql.value.Values;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The rules by which a column of a saved or temporary table accepts values.
 *
 * @param typeSql the column's type, with its modifiers
 */
record TableColumn(ResultColumn definition, String typeSql, boolean isNullable) {
    String getName() {
        return definition.name();
    }

    SqlType getType() {
        return definition.type();
    }

    /** Returns a cast to this column. A cast would cut a long string, so strings become text. So do enums. {@link #parseValue} checks both. */
    String formatCast(String valueSql) {
        SqlType type = getType();
        String target = type.isArray() && hasMaxLength(type.toElementType())
                ? "text[]"
                : hasMaxLength(type) || WireType.of(type).isEnum() ? "text" : typeSql;
        return "CAST((%s) AS %s)".formatted(valueSql, target);
    }

    /** Throws where {@link #formatCast} would apply a cast that an assignment lacks. A string can be an untyped literal, so it is accepted. */
    void checkAssignable(SqlType source) {
        Set<Category> categories = EnumSet.of(getElementCategory(getType()), getElementCategory(source));
        if (categories.size() > 1
                && !categories.contains(Category.STRING)
                && (categories.contains(Category.BOOLEAN) || categories.contains(Category.NUMBER))) {
            throw fail(
                    ErrorCode.DATATYPE_MISMATCH,
                    "column \"%s\" is of type %s but expression is of type %s",
                    getName(),
                    getType().getPostgresName(),
                    source.getPostgresName());
        }
    }

    /** Returns whether {@link #parseValue} needs the result of {@link #formatCast}, and not just the text of a value of the source type. */
    boolean needsCast(SqlType source) {
        SqlType type = getType();
        if (definition.timePrecision() != null
                || definition.intervalUnit() != null
                || (type.isArray()
                        && type.elementKind() == Kind.NUMERIC
                        && (type.precision() > 0 || definition.numericModifiers() != null))) {
            return true;
        }
        boolean isWidening = source.isInteger()
                ? type.isInteger() || holdsFractions(type)
                : source.kind() == Kind.NUMERIC && holdsFractions(type);
        return !(isWidening
                || (source.isString() && !source.isBlankPadded())
                || WireType.of(source).equals(WireType.of(type)));
    }

    /** Returns the value that the column stores for a text, or throws the error of its type or of NOT NULL. */
    @Nullable
    Object parseValue(@Nullable String text, ZoneId zone) {
        SqlType type = getType();
        if (text == null) {
            if (!isNullable) {
                throw fail(
                        ErrorCode.NOT_NULL_VIOLATION,
                        "null value in column \"%s\" violates not-null constraint",
                        getName());
            }
            return null;
        }
        if (hasMaxLength(type)) {
            return fitLength(text, type);
        }
        Object value = Values.parseInput(text, type, zone);
        if (type.kind() == Kind.NUMERIC && type.isExactNumber()) {
            return Numerics.fit((BigDecimal) value, type.precision(), type.scale());
        }
        List<Integer> modifiers = definition.numericModifiers();
        if (type.kind() == Kind.NUMERIC && modifiers != null) {
            return Numerics.fit((BigDecimal) value, modifiers.getFirst(), modifiers.getLast());
        }
        if (type.isArray() && hasMaxLength(type.toElementType())) {
            return ((List<?>) value)
                    .stream()
                            .map(element -> element == null ? null : fitElement(element.toString()))
                            .toList();
        }
        return value;
    }

    private String fitElement(String element) {
        SqlType type = getType().toElementType();
        String text = fitLength(element, type);
        return type.isBlankPadded()
                ? text + " ".repeat(type.precision() - text.codePointCount(0, text.length()))
                : text;
    }

    /** Removes the trailing spaces that exceed the length of type, or all of them for character(n). */
    private String fitLength(String value, SqlType type) {
        int end = value.offsetByCodePoints(0, Math.min(type.precision(), value.codePointCount(0, value.length())));
        int textEnd = value.length();
        while (textEnd > 0 && value.charAt(textEnd - 1) == ' ') {
            textEnd--;
        }
        if (textEnd > end) {
            throw fail(
                    ErrorCode.STRING_DATA_RIGHT_TRUNCATION,
                    "value too long for column \"%s\" of type %s",
                    getName(),
                    typeSql);
        }
        return value.substring(0, type.isBlankPadded() ? textEnd : end);
    }

    private static boolean holdsFractions(SqlType type) {
        return type.kind() == Kind.NUMERIC || type.kind() == Kind.DOUBLE || type.kind() == Kind.REAL;
    }

    private static Category getElementCategory(SqlType type) {
        return Types.getCategory(type.isArray() ? type.toElementType() : type);
    }

    private static boolean hasMaxLength(SqlType type) {
        return type.isString() && type.precision() > 0;
    }
}
