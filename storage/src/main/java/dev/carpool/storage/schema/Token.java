package dev.carpool.storage.schema;

/** A lexical token of PostgreSQL DDL. The text of a WORD is in lower case, and quotes are removed. */
record Token(Kind kind, String text, int line) {
    enum Kind {
        WORD,
        QUOTED_NAME,
        STRING,
        NUMBER,
        SYMBOL,
        END
    }

    /** Returns whether this is the given keyword or symbol. */
    boolean matches(String expected) {
        return (kind == Kind.WORD || kind == Kind.SYMBOL) && text.equals(expected);
    }
}
