package dev.carpool.sql;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.query.ResultColumn;
import dev.carpool.core.query.View;
import java.util.List;
import java.util.Map;

/**
 * What a client learns about a statement without running it.
 *
 * @param parameterTypes the declared or inferred types of {@code $1..}
 * @param selectsSnapshot whether a column shows the version or time of the answer's snapshot
 * @param selectsExcludedSites whether a column shows the sites that the answer leaves out
 * @param inputs the tables and views that the query names
 * @param declaredColumns the columns of a table or view that is created from the query
 */
public record QueryDescription(
        List<ResultColumn> columns,
        List<SqlType> parameterTypes,
        boolean selectsSnapshot,
        boolean selectsExcludedSites,
        Map<String, View.Input> inputs,
        List<ResultColumn> declaredColumns) {
    public QueryDescription {
        columns = List.copyOf(columns);
        parameterTypes = List.copyOf(parameterTypes);
    }
}
