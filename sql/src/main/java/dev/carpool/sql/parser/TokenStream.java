package dev.carpool.sql.parser;

import static dev.carpool.core.ErrorCode.STATEMENT_TOO_COMPLEX;
import static dev.carpool.sql.value.SqlErrors.fail;
import static dev.carpool.sql.value.SqlErrors.unsupported;

import dev.carpool.core.syntax.Lexer;
import dev.carpool.core.syntax.Token;
import dev.carpool.core.syntax.TokenCursor;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** The cursor that the query parsers share. */
final class TokenStream extends TokenCursor {
    private static final int MAX_DEPTH = 200;
    private static final Pattern UNSUPPORTED_LITERAL = Pattern.compile("[bBxX]'|[uU]&['\"]");

    private int depth;

    TokenStream(String sql) {
        super(
                sql,
                Lexer.tokenize(sql).stream()
                        .map(token -> normalizeToken(token, sql))
                        .toList());
    }

    /** Consumes an optional keyword that has no effect. */
    void skip(String keyword) {
        accept(keyword);
    }

    String expect(Token.Type type) {
        if (peek().type() != type) {
            throw createSyntaxError();
        }
        return next().text();
    }

    String expectName() {
        if (!isColumnNameNext()) {
            throw createSyntaxError();
        }
        return next().text();
    }

    boolean isColumnNameNext() {
        Token token = peek();
        return token.type() == Token.Type.QUOTED_NAME
                || (token.type() == Token.Type.WORD && Keywords.isColumnName(token.text()));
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

    /** Truncates an identifier as PostgreSQL does, and refuses a literal's prefix that the lexer took for a word. */
    private static Token normalizeToken(Token token, String sql) {
        if (!token.isIdentifier()) {
            return token;
        }
        if (token.end() - token.start() == 1
                && UNSUPPORTED_LITERAL
                        .matcher(sql)
                        .region(token.start(), sql.length())
                        .lookingAt()) {
            throw unsupported("a bit string or Unicode escape literal");
        }
        return new Token(token.type(), Token.truncateIdentifier(token.text()), token.start(), token.end());
    }
}
