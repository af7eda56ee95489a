package dev.carpool.core.syntax;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.util.Optional;

/** A syntax error at a known character. */
public final class SyntaxException extends CarpoolException {
    private static final long serialVersionUID = 1;

    private final String source;
    private final int index;

    SyntaxException(String message, String source, int index) {
        super(ErrorCode.SYNTAX_ERROR, message);
        this.source = source;
        this.index = index;
    }

    /**
     * Returns an error's position in the client's text, in characters from 1 as in PostgreSQL. The parser may have seen
     * only a part of that text, such as one statement.
     */
    public static Optional<Integer> findPosition(CarpoolException error, String text) {
        return error instanceof SyntaxException syntax && text.contains(syntax.source)
                ? Optional.of(1 + text.codePointCount(0, text.lastIndexOf(syntax.source) + syntax.index))
                : Optional.empty();
    }
}
