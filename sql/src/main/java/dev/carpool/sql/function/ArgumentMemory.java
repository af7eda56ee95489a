package dev.carpool.sql.function;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.sql.value.EvaluationBudget;
import dev.carpool.sql.value.Types;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Estimates what a call's arguments take once they are parsed or printed as arrays or JSON, which far exceeds their text. */
final class ArgumentMemory {
    /** A number with a larger exponent is refused before it is printed. */
    private static final int MAX_EXPONENT = 200_000;

    private static final int CONTROL_ESCAPE_LENGTH = 6;

    private long printedLength;
    private long elementCount;

    private ArgumentMemory() {}

    /** Reserves the estimate for {@code texts} in the {@link EvaluationBudget}. */
    static void reserveMemory(JavaCall call, List<@Nullable String> texts) {
        ArgumentMemory memory = new ArgumentMemory();
        for (int index = 0; index < texts.size(); index++) {
            String text = texts.get(index);
            if (text != null) {
                memory.addText(text, call.argumentTypes().get(index), call);
            }
        }
        EvaluationBudget.reserveText(memory.printedLength);
        EvaluationBudget.reserveElements(memory.elementCount);
    }

    private void addText(String text, SqlType type, JavaCall call) {
        SqlType resultType = call.resultType();
        printedLength += text.length();
        boolean isJson = Types.isJson(type) || Types.isJson(resultType);
        if (!isJson && !type.isArray() && !resultType.isArray()) {
            return;
        }
        for (int index = 0; index < text.length(); index++) {
            char symbol = text.charAt(index);
            if (symbol == ',' || symbol == '[' || symbol == '{') {
                elementCount++;
            } else if (symbol == '"' || symbol == '\\') {
                printedLength++;
            } else if (symbol < ' ' && isJson) {
                printedLength += CONTROL_ESCAPE_LENGTH - 1;
            }
        }
        boolean isCast = call.function().getName().equals("cast");
        SqlType scalarType = getScalarType(type);
        // Only a cast parses text as numbers. Other functions convert text to JSON strings.
        if (expandsExponents(scalarType)
                || (expandsExponents(getScalarType(resultType)) && (isCast || Types.isFloat(scalarType)))) {
            addExponents(text, type.isArray() || (isCast && resultType.isArray()));
        }
    }

    private static SqlType getScalarType(SqlType type) {
        return type.isArray() ? type.toElementType() : type;
    }

    private static boolean expandsExponents(SqlType type) {
        return type.kind() == SqlType.Kind.NUMERIC || Types.isJson(type);
    }

    /** Adds the exponents outside JSON strings. If {@code isArray}, text has a second level of quotes and escapes. */
    private void addExponents(String text, boolean isArray) {
        boolean isQuoted = false;
        boolean isEscaped = false;
        for (int index = 0; index < text.length() - 1; index++) {
            char symbol = text.charAt(index);
            if (isArray && symbol == '"') {
                continue;
            }
            if (isArray && symbol == '\\') {
                symbol = text.charAt(++index);
            }
            isQuoted ^= symbol == '"' && !isEscaped;
            if ((symbol == 'e' || symbol == 'E') && !isQuoted) {
                printedLength += readExponent(text, index + 1);
            }
            isEscaped = symbol == '\\' && !isEscaped;
        }
    }

    /** Returns the magnitude of the exponent at {@code startIndex}, or 0 if there is no valid one. */
    private static int readExponent(String text, int startIndex) {
        int exponent = 0;
        int index = startIndex + (text.startsWith("-", startIndex) || text.startsWith("+", startIndex) ? 1 : 0);
        for (; index < text.length() && text.charAt(index) >= '0' && text.charAt(index) <= '9'; index++) {
            exponent = exponent * 10 + text.charAt(index) - '0';
            if (exponent > MAX_EXPONENT) {
                return 0;
            }
        }
        return exponent;
    }
}
