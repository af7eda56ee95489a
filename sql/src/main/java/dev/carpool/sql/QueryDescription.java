package dev.carpool.sql;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.query.ResultColumn;
import java.util.List;

/**
 * What a client learns about a statement without running it.
 *
 * @param parameterTypes the declared or inferred types of {@code $1..}
 * @param selectsSnapshot whether a column shows the version or time of the answer's snapshot
 */
public record QueryDescription(List<ResultColumn> columns, List<SqlType> parameterTypes, boolean selectsSnapshot) {
    public QueryDescription {
        columns = List.copyOf(columns);
        parameterTypes = List.copyOf(parameterTypes);
    }
}
