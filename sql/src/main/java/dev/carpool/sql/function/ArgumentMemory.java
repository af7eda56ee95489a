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
                memory.addText(text, call.argumentTypes().get(index), call.resultType());
            }
        }
        EvaluationBudget.reserveText(memory.printedLength);
        EvaluationBudget.reserveElements(memory.elementCount);
    }

    private void addText(String text, SqlType type, SqlType resultType) {
        printedLength += text.length();
        boolean isJson = Types.isJson(type) || Types.isJson(resultType);
        boolean hasNumberElements = hasNumberElements(type) || hasNumberElements(resultType);
        if (!isJson && !type.isArray() && !resultType.isArray()) {
            return;
        }
        boolean isQuoted = false;
        boolean isEscaped = false;
        for (int index = 0; index < text.length(); index++) {
            char symbol = text.charAt(index);
            if (symbol == ',' || symbol == '[' || symbol == '{') {
                elementCount++;
            } else if (symbol == '"' || symbol == '\\') {
                printedLength++;
                isQuoted ^= symbol == '"' && !isEscaped;
            } else if (symbol < ' ' && isJson) {
                printedLength += CONTROL_ESCAPE_LENGTH - 1;
            } else if ((symbol == 'e' || symbol == 'E') && (hasNumberElements || (isJson && !isQuoted))) {
                printedLength += readExponent(text, index + 1);
            }
            isEscaped = symbol == '\\' && !isEscaped;
        }
    }

    private static boolean hasNumberElements(SqlType type) {
        return type.isArray()
                && (type.toElementType().kind() == SqlType.Kind.NUMERIC || Types.isJson(type.toElementType()));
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
