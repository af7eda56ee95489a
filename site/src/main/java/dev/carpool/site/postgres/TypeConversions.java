package dev.carpool.site.postgres;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.storage.value.ArrayText;
import dev.carpool.storage.value.ValueParser;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;

/** The conversions from a source's type to a declared one for which parsing the source's text is not exact. */
final class TypeConversions {
    private static final Set<String> INTEGER_TYPES = Set.of("int2", "int4", "int8");
    private static final Set<String> BIT_TYPES = Set.of("bit", "varbit");

    private TypeConversions() {}

    static SqlType getElementType(SqlType type) {
        return type.isArray() ? type.toElementType() : type;
    }

    static boolean isBitsAsNumber(String sourceType, SqlType type) {
        return BIT_TYPES.contains(sourceType)
                && (type.isExactNumber() || type.kind() == SqlType.Kind.REAL || type.kind() == SqlType.Kind.DOUBLE);
    }

    /** Returns a function from the source's text to the declared type's. It throws if no value of that type is equal. */
    static Optional<UnaryOperator<String>> findConversion(SourceTable.Column source, SqlType type) {
        Optional<UnaryOperator<String>> conversion = findElementConversion(source.elementType(), getElementType(type));
        if (type.isArray() != (source.category() == 'A')) {
            return Optional.empty();
        }
        return type.isArray()
                ? conversion.map(element -> text -> ArrayText.convertElements(text, element))
                : conversion;
    }

    private static Optional<UnaryOperator<String>> findElementConversion(String sourceType, SqlType type) {
        boolean isReal = type.kind() == SqlType.Kind.REAL;
        boolean isDouble = type.kind() == SqlType.Kind.DOUBLE;
        if (sourceType.equals("float4") && isDouble) {
            // The shortest text of a real, such as 0.1, denotes another value as a double.
            return Optional.of(text -> Double.toString(Float.parseFloat(text)));
        }
        if (sourceType.equals("float8") && isReal) {
            return Optional.of(text -> {
                double value = Double.parseDouble(text);
                return requireExact(
                        Double.compare((float) value, value) == 0, Float.toString((float) value), text, type);
            });
        }
        if (INTEGER_TYPES.contains(sourceType) && (isReal || isDouble)) {
            return Optional.of(text -> {
                double value = isReal ? Float.parseFloat(text) : Double.parseDouble(text);
                return requireExact(new BigDecimal(value).compareTo(new BigDecimal(text)) == 0, text, text, type);
            });
        }
        if (isBitsAsNumber(sourceType, type)) {
            UnaryOperator<String> fromInteger =
                    findElementConversion("int8", type).orElse(UnaryOperator.identity());
            return Optional.of(text -> fromInteger.apply(new BigInteger("0" + text, 2).toString()));
        }
        if (sourceType.equals("bpchar") && !type.isBlankPadded()) {
            return Optional.of(ValueParser::stripPadding);
        }
        return Optional.empty();
    }

    private static String requireExact(boolean isExact, String converted, String text, SqlType type) {
        if (!isExact) {
            throw ValueParser.createLossError(text, type.getPostgresName());
        }
        return converted;
    }
}
