package dev.carpool.core.syntax;

import java.nio.charset.StandardCharsets;

/**
 * A lexical token.
 *
 * @param text a word in lower case, a quoted token without its quotes and escapes, or the source text
 * @param start the index of the token's first character in the statement
 */
public record Token(Type type, String text, int start, int end) {
    public static final int MAX_IDENTIFIER_BYTES = 63;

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

    /** Truncates an identifier as PostgreSQL does. */
    public static String truncateIdentifier(String identifier) {
        // A char takes at most three bytes.
        if (3 * identifier.length() <= MAX_IDENTIFIER_BYTES) {
            return identifier;
        }
        String name = identifier.substring(0, Math.min(identifier.length(), MAX_IDENTIFIER_BYTES + 1));
        while (name.getBytes(StandardCharsets.UTF_8).length > MAX_IDENTIFIER_BYTES) {
            name = name.substring(0, name.offsetByCodePoints(name.length(), -1));
        }
        return name;
    }

    /** Returns whether this is the given keyword, operator or punctuation. */
    public boolean is(String expected) {
        return (type == Type.WORD || type == Type.OPERATOR || type == Type.PUNCTUATION) && text.equals(expected);
    }

    public boolean isAnyOf(String... expected) {
        for (String candidate : expected) {
            if (is(candidate)) {
                return true;
            }
        }
        return false;
    }

    public boolean isIdentifier() {
        return type == Type.WORD || type == Type.QUOTED_NAME;
    }
}
