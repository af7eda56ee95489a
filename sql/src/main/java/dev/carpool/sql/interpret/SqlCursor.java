package dev.carpool.sql.interpret;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.syntax.Token;
import dev.carpool.core.syntax.TokenCursor;
import java.util.ArrayList;
import java.util.List;

/** A cursor over generated SQL, which is valid, so that an unexpected token is an unsupported construct. */
final class SqlCursor extends TokenCursor {
    SqlCursor(List<Token> tokens) {
        super("", tokens);
    }

    @Override
    public CarpoolException createSyntaxError() {
        return new UnsupportedSqlException("the token " + peek().text());
    }

    /** Consumes the tokens before the next FROM or WHERE outside parentheses, or before the end of the enclosing ones. */
    SqlCursor skipSelectList() {
        List<Token> skipped = new ArrayList<>();
        for (int depth = 0; !isAtEnd() && (depth > 0 || !peek().isAnyOf("from", "where", ")")); ) {
            Token token = next();
            depth += getDepthChange(token);
            skipped.add(token);
        }
        return new SqlCursor(skipped);
    }

    static int getDepthChange(Token token) {
        return token.is("(") ? 1 : token.is(")") ? -1 : 0;
    }

    void expectEnd() {
        if (!isAtEnd()) {
            throw createSyntaxError();
        }
    }

    /** Consumes an unsigned integer that fits in an int. */
    int expectInteger() {
        String text = peek().text();
        if (peek().type() != Token.Type.NUMBER
                || text.length() > 9
                || !text.chars().allMatch(Character::isDigit)) {
            throw createSyntaxError();
        }
        next();
        return Integer.parseInt(text);
    }
}
