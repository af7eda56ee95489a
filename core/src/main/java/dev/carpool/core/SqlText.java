package dev.carpool.core;

/** Quoting for generated DuckDB SQL. */
public final class SqlText {
    private SqlText() {}

    public static String quoteIdentifier(String name) {
        return '"' + name.replace("\"", "\"\"") + '"';
    }

    public static String quoteLiteral(String text) {
        return '\'' + text.replace("'", "''") + '\'';
    }
}
