package dev.carpool.sql.value;

import static dev.carpool.sql.value.SqlErrors.fail;
import static dev.carpool.sql.value.SqlErrors.unsupported;

import dev.carpool.core.ErrorCode;

/** The options of a regular expression, from a function's flags and from the pattern's prefix. */
final class RegexOptions {
    boolean ignoresCase;
    boolean isExpanded;
    boolean isLiteral;

    /** Whether {@code .} and negated brackets exclude a newline. */
    boolean stopsAtNewline;

    /** Whether {@code ^} and {@code $} also match next to a newline. */
    boolean anchorsAtNewline;

    /** An unknown letter fails with {@code errorCode}. */
    void applyLetters(String letters, ErrorCode errorCode) {
        for (int letter : letters.codePoints().toArray()) {
            switch (letter) {
                case 'i', 'c' -> ignoresCase = letter == 'i';
                case 'x', 't' -> isExpanded = letter == 'x';
                case 'q' -> isLiteral = true;
                case 'm', 'n', 'p', 'w', 's' -> {
                    stopsAtNewline = letter != 'w' && letter != 's';
                    anchorsAtNewline = letter != 'p' && letter != 's';
                }
                case 'b', 'e' -> throw unsupported("the regular expression option " + Character.toString(letter));
                default -> throw fail(errorCode, "invalid regular expression option: \"%c\"", letter);
            }
        }
    }
}
