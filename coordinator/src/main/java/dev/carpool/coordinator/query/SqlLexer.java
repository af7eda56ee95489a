package dev.carpool.coordinator.query;

import dev.carpool.coordinator.query.SqlToken.Kind;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Splits SQL into tokens, for the statements that are handled before the compiler sees them. Comments are dropped. */
public final class SqlLexer {
    private static final Pattern WORD = Pattern.compile("[A-Za-z_\\P{ASCII}][\\w$\\P{ASCII}]*+");
    private static final Pattern NUMBER = Pattern.compile("(?:\\d++\\.?\\d*+|\\.\\d++)(?:[eE][+-]?\\d++)?");
    private static final Pattern PARAMETER = Pattern.compile("\\$\\d++");
    private static final Pattern DOLLAR_QUOTE = Pattern.compile("\\$[\\w\\P{ASCII}]*+\\$");

    private final String sql;
    private final Matcher matcher;
    private int position;

    public SqlLexer(String sql) {
        this.sql = sql;
        this.matcher = WORD.matcher(sql);
    }

    public static List<SqlToken> tokenize(String sql) {
        SqlLexer lexer = new SqlLexer(sql);
        return Stream.generate(lexer::readToken)
                .takeWhile(Optional::isPresent)
                .map(Optional::orElseThrow)
                .toList();
    }

    /** Returns the next token, or nothing at the end. Throws SYNTAX_ERROR for an unterminated quote or comment. */
    public Optional<SqlToken> readToken() {
        skipWhitespaceAndComments();
        if (position == sql.length()) {
            return Optional.empty();
        }
        int start = position;
        char first = sql.charAt(start);
        if (first == '\'' || first == '"') {
            return createToken(first == '"' ? Kind.QUOTED_IDENTIFIER : Kind.STRING, readQuoted(false), start);
        }
        if ((first == 'e' || first == 'E') && sql.startsWith("'", start + 1)) {
            position++;
            return createToken(Kind.STRING, readQuoted(true), start);
        }
        if (consume(WORD)) {
            return createToken(Kind.WORD, matcher.group().toLowerCase(Locale.ROOT), start);
        }
        if (consume(NUMBER)) {
            return createToken(Kind.NUMBER, matcher.group(), start);
        }
        if (consume(PARAMETER)) {
            return createToken(Kind.PARAMETER, matcher.group(), start);
        }
        if (consume(DOLLAR_QUOTE)) {
            int end = sql.indexOf(matcher.group(), position);
            if (end < 0) {
                throw createUnterminatedError("dollar-quoted string", start);
            }
            position = end + matcher.group().length();
            return createToken(Kind.STRING, sql.substring(matcher.end(), end), start);
        }
        position++;
        return createToken(Kind.SYMBOL, String.valueOf(first), start);
    }

    private Optional<SqlToken> createToken(Kind kind, String text, int start) {
        return Optional.of(new SqlToken(kind, text, start, position));
    }

    private boolean consume(Pattern pattern) {
        if (!matcher.usePattern(pattern).region(position, sql.length()).lookingAt()) {
            return false;
        }
        position = matcher.end();
        return true;
    }

    private String readQuoted(boolean hasBackslashEscapes) {
        int start = position;
        char quote = sql.charAt(position++);
        StringBuilder text = new StringBuilder();
        while (position < sql.length()) {
            char next = sql.charAt(position++);
            if (next == '\\' && hasBackslashEscapes && position < sql.length()) {
                char escaped = sql.charAt(position++);
                int index = "bfnrt".indexOf(escaped);
                text.append(index < 0 ? escaped : "\b\f\n\r\t".charAt(index));
            } else if (next != quote) {
                text.append(next);
            } else if (position < sql.length() && sql.charAt(position) == quote) {
                text.append(sql.charAt(position++));
            } else {
                return text.toString();
            }
        }
        throw createUnterminatedError(quote == '"' ? "quoted identifier" : "quoted string", start);
    }

    private void skipWhitespaceAndComments() {
        while (position < sql.length()) {
            if (" \t\n\r\f".indexOf(sql.charAt(position)) >= 0) {
                position++;
            } else if (sql.startsWith("--", position)) {
                while (position < sql.length() && sql.charAt(position) != '\n' && sql.charAt(position) != '\r') {
                    position++;
                }
            } else if (sql.startsWith("/*", position)) {
                skipBlockComment();
            } else {
                return;
            }
        }
    }

    private void skipBlockComment() {
        int start = position;
        int depth = 0;
        do {
            if (position >= sql.length()) {
                throw createUnterminatedError("/* comment", start);
            }
            int change = sql.startsWith("/*", position) ? 1 : sql.startsWith("*/", position) ? -1 : 0;
            depth += change;
            position += change == 0 ? 1 : 2;
        } while (depth > 0);
    }

    private static CarpoolException createUnterminatedError(String construct, int start) {
        return new CarpoolException(
                ErrorCode.SYNTAX_ERROR, "unterminated %s at character %d".formatted(construct, start + 1));
    }
}
