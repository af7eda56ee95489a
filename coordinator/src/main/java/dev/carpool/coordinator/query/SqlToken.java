package dev.carpool.coordinator.query;

/**
 * A lexical unit of PostgreSQL's SQL.
 *
 * @param text a WORD in lower case, a quoted token without its quoting, or any other token as written
 * @param start the index of the first character in the source
 * @param end the index after the last character in the source
 */
public record SqlToken(Kind kind, String text, int start, int end) {
    /** The token classes. A SYMBOL is a single character. */
    public enum Kind {
        WORD,
        QUOTED_IDENTIFIER,
        STRING,
        NUMBER,
        PARAMETER,
        SYMBOL
    }

    /** Returns whether this is the given lower-case keyword or symbol, unquoted. */
    public boolean matches(String keywordOrSymbol) {
        return (kind == Kind.WORD || kind == Kind.SYMBOL) && text.equals(keywordOrSymbol);
    }

    public boolean isIdentifier() {
        return kind == Kind.WORD || kind == Kind.QUOTED_IDENTIFIER;
    }
}
