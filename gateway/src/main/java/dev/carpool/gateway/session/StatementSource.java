package dev.carpool.gateway.session;

import dev.carpool.core.syntax.Token;
import java.util.List;

/**
 * One statement of a message, with the comments around it.
 *
 * @param messageSql the text of the whole message
 * @param statementSql the part of messageSql that belongs to this statement
 */
public record StatementSource(
        SessionStatement statement,
        String messageSql,
        String statementSql,
        String leadingComments,
        String trailingComments) {
    /** Creates a statement without comments. */
    StatementSource(SessionStatement statement, String sql) {
        this(statement, sql, sql, "", "");
    }

    /**
     * A query stays text. Any other statement holds a string or a list for each element of its lists, such as the values of an INSERT.
     * The records themselves matter in a script of many short statements.
     */
    public long estimateParsedBytes() {
        long elementCount = statement instanceof SessionStatement.Query
                ? 0
                : statementSql
                        .chars()
                        .filter(character -> character == ',' || character == '(')
                        .count();
        return 256 + 64 * elementCount;
    }

    /**
     * Takes the comments between the statement of tokens[start, end) and the semicolons around it. Those after the last
     * semicolon belong to the last statement.
     */
    static StatementSource of(SessionStatement statement, String sql, List<Token> tokens, int start, int end) {
        String leading = sql.substring(
                start == 0 ? 0 : tokens.get(start - 1).end(), tokens.get(start).start());
        String trailing = sql.substring(
                tokens.get(end - 1).end(),
                end >= tokens.size() - 1 ? sql.length() : tokens.get(end).start());
        String statementSql = sql.substring(
                start == 0 ? 0 : tokens.get(start - 1).end(),
                end >= tokens.size() - 1 ? sql.length() : tokens.get(end).start());
        return new StatementSource(
                statement,
                sql,
                statementSql.stripLeading(),
                leading.stripLeading(),
                trailing.strip().equals(";") ? "" : trailing.stripTrailing());
    }
}
