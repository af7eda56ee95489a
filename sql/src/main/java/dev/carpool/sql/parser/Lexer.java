package dev.carpool.sql.parser;

import static dev.carpool.core.ErrorCode.CHARACTER_NOT_IN_REPERTOIRE;
import static dev.carpool.core.ErrorCode.SYNTAX_ERROR;
import static dev.carpool.sql.value.SqlErrors.fail;
import static dev.carpool.sql.value.SqlErrors.unsupported;
import static java.util.Objects.requireNonNull;

import dev.carpool.core.CarpoolException;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Splits a statement into tokens by PostgreSQL's lexical rules, with {@code standard_conforming_strings} on. */
final class Lexer {
    private static final int MAX_IDENTIFIER_BYTES = 63;
    private static final String OPERATOR_CHARACTERS = "+-*/<>=~!@#%^&|`?";
    private static final Pattern NUMBER = Pattern.compile("(\\d+(\\.(?!\\.)\\d*)?|\\.\\d+)([eE][-+]?\\d+)?");
    private static final Pattern PARAMETER = Pattern.compile("\\$\\d{1,9}");
    private static final Pattern DOLLAR_QUOTE = Pattern.compile("\\$([\\p{L}_][\\p{L}\\d_]*)?\\$");
    private static final Pattern STRING_CONTINUATION = Pattern.compile("[ \\t]*+[\\n\\r]\\s*+'");
    private static final Pattern ESCAPE = Pattern.compile(
            "\\\\(?:([0-7]{1,3})|x(\\p{XDigit}{1,2})|u(\\p{XDigit}{4})|U00(\\p{XDigit}{6})|(.))", Pattern.DOTALL);

    private final String sql;
    private final List<Token> tokens = new ArrayList<>();
    private int position;

    private Lexer(String sql) {
        this.sql = sql;
    }

    /** Returns the tokens, followed by an END token. */
    static List<Token> tokenize(String sql) {
        Lexer lexer = new Lexer(checkCharacters(sql));
        while (lexer.position < sql.length()) {
            lexer.readNext();
        }
        lexer.addToken(Token.Type.END, "", lexer.position);
        return lexer.tokens;
    }

    static String checkCharacters(String text) {
        if (text.codePoints().anyMatch(code -> code == 0 || Character.getType(code) == Character.SURROGATE)) {
            throw createEncodingError();
        }
        return text;
    }

    private static CarpoolException createEncodingError() {
        return fail(CHARACTER_NOT_IN_REPERTOIRE, "invalid byte sequence for encoding \"UTF8\"");
    }

    private void addToken(Token.Type type, String text, int start) {
        tokens.add(new Token(type, text, start, position));
    }

    private char peek(int offset) {
        return position + offset < sql.length() ? sql.charAt(position + offset) : '\0';
    }

    private @Nullable MatchResult match(Pattern pattern) {
        Matcher matcher = pattern.matcher(sql).region(position, sql.length());
        if (!matcher.lookingAt()) {
            return null;
        }
        position = matcher.end();
        return matcher;
    }

    private static boolean isWordStart(char character) {
        return character == '_' || character >= 128 || Character.isLetter(character);
    }

    private static boolean isDigit(char character) {
        return character >= '0' && character <= '9';
    }

    private void readNext() {
        int start = position;
        char next = peek(0);
        if (" \t\n\r\f".indexOf(next) >= 0) {
            position++;
        } else if (startsComment(position)) {
            skipComment();
        } else if (next == '\'' || (peek(1) == '\'' && (next == 'e' || next == 'E'))) {
            position += next == '\'' ? 0 : 1;
            addToken(Token.Type.STRING, readQuoted('\'', next != '\''), start);
        } else if (next == '"') {
            String name = readQuoted('"', false);
            if (name.isEmpty()) {
                throw fail(SYNTAX_ERROR, "zero-length delimited identifier at character %d", start + 1);
            }
            addToken(Token.Type.QUOTED_NAME, truncateIdentifier(name), start);
        } else if (isWordStart(next)) {
            readWord();
        } else if (isDigit(next) || (next == '.' && isDigit(peek(1)))) {
            addToken(Token.Type.NUMBER, requireNonNull(match(NUMBER)).group(), start);
            if (isWordStart(peek(0))) {
                throw fail(
                        SYNTAX_ERROR,
                        "trailing junk after numeric literal at or near \"%s\"",
                        sql.substring(start, position + 1));
            }
        } else if (next == '$') {
            readDollar();
        } else if (OPERATOR_CHARACTERS.indexOf(next) >= 0) {
            readOperator();
        } else {
            position += next == ':' && (peek(1) == ':' || peek(1) == '=') ? 2 : 1;
            addToken(Token.Type.PUNCTUATION, sql.substring(start, position), start);
        }
    }

    private boolean startsComment(int index) {
        return sql.startsWith("--", index) || sql.startsWith("/*", index);
    }

    private void skipComment() {
        if (peek(0) == '-') {
            while (position < sql.length() && peek(0) != '\n' && peek(0) != '\r') {
                position++;
            }
            return;
        }
        int depth = 0;
        do {
            if (position >= sql.length()) {
                throw fail(SYNTAX_ERROR, "unterminated /* comment");
            }
            int change = sql.startsWith("/*", position) ? 1 : sql.startsWith("*/", position) ? -1 : 0;
            depth += change;
            position += change == 0 ? 1 : 2;
        } while (depth > 0);
    }

    private void readWord() {
        int start = position;
        StringBuilder word = new StringBuilder();
        for (char next = peek(0); isWordStart(next) || isDigit(next) || next == '$'; next = peek(0)) {
            word.append(next < 128 ? Character.toLowerCase(next) : next);
            position++;
        }
        if (word.length() == 1
                && (word.charAt(0) == 'u'
                        ? peek(0) == '&' && (peek(1) == '\'' || peek(1) == '"')
                        : peek(0) == '\'' && "bx".contains(word))) {
            throw unsupported("a bit string or Unicode escape literal");
        }
        addToken(Token.Type.WORD, truncateIdentifier(word.toString()), start);
    }

    private static String truncateIdentifier(String name) {
        String truncated = name.substring(0, Math.min(name.length(), MAX_IDENTIFIER_BYTES + 1));
        while (truncated.getBytes(StandardCharsets.UTF_8).length > MAX_IDENTIFIER_BYTES) {
            truncated = truncated.substring(0, truncated.offsetByCodePoints(truncated.length(), -1));
        }
        return truncated;
    }

    private String readQuoted(char quote, boolean hasEscapes) {
        int start = position++;
        StringBuilder text = new StringBuilder();
        while (true) {
            if (position >= sql.length()) {
                throw fail(
                        SYNTAX_ERROR,
                        "unterminated quoted %s at character %d",
                        quote == '"' ? "identifier" : "string",
                        start + 1);
            }
            char next = sql.charAt(position++);
            if (next != quote) {
                text.append(next);
                if (next == '\\' && hasEscapes) {
                    text.append(peek(0));
                    position++;
                }
            } else if (peek(0) == quote) {
                text.append(sql.charAt(position++));
            } else if (quote == '"' || match(STRING_CONTINUATION) == null) {
                return hasEscapes ? decodeEscapes(text.toString()) : text.toString();
            }
        }
    }

    /** Octal and hexadecimal escapes denote bytes, which together must be valid UTF-8. */
    private static String decodeEscapes(String text) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        StringBuilder pending = new StringBuilder();
        Matcher escape = ESCAPE.matcher(text);
        while (escape.find()) {
            escape.appendReplacement(pending, "");
            if (escape.group(5) != null) {
                int index = "bfnrt".indexOf(escape.group(5));
                pending.append(index < 0 ? escape.group(5) : "\b\f\n\r\t".substring(index, index + 1));
            } else if (escape.group(1) == null && escape.group(2) == null) {
                int codePoint = Integer.parseInt(Objects.requireNonNullElse(escape.group(3), escape.group(4)), 16);
                pending.appendCodePoint(Character.isValidCodePoint(codePoint) ? codePoint : 0);
            } else {
                bytes.writeBytes(checkCharacters(pending.toString()).getBytes(StandardCharsets.UTF_8));
                pending.setLength(0);
                bytes.write(
                        escape.group(1) != null
                                ? Integer.parseInt(escape.group(1), 8)
                                : Integer.parseInt(escape.group(2), 16));
            }
        }
        bytes.writeBytes(checkCharacters(escape.appendTail(pending).toString()).getBytes(StandardCharsets.UTF_8));
        try {
            return checkCharacters(StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(bytes.toByteArray()))
                    .toString());
        } catch (CharacterCodingException _) {
            throw createEncodingError();
        }
    }

    private void readDollar() {
        int start = position;
        if (match(PARAMETER) != null) {
            addToken(Token.Type.PARAMETER, sql.substring(start + 1, position), start);
            return;
        }
        MatchResult delimiter = match(DOLLAR_QUOTE);
        int end = delimiter == null ? -1 : sql.indexOf(delimiter.group(), position);
        if (end < 0) {
            throw fail(SYNTAX_ERROR, "unterminated dollar-quoted string at character %d", start + 1);
        }
        String text = sql.substring(position, end);
        position = end + position - start;
        addToken(Token.Type.STRING, text, start);
    }

    /** An operator ends in + or - only if it has a character that no SQL standard operator has. */
    private void readOperator() {
        int start = position;
        while (position - start <= MAX_IDENTIFIER_BYTES
                && OPERATOR_CHARACTERS.indexOf(peek(0)) >= 0
                && !startsComment(position)) {
            position++;
        }
        if (sql.substring(start, position).chars().allMatch(character -> "+-*/<>=".indexOf(character) >= 0)) {
            while (position - start > 1 && (peek(-1) == '+' || peek(-1) == '-')) {
                position--;
            }
        }
        String operator = sql.substring(start, position);
        addToken(
                operator.equals("=>") ? Token.Type.PUNCTUATION : Token.Type.OPERATOR,
                operator.equals("!=") ? "<>" : operator,
                start);
    }
}
