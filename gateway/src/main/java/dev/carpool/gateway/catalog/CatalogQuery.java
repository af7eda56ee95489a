package dev.carpool.gateway.catalog;

import dev.carpool.coordinator.query.SqlLexer;
import dev.carpool.coordinator.query.SqlToken;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.gateway.types.Argument;
import java.util.List;
import java.util.Map;

/**
 * A query on the catalog, with the session state that it can read.
 *
 * @param settings by display name
 */
public record CatalogQuery(
        String sql, List<Argument> arguments, String userName, int processId, Map<String, String> settings) {
    private static final int MAX_PARAMETER_COUNT = 65_535;

    /** Returns the highest parameter number in the query. */
    public int getParameterCount() {
        return SqlLexer.tokenize(sql).stream()
                .filter(token -> token.kind() == SqlToken.Kind.PARAMETER)
                .mapToInt(CatalogQuery::parseParameterNumber)
                .max()
                .orElse(0);
    }

    static int parseParameterNumber(SqlToken token) {
        int number =
                token.text().length() > 6 ? 0 : Integer.parseInt(token.text().substring(1));
        if (number < 1 || number > MAX_PARAMETER_COUNT) {
            throw new CarpoolException(ErrorCode.UNDEFINED_PARAMETER, "there is no parameter " + token.text());
        }
        return number;
    }
}
