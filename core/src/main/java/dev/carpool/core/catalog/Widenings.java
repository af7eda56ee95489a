package dev.carpool.core.catalog;

import dev.carpool.core.catalog.SqlType.Kind;

/** The changes of type under which every value stays the same. */
public final class Widenings {
    private Widenings() {}

    static boolean isWidening(SqlType from, SqlType to) {
        if (from.equals(to)) {
            return true;
        }
        if (from.isArray() && to.isArray()) {
            // An array is stored as text, which must stay the same.
            SqlType fromElement = from.toElementType();
            SqlType toElement = to.toElementType();
            return isWidening(fromElement, toElement)
                    && (toElement.isInteger()
                            || toElement.findEnumLabels().isPresent()
                            || (toElement.isString() && !toElement.isBlankPadded()));
        }
        if (from.findEnumLabels().isPresent()) {
            return to.equals(SqlType.TEXT)
                    || to.findEnumLabels()
                            .filter(labels ->
                                    labels.containsAll(from.findEnumLabels().orElseThrow()))
                            .isPresent();
        }
        if (from.isString() && to.isString()) {
            return from.isBlankPadded() == to.isBlankPadded()
                    && (to.precision() == 0 || (from.precision() > 0 && to.precision() >= from.precision()));
        }
        if (from.isExactNumber() && to.kind() == Kind.NUMERIC) {
            return to.scale() == SqlType.VARIABLE_SCALE
                    || (to.scale() >= from.scale() && to.getIntegerDigits() >= from.getIntegerDigits());
        }
        if (from.isInteger() && to.isInteger()) {
            return to.getIntegerDigits() > from.getIntegerDigits();
        }
        return switch (from.kind()) {
            case SMALLINT, INTEGER, REAL -> to.equals(SqlType.DOUBLE);
            case DATE -> to.equals(SqlType.TIMESTAMP);
            default -> false;
        };
    }

    /** Returns a type's name with its modifiers, such as {@code numeric(10,2)}. */
    public static String describeType(SqlType type) {
        if (type.isArray()) {
            return describeType(type.toElementType()) + "[]";
        }
        if (type.findEnumLabels().isPresent()) {
            return type.getPostgresName() + type.findEnumLabels().orElseThrow();
        }
        if (type.kind() == Kind.NUMERIC && type.isExactNumber()) {
            return "numeric(" + type.precision() + "," + type.scale() + ")";
        }
        return type.getPostgresName()
                + (type.kind() == Kind.VARCHAR && type.precision() > 0 ? "(" + type.precision() + ")" : "");
    }
}
