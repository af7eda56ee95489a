package dev.carpool.storage.schema;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.syntax.Lexer;
import dev.carpool.core.syntax.Token;
import dev.carpool.core.syntax.TokenCursor;
import java.util.ArrayList;
import java.util.List;

/** A cursor over a DDL script without psql's backslash commands. Its errors name the line. */
final class DdlCursor extends TokenCursor {
    private final String script;

    DdlCursor(String script) {
        this(script, tokenize(script));
    }

    private DdlCursor(String script, List<Token> tokens) {
        super(script, tokens);
        this.script = script;
    }

    /** Returns a cursor over the rest of the current item of a list or statement. This cursor does not move. */
    DdlCursor copyListItem() {
        List<Token> item = new ArrayList<>();
        int depth = 0;
        for (Token token = peek(); token.type() != Token.Type.END && !token.is(";"); token = peek(item.size())) {
            depth += token.isAnyOf("(", "[") ? 1 : token.isAnyOf(")", "]") ? -1 : 0;
            if (depth < 0 || (depth == 0 && token.is(","))) {
                break;
            }
            item.add(token);
        }
        return new DdlCursor(script, item);
    }

    boolean isAtAny(String... alternatives) {
        return peek().isAnyOf(alternatives);
    }

    QualifiedName readQualifiedName() {
        QualifiedName name = new QualifiedName(null, expectLabel());
        while (accept(".")) {
            name = new QualifiedName(name.name(), expectLabel());
        }
        return name;
    }

    /**
     * Skips one token, or a whole group in parentheses or brackets. The group of a rule has semicolons. It throws at the
     * start of a table's statement, which follows a missing semicolon.
     */
    void skipGroup() {
        if (isAtAny("create", "alter") && peek(peek(1).is("unlogged") ? 2 : 1).is("table")) {
            throw createSyntaxError("\";\"");
        }
        int depth = 0;
        do {
            if (isAtEnd() || (depth > 0 && isAtAny(";") && peek(1).isAnyOf("create", "alter"))) {
                throw createSyntaxError("\")\"");
            }
            Token token = next();
            depth += token.isAnyOf("(", "[") ? 1 : token.isAnyOf(")", "]") ? -1 : 0;
        } while (depth > 0);
    }

    void skipUntil(String... terminators) {
        while (!isAtEnd() && !isAtAny(terminators)) {
            skipGroup();
        }
    }

    CarpoolException createError(ErrorCode code, String message) {
        return createError(code, script, peek().start(), message);
    }

    @Override
    public CarpoolException createSyntaxError(String expected) {
        String found = isAtEnd() ? "end of file" : peek().text();
        return createError(
                ErrorCode.SYNTAX_ERROR, "syntax error: expected %s, but found \"%s\"".formatted(expected, found));
    }

    private static List<Token> tokenize(String script) {
        // Editors put a byte order mark at the start of each file, and scripts are concatenated.
        Lexer lexer = new Lexer(script.replace('\uFEFF', ' '));
        List<Token> tokens = new ArrayList<>();
        try {
            for (Token token = lexer.readToken(); token.type() != Token.Type.END; token = lexer.readToken()) {
                if (token.is("\\")) {
                    lexer.skipLine();
                } else {
                    tokens.add(token);
                }
            }
        } catch (CarpoolException e) {
            throw createError(e.getCode(), script, lexer.getTokenStart(), e.getMessage());
        }
        return tokens;
    }

    private static CarpoolException createError(ErrorCode code, String script, int offset, String message) {
        long line = 1
                + script.chars()
                        .limit(offset)
                        .filter(character -> character == '\n')
                        .count();
        return new CarpoolException(code, "Schema line %d: %s".formatted(line, message));
    }
}
