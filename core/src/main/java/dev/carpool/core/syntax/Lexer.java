package dev.carpool.core.syntax;

import static dev.carpool.core.ErrorCode.CHARACTER_NOT_IN_REPERTOIRE;
import static java.util.Objects.requireNonNull;

import dev.carpool.core.CarpoolException;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Splits a statement into tokens by PostgreSQL's lexical rules, with {@code standard_conforming_strings} on. */
public final class Lexer {
    private static final int MAX_UNSHARED_TOKEN_COUNT = 10_000;
    private static final int MAX_SHARED_LENGTH = 3;

    private static final int MAX_OPERATOR_LENGTH = 63;
    private static final String OPERATOR_CHARACTERS = "+-*/<>=~!@#%^&|`?";
    private static final Pattern NUMBER = Pattern.compile("(\\d+(\\.(?!\\.)\\d*)?|\\.\\d+)([eE][-+]?\\d+)?");
    private static final Pattern PARAMETER = Pattern.compile("\\$\\d{1,9}");
    private static final Pattern DOLLAR_QUOTE = Pattern.compile("\\$([\\p{L}_][\\p{L}\\d_]*)?\\$");
    private static final Pattern STRING_CONTINUATION = Pattern.compile("[ \\t]*+[\\n\\r]\\s*+'");
    private static final Pattern ESCAPE = Pattern.compile(
            "\\\\(?:([0-7]{1,3})|x(\\p{XDigit}{1,2})|u(\\p{XDigit}{4})|U00(\\p{XDigit}{6})|(.))", Pattern.DOTALL);

    private final String sql;
    private int position;
    private int tokenStart;

    public Lexer(String sql) {
        this.sql = sql;
    }

    /** Returns the tokens, without END. */
    public static List<Token> tokenize(String sql) {
        Lexer lexer = new Lexer(checkCharacters(sql));
        List<Token> tokens = new ArrayList<>();
        Map<String, String> shortTexts = new HashMap<>();
        for (Token token = lexer.readToken(); token.type() != Token.Type.END; token = lexer.readToken()) {
            // The millions of tokens of a bulk INSERT are mostly commas and short values, whose strings would take most
            // of the heap.
            boolean isShared =
                    tokens.size() > MAX_UNSHARED_TOKEN_COUNT && token.text().length() <= MAX_SHARED_LENGTH;
            tokens.add(
                    isShared
                            ? new Token(
                                    token.type(),
                                    shortTexts.computeIfAbsent(token.text(), text -> text),
                                    token.start(),
                                    token.end())
                            : token);
        }
        return Collections.unmodifiableList(tokens);
    }

    /** Returns the next token, or END. */
    public Token readToken() {
        for (tokenStart = position; position < sql.length(); tokenStart = position) {
            if (" \t\n\r\f".indexOf(peek(0)) >= 0) {
                position++;
            } else if (startsComment(position)) {
                skipComment();
            } else {
                return readNonBlank();
            }
        }
        return createToken(Token.Type.END, "");
    }

    /** Returns the index of the latest token, or of the one that failed. */
    public int getTokenStart() {
        return tokenStart;
    }

    public void skipLine() {
        while (position < sql.length() && peek(0) != '\n' && peek(0) != '\r') {
            position++;
        }
    }

    public static String checkCharacters(String text) {
        for (int index = 0; index < text.length(); ) {
            int code = text.codePointAt(index);
            if (code == 0 || (code >= Character.MIN_SURROGATE && code <= Character.MAX_SURROGATE)) {
                throw createEncodingError();
            }
            index += Character.charCount(code);
        }
        return text;
    }

    private static CarpoolException createEncodingError() {
        return new CarpoolException(CHARACTER_NOT_IN_REPERTOIRE, "invalid byte sequence for encoding \"UTF8\"");
    }

    private CarpoolException createSyntaxError(String message) {
        return new SyntaxException(message, sql, tokenStart);
    }

    private Token createToken(Token.Type type, String text) {
        return new Token(type, text, tokenStart, position);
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

    private Token readNonBlank() {
        char next = peek(0);
        if (next == '\'' || (peek(1) == '\'' && (next == 'e' || next == 'E'))) {
            position += next == '\'' ? 0 : 1;
            return createToken(Token.Type.STRING, readQuoted('\'', next != '\''));
        }
        if (next == '"') {
            String name = readQuoted('"', false);
            if (name.isEmpty()) {
                throw createSyntaxError("zero-length delimited identifier at character " + (tokenStart + 1));
            }
            return createToken(Token.Type.QUOTED_NAME, name);
        }
        if (isWordStart(next)) {
            return readWord();
        }
        if (isDigit(next) || (next == '.' && isDigit(peek(1)))) {
            String number = requireNonNull(match(NUMBER)).group();
            if (isWordStart(peek(0))) {
                throw createSyntaxError(
                        "trailing junk after numeric literal at or near \"%s\"".formatted(number + peek(0)));
            }
            return createToken(Token.Type.NUMBER, number);
        }
        if (next == '$') {
            return readDollar();
        }
        if (OPERATOR_CHARACTERS.indexOf(next) >= 0) {
            return readOperator();
        }
        position += next == ':' && (peek(1) == ':' || peek(1) == '=') ? 2 : 1;
        return createToken(Token.Type.PUNCTUATION, sql.substring(tokenStart, position));
    }

    private boolean startsComment(int index) {
        return sql.startsWith("--", index) || sql.startsWith("/*", index);
    }

    private void skipComment() {
        if (peek(0) == '-') {
            skipLine();
            return;
        }
        int depth = 0;
        do {
            if (position >= sql.length()) {
                throw createSyntaxError("unterminated /* comment");
            }
            int change = sql.startsWith("/*", position) ? 1 : sql.startsWith("*/", position) ? -1 : 0;
            depth += change;
            position += change == 0 ? 1 : 2;
        } while (depth > 0);
    }

    private Token readWord() {
        StringBuilder word = new StringBuilder();
        for (char next = peek(0); isWordStart(next) || isDigit(next) || next == '$'; next = peek(0)) {
            word.append(next < 128 ? Character.toLowerCase(next) : next);
            position++;
        }
        return createToken(Token.Type.WORD, word.toString());
    }

    private String readQuoted(char quote, boolean hasEscapes) {
        int start = position++;
        StringBuilder text = new StringBuilder();
        while (true) {
            if (position >= sql.length()) {
                throw createSyntaxError("unterminated quoted %s at character %d"
                        .formatted(quote == '"' ? "identifier" : "string", start + 1));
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

    private Token readDollar() {
        int start = position;
        if (match(PARAMETER) != null) {
            return createToken(Token.Type.PARAMETER, sql.substring(start + 1, position));
        }
        MatchResult delimiter = match(DOLLAR_QUOTE);
        int end = delimiter == null ? -1 : sql.indexOf(delimiter.group(), position);
        if (end < 0) {
            throw createSyntaxError("unterminated dollar-quoted string at character " + (start + 1));
        }
        String text = sql.substring(position, end);
        position = end + position - start;
        return createToken(Token.Type.STRING, text);
    }

    /** An operator ends in + or - only if it has a character that no SQL standard operator has. */
    private Token readOperator() {
        int start = position;
        while (position - start <= MAX_OPERATOR_LENGTH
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
        return createToken(
                operator.equals("=>") ? Token.Type.PUNCTUATION : Token.Type.OPERATOR,
                operator.equals("!=") ? "<>" : operator);
    }
}
