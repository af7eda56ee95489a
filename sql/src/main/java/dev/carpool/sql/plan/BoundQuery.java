package dev.carpool.sql.plan;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.query.ResultColumn;
import java.util.List;

/**
 * The binder's result.
 *
 * @param columns the names and types of root's output, by position
 * @param parameterTypes the declared or inferred types of {@code $1..}
 * @param dependsOnTime whether the plan contains the context's {@code now()}, so that it must not be cached
 */
public record BoundQuery(
        Relation root, List<ResultColumn> columns, List<SqlType> parameterTypes, boolean dependsOnTime) {}
