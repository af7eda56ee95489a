package dev.carpool.sql.plan;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.query.ResultColumn;
import dev.carpool.core.query.View;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The binder's result.
 *
 * @param columns the names and types of root's output, by position
 * @param parameterTypes the declared or inferred types of {@code $1..}
 * @param inputs computes the tables and views that the query names
 * @param declaredColumns computes the columns of a table or view that is created from the query
 */
public record BoundQuery(
        Relation root,
        List<ResultColumn> columns,
        List<SqlType> parameterTypes,
        ClockUse clockUse,
        Supplier<Map<String, View.Input>> inputs,
        Supplier<List<ResultColumn>> declaredColumns) {
    /** {@code newRoot} has the same output. */
    public BoundQuery withRoot(Relation newRoot) {
        return new BoundQuery(newRoot, columns, parameterTypes, clockUse, inputs, declaredColumns);
    }
}
