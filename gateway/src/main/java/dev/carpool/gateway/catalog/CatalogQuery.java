package dev.carpool.gateway.catalog;

import dev.carpool.coordinator.access.VisibleSchema;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.syntax.Lexer;
import dev.carpool.core.syntax.Token;
import dev.carpool.gateway.types.Argument;
import java.util.List;
import java.util.Map;

/**
 * A query on the catalog, with the session state that it can read.
 *
 * @param settings by display name
 */
public record CatalogQuery(
        String sql,
        List<Argument> arguments,
        String userName,
        int processId,
        Map<String, String> settings,
        VisibleSchema schema) {
    private static final int MAX_PARAMETER_COUNT = 65_535;

    /** Returns the highest parameter number in the query. */
    public int getParameterCount() {
        return Lexer.tokenize(sql).stream()
                .filter(token -> token.type() == Token.Type.PARAMETER)
                .mapToInt(CatalogQuery::parseParameterNumber)
                .max()
                .orElse(0);
    }

    static int parseParameterNumber(Token token) {
        int number = token.text().length() > 5 ? 0 : Integer.parseInt(token.text());
        if (number < 1 || number > MAX_PARAMETER_COUNT) {
            throw new CarpoolException(ErrorCode.UNDEFINED_PARAMETER, "there is no parameter $" + token.text());
        }
        return number;
    }
}
