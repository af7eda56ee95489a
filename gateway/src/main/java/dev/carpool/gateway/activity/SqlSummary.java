package dev.carpool.gateway.activity;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.syntax.Lexer;
import dev.carpool.core.syntax.Token;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a query's text by which costs are grouped.
 *
 * @param comment the comments before and after the statement, without their delimiters; null if there are none
 * @param normalizedSql the statement without comments, and with one {@code ?} for each constant or list of constants
 */
record SqlSummary(@Nullable String comment, String normalizedSql) {
    private static final Pattern COMMENT_DELIMITERS = Pattern.compile("(?m)(?:/\\*|\\*/|^[\\s;]*--|\\s)++");

    /** The history cuts a long text, possibly within a token. The summary then ends before that token. */
    static SqlSummary of(String sql) {
        List<Token> tokens = new ArrayList<>();
        Lexer lexer = new Lexer(sql);
        int end = sql.length();
        try {
            for (Token token = lexer.readToken(); token.type() != Token.Type.END; token = lexer.readToken()) {
                if (!token.is(";")) {
                    tokens.add(token);
                }
            }
        } catch (CarpoolException _) {
            end = lexer.getTokenStart();
        }
        if (tokens.isEmpty()) {
            return new SqlSummary(null, "");
        }
        String trailing = sql.substring(tokens.getLast().end(), end)
                .replaceFirst("^[\\s;]+", "")
                .replaceFirst("[\\s;]+$", "");
        String comment = COMMENT_DELIMITERS
                .matcher(sql.substring(0, tokens.getFirst().start()) + "\n" + trailing)
                .replaceAll(" ")
                .strip();
        return new SqlSummary(comment.isEmpty() ? null : comment, normalizeTokens(sql, tokens));
    }

    private static String normalizeTokens(String sql, List<Token> tokens) {
        StringBuilder text = new StringBuilder();
        for (int index = 0; index < tokens.size(); index++) {
            Token token = tokens.get(index);
            if (index > 0
                    && !token.isAnyOf(",", ")", ".", "::", "]", "(", "[")
                    && !tokens.get(index - 1).isAnyOf("(", ".", "::", "[")) {
                text.append(' ');
            }
            text.append(
                    isConstant(token)
                            ? "?"
                            : token.type() == Token.Type.QUOTED_NAME
                                    ? sql.substring(token.start(), token.end())
                                    : token.text());
            while (isConstant(token)
                    && index + 2 < tokens.size()
                    && tokens.get(index + 1).is(",")
                    && isConstant(tokens.get(index + 2))) {
                index += 2;
            }
        }
        return text.toString();
    }

    private static boolean isConstant(Token token) {
        return token.type() == Token.Type.STRING
                || token.type() == Token.Type.NUMBER
                || token.type() == Token.Type.PARAMETER;
    }
}
