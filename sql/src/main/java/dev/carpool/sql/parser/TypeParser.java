package dev.carpool.sql.parser;

import static dev.carpool.sql.value.SqlErrors.unsupported;

import dev.carpool.sql.value.TimeUnit;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Parses type names, and maps SQL's spellings to the names in {@code pg_type}. */
final class TypeParser {
    private static final int MAX_REAL_BITS = 24;
    private static final Map<String, String> SPELLINGS = Map.of(
            "int",
            "int4",
            "integer",
            "int4",
            "smallint",
            "int2",
            "bigint",
            "int8",
            "real",
            "float4",
            "boolean",
            "bool",
            "decimal",
            "numeric",
            "dec",
            "numeric",
            "name",
            "text");

    private final TokenStream tokens;

    TypeParser(TokenStream tokens) {
        this.tokens = tokens;
    }

    /** Parses a literal such as {@code DATE '2026-01-01'}, if one comes next. */
    Optional<Node> parseTypedLiteral() {
        int length = 1;
        if (tokens.peek().isAnyOf("timestamp", "time", "interval", "numeric", "decimal", "varchar", "char")
                && tokens.peek(1).is("(")) {
            length += tokens.peek(3).is(",") ? 5 : 3;
        }
        if (tokens.peek(length).isAnyOf("with", "without")
                && tokens.peek(length + 1).is("time")) {
            length += 3;
        } else if (tokens.peek(1).isAnyOf("precision", "varying")) {
            length++;
        }
        boolean hasValue = tokens.peek(length).type() == Token.Type.STRING;
        if (!hasValue || !Keywords.isFunctionName(tokens.peek().text())) {
            return Optional.empty();
        }
        Node.Cast type = parseCastTarget(Node.Constant.NULL);
        Node value = new Node.Constant(Node.ConstantKind.STRING, tokens.expect(Token.Type.STRING));
        TimeUnit unit = type.typeName().equals("interval") ? parseIntervalQualifier() : null;
        return Optional.of(new Node.Cast(value, type.typeName(), type.modifiers(), unit, false));
    }

    /** Parses a type name, and returns the cast of value to it. */
    Node.Cast parseCastTarget(Node value) {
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
                tokens.peek().is("(") ? tokens.parseParenthesizedList(this::parseModifier) : List.of();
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
        TimeUnit unit = name.equals("interval") ? parseIntervalQualifier() : null;
        return new Node.Cast(value, name, modifiers, unit, tokens.accept("[", "]") || tokens.accept("array"));
    }

    private int parseModifier() {
        int sign = tokens.accept("-") ? -1 : 1;
        if (!tokens.peek().text().matches("\\d{1,9}")) {
            throw tokens.createSyntaxError();
        }
        return sign * Integer.parseInt(tokens.expect(Token.Type.NUMBER));
    }

    private @Nullable TimeUnit parseIntervalQualifier() {
        if (!tokens.peek().isAnyOf("year", "month", "day", "hour", "minute", "second")) {
            return null;
        }
        Token first = tokens.next();
        if (first.is("minute") && tokens.peek().is("to")) {
            throw unsupported("the interval qualifier MINUTE TO SECOND");
        }
        return TimeUnit.parse(tokens.accept("to") ? tokens.expect(Token.Type.WORD) : first.text());
    }
}
