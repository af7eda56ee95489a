package dev.carpool.sql.value;

import static dev.carpool.core.ErrorCode.SYNTAX_ERROR;
import static dev.carpool.sql.value.SqlErrors.fail;
import static dev.carpool.sql.value.SqlErrors.unsupported;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.SqlType.Kind;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/** A number format of {@code to_char} in the C locale. */
public final class NumberPattern {
    private static final Pattern TOKEN =
            Pattern.compile("FM|fm|MI|mi|PL|pl|SG|sg|PR|pr|RN|rn|TH|th|EEEE|eeee|\"[^\"]*\"?|.", Pattern.DOTALL);
    private static final Set<String> UNSUPPORTED_TOKENS = Set.of("PL", "SG", "RN", "TH", "EEEE", "V", "B", "C", "\\");

    private final List<String> tokens = new ArrayList<>();
    private boolean isPadded = true;
    private int integerCount;
    private int fractionCount;
    private boolean hasPoint;

    /** The digit positions of the first and the last {@code 0} in the format. */
    private int firstZeroIndex = Integer.MAX_VALUE;

    private int lastZeroIndex = -1;

    /** One of {@code S} (leading), {@code S-} (trailing), {@code MI}, {@code PR}, or empty. */
    private String signStyle = "";

    private NumberPattern() {}

    public static NumberPattern parse(String format) {
        EvaluationBudget.reserveElements(format.length());
        NumberPattern pattern = new NumberPattern();
        TOKEN.matcher(format).results().forEach(token -> pattern.addToken(token.group()));
        return pattern;
    }

    private void addToken(String text) {
        String token = text.toUpperCase(Locale.ROOT);
        int digitCount = integerCount + fractionCount;
        if (UNSUPPORTED_TOKENS.contains(token)) {
            throw unsupported("the number format element " + text);
        }
        switch (token) {
            case "FM" -> isPadded = false;
            case "9", "0" -> {
                if (signStyle.equals("S-") || signStyle.equals("PR")) {
                    throw unsupported("a number format with digits after its sign");
                }
                if (token.equals("0")) {
                    firstZeroIndex = hasPoint ? firstZeroIndex : Math.min(firstZeroIndex, digitCount);
                    lastZeroIndex = digitCount;
                }
                fractionCount += hasPoint ? 1 : 0;
                integerCount += hasPoint ? 0 : 1;
                tokens.add("9");
            }
            case ".", "D" -> {
                if (hasPoint) {
                    throw fail(SYNTAX_ERROR, "multiple decimal points");
                }
                hasPoint = true;
                tokens.add(".");
            }
            case "S", "MI", "PR" -> {
                if (!signStyle.isEmpty()) {
                    throw fail(SYNTAX_ERROR, "a number format has at most one sign");
                }
                signStyle = token.equals("S") && digitCount > 0 ? "S-" : token;
                tokens.add(token);
            }
            case ",", "G" -> tokens.add(",");
            case "L" -> tokens.add("\" ");
            default -> tokens.add("\"" + text.replace("\"", ""));
        }
    }

    /** Formats a Long, BigDecimal or Double of the given type. */
    public String format(Object value, SqlType type) {
        if (!(value instanceof Double number)) {
            BigDecimal rounded = new BigDecimal(value.toString()).setScale(fractionCount, RoundingMode.HALF_UP);
            return formatDigits(rounded, rounded.signum() < 0);
        }
        BigDecimal exact = Double.isFinite(number) ? new BigDecimal(number) : null;
        if (exact == null
                || exact.setScale(0, RoundingMode.HALF_EVEN).precision() + fractionCount
                        > (type.kind() == Kind.REAL ? 6 : 15)) {
            throw unsupported("to_char of " + number + " with more digits than its type holds");
        }
        return formatDigits(exact.setScale(fractionCount, RoundingMode.HALF_EVEN), Math.copySign(1, number) < 0);
    }

    private String formatDigits(BigDecimal value, boolean isNegative) {
        String integerDigits = value.abs().toBigInteger().toString();
        boolean isBelowOne = integerDigits.equals("0");
        if (integerCount == 0 && (fractionCount > 0 || hasPoint)) {
            throw unsupported("a number format without a digit before the decimal point");
        }
        String digits = integerDigits.length() > integerCount
                ? "#".repeat(integerCount + fractionCount)
                : "0".repeat(integerCount - integerDigits.length())
                        + value.abs().toPlainString().replace(".", "");
        int endIndex = digits.length();
        while (!isPadded
                && endIndex > Math.max(integerCount, lastZeroIndex + 1)
                && digits.charAt(endIndex - 1) == '0') {
            endIndex--;
        }
        // The zero before the point is omitted, unless no other digit would remain.
        boolean omitsZero = isBelowOne && hasPoint && (isPadded || endIndex > integerCount);
        int startIndex =
                Math.min(firstZeroIndex, omitsZero ? integerCount : Math.max(0, integerCount - integerDigits.length()));
        return render(digits, startIndex, endIndex, isNegative);
    }

    private String render(String digits, int startIndex, int endIndex, boolean isNegative) {
        String blank = isPadded ? " " : "";
        StringBuilder result = new StringBuilder();
        boolean hasStarted = false;
        int index = 0;
        for (String token : tokens) {
            boolean isVisible = token.equals(".") || (token.equals("9") && index >= startIndex);
            if (isVisible && !hasStarted) {
                hasStarted = true;
                result.append(
                        switch (signStyle) {
                            case "" -> isNegative ? "-" : blank;
                            case "S" -> isNegative ? "-" : "+";
                            case "PR" -> isNegative ? "<" : blank;
                            default -> "";
                        });
            }
            switch (token) {
                case "9" -> {
                    result.append(isVisible && index < endIndex ? digits.substring(index, index + 1) : blank);
                    if (++index == digits.length()) {
                        result.append(
                                switch (signStyle) {
                                    case "S-" -> isNegative ? "-" : "+";
                                    case "PR" -> isNegative ? ">" : blank;
                                    default -> "";
                                });
                    }
                }
                case "." -> result.append('.');
                case "," -> result.append(hasStarted ? "," : blank);
                case "MI" -> result.append(isNegative ? "-" : blank);
                case "S", "PR" -> {}
                default -> result.append(token, 1, token.length());
            }
        }
        return result.toString();
    }
}
