package dev.carpool.gateway.session;

import static dev.carpool.sql.value.SqlErrors.fail;
import static dev.carpool.sql.value.SqlErrors.unsupported;

import dev.carpool.core.ErrorCode;
import dev.carpool.core.query.RelationName;
import dev.carpool.core.syntax.Token;
import dev.carpool.core.syntax.TokenCursor;
import dev.carpool.gateway.session.SessionStatement.Query;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** The tokens of one statement. Its expressions and queries are kept as source text, for the compiler to parse. */
final class StatementCursor extends TokenCursor {
    StatementCursor(String sql, List<Token> tokens) {
        super(sql, tokens);
    }

    Token readToken() {
        if (isAtEnd()) {
            throw createSyntaxError();
        }
        return next();
    }

    /** Reads a name that the statement stores. */
    String readLabel() {
        String name = expectLabel();
        if (name.getBytes(StandardCharsets.UTF_8).length > Token.MAX_IDENTIFIER_BYTES) {
            throw fail(
                    ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                    "the name \"%s\" has more than %d bytes",
                    name,
                    Token.MAX_IDENTIFIER_BYTES);
        }
        return name;
    }

    List<String> readNameParts() {
        List<String> parts = new ArrayList<>();
        do {
            parts.add(readLabel());
        } while (accept("."));
        return parts;
    }

    RelationName readRelationName() {
        return toRelationName(readNameParts());
    }

    /** Returns the names of a parenthesized list, or none if no list comes next. */
    List<String> readColumnNames() {
        return peek().is("(") ? parseParenthesizedList(this::readLabel) : List.of();
    }

    static RelationName toRelationName(List<String> parts) {
        return RelationName.parse(parts)
                .orElseThrow(() -> unsupported("the cross-database reference " + String.join(".", parts)));
    }

    /** Consumes the rest of the statement. */
    Query readQueryFrom(Token first) {
        while (!isAtEnd()) {
            next();
        }
        return new Query(getSourceFrom(first));
    }

    /** Returns the source text of each item of a parenthesized list, or no items if no list comes next. */
    List<String> readOptionalList() {
        return peek().is("(") ? parseParenthesizedList(() -> readTextUntil(",")) : List.of();
    }

    /** Reads at least one token, up to one of the terminators or a closing bracket outside any other brackets. */
    String readTextUntil(String... terminators) {
        Token first = peek();
        int depth = 0;
        while (depth > 0 || !(isAtEnd() || peek().isAnyOf(")", "]") || peek().isAnyOf(terminators))) {
            Token token = readToken();
            depth += token.isAnyOf(")", "]") ? -1 : token.isAnyOf("(", "[") ? 1 : 0;
        }
        if (peek().equals(first)) {
            throw createSyntaxError();
        }
        return getSourceFrom(first);
    }
}
