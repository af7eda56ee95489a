package dev.carpool.sql.parser;

import java.util.Arrays;

/**
 * A lexical token.
 *
 * @param text a word in lower case, a quoted token without its quotes and escapes, or the source text
 * @param start the index of the token's first character in the statement
 */
record Token(Type type, String text, int start, int end) {
    enum Type {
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
    boolean is(String expected) {
        return (type == Type.WORD || type == Type.OPERATOR || type == Type.PUNCTUATION) && text.equals(expected);
    }

    boolean isAnyOf(String... expected) {
        return Arrays.stream(expected).anyMatch(this::is);
    }

    boolean isColumnName() {
        return type == Type.QUOTED_NAME || (type == Type.WORD && Keywords.isColumnName(text));
    }
}
