package dev.carpool.sql.function;

import static dev.carpool.core.ErrorCode.INVALID_ESCAPE_SEQUENCE;
import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.sql.value.EvaluationBudget;
import dev.carpool.sql.value.PosixRegex;
import java.util.stream.IntStream;

/** A parsed pattern of LIKE. */
final class LikePattern {
    private static final int ANY_CHARACTER = -1;
    private static final int ANY_TEXT = -2;
    private static final int DEADLINE_CHECK_MASK = 0xffff;

    /** Code points and wildcards. */
    private final int[] symbols;

    /** {@code escape} is empty or one character. */
    LikePattern(String pattern, String escape) {
        EvaluationBudget.reserveText(2L * pattern.length());
        IntStream.Builder parsed = IntStream.builder();
        boolean isEscaped = false;
        for (var codePoints = pattern.codePoints().iterator(); codePoints.hasNext(); ) {
            int code = codePoints.nextInt();
            if (isEscaped) {
                parsed.add(code);
                isEscaped = false;
            } else if (!escape.isEmpty() && code == escape.codePointAt(0)) {
                isEscaped = true;
            } else {
                parsed.add(code == '%' ? ANY_TEXT : code == '_' ? ANY_CHARACTER : code);
            }
        }
        if (isEscaped) {
            throw fail(INVALID_ESCAPE_SEQUENCE, "LIKE pattern must not end with escape character");
        }
        symbols = parsed.build().toArray();
    }

    /** Backtracks only to the latest {@code %}, so the time is at most the product of both lengths. */
    boolean matchesText(String text) {
        int symbolIndex = 0;
        int textIndex = 0;
        int retrySymbolIndex = -1;
        int retryTextIndex = 0;
        for (int stepCount = 1; textIndex < text.length(); stepCount++) {
            if ((stepCount & DEADLINE_CHECK_MASK) == 0) {
                EvaluationBudget.checkDeadline();
            }
            int code = text.codePointAt(textIndex);
            boolean hasSymbol = symbolIndex < symbols.length;
            if (hasSymbol && symbols[symbolIndex] == ANY_TEXT) {
                retrySymbolIndex = ++symbolIndex;
                retryTextIndex = textIndex;
            } else if (hasSymbol && (symbols[symbolIndex] == code || symbols[symbolIndex] == ANY_CHARACTER)) {
                symbolIndex++;
                textIndex += Character.charCount(code);
            } else if (retrySymbolIndex < 0) {
                return false;
            } else {
                retryTextIndex += Character.charCount(text.codePointAt(retryTextIndex));
                textIndex = retryTextIndex;
                symbolIndex = retrySymbolIndex;
            }
        }
        return IntStream.range(symbolIndex, symbols.length).allMatch(index -> symbols[index] == ANY_TEXT);
    }

    /** DuckDB searches for the segments of a pattern without {@code _}. Otherwise it backtracks at each inner {@code %}. */
    boolean isLinearInDuckDb() {
        return IntStream.of(symbols).noneMatch(symbol -> symbol == ANY_CHARACTER)
                || IntStream.range(1, symbols.length)
                                .filter(index -> symbols[index - 1] == ANY_TEXT && symbols[index] != ANY_TEXT)
                                .count()
                        <= 1;
    }

    /** Returns the equivalent for DuckDB's {@code regexp_full_match}, which does not backtrack. */
    String toRegex() {
        StringBuilder regex = new StringBuilder("(?s)");
        for (int symbol : symbols) {
            regex.append(symbol == ANY_TEXT ? ".*" : symbol == ANY_CHARACTER ? "." : PosixRegex.quote(symbol));
        }
        return regex.toString();
    }
}
