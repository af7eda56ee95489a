package dev.carpool.core.syntax;

import dev.carpool.core.CarpoolException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** A position in a list of tokens, for recursive-descent parsers. */
public class TokenCursor {
    private final String source;
    private final List<Token> tokens;
    private final Token endToken;
    private int index;

    /** After the last of the tokens, the cursor returns END. */
    public TokenCursor(String source, List<Token> tokens) {
        this.source = source;
        this.tokens = tokens;
        int end = tokens.isEmpty() ? 0 : tokens.getLast().end();
        endToken = new Token(Token.Type.END, "", end, end);
    }

    public Token peek() {
        return peek(0);
    }

    /** A negative offset returns a token that has been consumed. */
    public Token peek(int offset) {
        return index + offset < tokens.size() ? tokens.get(index + offset) : endToken;
    }

    public Token next() {
        Token token = peek();
        index++;
        return token;
    }

    /** Returns the source from a token through the last one that was consumed. */
    public String getSourceFrom(Token first) {
        return source.substring(first.start(), peek(-1).end());
    }

    public boolean isAtEnd() {
        return index >= tokens.size();
    }

    /** Consumes the sequence of keywords or symbols if all of it comes next. */
    public boolean accept(String... sequence) {
        for (int offset = 0; offset < sequence.length; offset++) {
            if (!peek(offset).is(sequence[offset])) {
                return false;
            }
        }
        index += sequence.length;
        return true;
    }

    public void expect(String... sequence) {
        for (String text : sequence) {
            if (!accept(text)) {
                throw createSyntaxError('"' + text + '"');
            }
        }
    }

    /** Consumes a name in a position where reserved words are allowed. */
    public String expectLabel() {
        if (!peek().isIdentifier()) {
            throw createSyntaxError("a name");
        }
        return next().text();
    }

    public <T> List<T> parseList(Supplier<T> itemParser) {
        List<T> items = new ArrayList<>();
        do {
            items.add(itemParser.get());
        } while (accept(","));
        return items;
    }

    public <T> T parseParenthesized(Supplier<T> parser) {
        expect("(");
        T result = parser.get();
        expect(")");
        return result;
    }

    public <T> List<T> parseParenthesizedList(Supplier<T> itemParser) {
        return parseParenthesized(() -> parseList(itemParser));
    }

    /** Returns PostgreSQL's error for the next token. A subclass may report what was expected instead. */
    public CarpoolException createSyntaxError(String expected) {
        return createSyntaxError();
    }

    public CarpoolException createSyntaxError() {
        return new SyntaxException(
                isAtEnd()
                        ? "syntax error at end of input"
                        : "syntax error at or near \"%s\"".formatted(source.substring(peek().start(), peek().end())),
                source,
                peek().start());
    }
}
