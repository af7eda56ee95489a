package dev.carpool.core.syntax;

import java.util.Arrays;

/**
 * A lexical token.
 *
 * @param text a word in lower case, a quoted token without its quotes and escapes, or the source text
 * @param start the index of the token's first character in the statement
 */
public record Token(Type type, String text, int start, int end) {
    public enum Type {
        WORD,
        QUOTED_NAME,
        STRING,
        NUMBER,
        PARAMETER,
        OPERATOR,
        PUNCTUATION,
        END
    }

    /** Returns whether this is the given keyword, operator or punctuation. */
    public boolean is(String expected) {
        return (type == Type.WORD || type == Type.OPERATOR || type == Type.PUNCTUATION) && text.equals(expected);
    }

    public boolean isAnyOf(String... expected) {
        return Arrays.stream(expected).anyMatch(this::is);
    }

    public boolean isIdentifier() {
        return type == Type.WORD || type == Type.QUOTED_NAME;
    }
}
