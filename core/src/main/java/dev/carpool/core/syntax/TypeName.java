package dev.carpool.core.syntax;

import java.util.List;
import java.util.Map;

/** A type as written in a cast or a column definition, with SQL's spellings mapped to the names in {@code pg_type}. */
public record TypeName(String name, List<Integer> modifiers) {
    private static final int MAX_REAL_BITS = 24;
    private static final Map<String, String> SPELLINGS = Map.ofEntries(
            Map.entry("int", "int4"),
            Map.entry("integer", "int4"),
            Map.entry("smallint", "int2"),
            Map.entry("bigint", "int8"),
            Map.entry("real", "float4"),
            Map.entry("boolean", "bool"),
            Map.entry("decimal", "numeric"),
            Map.entry("dec", "numeric"));

    /** Parses a type up to its interval qualifier or array bounds. */
    public static TypeName parse(TokenCursor tokens) {
        tokens.accept("pg_catalog", ".");
        String word = tokens.accept("double", "precision") ? "float8" : tokens.expectLabel();
        String name = SPELLINGS.getOrDefault(word, word);
        if (name.equals("n") && tokens.peek().type() == Token.Type.STRING) {
            // N'text' is a national character literal.
            name = "bpchar";
        } else if (name.equals("char") || name.equals("character")) {
            name = tokens.accept("varying") ? "varchar" : "bpchar";
        }
        List<Integer> modifiers =
                tokens.peek().is("(") ? tokens.parseParenthesizedList(() -> parseModifier(tokens)) : List.of();
        if (name.equals("float")) {
            name = !modifiers.isEmpty() && modifiers.getFirst() <= MAX_REAL_BITS ? "float4" : "float8";
            modifiers = List.of();
        } else if (name.equals("bpchar")
                && !word.equals("bpchar")
                && modifiers.isEmpty()
                && tokens.peek().type() != Token.Type.STRING) {
            modifiers = List.of(1);
        } else if (name.startsWith("time")
                && !tokens.accept("without", "time", "zone")
                && tokens.accept("with", "time", "zone")) {
            name += "tz";
        }
        return new TypeName(name, modifiers);
    }

    /** Returns whether an interval qualifier such as {@code DAY TO HOUR} starts with the token. */
    public static boolean isIntervalField(Token token) {
        return token.isAnyOf("year", "month", "day", "hour", "minute", "second");
    }

    private static int parseModifier(TokenCursor tokens) {
        int sign = tokens.accept("-") ? -1 : 1;
        if (tokens.peek().type() != Token.Type.NUMBER || !tokens.peek().text().matches("\\d{1,9}")) {
            throw tokens.createSyntaxError("an integer");
        }
        return sign * Integer.parseInt(tokens.next().text());
    }
}
