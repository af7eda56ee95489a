package dev.carpool.gateway.session;

import dev.carpool.core.syntax.Lexer;
import dev.carpool.core.syntax.Token;
import dev.carpool.gateway.types.Field;
import dev.carpool.gateway.types.WireType;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A statement that has been parsed and described.
 *
 * @param declaredTypes the client's type of each parameter, or null where it left the type open
 * @param parameterTypes the declared or inferred type of each parameter
 * @param fields null if the statement returns no rows
 * @param timeZone the session's zone at preparation, which applies to the timestamptz literals
 * @param nowMicros the value of now() at preparation, which applies to the literals {@code 'now'} and {@code 'today'}
 */
public record PreparedQuery(
        StatementSource source,
        List<@Nullable WireType> declaredTypes,
        List<WireType> parameterTypes,
        @Nullable List<Field> fields,

        String timeZone,
        long nowMicros) {
    public SessionStatement statement() {
        return source.statement();
    }

    /** Returns the length of the statement's text, which counts towards the session's memory limit. */
    int getSqlLength() {
        return source.messageSql().length();
    }

    /** The text is held twice: as the message, and as the query or its comments. */
    long estimateHeapBytes() {
        String sql = source.messageSql();
        return source.estimateParsedBytes()
                + (sql.chars().allMatch(character -> character <= 0xFF) ? 2L : 4L) * sql.length()
                + 32L * parameterTypes.size()
                + (fields == null ? 0 : 96L * fields.size());
    }

    /** Returns whether the statement uses a parameter other than as the array of ANY, ALL or unnest, which ignore its bounds. */
    public boolean mayReadBounds(int parameterNumber) {
        if (!(statement() instanceof SessionStatement.Query query)) {
            return true;
        }
        List<Token> tokens = Lexer.tokenize(query.sql());
        return IntStream.range(0, tokens.size())
                .filter(index -> tokens.get(index).type() == Token.Type.PARAMETER
                        && tokens.get(index).text().matches("\\$?0*" + parameterNumber))
                .anyMatch(index -> index < 2
                        || !tokens.get(index - 2).isAnyOf("any", "some", "all", "unnest")
                        || !tokens.get(index - 1).is("(")
                        || !tokens.get(index + 1).isAnyOf(")", "::", ","));
    }
}
