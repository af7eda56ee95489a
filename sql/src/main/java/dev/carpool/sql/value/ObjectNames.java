package dev.carpool.sql.value;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.SqlText;
import dev.carpool.core.syntax.Lexer;
import dev.carpool.core.syntax.Token;
import dev.carpool.core.syntax.TokenCursor;
import dev.carpool.core.syntax.TypeName;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts the input of regclass and its kin to the names under which the system catalog lists its objects. */
public final class ObjectNames {
    private static final Pattern QUALIFIED_NAME = Pattern.compile(
            "\\s*+(?:(?:(?i:carpool|\"carpool\")\\s*+\\.\\s*+)?(?<schema>#)\\s*+\\.\\s*+)?(?<name>#)\\s*+"
                    .replace("#", "(?:\"[^\"]*+\")++|[^\\s.\"][^\\s.]*+"));

    private static final Pattern UPPER_CASE = Pattern.compile("[A-Z]+");

    private ObjectNames() {}

    /** Quotes name unless it is a lower-case identifier. */
    public static String formatName(String name) {
        return name.matches("[a-z_][a-z0-9_]*") ? name : SqlText.quoteIdentifier(name);
    }

    /**
     * Returns the digits of an id, the {@link #formatName} of each part of a regclass, the {@code typname} of a regtype, or
     * the bare name of another object. Returns null for malformed text.
     */
    public static @Nullable String parseName(String objectClass, String text) {
        if (text.chars().allMatch(Character::isDigit)) {
            return text;
        }
        if (objectClass.equals("regtype")) {
            return parseTypeName(text);
        }
        Matcher parts = QUALIFIED_NAME.matcher(text);
        if (!parts.matches()) {
            return null;
        }
        String name = parseIdentifier(parts.group("name"));
        String schema = parts.group("schema") == null ? null : parseIdentifier(parts.group("schema"));
        if (objectClass.equals("regclass")) {
            return (schema == null ? "" : formatName(schema) + ".") + formatName(name);
        }
        return schema == null || schema.equals("pg_catalog") ? name : null;
    }

    private static String parseIdentifier(String text) {
        return text.startsWith("\"")
                ? text.substring(1, text.length() - 1).replace("\"\"", "\"")
                : UPPER_CASE.matcher(text).replaceAll(letters -> letters.group().toLowerCase(Locale.ROOT));
    }

    private static @Nullable String parseTypeName(String text) {
        try {
            TokenCursor tokens = new TokenCursor(text, Lexer.tokenize(text));
            if (!tokens.accept("pg_catalog", ".")) {
                tokens.accept("public", ".");
            }
            // Quotes turn off SQL's spellings: "char" is not character.
            String name = tokens.peek().type() == Token.Type.QUOTED_NAME
                    ? tokens.next().text()
                    : TypeName.parse(tokens).name();
            boolean isArray = tokens.accept("[", "]") || tokens.accept("array");
            return tokens.isAtEnd() ? (isArray ? "_" : "") + name : null;
        } catch (CarpoolException _) {
            return null;
        }
    }
}
