package dev.carpool.sql.parser;

import static dev.carpool.core.ErrorCode.STATEMENT_TOO_COMPLEX;
import static dev.carpool.core.ErrorCode.SYNTAX_ERROR;
import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.core.CarpoolException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** The cursor that the parsers share. */
final class TokenStream {
    private static final int MAX_DEPTH = 200;

    private final String sql;
    private final List<Token> tokens;
    private int index;
    private int depth;

    TokenStream(String sql) {
        this.sql = sql;
        this.tokens = Lexer.tokenize(sql);
    }

    Token peek() {
        return peek(0);
    }

    Token peek(int offset) {
        return tokens.get(Math.min(index + offset, tokens.size() - 1));
    }

    Token next() {
        Token token = peek();
        index++;
        return token;
    }

    /** Consumes the sequence of keywords or symbols if all of it comes next. */
    boolean accept(String... sequence) {
        for (int offset = 0; offset < sequence.length; offset++) {
            if (!peek(offset).is(sequence[offset])) {
                return false;
            }
        }
        index += sequence.length;
        return true;
    }

    /** Consumes an optional keyword that has no effect. */
    void skip(String keyword) {
        accept(keyword);
    }

    void expect(String... sequence) {
        for (String text : sequence) {
            if (!accept(text)) {
                throw createSyntaxError();
            }
        }
    }

    String expect(Token.Type type) {
        if (peek().type() != type) {
            throw createSyntaxError();
        }
        return next().text();
    }

    String expectName() {
        if (!peek().isColumnName()) {
            throw createSyntaxError();
        }
        return next().text();
    }

    /** Consumes a name in a position where reserved words are allowed. */
    String expectLabel() {
        return expect(peek().type() == Token.Type.QUOTED_NAME ? Token.Type.QUOTED_NAME : Token.Type.WORD);
    }

    <T> List<T> parseList(Supplier<T> itemParser) {
        List<T> items = new ArrayList<>();
        do {
            items.add(itemParser.get());
        } while (accept(","));
        return items;
    }

    <T> T parseParenthesized(Supplier<T> parser) {
        expect("(");
        T result = parser.get();
        expect(")");
        return result;
    }

    <T> List<T> parseParenthesizedList(Supplier<T> itemParser) {
        return parseParenthesized(() -> parseList(itemParser));
    }

    /** Runs a recursive rule under the nesting limit. */
    <T> T parseNested(Supplier<T> parser) {
        if (++depth > MAX_DEPTH) {
            throw fail(STATEMENT_TOO_COMPLEX, "the statement is nested more than %d levels deep", MAX_DEPTH);
        }
        T result = parser.get();
        depth--;
        return result;
    }

    /** Returns whether a parenthesis comes next that encloses a query, and not an expression or a join. */
    boolean isSubqueryNext() {
        int openCount = 0;
        while (peek(openCount).is("(")) {
            openCount++;
        }
        if (openCount == 0
                || !(peek(openCount).isAnyOf("select", "with", "table")
                        || (peek(openCount).is("values") && peek(openCount + 1).is("(")))) {
            return false;
        }
        int level = openCount;
        for (int offset = openCount; openCount > 1 && peek(offset).type() != Token.Type.END; offset++) {
            level += peek(offset).is("(") ? 1 : peek(offset).is(")") ? -1 : 0;
            if (level < openCount) {
                openCount = level;
                if (!peek(offset + 1)
                        .isAnyOf(")", "union", "intersect", "except", "order", "limit", "offset", "fetch")) {
                    return false;
                }
            }
        }
        return true;
    }

    CarpoolException createSyntaxError() {
        Token token = peek();
        return token.type() == Token.Type.END
                ? fail(SYNTAX_ERROR, "syntax error at end of input")
                : fail(SYNTAX_ERROR, "syntax error at or near \"%s\"", sql.substring(token.start(), token.end()));
    }
}
