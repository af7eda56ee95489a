package dev.carpool.storage.schema;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The tokens of a DDL script, without comments and psql's backslash commands, and a cursor over them. */
final class TokenStream {
    private static final Pattern SKIPPED = Pattern.compile("[\\s\\uFEFF]++|--[^\\r\\n]*+|\\\\[^\\r\\n]*+");
    private static final Pattern TOKEN = Pattern.compile(
            "(?<string>[eE]'(?:[^'\\\\]++|\\\\.|'')*+'|'(?:[^']++|'')*+'|(?<tag>\\$\\w*+\\$).*?\\k<tag>)"
                    + "|\"(?<quoted>(?:[^\"]++|\"\")++)\""
                    + "|(?<word>[\\p{L}_][\\p{L}\\p{N}_$]*+)"
                    + "|(?<number>[0-9]++)"
                    + "|[^'\"]",
            Pattern.DOTALL);
    private static final Pattern COMMENT_DELIMITER = Pattern.compile("/\\*|\\*/");
    private static final Pattern ASCII_UPPER_CASE = Pattern.compile("[A-Z]+");

    private final List<Token> tokens = new ArrayList<>();
    private int position;

    TokenStream(String script) {
        Matcher skipped = SKIPPED.matcher(script);
        Matcher token = TOKEN.matcher(script);
        int line = 1;
        int offset = 0;
        while (offset < script.length()) {
            int end;
            if (script.startsWith("/*", offset)) {
                end = findCommentEnd(script, offset, line);
            } else if (skipped.region(offset, script.length()).lookingAt()) {
                end = skipped.end();
            } else if (token.region(offset, script.length()).lookingAt()) {
                tokens.add(createToken(token, line));
                end = token.end();
            } else {
                throw createError(ErrorCode.SYNTAX_ERROR, line, "unterminated quoted string or name");
            }
            line += (int) script.substring(offset, end)
                    .chars()
                    .filter(character -> character == '\n')
                    .count();
            offset = end;
        }
        tokens.add(new Token(Token.Kind.END, "end of file", line));
    }

    Token peek() {
        return peek(0);
    }

    Token peek(int distance) {
        return tokens.get(Math.min(position + distance, tokens.size() - 1));
    }

    boolean isAtEnd() {
        return peek().kind() == Token.Kind.END;
    }

    boolean isAtAny(String... alternatives) {
        return Stream.of(alternatives).anyMatch(peek()::matches);
    }

    /** Consumes a sequence of keywords or symbols if all of them come next. */
    boolean accept(String... sequence) {
        for (int index = 0; index < sequence.length; index++) {
            if (!peek(index).matches(sequence[index])) {
                return false;
            }
        }
        position += sequence.length;
        return true;
    }

    void expect(String expected) {
        if (!accept(expected)) {
            throw createSyntaxError('"' + expected + '"');
        }
    }

    String readName() {
        if (peek().kind() != Token.Kind.WORD && peek().kind() != Token.Kind.QUOTED_NAME) {
            throw createSyntaxError("a name");
        }
        return tokens.get(position++).text();
    }

    /** Returns the last part of a name such as {@code public.sales}. */
    String readQualifiedName() {
        String name = readName();
        while (accept(".")) {
            name = readName();
        }
        return name;
    }

    int readInteger() {
        if (peek().kind() != Token.Kind.NUMBER || peek().text().length() > 9) {
            throw createSyntaxError("a non-negative integer");
        }
        return Integer.parseInt(tokens.get(position++).text());
    }

    /** Skips one token, or a whole group in parentheses or brackets. */
    void skipGroup() {
        int depth = 0;
        do {
            if (isAtEnd() || (depth > 0 && isAtAny(";"))) {
                throw createSyntaxError("\")\"");
            }
            depth += isAtAny("(", "[") ? 1 : isAtAny(")", "]") ? -1 : 0;
            position++;
        } while (depth > 0);
    }

    void skipUntil(String... terminators) {
        while (!isAtEnd() && !isAtAny(terminators)) {
            skipGroup();
        }
    }

    CarpoolException createError(ErrorCode code, String message) {
        return createError(code, peek().line(), message);
    }

    CarpoolException createSyntaxError(String expected) {
        return createError(ErrorCode.SYNTAX_ERROR, "expected %s, but found \"%s\"".formatted(expected, peek().text()));
    }

    private static CarpoolException createError(ErrorCode code, int line, String message) {
        return new CarpoolException(code, "Schema line %d: %s".formatted(line, message));
    }

    private static Token createToken(Matcher token, int line) {
        if (token.group("quoted") != null) {
            return new Token(Token.Kind.QUOTED_NAME, token.group("quoted").replace("\"\"", "\""), line);
        }
        if (token.group("word") != null) {
            // PostgreSQL folds only ASCII letters.
            String text = ASCII_UPPER_CASE
                    .matcher(token.group())
                    .replaceAll(match -> match.group().toLowerCase(Locale.ROOT));
            return new Token(Token.Kind.WORD, text, line);
        }
        Token.Kind kind = token.group("string") != null
                ? Token.Kind.STRING
                : token.group("number") != null ? Token.Kind.NUMBER : Token.Kind.SYMBOL;
        return new Token(kind, token.group(), line);
    }

    private static int findCommentEnd(String script, int start, int line) {
        Matcher delimiter = COMMENT_DELIMITER.matcher(script).region(start, script.length());
        int depth = 0;
        while (delimiter.find()) {
            depth += delimiter.group().equals("/*") ? 1 : -1;
            if (depth == 0) {
                return delimiter.end();
            }
        }
        throw createError(ErrorCode.SYNTAX_ERROR, line, "unterminated comment");
    }
}
